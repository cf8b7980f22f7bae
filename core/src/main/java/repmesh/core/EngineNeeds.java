package repmesh.core;

import java.util.List;
import repmesh.core.decision.Block;
import repmesh.core.decision.DecisionEngine;
import repmesh.core.decision.Demand;
import repmesh.core.host.Self;
import repmesh.core.log.News;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.telling.Teller;
import repmesh.core.untold.Needs;

/** A holder tells for a silent reporter by the rules that it follows for itself. */
record EngineNeeds(Self self, Rules rules, DecisionEngine decisions, Teller teller)
    implements Needs {
  @Override
  public boolean isCurrent() {
    return decisions.scales().isCurrent();
  }

  @Override
  public boolean hasWeighedTheNews() {
    return decisions.isCurrent();
  }

  @Override
  public void setAnsweredUntil(long[] ascendingMillis) {
    decisions.setAnsweredUntil(ascendingMillis);
  }

  @Override
  public boolean isWanted(Prefix prefix) {
    return teller.isWanted(prefix, self.nowMillis());
  }

  @Override
  public boolean isNear(Prefix prefix) {
    return decisions.isNear(prefix);
  }

  @Override
  public boolean isBlocked(Prefix prefix) {
    return decisions.headroom(prefix) == Demand.BLOCKED && !decisions.mayBeContested(prefix);
  }

  @Override
  public boolean wouldAdd(Prefix prefix, int seat, int confidence, long stampMillis) {
    Block block = decisions.states().block(prefix, self.nowMillis());
    if (block != null
        && block.untilMillis() >= stampMillis + rules.lifeMillis() + rules.holdMillis()) {
      return false;
    }
    boolean[] known = {false};
    decisions.forEachVerdict(
        prefix,
        (reporter, attack, heldConfidence, heldMillis) ->
            known[0] |=
                reporter == seat
                    && attack
                    && heldConfidence >= confidence
                    && heldMillis >= stampMillis);
    return !known[0];
  }

  @Override
  public void count(int seat, long stampMillis, List<News.Item> items) {
    decisions.count(seat, stampMillis, new News(items, List.of()), self.nowMillis());
  }
}
