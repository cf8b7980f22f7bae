package repmesh.core.inquiry;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.Block;
import repmesh.core.decision.Decision;
import repmesh.core.decision.DecisionEngine;
import repmesh.core.decision.State;
import repmesh.core.log.Prefix;

/**
 * The prefix that explains what becomes of the one that was asked about. Each prefix is pooled by
 * itself, but an address is dropped if any prefix around it is blocked.
 *
 * @param state what holds for {@code asked}: the decision's state, unless it is allowed
 * @param partial whether the decision's tallies are of only part of the evidence
 * @param block the pooled block, even if this node's allowlist overrides it
 * @param others the other prefixes around {@code asked} that are blocked or watched
 */
public record Subject(
    Prefix asked,
    State state,
    Decision decision,
    boolean partial,
    @Nullable Block block,
    Map<Prefix, State> others) {
  private static final List<State> RANKS = List.of(State.WATCH, State.LOCAL, State.BLOCK);

  /** Each tally takes a pass over its evidence, so only the lengths that sensors use are tried. */
  private static final Set<Integer> USUAL_V4 = Set.of(24);

  private static final Set<Integer> USUAL_V6 = Set.of(48, 64);

  /**
   * If {@code exact}, the subject is {@code asked}. Otherwise the narrowest of the highest rank.
   */
  static Subject of(Prefix asked, boolean exact, DecisionEngine decisions, long nowMillis) {
    var decided = new LinkedHashMap<Prefix, State>();
    var usual = new ArrayList<Prefix>();
    for (Prefix around = asked; around.isReportable(); around = around.wider()) {
      State state =
          decisions.states().block(around, nowMillis) == null
              ? decisions.states().of(around)
              : State.BLOCK;
      if (RANKS.contains(state)) {
        decided.put(around, state);
      }
      if (around.equals(asked) || (asked.v6() ? USUAL_V6 : USUAL_V4).contains(around.length())) {
        usual.add(around);
      }
    }
    Decision decision;
    if (exact) {
      decision = decisions.decide(asked, nowMillis);
    } else if (decided.isEmpty()) {
      decision = mostSpokenOf(usual, decisions, nowMillis);
    } else {
      decision = decisions.decide(highest(decided), nowMillis);
    }
    decided.remove(decision.prefix());
    State state = decisions.states().of(asked) == State.ALLOWED ? State.ALLOWED : decision.state();
    return new Subject(
        asked,
        state,
        decision,
        !decisions.scales().isCurrent(),
        decisions.states().block(decision.prefix(), nowMillis),
        decided);
  }

  public Prefix prefix() {
    return decision.prefix();
  }

  private static Prefix highest(Map<Prefix, State> decided) {
    return decided.keySet().stream()
        .max(
            Comparator.<Prefix>comparingInt(prefix -> RANKS.indexOf(decided.get(prefix)))
                .thenComparingInt(Prefix::length))
        .orElseThrow();
  }

  private static Decision mostSpokenOf(
      List<Prefix> prefixes, DecisionEngine decisions, long nowMillis) {
    return prefixes.stream()
        .map(prefix -> decisions.decide(prefix, nowMillis))
        .max(
            Comparator.<Decision>comparingDouble(each -> each.support() + each.clear())
                .thenComparingInt(each -> each.prefix().length()))
        .orElseThrow();
  }
}
