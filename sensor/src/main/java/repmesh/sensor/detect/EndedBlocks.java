package repmesh.sensor.detect;

import static repmesh.sensor.detect.SensorSalt.SALT;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import repmesh.core.log.entry.Prefix;

/**
 * When each prefix's block last ended. A verdict is dated when it is logged, so evidence from
 * before the end would undo a lift, and what was told before it counts no more. Thread-safe.
 *
 * <p>An event names only the new state, so the blocked prefixes are kept, by their hashes.
 */
public final class EndedBlocks {
  static final long NEVER = Long.MIN_VALUE;

  /** The most that fits 4 million slots. A node blocks fewer. */
  private static final int MOST_BLOCKED = 3_000_000;

  /** How firmly a prefix is blocked. A step down is the end of a block. */
  public enum Level {
    FREE(0),
    /** A few sites can begin and end this, so its end takes no evidence away. */
    EARLY(1),
    LOCAL(2),
    BLOCKED(3);

    private final int rank;

    Level(int rank) {
      this.rank = rank;
    }
  }

  /** A rank is negative until the node, which is stating all again, has stated it. */
  private final Long2IntOpenHashMap ranks = new Long2IntOpenHashMap();

  private final Ends ofBlocks = new Ends();
  private final Ends ofEarlyBlocks = new Ends();
  private volatile long allLiftedMillis = NEVER;

  /** The oldest first, for as long as a record from before one could count. */
  private static final class Ends {
    final Long2LongLinkedOpenHashMap millis = new Long2LongLinkedOpenHashMap();

    Ends() {
      millis.defaultReturnValue(NEVER);
    }

    void add(long hash, long atMillis) {
      millis.putAndMoveToLast(hash, Math.max(atMillis, millis.get(hash)));
      while (millis.size() > MOST_BLOCKED
          || atMillis - millis.get(millis.firstLongKey()) > 2 * Tries.WINDOW_MILLIS) {
        millis.removeFirstLong();
      }
    }
  }

  /** The node says that the prefix is at that level now. */
  public synchronized void heard(Prefix prefix, Level level, long nowMillis) {
    long hash = prefix.hash(SALT);
    int before = Math.abs(ranks.remove(hash));
    if (level != Level.FREE && ranks.size() < MOST_BLOCKED) {
      ranks.put(hash, level.rank);
    }
    if (level.rank < before) {
      end(hash, before, nowMillis);
    }
  }

  /** The node is about to state all that is blocked. */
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

  /** For an end from before this run, of which no event tells. */
  public synchronized void lifted(Prefix prefix, long atMillis) {
    ofBlocks.add(prefix.hash(SALT), atMillis);
  }

  /** The same, of a lift that does not name its prefixes. */
  public synchronized void liftedAll(long atMillis) {
    allLiftedMillis = Math.max(allLiftedMillis, atMillis);
  }

  synchronized boolean isBlocked(Prefix prefix) {
    return Math.abs(ranks.get(prefix.hash(SALT))) > Level.EARLY.rank;
  }

  /** Older records are no evidence against the prefix. */
  synchronized long evidenceSinceMillis(Prefix prefix) {
    return ofBlocks.millis.get(prefix.hash(SALT));
  }

  /** Nor are older records against any, if an earlier run has weighed them. */
  long replaySinceMillis() {
    return allLiftedMillis;
  }

  /** Older verdicts on the prefix may no longer count. */
  synchronized long toldSinceMillis(Prefix prefix) {
    long hash = prefix.hash(SALT);
    return Math.max(
        allLiftedMillis, Math.max(ofBlocks.millis.get(hash), ofEarlyBlocks.millis.get(hash)));
  }

  private void end(long hash, int rank, long nowMillis) {
    (rank == Level.EARLY.rank ? ofEarlyBlocks : ofBlocks).add(hash, nowMillis);
  }
}
