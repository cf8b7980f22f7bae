package repmesh.core.sync;

import java.util.OptionalLong;
import repmesh.core.host.Self;

/**
 * Ends a split of the nodes into groups that each keep another time, and that liars each make a
 * majority. Without liars a minority gives way within a round, so only a split that lasts is one.
 *
 * <p>The earlier group goes forward, since a log can go back only once. The later one gives way
 * only if the other does not come, as when it cannot tell the later group from the liars.
 */
final class TimeSplit {
  private static final long LASTING_MILLIS = 5_000;

  private static final long NONE = Long.MAX_VALUE;

  private final Self self;
  private long laterSinceMillis = NONE;
  private long earlierSinceMillis = NONE;
  private long joinedMillis = Lag.LONG_AGO;

  TimeSplit(Self self) {
    this.self = self;
  }

  /** The time at uptime 0 of the group that this node is now to join, if any. */
  OptionalLong timeToJoin(ClockReadings sample) {
    long now = self.uptimeMillis();
    long own = self.timeAtStart();
    boolean isOneLater = sample.keptByALaterGroup(own, Lag.LONG_AGO).isPresent();
    boolean isOneEarlier = sample.keptByAnEarlierGroup(own, Lag.LONG_AGO).isPresent();
    laterSinceMillis = isOneLater ? Math.min(laterSinceMillis, now) : NONE;
    earlierSinceMillis = isOneEarlier ? Math.min(earlierSinceMillis, now) : NONE;
    OptionalLong time = OptionalLong.empty();
    if (isOneLater) {
      time = sample.keptByALaterGroup(own, laterSinceMillis + lastingMillis());
    } else if (isOneEarlier) {
      time = sample.keptByAnEarlierGroup(own, earlierSinceMillis + 2 * lastingMillis());
    }
    if (time.isPresent()) {
      joinedMillis = now;
      laterSinceMillis = NONE;
      earlierSinceMillis = NONE;
    }
    return time;
  }

  /** Until the rest of its group has followed, they and the liars would draw this node back. */
  boolean hasJustJoined() {
    return self.uptimeMillis() - joinedMillis < 2 * lastingMillis();
  }

  private long lastingMillis() {
    return self.queueing().stretchForBacklog(LASTING_MILLIS);
  }
}
