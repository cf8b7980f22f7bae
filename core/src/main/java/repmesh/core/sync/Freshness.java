package repmesh.core.sync;

import static repmesh.core.sync.Lag.AWAY_MILLIS;
import static repmesh.core.sync.Lag.FRESH_LAG_MILLIS;
import static repmesh.core.sync.Lag.LONG_AGO;
import static repmesh.core.sync.Lag.MOST_LAG_MILLIS;
import static repmesh.core.sync.Lag.PROMISED_MILLIS;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.MalformedException;
import repmesh.core.decision.DecisionLane;
import repmesh.core.decision.HiddenPages;
import repmesh.core.gossip.Gossip;
import repmesh.core.gossip.Logs;
import repmesh.core.host.Self;
import repmesh.core.roster.Roster;
import repmesh.core.wire.Message;
import repmesh.core.wire.Message.AskChanges;
import repmesh.core.wire.Message.Changes;
import repmesh.core.wire.Message.NodeSummary;

/**
 * Tells whether this node's answers can be relied on, by one measure: how long ago it last held all
 * that there was to decide. It knows that from its own tally, or from the decision lane. And it is
 * current only up to the oldest block or lift that it still waits for.
 *
 * <pre>
 * syncing, stale  that is under 5 s ago, and it has the newest roster   fresh
 * fresh           that is 8 s ago                                       stale
 * syncing         30 s without progress, or 10 s on an island           stale
 * syncing         10 s after it first held its peers' decisions         stale
 * </pre>
 *
 * <p>Pages can be relayed by anyone, so a node is also stale once most seats have not answered it
 * directly for 30 s. It counts seats, not links: a site that hears only itself is cut off.
 *
 * <p>That is how a node runs. It says {@code fresh} only if it also has the {@link Assurance} and
 * holds no unchecked decision of other seats, and else {@code stale}. A wait that is dated back, as
 * after a silence of the wide majority, also changes only what it says.
 */
public final class Freshness {

  /** A tally that is further behind than this is slower than the lane. */
  private static final long PROMPT_MILLIS = 2_500;

  /**
   * A node that was cut off brings news of its own, and the mesh must have had time to answer it.
   */
  private static final long REJOINING_MILLIS = 2_000;

  /** How long a node that has caught up waits to be assured, before it runs as if it were. */
  private static final long ASSURING_MILLIS = 3_000;

  /** Of the room that a lag leaves for late logs, what a wait that is known here does not need. */
  static final long KNOWN_WAIT_MILLIS = 1_500;

  /** What looking through the table for one answer is worth, at the most. */
  private static final int SCAN_BYTES = 16_384;

  private final Self self;
  private final Gossip gossip;
  private final Probes probes;
  private final Tallier tallier;
  private final DecisionLane lane;
  private final LaneSample laneSample;
  private final SilentSeats silentSeats;
  private final ReturnedSeats returnedSeats;
  private final EvidenceLag evidence;
  private final CountedUntil counted;
  private final WideCatchUp catchUp;
  private final Assurance assurance;
  private final Consumer<Condition> onChange;
  private final long startedMillis;
  private Condition condition = Condition.SYNCING;

  /** The condition, but never fresh without the assurance, or while the time is in doubt. */
  private Condition shown = Condition.SYNCING;

  /** Whether it has started, or lost touch, and has not said fresh since. */
  private boolean isBack = true;

  private boolean lacksLocalDecisions;
  private @Nullable Roster roster;

  /** The uptime up to which this node has held all that there was to decide. */
  private long currentMillis = LONG_AGO;

  /** The latest that this has been. */
  private long keptUpMillis = LONG_AGO;

  /** Whether the lag has been too long to say fresh, and is not yet short enough again. */
  private boolean isLate;

  /** As {@link #currentMillis}, but for what it knows of and waits for. */
  private long heardMillis = LONG_AGO;

  /** The uptime from which a wait counts that comes to light now. */
  private long unowedMillis = LONG_AGO;

  /** The uptime since which it has been in touch, on one roster, and in one condition. */
  private long steadyMillis;

  private int stepsBackInTime;
  private long progressedMillis;
  private long firstHeardMillis = Long.MAX_VALUE;
  private long firstCaughtUpMillis = Long.MAX_VALUE;

  /** In mesh time. */
  private long firstFreshMillis = Long.MAX_VALUE;

  public Freshness(
      Self self,
      Gossip gossip,
      Probes probes,
      TellingRounds rounds,
      Tallier tallier,
      DecisionLane lane,
      Consumer<Condition> onChange) {
    this.self = self;
    this.gossip = gossip;
    this.probes = probes;
    this.tallier = tallier;
    this.lane = lane;
    lane.setLinked(self::isLinked);
    this.onChange = onChange;
    this.laneSample = new LaneSample(self, lane);
    this.silentSeats = new SilentSeats(self, gossip, probes, rounds);
    this.returnedSeats = new ReturnedSeats(self, gossip, tallier::papersDigest);
    this.evidence = new EvidenceLag(self, gossip, probes, silentSeats, rounds, tallier);
    this.counted = new CountedUntil(self, tallier.rules(), lane);
    this.catchUp = new WideCatchUp(self, gossip, tallier);
    this.assurance = new Assurance(self, probes, lane, counted, catchUp);
    this.startedMillis = self.uptimeMillis();
    this.steadyMillis = startedMillis;
    this.progressedMillis = startedMillis;
  }

  /** This node's answer to {@link AskSummary.Subject#HEADS}. */
  public static byte[] heads(Logs logs) {
    return MissingPages.heads(logs);
  }

  public HiddenPages hiddenPages() {
    return new AbsentSeats(self, gossip.logs(), probes, silentSeats, returnedSeats);
  }

  /** See {@link Probes#hasLostItsDiskSince}. */
  public boolean hasLostItsDiskSince(int seat, long millis) {
    return probes.hasLostItsDiskSince(seat, millis);
  }

  public CountedUntil counted() {
    return counted;
  }

  public Condition condition() {
    lapse();
    return shown;
  }

  /**
   * Whether it is current with the seats that it reaches, which may be too few for it to say fresh.
   * Unlike {@link #condition}, this changes nothing.
   */
  public boolean keepsUp() {
    return condition == Condition.FRESH && self.isSureOfTheTime();
  }

  /** Whether a majority may be in reach, and the time is sure. */
  public boolean isInTouch() {
    return probes.mayReachAMajority() && self.isSureOfTheTime();
  }

  /** While it does, the node says stale. It takes blocks and lifts as ever. */
  public void setLacksLocalDecisions(boolean lacks) {
    lacksLocalDecisions = lacks;
  }

  /** Whether it has just held all that there was to decide, with the seats that it reaches. */
  public boolean isPrompt() {
    return self.uptimeMillis() - currentMillis <= FRESH_LAG_MILLIS;
  }

  /**
   * Whether it is level with the news, and waits for a block or a lift. That may be for pages that
   * it lacks.
   */
  public boolean onlyWaits() {
    return self.isSureOfTheTime()
        && self.uptimeMillis() - evidence.talliedMillis() < MOST_LAG_MILLIS
        && tallier.owedForMillis() > 0;
  }

  /** Whether it has heard how far the logs go. It may be stale for the sake of its decisions. */
  public boolean hasTheNews() {
    return condition() == Condition.FRESH
        || (self.isSureOfTheTime()
            && self.uptimeMillis() - evidence.talliedMillis() < MOST_LAG_MILLIS
            && assurance.hasLongReachedMost());
  }

  /** Whether the node finds quorums in evidence of its own, and not only by its sample's word. */
  public boolean hasWholeEvidence() {
    lapse();
    return evidence.tallies();
  }

  /** Whether only a doubt of the time keeps it from saying fresh. */
  public boolean wouldBeFreshIfSureOfTheTime() {
    lapse();
    return condition == Condition.FRESH && !self.isSureOfTheTime();
  }

  /** Whether its tallies may be too low. A node that is not fresh may still tally what it has. */
  public boolean isPartial() {
    return condition() != Condition.FRESH || !hasWholeEvidence();
  }

  /** Whether its sample has answered since the start, and so has sent the papers that it lacked. */
  public boolean hasComparedPapers() {
    return evidence.headsPolledMillis() >= startedMillis;
  }

  public SyncStatus status() {
    long lagMillis = self.uptimeMillis() - Math.max(currentMillis, startedMillis);
    return new SyncStatus(isPartial(), lagMillis, lane.members().size());
  }

  /**
   * Whether the node is in touch, and yet neither it nor its peers have been current for a while.
   */
  public boolean isOverloaded() {
    lapse();
    return condition == Condition.STALE && self.uptimeMillis() - steadyMillis >= PROMISED_MILLIS;
  }

  /** Turns stale if it is time to. After a long pause this must come before anything is decided. */
  public void lapse() {
    probes.watchTheClock();
    evidence.lapse();
    long now = self.uptimeMillis();
    if (condition == Condition.FRESH
        ? now - keptUpMillis >= MOST_LAG_MILLIS
        : now - progressedMillis >= AWAY_MILLIS) {
      become(Condition.STALE);
    }
    show();
  }

  /** Whether the seat has a heartbeat, or has answered in place of one. */
  public boolean isPresent(int seat) {
    return self.nowMillis() - silentSeats.wholeMillis(seat) <= PROMISED_MILLIS;
  }

  public void askLastPage(int peer, Message.AskLastPage ask) {
    silentSeats.answer(peer, ask);
  }

  public void lastPage(int peer, Message.LastPage last) {
    silentSeats.take(peer, last);
  }

  public void summary(int peer, NodeSummary summary) {
    evidence.take(peer, summary);
    catchUp.take(peer, summary);
    returnedSeats.take(peer, summary);
  }

  /**
   * Answers in every condition, or a mesh that starts together would wait on itself.
   *
   * @param isInformed whether this node has ever caught up, before a restart or since
   */
  public void askChanges(int peer, AskChanges ask, boolean isInformed) {
    if (!self.mayServe(peer) || lane.isUnderOtherSeats(ask)) {
      return;
    }
    long informedSinceMillis =
        isInformed
            ? Math.min(firstFreshMillis, self.reporter().countsFromMillis())
            : Long.MAX_VALUE;
    Changes answer =
        lane.answer(
            ask, self.uptimeMillis() - currentMillis, informedSinceMillis, self.nowMillis());
    boolean mayHaveScanned =
        ask.cursor().resumeAfter() != null
            || ask.cursor().epoch() != answer.next().epoch()
            || answer.next().serial() - ask.cursor().serial() > DecisionLane.limitOf(ask);
    self.rations().charge(peer, answer.rows().length + (mayHaveScanned ? SCAN_BYTES : 0));
    self.send(
        peer,
        answer
            .withAssurance(assurance.holds(), counted.millis(), counted.isRecounting())
            .withBack(isBack));
    if (self.directory().get(peer).isSeated()) {
      lane.hearLone(peer, ask, self.nowMillis());
    }
  }

  public void changes(int peer, Changes answer) {
    laneSample.noteAnswer(peer);
    // The sample of an old roster may hold too many liars, and in a minority any roster may be old.
    // By a time that is behind, new rows would be passed over for good.
    if (self.isSureOfTheTime()
        && roster != null
        && self.roster().hasTheSeatsOf(roster)
        && hasTheWeights()
        && (probes.mayReachAMajority() || laneSample.doMostAnswer())) {
      unlessMalformed(() -> lane.take(peer, answer, self.uptimeMillis(), self.nowMillis()));
    }
  }

  public void linkUp(int peer) {
    silentSeats.linkUp(peer);
    evidence.linkUp(peer);
    lane.linkUp(peer);
  }

  public void tick() {
    if (stepsBackInTime != probes.stepsBackInTime()) {
      stepsBackInTime = probes.stepsBackInTime();
      catchUpAnew();
    }
    lapse();
    long now = self.uptimeMillis();
    long answeredMillis = probes.majorityAnsweredMillis();
    // Short of CPU, a node takes minutes to read its vault back, and the lane needs none of that.
    boolean hasWaitedForItsVault = gossip.isFollowing() || now - startedMillis >= PROMISED_MILLIS;
    boolean isInTouch =
        probes.mayReachAMajority() && hasWaitedForItsVault && self.isSureOfTheTime();
    if (roster == null || !self.roster().hasTheSeatsOf(roster)) {
      laneSample.restart(probes.sample());
    }
    if (!isInTouch || !self.roster().equals(roster)) {
      roster = self.roster();
      steadyMillis = now;
      evidence.restartPolls();
    }
    evidence.setOverloaded(condition != Condition.FRESH && now - steadyMillis >= PROMISED_MILLIS);
    evidence.measure();
    returnedSeats.tick();
    if (lane.wasJustDenied()) {
      evidence.doubtTheLogs();
    }
    if (isInTouch && laneSample.isLevelWith(evidence.readMillis())) {
      self.spareTime().noteLevelWithPeers(now);
    }
    if (isInTouch && laneSample.areMostLate()) {
      self.spareTime().notePeersAreLate(now);
    }
    self.spareTime().setHasCurrentPeers(now - lane.currentMillis() < AWAY_MILLIS);
    boolean isAway = now - heardMillis >= AWAY_MILLIS;
    if (isInTouch) {
      evidence.advance(
          condition == Condition.FRESH ? LONG_AGO : steadyMillis, isAway ? steadyMillis : LONG_AGO);
    }
    // A key that was captured since must not be believed by last year's roster.
    boolean hasTheRoster = evidence.headsPolledMillis() >= steadyMillis;
    boolean hasTheOldDecisions = !isAway;
    if (isInTouch && (hasTheRoster || !isAway) && hasTheWeights()) {
      hasTheOldDecisions = runLane(isAway, now);
    } else {
      laneSample.rest();
      // Echoes are late at a node that is short of CPU, which is when it needs the lane most.
      if (!isAway && self.isSureOfTheTime()) {
        lane.ask(self::send, true, now, self.nowMillis());
      }
    }
    // What a node finds, its peers take from it. So it finds nothing long before it shows that too.
    if (isInTouch && hasTheOldDecisions && evidence.isReadyToTally()) {
      evidence.startTally();
    } else if (isInTouch && hasTheOldDecisions && hasTheRoster) {
      evidence.blockWhileItWaits();
    }
    if (hasTheOldDecisions && (!isAway || evidence.credibilityPolledMillis() >= steadyMillis)) {
      long byEither = Math.max(lane.currentMillis(), talliedMillis());
      long inTouchUntilMillis = answeredMillis + Lag.CUT_OFF_MILLIS;
      heardMillis = Math.max(heardMillis, Math.min(byEither, inTouchUntilMillis));
      // Members that wait for the same have used that room already.
      long unowed = Math.max(lane.currentMillis(), talliedMillis() + KNOWN_WAIT_MILLIS);
      unowedMillis = Math.max(unowedMillis, Math.min(unowed, heardMillis + KNOWN_WAIT_MILLIS));
      currentMillis = Math.max(currentMillis, Math.min(byEither, inTouchUntilMillis));
    }
    currentMillis = Math.min(currentMillis, now - tallier.owedForMillis());
    keptUpMillis = Math.max(keptUpMillis, currentMillis);
    isLate = isLate && (now - currentMillis > FRESH_LAG_MILLIS || owesALift());
    long fromMillis = Math.min(unowedMillis, assurance.heardAllMillis() + KNOWN_WAIT_MILLIS);
    tallier.setOwedFor(
        Math.min(now - unowedMillis, AWAY_MILLIS), Math.min(now - fromMillis, AWAY_MILLIS));
    counted.measure(currentMillis, probes.wideMajorityAnsweredMillis());
    assurance.measure(currentMillis);
    laneSample.setLacksAssurance(assurance.lacksMembers());
    if (condition != Condition.FRESH
        && gossip.isFollowing()
        && hasTheRoster
        && now - currentMillis <= FRESH_LAG_MILLIS
        && (condition == Condition.SYNCING || currentMillis >= steadyMillis + REJOINING_MILLIS)
        && !owesALift()
        && !lane.holdsADeniedDecision(self.nowMillis())) {
      firstCaughtUpMillis = Math.min(firstCaughtUpMillis, now);
      if ((condition == Condition.STALE && !counted.isWide())
          || (assurance.isRecent() && !lacksLocalDecisions)
          || now - firstCaughtUpMillis >= ASSURING_MILLIS) {
        become(Condition.FRESH);
      }
    }
    show();
    if (condition != Condition.FRESH && hasStartedCutOff(answeredMillis, now)) {
      become(Condition.STALE);
      tallier.open();
    }
    boolean hasHeard = !isAway || onlyWaits() || (hasTheOldDecisions && evidence.waitsForCharges());
    firstHeardMillis = hasHeard ? Math.min(firstHeardMillis, now) : firstHeardMillis;
    if (condition == Condition.SYNCING && now - PROMISED_MILLIS >= firstHeardMillis) {
      become(Condition.STALE);
    }
    // It holds what its peers hold, and may never be prompt enough to say fresh.
    if (condition == Condition.STALE && (evidence.tallies() || hasTheOldDecisions)) {
      tallier.open();
    }
    // A node that works through a backlog is not current yet, but is not cut off.
    long workedMillis = gossip.isFollowing() ? evidence.pulledMillis() : now;
    progressedMillis = Math.max(progressedMillis, Math.min(answeredMillis, workedMillis));
  }

  /**
   * A node that does not count leaves the edge of the threshold to those that do, so its own tally
   * cannot show that it has caught up.
   */
  private long talliedMillis() {
    boolean counts = self.reporter().isSeated();
    return condition == Condition.FRESH || (counts && !owesALift())
        ? evidence.talliedMillis()
        : LONG_AGO;
  }

  /** What has ended by a time that was ahead is alive again, and this node has dropped it. */
  private void catchUpAnew() {
    currentMillis = LONG_AGO;
    keptUpMillis = LONG_AGO;
    heardMillis = LONG_AGO;
    steadyMillis = self.uptimeMillis();
    evidence.restartPolls();
    laneSample.restart(probes.sample());
  }

  /** Members may have lost their credibility while the node was away, and are believed by it. */
  private boolean hasTheWeights() {
    return self.uptimeMillis() - heardMillis < AWAY_MILLIS
        || evidence.credibilityPolledMillis() >= steadyMillis;
  }

  /** Such a node has nothing to wait for, and owes its own decisions like any that is cut off. */
  private boolean hasStartedCutOff(long answeredMillis, long now) {
    return now - startedMillis >= PROMISED_MILLIS
        && answeredMillis < startedMillis
        && probes.isOnAnIsland()
        && !probes.isMeshStarting();
  }

  private boolean isLateWithItsPeers() {
    return evidence.tallies() && self.spareTime().isLevelWithPeers(self.uptimeMillis());
  }

  private boolean owesALift() {
    return tallier.owesALiftOlderThan(FRESH_LAG_MILLIS);
  }

  /** Tells whether the node holds the decisions whose evidence is gone. */
  private boolean runLane(boolean isAway, long now) {
    boolean hurries =
        now - talliedMillis() > PROMPT_MILLIS && laneSample.isAheadOf(talliedMillis());
    // A tally that only falls further behind would keep lifts waiting for their accusers.
    if (hurries
        && self.spareTime().wasLastTickStarved()
        && self.spareTime().leavesEvidenceToPeers()
        && lane.currentMillis() > talliedMillis()) {
      evidence.stopTally();
    }
    boolean hasTheOldDecisions =
        !isAway || now - lane.currentMillis() <= MOST_LAG_MILLIS || laneSample.hasReadAMajority();
    boolean needsAMajority =
        !hasTheOldDecisions && (evidence.tallies() || evidence.isReadyToTally());
    if (needsAMajority) {
      laneSample.takeInUpTo(evidence.sufficientSize());
    }
    laneSample.resize(hurries, needsAMajority, isLateWithItsPeers());
    lane.ask(self::send, hurries, now, self.nowMillis());
    return hasTheOldDecisions;
  }

  private void unlessMalformed(Runnable reading) {
    try {
      reading.run();
    } catch (MalformedException _) {
      self.count("snapshots_malformed");
    }
  }

  private void become(Condition next) {
    if (condition == next) {
      return;
    }
    if (next == Condition.FRESH) {
      firstFreshMillis = Math.min(firstFreshMillis, self.nowMillis());
    } else if (condition == Condition.FRESH) {
      steadyMillis = self.uptimeMillis();
      firstCaughtUpMillis = Long.MAX_VALUE;
      isBack = true;
    }
    condition = next;
    tallier.setFresh(next == Condition.FRESH);
    show();
  }

  private void show() {
    isLate |= self.uptimeMillis() - currentMillis >= MOST_LAG_MILLIS;
    boolean isAssured = shown == Condition.FRESH ? assurance.holds() : assurance.isRecent();
    Condition next =
        condition == Condition.FRESH
                && (isLate
                    || lacksLocalDecisions
                    || probes.isTheTimeTentative()
                    || counted.withholdsALift()
                    || lane.holdsAnUncheckedDecision()
                    || !(isAssured && self.isSureOfTheTime()))
            ? Condition.STALE
            : condition;
    isBack &= next != Condition.FRESH;
    if (shown != next) {
      shown = next;
      onChange.accept(next);
    }
  }
}
