package repmesh.core.evidence;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Map;
import java.util.SequencedMap;
import repmesh.core.log.Prefix;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;
import repmesh.core.trust.Weights;

/**
 * The dossiers that have been read back from the disk. One that is found near the threshold moves
 * from its {@link Cellar} to a {@link Folder} of its own, until it cools.
 */
final class Desk {
  private final Cellar.Shared shared;
  private final Layout layout;
  private final long lifeMillis;
  private final Spares spares;
  private final Watches watches;
  private final RadixSort sorter = new RadixSort();
  private final LongArrayList marks = new LongArrayList();

  /** The one used longest ago comes first. */
  private final SequencedMap<Prefix, Dossier> cache;

  private long cachedBytes;

  Desk(Cellar.Shared shared, Spares spares, Watches watches) {
    this.shared = shared;
    this.cache = new SaltedMap<>(new Salt(shared.salt()));
    this.layout = shared.layout();
    this.lifeMillis = shared.rules().lifeMillis();
    this.spares = spares;
    this.watches = watches;
  }

  void unshelve(Prefix prefix, Dossier dossier, Cellar cellar, long nowMillis) {
    marks.clear();
    if (dossier.folder == null) {
      cellar.collect(keyOf(prefix), marks, nowMillis);
    } else {
      dossier.folder.collect(marks, shared.spool(), nowMillis);
    }
    fill(prefix, dossier, cellar, nowMillis);
  }

  /** Unshelves dossiers that all lie in the key's bucket, in one reading. */
  void unshelveAll(long key, Map<Prefix, Dossier> wanted, Cellar cellar, long nowMillis) {
    var marksByKey = new Long2ObjectOpenHashMap<LongArrayList>();
    wanted.keySet().forEach(each -> marksByKey.put(keyOf(each), new LongArrayList()));
    cellar.collectAll(key, marksByKey, nowMillis);
    wanted.forEach((each, dossier) -> {
      marks.clear();
      marks.addAll(marksByKey.get(keyOf(each)));
      fill(each, dossier, cellar, nowMillis);
    });
  }

  void read(Prefix prefix, Dossier dossier, Cellar cellar, long nowMillis) {
    if (dossier.isShelved()) {
      unshelve(prefix, dossier, cellar, nowMillis);
    } else {
      refile(prefix, dossier, cellar, nowMillis);
    }
  }

  /** Lets go of the marks of a dossier that was read back. */
  void shelve(Prefix prefix, Dossier dossier) {
    cache.remove(prefix);
    cachedBytes -= dossier.bytes();
    dossier.shelve(spares);
  }

  void putOnTop(Prefix prefix, Dossier dossier) {
    cache.putLast(prefix, dossier);
  }

  void grew(long bytes) {
    cachedBytes += bytes;
  }

  boolean isOverfull() {
    return cachedBytes > layout.cacheBytes();
  }

  Map.Entry<Prefix, Dossier> oldest() {
    return cache.firstEntry();
  }

  /** A block hides its watch, so that may end late. */
  long checkAtMillis(Dossier dossier, Folder folder) {
    return folder.checkAtMillis + (dossier.settled ? shared.rules().memoryMillis() : 0);
  }

  /** Unshelves a dossier with the {@link #marks} that were collected for it. */
  private void fill(Prefix prefix, Dossier dossier, Cellar cellar, long nowMillis) {
    long horizonMillis = nowMillis - shared.rules().memoryMillis();
    marks.removeIf((long mark) -> Mark.millis(mark, nowMillis) < horizonMillis);
    LongArrays.reverse(marks.elements(), 0, marks.size());
    sorter.sort(marks, Mark.RUN_SHIFT);
    dossier.unshelve(marks, lifeMillis, nowMillis, spares);
    cache.putLast(prefix, dossier);
    cachedBytes += dossier.bytes();
    refile(prefix, dossier, cellar, nowMillis);
  }

  /** Moves a dossier that was just read to where it now belongs, and makes its watch exact. */
  private void refile(Prefix prefix, Dossier dossier, Cellar cellar, long nowMillis) {
    long key = keyOf(prefix);
    if (dossier.isInCellar()) {
      cellar.recounted(prefix, key, dossier, nowMillis);
    } else {
      watches.check(prefix, dossier, nowMillis);
    }
    Folder folder = dossier.folder;
    if (folder == null) {
      if (dossier.size() < layout.looseWords()
          || !cellar.isNear(prefix, key)
          || !cellar.isWatched(prefix, key)) {
        return;
      }
      cellar.handOver(prefix, key);
      dossier.watched = true;
      folder = new Folder(layout.looseWords());
      dossier.folder = folder;
      folder.rewrite(dossier, shared.spool(), nowMillis);
    } else if (hasCooled(dossier)) {
      dossier.folder = null;
      cellar.takeOver(prefix, key, dossier, nowMillis);
      return;
    } else if (folder.isScattered()) {
      folder.rewrite(dossier, shared.spool(), nowMillis);
    }
    folder.checkAtMillis = shared.tally().watchedUntilMillis(dossier, nowMillis);
  }

  private boolean hasCooled(Dossier dossier) {
    long bound =
        (long) Math.max(dossier.bound(Stance.ATTACK), dossier.bound(Stance.CLEAR)) * Weights.FULL;
    return 2 * bound < shared.scales().seats().floor() || !(dossier.watched || dossier.settled);
  }

  private long keyOf(Prefix prefix) {
    return Drawer.keyOf(prefix, shared.salt());
  }
}
