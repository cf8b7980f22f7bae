package repmesh.core.sync;

import static repmesh.core.sync.Lag.AWAY_MILLIS;
import static repmesh.core.sync.Lag.CUT_OFF_MILLIS;
import static repmesh.core.sync.Lag.FRESH_LAG_MILLIS;
import static repmesh.core.sync.Lag.LONG_AGO;
import static repmesh.core.sync.Lag.MOST_LAG_MILLIS;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.gossip.Gossip;
import repmesh.core.host.Every;
import repmesh.core.host.Self;
import repmesh.core.quorum.Sample;
import repmesh.core.trust.Weights;
import repmesh.core.wire.Message.AskSummary;
import repmesh.core.wire.Message.NodeSummary;

/**
 * Tells how far this node's evidence is whole, and lets it tally only while that is recent, or as
 * recent as at its peers.
 *
 * <p>While it tallies, most logs being recent is enough. Once it has fallen behind, it then also
 * pulls every page that its sample has. If it was away for long it then takes their credibility
 * too, since the weights that it has are ones that the mesh has left behind.
 */
final class EvidenceLag {
  private static final long NOT_YET = Long.MAX_VALUE;

  /** A node so late that it is stale lifts nothing, since it may not have heard the accusers. */
  private static final long NOTHING_TOLD = 0;

  /** How long weights take to reflect the news. */
  private static final long LEARNING_MILLIS = 1_500;

  /** Time for those who were cut off with this node to come by the pages that it has. */
  private static final long LEVELLING_MILLIS = 500;

  /** The last pages of a retired key come only by a poll, once others have them. */
  private static final long SPREAD_MILLIS = 1_500;

  private static final long LEAST_GAP_MILLIS = 4_000;

  /** Between polls of heads that are to show whether a log is unshared, at first. */
  private static final long DOUBT_MILLIS = 2_000;

  /** For each row of each answer. It keeps the polls' traffic near 20 kB/s. */
  private static final long GAP_MILLIS_PER_ROW = 3;

  private final Self self;
  private final Gossip gossip;
  private final Probes probes;
  private final Tallier tallier;
  private final SilentSeats silentSeats;
  private final TellingRounds rounds;
  private final MissingPages missingPages;
  private final UnsharedLogs unshared;
  private final Every review = new Every(200);
  private @Nullable SamplePoll heads;
  private @Nullable SamplePoll credibility;
  private boolean tallies;
  private boolean wasAway = true;
  private boolean isPulling;
  private boolean isStuck;
  private boolean isOverloaded;

  private int sufficientSize;

  // Each is an uptime.
  private long readMillis = LONG_AGO;
  private long wholeMillis = LONG_AGO;
  private long toldMillis = LONG_AGO;

  /** From when a poll finds the sample level with the mesh, as this node now is with most logs. */
  private long levelMillis = NOT_YET;

  private long caughtUpMillis = NOT_YET;
  private long headsPolledMillis = LONG_AGO;
  private long credibilityPolledMillis = LONG_AGO;
  private long headsDueMillis;
  private long credibilityDueMillis;
  private long unsharedSinceMillis;

  EvidenceLag(
      Self self,
      Gossip gossip,
      Probes probes,
      SilentSeats silentSeats,
      TellingRounds rounds,
      Tallier tallier) {
    this.self = self;
    this.gossip = gossip;
    this.probes = probes;
    this.tallier = tallier;
    this.silentSeats = silentSeats;
    this.rounds = rounds;
    this.missingPages = new MissingPages(self, gossip, tallier.scales());
    this.unshared = new UnsharedLogs(self, gossip, tallier.scales());
  }

  boolean tallies() {
    return tallies;
  }

  /** The uptime up to which this node has counted all that there was, by itself. */
  long talliedMillis() {
    return tallies
        ? Math.min(
            Math.min(wholeMillis, toldMillis), self.uptimeMillis() - tallier.reviewLagMillis())
        : LONG_AGO;
  }

  /** The uptime up to which most logs are here. */
  long readMillis() {
    return readMillis;
  }

  /** When the last poll of heads began. Those who answer one first send any newer roster. */
  long headsPolledMillis() {
    return headsPolledMillis;
  }

  /** How many seats the last poll of heads had to ask. */
  int sufficientSize() {
    return sufficientSize;
  }

  long credibilityPolledMillis() {
    return credibilityPolledMillis;
  }

  /** The uptime at which a page that was known to be missing last came. */
  long pulledMillis() {
    return missingPages.pulledMillis();
  }

  /** Stops the tally if it is time to. After a pause this must come before anything is counted. */
  void lapse() {
    long lagMillis = self.uptimeMillis() - wholeMillis;
    if (lagMillis >= MOST_LAG_MILLIS) {
      // If its peers are as late, giving up would leave nobody to block, and add to their work.
      if (lagMillis >= AWAY_MILLIS || !self.spareTime().isLevelWithPeers(self.uptimeMillis())) {
        stopTally();
      } else if (tallies) {
        rounds.restart();
        tallier.setToldUntil(NOTHING_TOLD);
      }
    }
    if (!tallies && !wasAway && lagMillis >= AWAY_MILLIS) {
      wasAway = true;
      tallier.stopLearning();
    }
  }

  void stopTally() {
    if (tallies) {
      tallies = false;
      levelMillis = NOT_YET;
      caughtUpMillis = NOT_YET;
      isPulling = false;
      missingPages.renewBudget();
      rounds.restart();
      tallier.stopTally();
    }
  }

  /** What was asked before a break, or of the sample of an old roster, shows nothing. */
  void restartPolls() {
    heads = null;
    credibility = null;
    isPulling = false;
    missingPages.renewBudget();
    caughtUpMillis = NOT_YET;
    headsDueMillis = self.uptimeMillis() + SPREAD_MILLIS;
  }

  /** Most members deny a decision of this node, so it may rest on a log that they cannot get. */
  void doubtTheLogs() {
    if (heads == null) {
      headsDueMillis =
          Math.min(
              headsDueMillis, headsPolledMillis + DOUBT_MILLIS + 10 * self.queueing().millis());
    }
  }

  void take(int peer, NodeSummary summary) {
    polls().forEach(poll -> poll.take(peer, summary));
  }

  void linkUp(int peer) {
    polls().forEach(poll -> poll.ask(peer));
  }

  /** Whether the node has been in touch for a while, and has still not caught up. */
  void setOverloaded(boolean isOverloaded) {
    this.isOverloaded = isOverloaded;
  }

  /** Looks at how far the logs go. */
  void measure() {
    long now = self.uptimeMillis();
    if (!review.isDue(now) || !gossip.isFollowing() || !self.knowsTheTime()) {
      return;
    }
    long stamp = self.roster().reachedByMost(seat -> gossip.logs().stampMillis(seat.number()));
    // Seats that cannot write are asked for their word only once their pages are all here.
    boolean lacksPages = (isPulling && !tallies) || gossip.isBehindByItsOwnFault();
    stamp = lacksPages ? stamp : silentSeats.extend(stamp);
    long byLogs = now - Math.max(0, self.nowMillis() - stamp);
    readMillis =
        Math.max(readMillis, Math.min(byLogs, probes.majorityAnsweredMillis() + CUT_OFF_MILLIS));
    long toldStamp = rounds.toldMillis();
    toldMillis = now - Math.max(0, self.nowMillis() - toldStamp);
    tallier.setToldUntil(tallies && now - readMillis >= MOST_LAG_MILLIS ? NOTHING_TOLD : toldStamp);
    if (now - readMillis > lagToStartMillis() || self.spareTime().leavesEvidenceToPeers()) {
      levelMillis = NOT_YET;
      caughtUpMillis = NOT_YET;
    } else {
      levelMillis = Math.min(levelMillis, now + LEVELLING_MILLIS);
    }
    self.queueing().setNewsAge(Math.min(now - readMillis, AWAY_MILLIS));
    if (tallies) {
      wholeMillis = Math.max(wholeMillis, readMillis);
      tallier.setEvidenceLag(now - wholeMillis);
    }
  }

  /**
   * Takes the next step, for a node that is in touch with the mesh.
   *
   * @param headsSinceMillis a poll of heads from then or later is needed
   * @param credibilitySinceMillis the same for credibility
   */
  void advance(long headsSinceMillis, long credibilitySinceMillis) {
    long now = self.uptimeMillis();

    heads = heads != null && heads.isOutdated() ? null : heads;
    credibility = credibility != null && credibility.isOutdated() ? null : credibility;
    pollHeads(headsSinceMillis, now);
    BitSet leftOut = missingPages.givenUp();
    leftOut.or(unshared.logs());
    tallier.leaveOut(leftOut);
    if (headsPolledMillis >= headsSinceMillis) {
      boolean isToAdopt = !tallies && wasAway && caughtUpMillis != NOT_YET;
      pollCredibility(isToAdopt ? caughtUpMillis : credibilitySinceMillis, now);
    }
  }

  /** Whether nothing that the evidence needs keeps the node from tallying. */
  boolean isReadyToTally() {
    long now = self.uptimeMillis();
    return !tallies
        && caughtUpMillis != NOT_YET
        && now - readMillis <= lagToStartMillis()
        && (wasAway
            ? credibilityPolledMillis >= caughtUpMillis && !tallier.mayLackCharges()
            : now - caughtUpMillis >= LEARNING_MILLIS);
  }

  /** Whether it has the news and its peers' weights, and has yet to score old confirmations. */
  boolean waitsForCharges() {
    return !tallies && credibilityPolledMillis >= caughtUpMillis && tallier.mayLackCharges();
  }

  /** Liars can keep every node waiting for logs or old pages, so blocks must not wait too. */
  void blockWhileItWaits() {
    BitSet missing = isPulling && !tallies ? missingPages.lastFew() : new BitSet();
    if (waitsForCharges() || (!missing.isEmpty() && isPollRecent(self.uptimeMillis()))) {
      missing.or(missingPages.givenUp());
      tallier.blockDespite(missing, wasAway);
    }
  }

  /** Whether the last poll of heads shows all that there is to pull. */
  private boolean isPollRecent(long now) {
    return headsPolledMillis >= levelMillis
        && now - headsPolledMillis < Math.max(MOST_LAG_MILLIS, lagToStartMillis());
  }

  void startTally() {
    tallies = true;
    wholeMillis = readMillis;
    missingPages.renewBudget();
    tallier.setEvidenceLag(self.uptimeMillis() - wholeMillis);
    tallier.startTally(wasAway);
    wasAway = false;
  }

  /**
   * A node may begin to tally where it might have gone on. Or else each moment of doubt would take
   * one from an overloaded mesh for good, until too few were left to attest a block.
   */
  private long lagToStartMillis() {
    return isOverloaded && self.spareTime().isLevelWithPeers(self.uptimeMillis())
        ? AWAY_MILLIS - MOST_LAG_MILLIS
        : FRESH_LAG_MILLIS;
  }

  private void pollHeads(long sinceMillis, long now) {
    boolean isWorthAsking =
        now >= levelMillis || now - headsPolledMillis > MOST_LAG_MILLIS * 2 || isStuck;
    boolean isToCatchUp =
        !tallies
            && (!isPulling
                || (now >= levelMillis && !isPollRecent(now) && !missingPages.lastFew().isEmpty()))
            && caughtUpMillis == NOT_YET
            && isWorthAsking
            && gossip.isFollowing()
            && !gossip.isBehindByItsOwnFault();
    if (heads == null
        && (isToCatchUp || headsPolledMillis < sinceMillis || (tallies && now >= headsDueMillis))) {
      heads = poll(AskSummary.Subject.HEADS);
    }
    if (heads != null && heads.advance()) {
      // A starved node has polled for the sake of the papers. Its pulls would only add to its work.
      isPulling = gossip.isFollowing() && !self.spareTime().leavesEvidenceToPeers();
      if (tallies) {
        missingPages.renewBudget();
      }
      if (isPulling) {
        missingPages.expect(heads.answers(), heads.liarsAtMost());
      }
      headsPolledMillis = heads.startedMillis();
      sufficientSize = heads.size();
      // One that began just after a change of roster does not stand for the one that is to come.
      headsDueMillis =
          headsPolledMillis < headsDueMillis && headsDueMillis < now + SPREAD_MILLIS
              ? headsDueMillis
              : nextPollMillis(now);
      findUnsharedLogs(heads, now);
      heads = null;
      isStuck = false;
    }
    if (isPulling && !tallies) {
      missingPages.recallStalls();
    }
    if (isPulling && missingPages.pull()) {
      isPulling = false;
      // More pages have piled up during a long pull.
      if (caughtUpMillis == NOT_YET && isPollRecent(now)) {
        caughtUpMillis = now;
      }
    } else if (isPulling && missingPages.giveUpIfStuck()) {
      isPulling = false;
      isStuck = true;
    }
  }

  /** An honest log that the others were only late with must soon count again. */
  private void findUnsharedLogs(SamplePoll poll, long now) {
    if (self.spareTime().leavesEvidenceToPeers()) {
      return;
    }
    BitSet before = unshared.logs();
    unshared.compare(poll.answers().values(), poll.liarsAtMost());
    if (!unshared.logs().isEmpty()) {
      unsharedSinceMillis = before.equals(unshared.logs()) ? unsharedSinceMillis : now;
      headsDueMillis =
          Math.min(headsDueMillis, now + Math.max(DOUBT_MILLIS, now - unsharedSinceMillis));
    }
  }

  private void pollCredibility(long sinceMillis, long now) {
    if (credibility == null
        && ((credibilityPolledMillis < sinceMillis && !tallier.isCheckingAFall())
            || (now >= credibilityDueMillis && !gossip.isBehindByItsOwnFault()))) {
      credibility = poll(AskSummary.Subject.CREDIBILITY);
    }
    if (credibility == null || !credibility.advance()) {
      return;
    }
    Sample asked = credibility.sample();
    if (!tallier.limitWeights(List.copyOf(credibility.answers().values()), asked)) {
      askMoreForCredibility(credibility, now);
      return;
    }
    if (tallier.isCheckingAFall()) {
      credibilityDueMillis = nextPollMillis(now);
      credibility = null;
      return;
    }
    List<byte[]> answers = credibleAnswers(credibility, asked.liarsOfAnyWeightAtMost());
    if (!wasAway) {
      tallier.alignCredibility(answers, credibility.liarsAtMost());
    } else if (credibility.startedMillis() >= caughtUpMillis) {
      tallier.adoptCredibility(answers, credibility.liarsAtMost());
    } else {
      tallier.followCredibility(answers, credibility.liarsAtMost());
    }
    credibilityPolledMillis = credibility.startedMillis();
    credibilityDueMillis = nextPollMillis(now);
    credibility = null;
  }

  /** Only more answers can tell which side is the honest one. */
  private void askMoreForCredibility(SamplePoll poll, long now) {
    self.count("weights_disputed");
    Sample asked = poll.sample();
    if (asked.isEverySeat()) {
      poll.awaitAnotherAnswer();
      credibilityDueMillis = nextPollMillis(now);
    } else {
      credibility =
          new SamplePoll(
              self,
              asked.resized(2 * asked.size()),
              AskSummary.Subject.CREDIBILITY,
              tallier.papersDigest());
    }
  }

  /** Where they could make up a majority, those who have lost their credibility have no say. */
  private List<byte[]> credibleAnswers(SamplePoll poll, int liarsOfAnyWeight) {
    // However many answer, the honest ones may be wiped, or have missed the fall.
    boolean areMostHonest =
        liarsOfAnyWeight <= poll.liarsAtMost() && poll.answers().size() > 2 * liarsOfAnyWeight;
    return poll.answers().int2ObjectEntrySet().stream()
        .filter(it -> areMostHonest || 2 * tallier.scales().wordOf(it.getIntKey()) >= Weights.FULL)
        .map(Map.Entry::getValue)
        .toList();
  }

  /** Nodes that started together must not ask together. */
  private long nextPollMillis(long now) {
    long rows = (long) self.roster().rows().size() * probes.sample().size();
    long gapMillis =
        Math.max(LEAST_GAP_MILLIS, GAP_MILLIS_PER_ROW * rows)
            + 10 * (self.queueing().millis() + self.queueing().backoffMillis());
    return now + gapMillis + self.random().nextLong(gapMillis / 8);
  }

  private SamplePoll poll(AskSummary.Subject subject) {
    Sample sample = probes.sample();
    if (self.uptimeMillis() - headsPolledMillis < AWAY_MILLIS && sufficientSize > sample.size()) {
      sample = sample.resized(sufficientSize);
    }
    return new SamplePoll(self, sample, subject, tallier.papersDigest());
  }

  private Stream<SamplePoll> polls() {
    return Stream.concat(Stream.ofNullable(heads), Stream.ofNullable(credibility));
  }
}
