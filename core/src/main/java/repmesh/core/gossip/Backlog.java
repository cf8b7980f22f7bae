package repmesh.core.gossip;

import static repmesh.core.host.Timing.NEVER;

import java.util.function.LongSupplier;
import repmesh.core.host.Timing;

/**
 * Paces a node's questions by its own reading. It asks in rounds, and while frames wait the next
 * comes only once it has read up to the last. So the later it is, the less it asks.
 *
 * <p>Liars can keep frames waiting, so what has been read is told by the heartbeats of a wide
 * majority. A node that is cut off and flooded has none, and still gets a round in each second.
 */
final class Backlog {
  private static final int MOST_TICKS_PER_ROUND = 8;

  /** A log that trails a wide majority by more is taken to be withheld. */
  private static final long MOST_TRAIL_MILLIS = Timing.PROMISE_MILLIS / 2;

  private long roundMillis = NEVER;
  private int ticksSinceRound;
  private int ticksPerRound = 1;
  private long relayProgress;

  /** In ticks with a backlog. If this grows, the relay is not what waits. */
  private long withoutRelayMillis;

  /** The busiest links are read to their end last, well after most seats are on time again. */
  private long graceMillis;

  private long readUntilMillis = NEVER;
  private long heardMillis = NEVER;
  private long lagMillis;
  private boolean newsWaits;
  private long overdueMillis = NEVER;
  private long beganMillis = NEVER;

  /**
   * Once in each tick.
   *
   * @param newsWaits see {@link RelayLinks}
   * @param skipsAhead it then takes one item of a log in as long a time as that is late
   * @param stretchMillis see {@link PagePace#stretchMillis}
   * @param heard the stamp up to which a wide majority of the logs has been heard
   * @param relayed grows while the relay brings a wide majority of the logs
   */
  void review(
      long backlogMillis,
      boolean newsWaits,
      boolean skipsAhead,
      long stretchMillis,
      long nowMillis,
      LongSupplier heard,
      LongSupplier relayed) {
    beganMillis = beganMillis == NEVER ? nowMillis : beganMillis;
    this.newsWaits = newsWaits;
    boolean waits = backlogMillis > Timing.TICK_MILLIS;
    heardMillis = waits ? heard.getAsLong() : nowMillis;
    lagMillis = nowMillis - heardMillis;
    overdueMillis = newsWaits ? heardMillis - MOST_TRAIL_MILLIS : nowMillis - Timing.SPREAD_MILLIS;
    long readMillis = heardMillis + Timing.HEARTBEAT_MILLIS + stretchMillis;
    long stepMillis = readMillis < nowMillis ? Timing.TICK_MILLIS : -Timing.TICK_MILLIS;
    long stillMillis =
        Math.clamp(skipsAhead ? lagMillis : 0, Timing.SPREAD_MILLIS, Timing.PROMISE_MILLIS);
    graceMillis =
        waits
                && relayAdvances(relayed.getAsLong(), stillMillis)
                && (newsWaits || !isRelayLate(nowMillis - stretchMillis))
            ? Math.clamp(graceMillis + stepMillis, 0, Timing.PROMISE_MILLIS)
            : 0;
    readUntilMillis = isBehind() ? Math.min(readUntilMillis, heardMillis) : nowMillis;
    ticksSinceRound++;
    if (readMillis >= roundMillis || ticksSinceRound == MOST_TICKS_PER_ROUND) {
      roundMillis = nowMillis;
      ticksPerRound = ticksSinceRound;
      ticksSinceRound = 0;
    }
  }

  /** Whether this tick has a round. */
  boolean mayAsk() {
    return ticksSinceRound == 0;
  }

  /** How long the last round took. */
  int ticksPerRound() {
    return ticksPerRound;
  }

  /** How old the heartbeats of a wide majority are, or 0 if no frames wait. */
  long lagMillis() {
    return lagMillis;
  }

  /** The same, or 0 unless news waits here. */
  long ownLagMillis() {
    return newsWaits ? lagMillis : 0;
  }

  long heardMillis() {
    return heardMillis;
  }

  /** What a wide majority had come to as it fell behind. At a start that is NEVER. */
  long readUntilMillis() {
    return readUntilMillis;
  }

  /** Whether what waits is the relay, which is then not to be overtaken by pulls. */
  boolean isBehind() {
    return graceMillis > 0;
  }

  /** Whether the relay should have brought an item of that stamp, for all that waits. */
  boolean isOverdue(long stampMillis) {
    return stampMillis < overdueMillis;
  }

  private boolean isRelayLate(long nowMillis) {
    return nowMillis - Math.max(relayProgress, beganMillis) > HeardLogs.SILENT_MILLIS;
  }

  private boolean relayAdvances(long progress, long mostStillMillis) {
    withoutRelayMillis = progress > relayProgress ? 0 : withoutRelayMillis + Timing.TICK_MILLIS;
    relayProgress = progress;
    return withoutRelayMillis < mostStillMillis;
  }
}
