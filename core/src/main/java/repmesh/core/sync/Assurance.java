package repmesh.core.sync;

import static repmesh.core.sync.Lag.AWAY_MILLIS;
import static repmesh.core.sync.Lag.LONG_AGO;
import static repmesh.core.sync.Lag.MOST_LAG_MILLIS;

import repmesh.core.decision.DecisionLane;
import repmesh.core.host.Self;
import repmesh.core.quorum.Majority;
import repmesh.core.quorum.Sample;

/**
 * Tells whether a node that is current with the seats that it reaches has missed nothing else. A
 * bare majority cannot know that: liars may make up another beyond a cut, or most of it may have
 * been away while the others decided.
 *
 * <p>A node stays assured while a {@link Majority#wide} majority has answered it directly within
 * the time in which a block is owed, and it has been current within 30 s. After a break it must
 * also hold all that is held by more assured members than can be liars, or else by a wide majority,
 * which has an honest seat in common with any that decided without it, and have {@link WideCatchUp
 * counted their pages}. Either way it must have no gap in what it has {@link CountedUntil counted}.
 */
final class Assurance {
  /** What was decided beyond a cut is owed here within the promised time. */
  private static final long SILENCE_MILLIS = Lag.PROMISED_MILLIS - 500;

  /** After a shorter silence, a lift that takes both sides of a cut is still in time. */
  private static final long BRIEF_MILLIS = 6_000;

  /** Time for the pages of the seats that are back. */
  private static final long ARRIVING_MILLIS = 2_000;

  private final Self self;
  private final Probes probes;
  private final DecisionLane lane;
  private final CountedUntil counted;
  private final WideCatchUp catchUp;
  private final long startedMillis;

  /** The end of the last silence of the wide majority in which this node kept up with the rest. */
  private long apartUntilMillis = LONG_AGO;

  private long assuredMillis = LONG_AGO;
  private long answeredMillis = LONG_AGO;
  private long silentSinceMillis = LONG_AGO;
  private long silentUntilMillis = LONG_AGO;
  private long measuredMillis = LONG_AGO;
  private long reachesMostSinceMillis;
  private boolean lacksMembers;
  private Sample members = Sample.NOBODY;
  private int wideMembers = Integer.MAX_VALUE;

  Assurance(
      Self self, Probes probes, DecisionLane lane, CountedUntil counted, WideCatchUp catchUp) {
    this.catchUp = catchUp;
    this.counted = counted;
    this.self = self;
    this.probes = probes;
    this.lane = lane;
    this.startedMillis = self.uptimeMillis();
  }

  /** Takes the uptime up to which the node is current with the seats that it reaches. */
  void measure(long currentMillis) {
    long recentMillis = self.uptimeMillis() - MOST_LAG_MILLIS;
    long inTouchMillis = Math.min(currentMillis, probes.wideMajorityAnsweredMillis());
    boolean isInTouch = inTouchMillis >= recentMillis && !counted.hasAGap();
    boolean reachesMost = probes.wideMajorityAnsweredMillis() >= recentMillis;
    reachesMostSinceMillis =
        reachesMost && self.uptimeMillis() - measuredMillis < MOST_LAG_MILLIS
            ? reachesMostSinceMillis
            : self.uptimeMillis();
    measuredMillis = self.uptimeMillis();
    long apartMillis = currentMillis - Math.max(probes.wideMajorityAnsweredMillis(), startedMillis);
    apartUntilMillis = apartMillis > BRIEF_MILLIS ? self.uptimeMillis() : apartUntilMillis;
    long comparedMillis = Math.max(recentMillis, lane.givenUpMillis() + 1);
    if (holds() || (reachesMost && hasCompared(comparedMillis) && isInTouch)) {
      assuredMillis = Math.max(assuredMillis, inTouchMillis);
      answeredMillis = Math.max(answeredMillis, probes.wideMajorityAnsweredMillis());
    }
    if (holds() && self.uptimeMillis() - answeredMillis > BRIEF_MILLIS) {
      silentSinceMillis = answeredMillis;
      silentUntilMillis = self.uptimeMillis();
    }
    lacksMembers =
        isInTouch
            && !holds()
            && !(catchUp.hasAllPages() && lane.settledWithMillis(wideMembers()) >= recentMillis);
    if (holds() || !reachesMost) {
      catchUp.stop();
    }
  }

  boolean holds() {
    long now = self.uptimeMillis();
    return now - assuredMillis < AWAY_MILLIS
        && assuredMillis > lane.givenUpMillis()
        && now - answeredMillis < SILENCE_MILLIS
        && !counted.hasAGap();
  }

  /**
   * Pages that come just after a silence of the wide majority may be as old as that, even if it was
   * too short to end the assurance. This is the uptime at which it began, or else the present.
   */
  long heardAllMillis() {
    long now = self.uptimeMillis();
    return answeredMillis > silentSinceMillis && now - silentUntilMillis < ARRIVING_MILLIS
        ? silentSinceMillis
        : now;
  }

  /** Whether a wide majority has answered for long enough to have brought all its news. */
  boolean hasLongReachedMost() {
    return measuredMillis - reachesMostSinceMillis >= Lag.PROMISED_MILLIS
        && self.uptimeMillis() - probes.wideMajorityAnsweredMillis() <= MOST_LAG_MILLIS;
  }

  /** Whether it has been borne out so lately that the node may turn fresh on it. */
  boolean isRecent() {
    return self.uptimeMillis() - assuredMillis <= MOST_LAG_MILLIS
        && assuredMillis > lane.givenUpMillis();
  }

  /** Whether all that it waits for is the word of more members of the lane. */
  boolean lacksMembers() {
    return lacksMembers;
  }

  /**
   * Members beyond a cut that liars bridged were assured all along, without this side's pages. So
   * their word counts only once they have had time for those, and for the lifts that they bring.
   */
  private boolean hasCompared(long sinceMillis) {
    return lane.assuredMillis() >= Math.max(sinceMillis, apartUntilMillis + Lag.FRESH_LAG_MILLIS)
        || (lane.settledWithMillis(wideMembers()) >= sinceMillis
            && !lane.mayLackWhatOlderSeatsHold(
                self.reporter(), self.uptimeMillis() - MOST_LAG_MILLIS, self.nowMillis())
            && catchUp.advance(members, wideMembers));
  }

  @SuppressWarnings("ReferenceEquality")
  private int wideMembers() {
    if (members != lane.members()) {
      members = lane.members();
      wideMembers =
          Majority.wide(members, self.roster().seatCount(), self.reporter().isSeated()).sure();
    }
    return wideMembers;
  }
}
