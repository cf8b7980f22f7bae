package repmesh.core.sync;

import static repmesh.core.sync.Lag.FRESH_LAG_MILLIS;
import static repmesh.core.sync.Lag.MOST_LAG_MILLIS;
import static repmesh.core.sync.Lag.PROMISED_MILLIS;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.function.IntPredicate;
import repmesh.core.decision.DecisionLane;
import repmesh.core.host.Self;
import repmesh.core.quorum.InformedQuorum;
import repmesh.core.quorum.Sample;

/** Says how much of the private sample the {@link DecisionLane} takes in. */
public final class LaneSample {
  /** The lane starts with enough members for a good quarter of them to be silent. */
  private static final double ANSWERING_SHARE = 0.72;

  /** With fewer members current than this, more of them would not be enough either. */
  private static final double PROMISING_SHARE = 0.4;

  /** If more members than this differ, they are unlikely to be liars, and more would prove it. */
  private static final double DIFFERING_SHARE = 0.25;

  /** Time for a difference to be settled, and for new members to be dialled and read. */
  private static final long PATIENCE_MILLIS = 1_500;

  /** Liars can drag a catch-up out for ever, so it gets this much for each answer that it needs. */
  private static final long ANSWER_MILLIS = 1_000;

  /** The rest of a longer gap between two looks is this node's delay, and not its members'. */
  private static final long LONGEST_TICK_MILLIS = 100;

  /** Nodes that are equally late differ by less than this. */
  private static final long LEAD_MILLIS = 500;

  /** A member that is later than this is short of CPU, or has its own decisions from a lane. */
  private static final long LATE_MILLIS = 2_000;

  private static final long NARROW_MILLIS = 600_000;

  private final Self self;
  private final DecisionLane lane;
  private final Int2LongMap answeredMillis = new Int2LongOpenHashMap();
  private int leastSize;
  private long resizedMillis;
  private long lookedMillis;
  private boolean lacksAssurance;

  /** For how long the members have not been enough, and how much of that time had no excuse. */
  private long lackingMillis;

  private long stuckMillis;
  private long majorityMillis = Long.MAX_VALUE;

  LaneSample(Self self, DecisionLane lane) {
    this.self = self;
    this.lane = lane;
  }

  /** The members that a lane starts with, of a sample that the profile gives this size. */
  public static Sample firstMembers(Sample sample, int sampleSize) {
    Sample members = sample.resized(Math.max(1, sampleSize / 4));
    while (!members.isEverySeat() && ANSWERING_SHARE * members.size() <= members.liarsAtMost()) {
      members = members.resized(members.size() + 1);
    }
    return members;
  }

  void restart(Sample sample) {
    Sample members = firstMembers(sample, self.profile().sampleSize());
    leastSize = members.size();
    lane.restart(members);
    rest();
  }

  /**
   * A poll has needed so many seats. With too few in reach for a majority, the lane need not wait
   * to find that too.
   */
  void takeInUpTo(int size) {
    Sample members = lane.members();
    if (members.size() < size
        && count(self::isLinked) < members.majority()
        && !isGettingOn(self.uptimeMillis())) {
      lane.resize(members.resized(Math.min(size, 2 * members.size())));
      rest();
    }
  }

  /** Whether or not the answer is taken. */
  void noteAnswer(int peer) {
    if (self.directory().get(peer).isSeated()) {
      answeredMillis.put(peer, self.uptimeMillis());
    }
  }

  /** A node that is short of CPU hears the lane when its echoes are late. */
  boolean doMostAnswer() {
    long sinceMillis = self.uptimeMillis() - self.queueing().stretchForAnswer(MOST_LAG_MILLIS);
    return 2 * count(seat -> answeredMillis.getOrDefault(seat, Lag.LONG_AGO) >= sinceMillis)
        >= lane.members().size();
  }

  /** See {@link Assurance#lacksMembers}. */
  void setLacksAssurance(boolean lacks) {
    lacksAssurance = lacks;
  }

  /** The lane is not in use, so it cannot be found too narrow. */
  void rest() {
    resizedMillis = self.uptimeMillis();
    lackingMillis = 0;
    stuckMillis = 0;
    majorityMillis = Long.MAX_VALUE;
  }

  /**
   * Whether the node has just read most of the members, and among them those who know the mesh's
   * past. It then holds every old decision that it can come by, although nobody may be current.
   */
  boolean hasReadAMajority() {
    long now = self.uptimeMillis();
    Sample members = lane.members();
    IntPredicate isRead =
        seat -> lane.hasRead(seat, now - self.queueing().stretchForBacklog(MOST_LAG_MILLIS));
    long read = count(isRead);
    boolean isEnough =
        read >= members.majority()
            && InformedQuorum.isReached(
                self.roster(), members, self.reporter(), isRead, isRead.and(lane::isInformed));
    majorityMillis = isEnough ? Math.min(majorityMillis, now) : Long.MAX_VALUE;
    return isEnough && (read == members.size() || now - majorityMillis >= SamplePoll.GRACE_MILLIS);
  }

  /**
   * @param hurries whether only the lane can keep the node current
   * @param needsAMajority whether the node waits for {@link #hasReadAMajority}
   * @param isLateWithThem whether it tallies, and most members are no further
   */
  void resize(boolean hurries, boolean needsAMajority, boolean isLateWithThem) {
    long now = self.uptimeMillis();
    lane.setQueueing(self.queueing().answerMillis());
    lane.setBackoff(self.queueing().backoffMillis());
    lane.setSparing(areMostLate() ? self.queueing().stretch(0) : 0);
    Sample members = lane.members();
    long tickMillis = Math.min(now - lookedMillis, LONGEST_TICK_MILLIS);
    lookedMillis = now;
    // In a mesh that is late as a whole, members differ until the news has reached them all.
    long graceMillis = isLateWithThem ? self.queueing().newsGraceMillis() : 0;
    lackingMillis =
        suffices(hurries, needsAMajority, graceMillis, now) ? 0 : lackingMillis + tickMillis;
    stuckMillis = lackingMillis == 0 || isGettingOn(now) ? 0 : stuckMillis + tickMillis;
    long patienceMillis =
        self.queueing().stretchForBacklog(self.queueing().stretchForAnswer(PATIENCE_MILLIS));
    boolean isTooNarrow =
        stuckMillis >= patienceMillis
            || (lane.lacksMembersToDeny() && now - resizedMillis >= patienceMillis);
    if (isTooNarrow && !members.isEverySeat()) {
      lane.resize(members.resized(2 * members.size()));
      rest();
    } else if (now - resizedMillis >= NARROW_MILLIS && members.size() > leastSize && !hurries) {
      lane.resize(members.resized(Math.max(leastSize, members.size() / 2)));
      rest();
    }
  }

  /** Whether enough members are current beyond that uptime for it to be worth asking them often. */
  boolean isAheadOf(long talliedMillis) {
    long sinceMillis = Math.max(self.uptimeMillis() - MOST_LAG_MILLIS, talliedMillis + LEAD_MILLIS);
    return count(seat -> lane.saysItIsCurrent(seat, sinceMillis))
        > Math.min(lane.members().liarsAtMost(), PROMISING_SHARE * lane.members().size());
  }

  /** Whether most members are late themselves, or answer and are no further than that uptime. */
  boolean isLevelWith(long readMillis) {
    return areMostLate()
        || (count(seat -> lane.hasRead(seat, self.uptimeMillis() - answerLifeMillis()))
                >= lane.members().majority()
            && !isAheadOf(readMillis));
  }

  boolean areMostLate() {
    long read = count(this::hasAnswered);
    long late = count(seat -> hasAnswered(seat) && lane.lagMillisOf(seat) > LATE_MILLIS);
    return read >= lane.members().majority() && 2 * late > read;
  }

  /** What a member says of its own lag is true however long the answer has waited here. */
  private boolean hasAnswered(int seat) {
    return lane.hasRead(
        seat, self.uptimeMillis() - self.queueing().stretchForBacklog(answerLifeMillis()));
  }

  /** A wide lane asks each member seldom, which is not that member's silence. */
  private long answerLifeMillis() {
    return Math.clamp(MOST_LAG_MILLIS + lane.periodMillis(false), PROMISED_MILLIS, Lag.AWAY_MILLIS);
  }

  private boolean isGettingOn(long now) {
    return (now - lane.adoptedMillis() < PATIENCE_MILLIS / 3 || lane.isReadingMany())
        && lackingMillis < PATIENCE_MILLIS + ANSWER_MILLIS * lane.answersForAllRows();
  }

  private boolean suffices(boolean hurries, boolean needsAMajority, long graceMillis, long now) {
    long askedMillis = now - lane.periodMillis(hurries) - graceMillis;
    long sinceMillis = now - FRESH_LAG_MILLIS;
    long current = count(seat -> lane.saysItIsCurrent(seat, sinceMillis));
    boolean lacksCurrentMembers =
        hurries
            && lane.currentMillis() < sinceMillis
            && current > PROMISING_SHARE * lane.members().size()
            && !outvoteTheLiars(current);
    boolean lacksAnswers =
        lane.settledMillis() < askedMillis - PATIENCE_MILLIS
            && !outvoteTheLiars(count(seat -> lane.hasRead(seat, askedMillis - MOST_LAG_MILLIS)));
    return !lacksAnswers
        && lane.differingSince(askedMillis - PATIENCE_MILLIS)
            <= DIFFERING_SHARE * lane.members().size()
        && !lacksCurrentMembers
        && !lacksAssurance
        && !(needsAMajority && majorityMillis == Long.MAX_VALUE);
  }

  /** The honest among so many members can attest a block by themselves, so more would not help. */
  private boolean outvoteTheLiars(long members) {
    return members > 2L * lane.members().liarsAtMost();
  }

  private long count(IntPredicate test) {
    return lane.members().seats().intStream().filter(test).count();
  }
}
