package repmesh.core.trust;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;

/**
 * Tells whether a node that was away must score the confirmations of that time itself, as {@link
 * OldConfirmations}. It need not if enough peers have scored them, which is the usual case.
 */
public final class Unscored {
  /** Nothing is left of a charge after this. */
  private static final int MOST_MINUTES = Debt.MOST / Debt.ERROR;

  /** The last minute in which its charges lacked nothing, or 0. */
  private int scoredMinute;

  private boolean isAway = true;
  private boolean hasTallied;
  private boolean isRescored;
  private boolean canRead;
  private boolean isBeyondAReplay;
  private boolean doPeersLackCharges;
  private boolean isAFallDisputed;

  Unscored() {}

  /**
   * Called on every tick.
   *
   * @param canRead whether the old pages are few enough to be read before a tally
   * @param hasAGap whether verdicts from before its absence have left the evidence
   */
  public void measure(boolean canRead, boolean hasAGap, long nowMillis) {
    this.canRead = canRead;
    // One that has kept running has heard the last confirmations, unless they were beyond a cut.
    isBeyondAReplay = hasAGap && (!hasTallied || scoredMinute <= Minutes.firstOpen(nowMillis));
  }

  /** While it is, the node does not tally, and says that it may lack charges. */
  public boolean isOwed() {
    return isAway
        && canRead
        && !isRescored
        && (isAFallDisputed || (isBeyondAReplay && doPeersLackCharges));
  }

  /** While it is, the node takes no weights from its peers either. */
  public boolean isOwedForADispute() {
    return isOwed() && isAFallDisputed;
  }

  /** The stamp of the oldest confirmation that can still count beside one it has not scored. */
  public long firstMillis(long nowMillis) {
    int now = Minutes.of(nowMillis);
    long minute = Math.clamp(scoredMinute - 1, now - MOST_MINUTES, now);
    return Math.max(0, minute * Minutes.MILLIS - Trust.REPLAY_MILLIS);
  }

  public void tallyStarted() {
    isAway = false;
    hasTallied = true;
    isRescored = false;
    doPeersLackCharges = false;
    isAFallDisputed = false;
  }

  /** A rescoring says nothing of what was confirmed meanwhile. */
  public void wasLongOutOfTouch() {
    isRescored = false;
  }

  void wentAway() {
    isAway = true;
  }

  void setPeersLackCharges(boolean lack) {
    doPeersLackCharges = lack;
  }

  void setDisputed(boolean isDisputed) {
    isAFallDisputed = isAway && isDisputed;
  }

  void rescored() {
    isRescored = true;
  }

  void scoredUntil(long nowMillis) {
    scoredMinute = isAway ? scoredMinute : Minutes.of(nowMillis);
  }

  void save(ByteWriter out) {
    out.number(scoredMinute);
  }

  /** An earlier version saved only the minute in which it last ran. */
  void restore(ByteReader in, int lastRanMinute) {
    scoredMinute = in.remaining() > 0 ? in.integer() : lastRanMinute;
  }
}
