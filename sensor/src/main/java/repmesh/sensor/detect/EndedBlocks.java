package repmesh.sensor.detect;

import static repmesh.sensor.detect.SensorSalt.SALT;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import repmesh.core.log.entry.Prefix;

/**
 * When each prefix was last lifted. A verdict is dated when it is logged, so older evidence would
 * undo a lift. Hence one rule: only traffic that ended after that moment counts, and what was told
 * of earlier traffic counts as untold. Thread-safe.
 *
 * <p>The node dates the policy's lifts and the certified clears, whenever they are read. The events
 * tell of every other end of a block.
 *
 * <p>All is kept in the mesh's time, since this machine's clock may be stepped.
 *
 * <p>An event names only the new state, so the blocked prefixes are kept, by their hashes.
 */
public final class EndedBlocks {
  /** A record counts for one window, and its verdict may wait for another. */
  public static final long KEPT_MILLIS = 2 * Tries.WINDOW_MILLIS;

  static final long NEVER = Long.MIN_VALUE;

  /** The most that fits 4 million slots. A node blocks fewer. */
  private static final int MOST_BLOCKED = 3_000_000;

  /** How firmly a prefix is blocked. A step down is the end of a block. */
  public enum Level {
    FREE(0),
    /** A few sites can begin and end this, so its end takes no evidence away. */
    EARLY(1),
    /** It hides a block of any kind, so it is no step from or to its neighbours. */
    PAUSED(2),
    LOCAL(3),
    BLOCKED(4);

    private final int rank;

    Level(int rank) {
      this.rank = rank;
    }
  }

  /** A rank is negative until the node, which is stating all again, has stated it. */
  private final Long2IntOpenHashMap ranks = new Long2IntOpenHashMap();

  private final Ends ofBlocks = new Ends();
  private final Ends ofEarlyBlocks = new Ends();
  private final Ends ofLifts = new Ends();
  private long allLiftedMillis = NEVER;

  /** How far our clock, like those that date the records, is ahead of the mesh's time. */
  private long aheadMillis;

  private volatile boolean areAllKnown = true;

  /** The oldest first, for as long as a record from before one could count. */
  private static final class Ends {
    final Long2LongLinkedOpenHashMap millis = new Long2LongLinkedOpenHashMap();

    Ends() {
      millis.defaultReturnValue(NEVER);
    }

    void add(long hash, long atMillis) {
      millis.putAndMoveToLast(hash, Math.max(atMillis, millis.get(hash)));
      while (millis.size() > MOST_BLOCKED
          || atMillis - millis.get(millis.firstLongKey()) > KEPT_MILLIS) {
        millis.removeFirstLong();
      }
    }
  }

  /**
   * The mesh had that time between two readings of our clock. Dates move only as far as the two are
   * shown to differ.
   */
  public synchronized void heardTime(long meshMillis, long askedMillis, long answeredMillis) {
    aheadMillis =
        Math.min(Math.max(aheadMillis, askedMillis - meshMillis), answeredMillis - meshMillis);
  }

  /** False while the node may lack a lift or a clear. */
  public boolean areAllKnown() {
    return areAllKnown;
  }

  public void setAllKnown(boolean next) {
    areAllKnown = next;
  }

  /** The node says that the prefix is at that level now. */
  public synchronized void heard(Prefix prefix, Level level, long nowMillis) {
    long hash = prefix.hash(SALT);
    int before = Math.abs(ranks.remove(hash));
    if (level != Level.FREE && ranks.size() < MOST_BLOCKED) {
      ranks.put(hash, level.rank);
    }
    boolean isOfAPause = level == Level.PAUSED || before == Level.PAUSED.rank;
    if (level.rank < before - (isOfAPause ? 1 : 0)) {
      end(hash, before, nowMillis);
    }
  }

  /** Events may have been missed, so the node is about to state all that is blocked. */
  public synchronized void beginResend() {
    for (Long2IntMap.Entry each : ranks.long2IntEntrySet()) {
      each.setValue(-Math.abs(each.getIntValue()));
    }
  }

  /** What it has left out has ended. */
  public synchronized void endResend(long nowMillis) {
    for (var all = ranks.long2IntEntrySet().fastIterator(); all.hasNext(); ) {
      Long2IntMap.Entry each = all.next();
      if (each.getIntValue() < 0) {
        end(each.getLongKey(), -each.getIntValue(), nowMillis);
        all.remove();
      }
    }
  }

  /** A lift of the policy names the prefix, or a quorum has cleared it. By the mesh's time. */
  public synchronized void lifted(Prefix prefix, long atMillis) {
    ofLifts.add(prefix.hash(SALT), atMillis);
  }

  /** A lift that names none voids verdicts on all, blocked or not. */
  public synchronized void liftedAll(long atMillis) {
    allLiftedMillis = Math.max(allLiftedMillis, atMillis);
  }

  synchronized boolean isBlocked(Prefix prefix) {
    return Math.abs(ranks.get(prefix.hash(SALT))) > Level.PAUSED.rank;
  }

  /**
   * By the policy or by clears. Unlike the end of a block, that is never a guess of a node that has
   * restarted.
   */
  synchronized long liftedMillis(Prefix prefix) {
    return ours(Math.max(allLiftedMillis, ofLifts.millis.get(prefix.hash(SALT))));
  }

  /** Traffic that ended earlier is no evidence against the prefix. */
  synchronized long evidenceSinceMillis(Prefix prefix) {
    return Math.max(liftedMillis(prefix), ours(ofBlocks.millis.get(prefix.hash(SALT))));
  }

  /** Older verdicts on the prefix may no longer count. */
  synchronized long toldSinceMillis(Prefix prefix) {
    return Math.max(evidenceSinceMillis(prefix), ours(ofEarlyBlocks.millis.get(prefix.hash(SALT))));
  }

  private void end(long hash, int rank, long nowMillis) {
    (rank == Level.EARLY.rank ? ofEarlyBlocks : ofBlocks).add(hash, nowMillis - aheadMillis);
  }

  private long ours(long meshMillis) {
    return meshMillis == NEVER ? NEVER : meshMillis + aheadMillis;
  }
}
