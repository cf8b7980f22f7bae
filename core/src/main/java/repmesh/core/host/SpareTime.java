package repmesh.core.host;

/**
 * Tells whether this node has time for work that can wait. A node that is cut off has little to do,
 * so its ticks come on time. One that is short of CPU has late ticks, and rests after each.
 */
public final class SpareTime {
  /** Three times their period. */
  private static final long LATE_TICK_MILLIS = 150;

  private static final long LONGEST_REST_MILLIS = 300;

  /** At this the node has too little CPU for anything but the decision lane. */
  private static final long STARVED_MILLIS = 400;

  /** A starved node has a quick tick now and then, when it has skipped all that can wait. */
  private static final int TICKS_TO_RECOVER = 5;

  /** Longer than the ticks of a busy mesh are apart. After a longer pause, peers may be ahead. */
  private static final long LEVEL_MILLIS = 2_000;

  /** A mesh that is short of CPU stays so for longer, though its lag comes and goes. */
  private static final long PEERS_LATE_MILLIS = 10_000;

  /** Half as long again as their period. One pause does not bring the average this far. */
  private static final long SHORT_OF_CPU_MILLIS = 75;

  private static final int TICKS_AVERAGED = 16;

  private double usualGapMillis;
  private long lastGapMillis;
  private long lastingGapMillis;
  private long tickedMillis = Long.MAX_VALUE;
  private long restUntilMillis;
  private boolean hasCurrentPeers;
  private long levelMillis = Long.MIN_VALUE / 2;
  private long peersLateMillis = Long.MIN_VALUE / 2;
  private int ticksSinceStarved = TICKS_TO_RECOVER;

  /** Returns by how much the tick is late, or 0. */
  public long tick(long uptimeMillis) {
    long gapMillis = uptimeMillis - tickedMillis;
    tickedMillis = uptimeMillis;
    usualGapMillis +=
        (Math.clamp(gapMillis, 0, LONGEST_REST_MILLIS) - usualGapMillis) / TICKS_AVERAGED;
    lastingGapMillis = Math.min(lastGapMillis, gapMillis);
    lastGapMillis = gapMillis;
    ticksSinceStarved =
        gapMillis > STARVED_MILLIS ? 0 : Math.min(TICKS_TO_RECOVER, ticksSinceStarved + 1);
    if (gapMillis > LATE_TICK_MILLIS) {
      restUntilMillis = uptimeMillis + Math.min(gapMillis, LONGEST_REST_MILLIS);
    }
    return Math.max(0, gapMillis - LATE_TICK_MILLIS);
  }

  /** Whether ticks are late as a rule, if only by a little. Slow links do not cause that. */
  public boolean isShortOfCpu() {
    return usualGapMillis > SHORT_OF_CPU_MILLIS;
  }

  /** The shorter of the last two gaps between ticks, so that one pause cannot raise it. */
  long lastingGapMillis() {
    return lastingGapMillis;
  }

  /** Whether a recent tick was so late that what seems silent may only be unread. */
  public boolean isStarved() {
    return ticksSinceStarved < TICKS_TO_RECOVER;
  }

  /** Whether the decision lane has lately shown this node to be current. */
  public void setHasCurrentPeers(boolean hasCurrentPeers) {
    this.hasCurrentPeers = hasCurrentPeers;
  }

  /** A starved node leaves the evidence alone, unless its peers are no better off. */
  public boolean leavesEvidenceToPeers() {
    return isStarved() && hasCurrentPeers && !isLevelWithPeers(tickedMillis);
  }

  /** Most of the sample answer, and are no further with the news than this node. */
  public void noteLevelWithPeers(long uptimeMillis) {
    levelMillis = uptimeMillis;
  }

  /** Whether nobody would decide for this node, if it gave up the evidence. */
  public boolean isLevelWithPeers(long uptimeMillis) {
    return uptimeMillis - levelMillis < LEVEL_MILLIS
        || (isShortOfCpu() && uptimeMillis - peersLateMillis < PEERS_LATE_MILLIS);
  }

  /** Most of the sample say that they are late themselves. */
  public void notePeersAreLate(long uptimeMillis) {
    peersLateMillis = uptimeMillis;
  }

  /**
   * Whether it pays to put all else off for the decision lane, when turns are late. If the peers
   * did the same, pages would wait for several turns at each step, and the lane would bring
   * nothing.
   */
  public boolean favoursTheLane() {
    return peersLateMillis <= tickedMillis - PEERS_LATE_MILLIS;
  }

  /** Whether the very last tick was that late. */
  public boolean wasLastTickStarved() {
    return ticksSinceStarved == 0;
  }

  /** Also false once the next tick is late, before it has come. */
  public boolean hasAny(long uptimeMillis) {
    return uptimeMillis >= restUntilMillis && uptimeMillis - tickedMillis <= LATE_TICK_MILLIS;
  }
}
