package repmesh.core;

import java.util.BitSet;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.Hash;
import repmesh.core.decision.DecisionCheckpoint;
import repmesh.core.decision.DecisionEngine;
import repmesh.core.host.Queueing;
import repmesh.core.host.Self;
import repmesh.core.log.Header;
import repmesh.core.log.News;
import repmesh.core.quorum.Rules;
import repmesh.core.quorum.Sample;
import repmesh.core.quorum.Scales;
import repmesh.core.roster.Reporter;
import repmesh.core.sync.Tallier;
import repmesh.core.table.Salt;
import repmesh.core.trust.SampleBounds;
import repmesh.core.trust.Trust;
import repmesh.core.trust.Weights;

/**
 * What this node has made of the news: its decisions, and the credibility that weighs them. It
 * keeps the two in step, and saves them.
 */
public final class Judgement implements Tallier {
  private static final String CREDIBILITY = "trust";
  private static final long CHECKPOINT_MILLIS = 5_000;

  /** Replayed news brings credibility up to date, so saving it gets only this much of the disk. */
  private static final int CHECKPOINT_BYTES_PER_MILLI = 10;

  private final Self self;
  private final Rules rules;
  private final LongSupplier papersDigest;
  private final DecisionEngine decisions;
  private final Trust trust;
  private @Nullable DecisionCheckpoint savedDecisions;
  private @Nullable Hash savedCredibility;
  private long saveCredibilityAtMillis;
  private Weights weights;
  private Weights savedWeights;
  private boolean learns;

  /** Whether the table goes by a clock that nothing vouches for, and so is not to be saved. */
  private boolean showsAnUnsavedCopy;

  public Judgement(
      Self self, Rules rules, LongSupplier papersDigest, DecisionEngine.Listener listener) {
    this.self = self;
    this.rules = rules;
    this.papersDigest = papersDigest;
    this.decisions =
        new DecisionEngine(rules, self.roster(), self.number(), self.random(), listener);
    this.trust = new Trust(self.directory(), decisions, Salt.draw(self.random()));
    decisions.onTipped(trust::tipped);
    byte[] learned = self.disk().load(CREDIBILITY);
    if (learned != null) {
      trust.restore(learned);
    }
    this.weights = trust.weights();
    this.savedWeights = weights;
    decisions.scales().setPast(trust.past());
    decisions.reweigh(weights, self.nowMillis());
  }

  public DecisionEngine decisions() {
    return decisions;
  }

  public Trust trust() {
    return trust;
  }

  public void count(Header header, News news) {
    if (!decisions.admits(header, news)) {
      return;
    }
    decisions.count(header.reporter(), header.stampMillis(), news, self.nowMillis());
    if (news.size() > 0) {
      int seat = self.directory().get(header.reporter()).seat();
      trust.count(seat, header.stampMillis(), news, self.nowMillis());
    }
    if (news.owes() == News.Owes.NOTHING) {
      decisions.spoke(header.reporter(), header.stampMillis());
    }
  }

  void directoryChanged() {
    trust.admit(self.directory());
    reweigh();
    decisions.noteTheTime(self.uptimeMillis(), self.nowMillis());
    decisions.admit(self.roster(), self.nowMillis());
  }

  /**
   * A fork is held against the key, since whoever has stolen an old one can make it at any time.
   */
  void forked(Reporter reporter) {
    decisions.forked(reporter.number(), self.nowMillis());
    trust.forked(reporter.number());
    reweigh();
  }

  /** A whole tick at once. */
  public void tick() {
    beginTick();
    for (boolean hasMore = true; hasMore; ) {
      hasMore = step();
    }
  }

  void beginTick() {
    decisions.noteTheTime(self.uptimeMillis(), self.nowMillis());
    // By a wrong clock, saved blocks would expire and credibility would fade.
    if (showsAnUnsavedCopy ? self.isSureOfTheTime() : self.knowsTheTimeRoughly()) {
      showsAnUnsavedCopy = false;
      if (savedDecisions == null) {
        savedDecisions = decisions.restore(self.disk(), self.nowMillis());
      }
      if (self.isSureOfTheTime()) {
        decisions.dropWhatIsAhead(self.nowMillis());
      }
      // A starved node that only follows its peers' decisions has no use for new weights.
      if (decisions.scales().isCurrent() || !self.spareTime().leavesEvidenceToPeers()) {
        tickTrust();
      }
      reweigh();
      if (self.uptimeMillis() >= saveCredibilityAtMillis || hasAnUnsavedFall()) {
        saveCredibility();
      }
      savedDecisions.saveIfDue(self.uptimeMillis(), self.nowMillis());
    }
    decisions.beginTick(self.nowMillis());
  }

  /** Does a little of what the last tick has left, and tells whether there is more. */
  boolean step() {
    boolean trustHasMore = trust.step(self.nowMillis());
    reweigh();
    return decisions.step(self.nowMillis()) || trustHasMore;
  }

  /**
   * Whether what was on the disk has been read, so that peers may be shown what this node holds.
   */
  boolean isRestored() {
    return savedDecisions != null;
  }

  void checkpoint() {
    if (savedDecisions != null) {
      saveCredibility();
      decisions.countPendingRenewals(self.nowMillis());
      savedDecisions.save(self.nowMillis());
    }
  }

  @Override
  public void startTally(boolean wasAway) {
    trust.unscored().tallyStarted();
    decisions.startTally(wasAway, self.nowMillis());
  }

  @Override
  public void stopTally() {
    decisions.stopTally();
  }

  @Override
  public void blockDespite(BitSet missingLogs, boolean wasAway) {
    decisions.blockDespite(missingLogs, wasAway, self.nowMillis());
  }

  @Override
  public void stopLearning() {
    learns = false;
  }

  @Override
  public boolean limitWeights(List<byte[]> snapshots, Sample asked) {
    return trust.limitWeights(
        snapshots,
        new SampleBounds(
            asked.liarsAtMost(), asked.liarsOfAnyWeightAtMost(), asked.minorityAtMost()));
  }

  @Override
  public void followCredibility(List<byte[]> snapshots, int liarsAtMost) {
    trust.follow(snapshots, liarsAtMost, self.nowMillis());
    reweigh();
    decisions.caughtUpOnWeights(self.nowMillis());
  }

  @Override
  public void adoptCredibility(List<byte[]> snapshots, int liarsAtMost) {
    trust.adopt(snapshots, liarsAtMost, self.nowMillis());
    learns = true;
    reweigh();
    decisions.caughtUpOnWeights(self.nowMillis());
  }

  @Override
  public void alignCredibility(List<byte[]> snapshots, int liarsAtMost) {
    trust.align(snapshots, liarsAtMost, self.nowMillis());
  }

  @Override
  public boolean mayLackCharges() {
    return trust.mayLackCharges();
  }

  @Override
  public boolean isCheckingAFall() {
    return trust.unscored().isOwedForADispute();
  }

  @Override
  public Rules rules() {
    return rules;
  }

  @Override
  public Scales scales() {
    return decisions.scales();
  }

  @Override
  public void leaveOut(BitSet logs) {
    decisions.scales().leaveOut(logs);
  }

  @Override
  public void setEvidenceLag(long millis) {
    decisions.scales().setLagMillis(millis);
    Queueing queueing = self.queueing();
    decisions.scales().setLateLogMillis(queueing.slowPeerMillis() + queueing.newsGraceMillis());
  }

  @Override
  public void setToldUntil(long millis) {
    decisions.setToldUntil(millis);
  }

  @Override
  public boolean owesALiftOlderThan(long millis) {
    return decisions.owesALiftFrom(self.nowMillis() - millis);
  }

  @Override
  public void setOwedFor(long millis, long ifUnheardMillis) {
    decisions.setOwedFrom(self.nowMillis() - millis);
    decisions.setUnheardFrom(self.nowMillis() - ifUnheardMillis);
  }

  @Override
  public long owedForMillis() {
    return self.nowMillis() - Math.min(self.nowMillis(), decisions.owedSinceMillis());
  }

  @Override
  public boolean hasWaitedFor(long millis) {
    return decisions.owedSinceMillis() <= self.nowMillis() - millis;
  }

  @Override
  public long reviewLagMillis() {
    return decisions.reviewLagMillis(self.nowMillis());
  }

  @Override
  public void setFresh(boolean fresh) {
    decisions.setFresh(fresh, self.nowMillis());
  }

  @Override
  public void open() {
    if (savedDecisions == null && !self.knowsTheTimeRoughly() && !showsAnUnsavedCopy) {
      showsAnUnsavedCopy = true;
      decisions.copySaved(self.disk(), self.nowMillis());
    }
    decisions.open(self.nowMillis());
  }

  @Override
  public long papersDigest() {
    return papersDigest.getAsLong();
  }

  private void tickTrust() {
    if (learns) {
      trust.beginTick(self.nowMillis());
    } else {
      trust.adjourn(self.nowMillis());
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void reweigh() {
    if (trust.weights() != weights) {
      weights = trust.weights();
      decisions.reweigh(weights, self.nowMillis());
    }
  }

  /** After a long outage of all nothing replays it. Half a point is within what nodes differ by. */
  private boolean hasAnUnsavedFall() {
    return 200 * weights.fallSince(savedWeights) >= (long) self.roster().seatCount() * Weights.FULL;
  }

  private void saveCredibility() {
    // No quorum that had expired by then still holds.
    trust
        .past()
        .forgetBefore(self.nowMillis() - Math.max(rules.holdMillis(), rules.memoryMillis()));
    savedWeights = weights;
    byte[] bytes = trust.checkpoint();
    saveCredibilityAtMillis =
        self.uptimeMillis()
            + Math.max(CHECKPOINT_MILLIS, bytes.length / CHECKPOINT_BYTES_PER_MILLI);
    Hash hash = Hash.of(bytes);
    if (!hash.equals(savedCredibility) && self.disk().failure() == null) {
      savedCredibility = hash;
      self.disk().save(CREDIBILITY, bytes);
      self.disk().syncSoon(() -> {});
    }
  }
}
