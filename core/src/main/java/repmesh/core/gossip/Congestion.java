package repmesh.core.gossip;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.function.IntPredicate;
import repmesh.core.host.Timing;
import repmesh.core.membership.Quorums;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/**
 * The gap between pages that the mesh can afford. Every node pays for each page and heartbeat,
 * whatever is in it. So a seat that is short of CPU asks for a gap in proportion to how late the
 * heartbeats reach it, and all keep the gap that over f seats ask for. Liars can raise neither.
 */
final class Congestion {
  /** A post must still get its page before it times out. */
  private static final long MOST_GAP_MILLIS = 4_000;

  /** A watermark is four gaps old, or five after a wasted turn. More than this takes most seats. */
  private static final long MOST_FRESH_MILLIS = 1_500;

  /** A longer gap mostly makes the mesh stale, so it lasts only while it is needed. */
  private static final long MOST_HELD_MILLIS = 2_000;

  private static final int GAPS_PER_TRANSIT = 3;
  private static final long FADE_MILLIS_PER_TICK = Timing.TICK_MILLIS / 10;

  /** By seat, how old its newest heartbeat was when it came. */
  private int[] transits = {};

  private final Int2IntMap asked = new Int2IntOpenHashMap();
  private long tickMillis = Long.MAX_VALUE;
  private long heldMillis;
  private long askedMillis;
  private long gapMillis;

  void heard(int seat, long transitMillis, long askedMillis) {
    if (Reporter.isGuest(seat)) {
      return;
    }
    transits = IntArrays.grow(transits, seat + 1);
    transits[seat] = Math.clamp(transitMillis, 0, (int) MOST_GAP_MILLIS);
    if (askedMillis > 0) {
      asked.put(seat, (int) Math.min(askedMillis, MOST_GAP_MILLIS));
    } else {
      asked.remove(seat);
    }
  }

  /**
   * Once in each tick. Fewer pages do not shorten a slow network, so only a node that has work
   * waiting, or whose ticks come late, asks.
   */
  void review(long uptimeMillis, boolean framesWait, Roster roster, IntPredicate isHeard) {
    boolean isShort = framesWait || 2 * (uptimeMillis - tickMillis) > 3 * Timing.TICK_MILLIS;
    tickMillis = uptimeMillis;
    long neededMillis = isShort ? GAPS_PER_TRANSIT * medianTransitMillis(roster) : 0;
    // The gap hides the shortage that called for it, so it fades slowly.
    heldMillis =
        Math.min(Math.max(neededMillis, heldMillis - FADE_MILLIS_PER_TICK), MOST_HELD_MILLIS);
    long millis = Math.min(Math.max(neededMillis, heldMillis), MOST_GAP_MILLIS);
    askedMillis = millis > Timing.pageMillis(roster.seatCount()) ? millis : 0;
    gapMillis =
        Math.max(
            Math.min(askedBy(roster.liarsAtMost() + 1, roster, isHeard), MOST_FRESH_MILLIS),
            askedBy(Quorums.majority(roster), roster, isHeard));
  }

  /** What this node's heartbeats ask for, or 0. */
  long askedMillis() {
    return askedMillis;
  }

  /** 0 while the mesh keeps up. */
  long gapMillis() {
    return gapMillis;
  }

  /** How much further apart than usual heartbeats are. */
  long stretchMillis() {
    return Math.max(0, gapMillis + Timing.TICK_MILLIS - Timing.HEARTBEAT_MILLIS);
  }

  private long askedBy(int count, Roster roster, IntPredicate isHeard) {
    return asked.size() < count
        ? 0
        : Quorums.reachedBy(count, roster, seat -> isHeard.test(seat) ? asked.get(seat) : 0);
  }

  private long medianTransitMillis(Roster roster) {
    return Quorums.reachedBy(
        Quorums.majority(roster), roster, seat -> seat < transits.length ? transits[seat] : 0);
  }
}
