package repmesh.core.certification;

import static repmesh.core.host.Timing.NEVER;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import repmesh.core.evidence.EvidenceStore;
import repmesh.core.evidence.Stance;
import repmesh.core.evidence.Weights;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.core.sync.Freshness;

/** The evidence, as the weights in force add it up, and how far that has come. */
final class Tallies {
  private static final int SEATS_REVIEWED_PER_TICK = 100_000;
  private static final int LEAST_REVIEWS_PER_TICK = 64;

  /** The last weights under a roster, and when this node saw the next take effect. */
  private record PastTerm(Weights weights, long endMillis) {}

  private final List<PastTerm> pastTerms = new ArrayList<>();
  private final RecentQuorums recent = new RecentQuorums();
  private final Rules rules;
  private final EvidenceStore evidence;

  private final Freshness freshness;
  private final CertifiedFindings certified;
  private final Recount recount;
  private Weights weights;
  private long alertedMillis = NEVER;
  private long talliedMillis = NEVER;

  /** A sweep is tallied once no alert is owed from when it was noted, whatever came since. */
  private long notedSweptMillis = NEVER;

  private long notedAtMillis = NEVER;

  Tallies(
      Rules rules,
      EvidenceStore evidence,
      Recount recount,
      Freshness freshness,
      CertifiedFindings certified) {
    this.certified = certified;
    this.rules = rules;
    this.evidence = evidence;
    this.recount = recount;
    weights = evidence.weights();
    this.freshness = freshness;
  }

  /** Does a few milliseconds of tallying, and tells whether there is more. */
  boolean step(long nowMillis, EvidenceStore.Listener alerts) {
    boolean hasMore = evidence.step(nowMillis, alerts);
    hasMore |= recount.step(alertedMillis, nowMillis);
    long owedSinceMillis = evidence.owedSinceMillis();
    if (owedSinceMillis > notedAtMillis) {
      long sweptMillis = freshness.completeMillis();
      boolean owesNothing = owedSinceMillis == Long.MAX_VALUE;
      alertedMillis = owesNothing ? sweptMillis : Math.min(sweptMillis, notedSweptMillis);
      notedSweptMillis = sweptMillis;
      notedAtMillis = nowMillis;
    }
    talliedMillis = recount.mayHideAQuorum() ? talliedMillis : alertedMillis;
    return hasMore;
  }

  /** Every quorum that was in this node's reach by this time has raised its alert. */
  long talliedMillis() {
    return talliedMillis;
  }

  boolean wasOutOfTouchSince(long millis) {
    return millis <= freshness.joinedMillis();
  }

  Weights weights() {
    return weights;
  }

  void weigh(Weights next, long nowMillis) {
    if (!next.roster().hasTheSeatsOf(weights.roster())) {
      pastTerms.removeIf(past -> isTooLate(past.endMillis - rules.lifeMillis()));
      // A new node goes by its newest roster until it has a proof, which may be of an older one.
      long missedMillis = freshness.missedChangeMillis();
      pastTerms.add(new PastTerm(weights, missedMillis == NEVER ? nowMillis : missedMillis));
    }
    weights = next;
    recent.clear();
    evidence.weigh(next);
  }

  long quorumMillis(Prefix prefix, Stance stance) {
    return evidence.quorumMillis(prefix, stance, weights(), weights().findBar());
  }

  long attackMillisBetween(Prefix prefix, long fromMillis, long untilMillis) {
    return evidence.attackMillisBetween(
        prefix, fromMillis, untilMillis, weights, weights.findBar());
  }

  long attackCompletedMillis(Prefix prefix, long fromMillis, long bar) {
    return evidence.attackCompletedMillis(prefix, fromMillis, weights, bar);
  }

  /** The stamp of the first clear that is newer than the certified attack, or NEVER. */
  long firstOpenClearMillis(Prefix prefix) {
    return evidence.firstClearMillis(prefix, certified.of(prefix).attackMillis() + 1, weights);
  }

  /** The evidence has just raised its alert for an attack quorum of that time. */
  void foundAttack(Prefix prefix, long quorumMillis) {
    recent.add(prefix, quorumMillis, evidence.newestAttackMillis(prefix), evidence.overdrafts());
  }

  /** Whether the accusations from one time to the other have a quorum that is borne out. */
  boolean bearsOutAttackBy(Prefix prefix, long fromMillis, long untilMillis) {
    return recent.hasWithin(prefix, fromMillis, untilMillis, evidence.overdrafts())
        || evidence.isAttackCompleteBy(
            prefix, fromMillis, untilMillis, weights, weights.bearOutBar());
  }

  /** A later quorum would not do: under 21% nobody renews it, so its block would end early. */
  boolean bearsOutAttack(Prefix prefix, long quorumMillis, long nowMillis) {
    long bar = weights().bearOutBar();
    long endMillis = quorumMillis + rules.lifeMillis();
    return nowMillis < endMillis
        ? evidence.hasAttackSince(prefix, quorumMillis, weights(), bar)
        : evidence.attackMillisBetween(prefix, quorumMillis, endMillis, weights(), bar) != NEVER;
  }

  boolean isWithinALife(long fromMillis, long millis) {
    return millis != NEVER && millis < fromMillis + rules.lifeMillis();
  }

  long clearWithoutLiarsMillis(Prefix prefix) {
    return evidence.quorumMillis(prefix, Stance.CLEAR, weights(), weights().withoutLiarsBar());
  }

  /** The highest confidence of each reporter that has accused the prefix at such a time. */
  Int2IntMap accusers(Prefix prefix, LongPredicate stamps) {
    return reporters(prefix, Stance.ATTACK, stamps);
  }

  /** The same of those whose clears count toward a quorum of that time. */
  Int2IntMap clearersFrom(Prefix prefix, long quorumMillis) {
    return reporters(
        prefix, Stance.CLEAR, stamp -> stamp >= quorumMillis && isWithinALife(quorumMillis, stamp));
  }

  private Int2IntMap reporters(Prefix prefix, Stance side, LongPredicate stamps) {
    var reporters = new Int2IntOpenHashMap();
    evidence.forEachKeptVerdict(
        prefix,
        (reporter, stance, confidence, stampMillis) -> {
          if (stance == side && stamps.test(stampMillis)) {
            reporters.mergeInt(reporter, confidence, Math::max);
          }
        });
    return reporters;
  }

  /** Whether the mesh ran on past the quorum's life before it came into this node's reach. */
  boolean isTooLate(long quorumMillis) {
    return isTooLateBy(0, quorumMillis);
  }

  boolean isTooLateBy(long millis, long quorumMillis) {
    long passedMillis = Math.max(freshness.meshWatermarkMillis(), certified.countedMillis());
    long runningMillis = deadlineMillis(quorumMillis) - quorumMillis + millis;
    return quorumMillis + runningMillis < passedMillis
        && quorumMillis < certified.runningTime().before(passedMillis, runningMillis);
  }

  /** Whether verdicts of that time have left the evidence. */
  boolean hasExpired(long stampMillis) {
    return stampMillis < evidence.keptFromMillis();
  }

  boolean hasKept(int reporter, long sinceMillis) {
    return evidence.hasKept(reporter, sinceMillis);
  }

  /** A quorum that has no certificate can be lost once the mesh's watermark passes this time. */
  long deadlineMillis(long quorumMillis) {
    return quorumMillis + rules.lifeMillis() + Timing.PROMISE_MILLIS;
  }

  /** A claim dated over a life before the find would let a liar end its block within the hold. */
  boolean standsFor(FoundAttacks.Found found, long claimedMillis) {
    long earliestMillis = Math.max(found.quorumMillis(), found.foundMillis()) - rules.lifeMillis();
    return claimedMillis <= found.quorumMillis()
        && claimedMillis >= Math.min(found.quorumMillis(), earliestMillis);
  }

  /** Whether a seat that started now would still find the quorum. */
  boolean isFoundByAll(long quorumMillis) {
    return !isTooLateToFind(quorumMillis)
        && (pastTerms.isEmpty()
            || pastTerms.getLast().endMillis <= quorumMillis + rules.lifeMillis());
  }

  /** The same, or it needs the word of an earlier roster, whose weights a start has lost. */
  boolean isTooLateToFind(long quorumMillis) {
    return isTooLate(quorumMillis)
        || quorumMillis + rules.lifeMillis() < freshness.missedChangeMillis();
  }

  /** Whether it is a quorum only by a roster that took effect so long after its life, or later. */
  boolean isOfALaterRoster(Prefix prefix, Stance stance, long quorumMillis, long afterMillis) {
    return byItsOwnRoster(prefix, stance, quorumMillis, afterMillis) < quorumMillis;
  }

  /** That quorum, or if it is of a later roster, the newest before it that is not. */
  long byItsOwnRoster(Prefix prefix, Stance stance, long quorumMillis, long afterMillis) {
    for (PastTerm past : pastTerms) {
      if (quorumMillis + rules.lifeMillis() + afterMillis < past.endMillis) {
        long thenMillis =
            evidence.quorumMillis(prefix, stance, past.weights, past.weights.bearOutBar());
        return thenMillis < quorumMillis
            ? byItsOwnRoster(prefix, stance, thenMillis, afterMillis)
            : quorumMillis;
      }
    }
    return quorumMillis;
  }

  void alertAfter(Prefix prefix, Stance stance, long quorumMillis) {
    evidence.alertAfter(prefix, stance, quorumMillis);
  }

  /** How many waiting prefixes may be tallied again in a tick. A tally costs by the seat. */
  int reviewsPerTick() {
    return Math.clamp(
        SEATS_REVIEWED_PER_TICK / weights().roster().seatCount(),
        LEAST_REVIEWS_PER_TICK,
        16 * LEAST_REVIEWS_PER_TICK);
  }
}
