package repmesh.core.explain;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import repmesh.core.certification.Certification;
import repmesh.core.certification.FoundLifts;
import repmesh.core.decision.Decisions;
import repmesh.core.decision.state.Block;
import repmesh.core.decision.state.Decision;
import repmesh.core.decision.state.State;
import repmesh.core.evidence.Weights;
import repmesh.core.log.entry.Prefix;

/**
 * The prefix that explains what becomes of the one that was asked about. Each prefix is pooled by
 * itself, but an address is dropped if any prefix around it is blocked.
 *
 * @param state what holds for {@code asked}: the decision's state, unless it is allowed or denied
 * @param partial whether the decision's tallies are of only part of the evidence
 * @param block the block that rests on a quorum, even if this node's allowlist overrides it
 * @param certified whether that block has a certificate. Null if there is nothing to certify
 * @param lift the quorum of clears that would end that block, if one is waiting
 * @param others the other prefixes around {@code asked} that are blocked or watched
 */
public record Subject(
    Prefix asked,
    State state,
    Decision decision,
    boolean partial,
    @Nullable Block block,
    @Nullable Boolean certified,
    @Nullable WaitingLift lift,
    Map<Prefix, State> others) {
  static final List<State> RANKS =
      List.of(State.WATCH, State.LIMIT, State.PAUSED, State.EARLY, State.LOCAL, State.BLOCK);

  /**
   * A lift that waits.
   *
   * @param clearNeeded the share of clears that lifts whatever is out of reach
   */
  public record WaitingLift(FoundLifts.Wait lacks, double clearNeeded) {}

  /** The narrowest of the highest rank or, if none has a rank, the one that is most spoken of. */
  static Subject of(Question question, Decisions decisions, Certification certification) {
    Decision own = decisions.decide(question.asked());
    Decision best = own;
    int bestRank = -1;
    boolean isDenied = false;
    var ranked = new TreeMap<Prefix, State>(Comparator.comparingInt(Prefix::length).reversed());
    for (Prefix around = question.asked(); around.isReportable(); around = around.wider()) {
      Decision next = decisions.decide(around);
      isDenied |=
          next.state() == State.DENIED && (!question.exact() || around.equals(question.asked()));
      boolean isOverridden =
          (next.state() == State.ALLOWED || next.state() == State.DENIED)
              && decisions.pooledBlock(around) != null;
      State state = isOverridden ? State.BLOCK : next.state();
      int rank = RANKS.indexOf(state);
      if (rank >= 0) {
        ranked.put(around, state);
      }
      boolean isMoreSpokenOf = next.support() + next.clear() > best.support() + best.clear();
      if (!question.exact() && (rank > bestRank || (bestRank < 0 && isMoreSpokenOf))) {
        best = next;
        bestRank = rank;
      }
    }
    ranked.remove(best.prefix());
    Block block = decisions.pooledBlock(best.prefix());
    return new Subject(
        question.asked(),
        own.state() == State.ALLOWED ? State.ALLOWED : isDenied ? State.DENIED : best.state(),
        best,
        certification.isPartial(),
        block,
        block == null ? null : decisions.isCertified(best.prefix()),
        block == null ? null : waitingLift(best.prefix(), certification),
        ranked);
  }

  /** For the past, whose tallies and watches are not on record, but follow from its verdicts. */
  Subject withTallies(double support, double clear, int sites, boolean isWatch) {
    State own = isWatch && decision.state() == State.NONE ? State.WATCH : decision.state();
    return new Subject(
        asked,
        state == State.NONE ? own : state,
        new Decision(prefix(), own, support, clear, sites),
        partial,
        block,
        certified,
        lift,
        others);
  }

  public Prefix prefix() {
    return decision.prefix();
  }

  private static @Nullable WaitingLift waitingLift(Prefix prefix, Certification certification) {
    FoundLifts.Wait wait = certification.lifts().waitOf(prefix);
    Weights weights = certification.weights();
    return wait == null ? null : new WaitingLift(wait, weights.share(weights.withoutLiarsBar()));
  }
}
