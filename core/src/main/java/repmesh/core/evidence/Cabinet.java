package repmesh.core.evidence;

import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Scratch;
import repmesh.core.log.News;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.quorum.Scales;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;

/**
 * The evidence store. While memory lasts, every prefix has a dossier in a {@link Drawer}. After
 * that the drawers get {@link Cellar}s one by one, for good, and keep only the dossiers that are
 * warm or were just read. Those that do not fit on the {@link Desk} are shelved.
 */
public final class Cabinet {
  /** Past this much reading, bounds that near the threshold are left to their cases to recount. */
  private static final int RECOUNT_WORK_PER_TICK = 200_000;

  private static final int MOST_READ_TOGETHER = 4_096;

  /** Reading a chunk is about as much work as tallying this many marks. */
  private static final int CHUNK_WORK = 30;

  private final Cellar.Shared shared;
  private final Layout layout;
  private final long lifeMillis;
  private final @Nullable Drawer[] drawers;
  private final Prefetch prefetch;
  private final Spares spares;
  private final Watches watches;
  private final Desk desk;

  private long residentBytes;
  private int cellars;
  private int nextToAge;
  private long recountUntilWork;

  public Cabinet(
      Rules rules, Scratch scratch, long salt, Scales scales, Tally tally, WatchListener listener) {
    layout = Layout.of(scratch.memoryBytes());
    lifeMillis = rules.lifeMillis();
    spares = new Spares(layout.cacheBytes() / 4);
    drawers = new Drawer[layout.drawers()];
    prefetch = new Prefetch(salt);
    var spool = new Spool(scratch, rules);
    var flooders = new Flooders(scales, rules, layout);
    shared = new Cellar.Shared(rules, layout, salt, scales, tally, spool, flooders, listener);
    watches = new Watches(scales, tally, listener);
    desk = new Desk(shared, spares, watches);
    int seats = scales.seats().count();
    cellars =
        seats >= rules.profile().fewestSeatsToSpill() && seats > layout.memoryBytes() >> 20
            ? drawers.length
            : 0;
  }

  /** Makes these items quicker to file. */
  public void prefetch(List<News.Item> items) {
    if (cellars == drawers.length) {
      prefetch.touch(items, drawers);
    }
  }

  /** Makes many items of one drawer quicker to file. */
  public void prefetch(int index) {
    prefetch.touchAll(drawers[index]);
  }

  /** Files a mark on the disk, if need be, and returns the dossier to {@link #add} it to. */
  public @Nullable Dossier admit(Prefix prefix, long mark, long nowMillis) {
    long key = keyOf(prefix);
    Drawer drawer = open(key, nowMillis);
    Cellar cellar = drawer.cellar;
    Dossier dossier = drawer.mayHold(key) ? drawer.find(prefix) : null;
    if (dossier != null && dossier.folder != null) {
      dossier.folder.append(mark, shared.spool(), nowMillis);
      return dossier;
    }
    boolean isDue = cellar == null || cellar.enter(prefix, key, mark, nowMillis);
    if (dossier != null || !isDue) {
      return dossier;
    }
    if (cellar == null) {
      dossier = new Dossier();
      residentBytes += dossier.bytes();
    } else {
      dossier = Dossier.shelved(cellar.bound(prefix, key), cellar.isNoticed(prefix, key));
      if (work() < recountUntilWork && !Mark.isNotice(mark)) {
        desk.unshelve(prefix, dossier, cellar, nowMillis);
      }
      if (dossier.isInCellar()
          && (dossier.isShelved() ? !cellar.isWarm(prefix, key) : !cellar.isNear(prefix, key))) {
        desk.shelve(prefix, dossier);
        return null;
      }
    }
    drawer.put(prefix, dossier);
    return dossier;
  }

  /** As {@link Dossier#add}. */
  public boolean add(Dossier dossier, long mark, long nowMillis) {
    long before = dossier.bytes();
    boolean isNew = dossier.add(mark, lifeMillis, nowMillis, spares);
    account(dossier, dossier.bytes() - before);
    return isNew;
  }

  /** The dossier that is in memory, shelved or not. */
  public @Nullable Dossier find(Prefix prefix) {
    Drawer drawer = drawers[indexOf(keyOf(prefix))];
    return drawer == null ? null : drawer.find(prefix);
  }

  /** All the evidence on a prefix, from the disk if need be. */
  public Dossier read(Prefix prefix, long nowMillis) {
    long key = keyOf(prefix);
    Drawer drawer = open(key, nowMillis);
    Dossier dossier = drawer.find(prefix);
    if (drawer.cellar == null) {
      return Objects.requireNonNullElseGet(dossier, Dossier::new);
    }
    if (dossier == null) {
      dossier = Dossier.shelved(0, false);
      drawer.put(prefix, dossier);
    }
    if (dossier.isShelved()) {
      desk.unshelve(prefix, dossier, drawer.cellar, nowMillis);
    }
    desk.putOnTop(prefix, dossier);
    return dossier;
  }

  /** As {@link #read}, but what is too little to decide anything is left on the disk. */
  public Dossier readIfWarm(Prefix prefix, long nowMillis) {
    Cellar cellar = cellarOf(prefix);
    return cellar == null || find(prefix) != null || cellar.isWarm(prefix, keyOf(prefix))
        ? read(prefix, nowMillis)
        : new Dossier();
  }

  /**
   * Reads back the wanted dossiers that lie in the same bucket as the prefix's, if that needs a
   * reading anyway, and returns their prefixes.
   */
  public List<Prefix> readBeside(Prefix prefix, Predicate<Prefix> isWanted, long nowMillis) {
    long key = keyOf(prefix);
    Drawer drawer = open(key, nowMillis);
    Cellar cellar = drawer.cellar;
    if (cellar == null || !needsItsBucket(drawer.find(prefix))) {
      return List.of();
    }
    var wanted = new SaltedMap<Prefix, Dossier>(new Salt(shared.salt()));
    wanted.put(prefix, Objects.requireNonNull(drawer.find(prefix)));
    drawer.forEach((other, dossier) -> {
      if (wanted.size() < MOST_READ_TOGETHER
          && layout.bucketOf(keyOf(other)) == layout.bucketOf(key)
          && needsItsBucket(dossier)
          && isWanted.test(other)) {
        wanted.put(other, dossier);
      }
    });
    if (wanted.size() == 1) {
      return List.of();
    }
    desk.unshelveAll(key, wanted, cellar, nowMillis);
    return List.copyOf(wanted.keySet());
  }

  /** As {@link Desk#shelve}. */
  public void shelve(Prefix prefix, Dossier dossier) {
    desk.shelve(prefix, dossier);
  }

  /** In hundredths: no tally of the accusations is higher, whatever the weights. */
  public int attackBound(Prefix prefix) {
    Dossier dossier = find(prefix);
    if (dossier != null) {
      return dossier.bound(Stance.ATTACK);
    }
    Cellar cellar = cellarOf(prefix);
    return cellar == null ? 0 : cellar.bound(prefix, keyOf(prefix));
  }

  public boolean isWatched(Prefix prefix) {
    Dossier dossier = find(prefix);
    if (dossier != null && !dossier.isInCellar()) {
      return dossier.watched;
    }
    Cellar cellar = cellarOf(prefix);
    return cellar != null && cellar.isWatched(prefix, keyOf(prefix));
  }

  /** Makes the watch exact. The dossier must not be shelved. */
  public void checkWatch(Prefix prefix, Dossier dossier, long nowMillis) {
    if (dossier.isInCellar()) {
      Objects.requireNonNull(cellarOf(prefix)).recounted(prefix, keyOf(prefix), dossier, nowMillis);
    } else {
      watches.check(prefix, dossier, nowMillis);
    }
  }

  public void forEachWatched(Consumer<Prefix> visitor) {
    for (Drawer drawer : drawers) {
      if (drawer != null && drawer.cellar != null) {
        drawer.cellar.forEachWatched(visitor);
      }
      if (drawer != null) {
        drawer.retain((prefix, dossier) -> {
          if (dossier.watched && !dossier.isInCellar()) {
            visitor.accept(prefix);
          }
          return true;
        });
      }
    }
  }

  /** Visits the warm prefixes of one drawer's cellar, and returns how many tabs it looked at. */
  public int forEachWarm(int index, long nowMillis, Consumer<Prefix> visitor) {
    Drawer drawer = drawers[index];
    if (drawer == null || drawer.cellar == null) {
      return 0;
    }
    drawer.cellar.forEachWarm(visitor, nowMillis);
    return layout.tabSets() * 8;
  }

  /** Visits one drawer's dossiers and forgets what is old in them. Returns how many there were. */
  public int sweep(int index, long nowMillis, BiConsumer<Prefix, Dossier> visitor) {
    Drawer drawer = drawers[index];
    if (drawer == null) {
      return 0;
    }
    int count = drawer.size();
    drawer.retain((prefix, dossier) -> {
      visitor.accept(prefix, dossier);
      long before = dossier.bytes();
      dossier.forget(nowMillis - shared.rules().memoryMillis(), nowMillis, spares);
      account(dossier, dossier.bytes() - before);
      if (dossier.folder != null && nowMillis >= desk.checkAtMillis(dossier, dossier.folder)) {
        desk.read(prefix, dossier, Objects.requireNonNull(drawer.cellar), nowMillis);
      }
      if (dossier.spilled) {
        return !dossier.isShelved() || isKept(drawer, prefix, dossier);
      }
      checkWatch(prefix, dossier, nowMillis);
      residentBytes -= dossier.size() == 0 ? dossier.bytes() : 0;
      return dossier.size() > 0;
    });
    return count;
  }

  public int drawerOf(Prefix prefix) {
    return indexOf(keyOf(prefix));
  }

  public int drawerCount() {
    return drawers.length;
  }

  /** Gets back within the memory. No dossier that was handed out may be in use. */
  public void trim(long nowMillis) {
    while (residentBytes > layout.residentBytes(shared.scales().seats().count())) {
      digCellar(nowMillis);
    }
    while (desk.isOverfull()) {
      var oldest = desk.oldest();
      Prefix prefix = oldest.getKey();
      desk.shelve(prefix, oldest.getValue());
      Drawer drawer = open(keyOf(prefix), nowMillis);
      if (!isKept(drawer, prefix, oldest.getValue())) {
        drawer.remove(prefix);
      }
    }
  }

  public void tick(long nowMillis) {
    recountUntilWork = shared.scales().isCurrent(nowMillis) ? work() + RECOUNT_WORK_PER_TICK : 0;
    if (cellars == 0) {
      return;
    }
    if (cellars < drawers.length) {
      digCellar(nowMillis);
    }
    shared.spool().tick(nowMillis);
    shared.flooders().tick(nowMillis);
    Drawer drawer = drawers[nextToAge];
    if (drawer == null || drawer.cellar == null || drawer.cellar.age(nowMillis)) {
      nextToAge = (nextToAge + 1) % drawers.length;
    }
  }

  public boolean isWhole(long nowMillis) {
    return shared.spool().isWhole(nowMillis);
  }

  /** Only grows: all the work of reading from the disk, in marks tallied. */
  public long work() {
    return shared.spool().chunksRead() * CHUNK_WORK;
  }

  private void digCellar(long nowMillis) {
    Drawer drawer = drawers[cellars++];
    if (drawer == null) {
      return;
    }
    var cellar = new Cellar(shared, nowMillis);
    drawer.cellar = cellar;
    drawer.retain((prefix, dossier) -> {
      residentBytes -= dossier.bytes();
      cellar.takeOver(prefix, keyOf(prefix), dossier, nowMillis);
      dossier.shelve(spares);
      return isKept(drawer, prefix, dossier);
    });
  }

  private static boolean needsItsBucket(@Nullable Dossier dossier) {
    return dossier != null && dossier.isShelved() && dossier.isInCellar();
  }

  private void account(Dossier dossier, long bytes) {
    desk.grew(dossier.spilled ? bytes : 0);
    residentBytes += dossier.spilled ? 0 : bytes;
  }

  /** Whether a shelved dossier stays in its drawer. */
  private boolean isKept(Drawer drawer, Prefix prefix, Dossier dossier) {
    return dossier.folder != null
        || (drawer.cellar != null && drawer.cellar.isWarm(prefix, keyOf(prefix)));
  }

  private Drawer open(long key, long nowMillis) {
    int index = indexOf(key);
    Drawer drawer = drawers[index];
    if (drawer == null) {
      drawer = new Drawer(shared.salt());
      drawer.cellar = index < cellars ? new Cellar(shared, nowMillis) : null;
      drawers[index] = drawer;
    }
    return drawer;
  }

  private @Nullable Cellar cellarOf(Prefix prefix) {
    Drawer drawer = drawers[indexOf(keyOf(prefix))];
    return drawer == null ? null : drawer.cellar;
  }

  private int indexOf(long key) {
    return Layout.place(key, 0, drawers.length);
  }

  private long keyOf(Prefix prefix) {
    return Drawer.keyOf(prefix, shared.salt());
  }
}
