package repmesh.lab.sim.check;

import static repmesh.lab.sim.check.Invariant.A_CUT_OFF_NODE_IS_STALE;
import static repmesh.lab.sim.check.Invariant.ONLY_A_FRESH_NODE_CONFIRMS;

import repmesh.core.custody.Outcome;
import repmesh.core.sync.Condition;
import repmesh.lab.sim.client.Clients;
import repmesh.lab.sim.client.Request;
import repmesh.lab.sim.world.Machine;

/** Promise 4. */
final class FreshnessCheck implements Clients.Listener {
  /** Thirty seconds, and the time that the last answers were still on their way. */
  private static final int STALE_MILLIS = 30_500;

  private final Reach reach;

  FreshnessCheck(Reach reach) {
    this.reach = reach;
  }

  void check(Machine machine) {
    if (isLongCutOff(machine) && machine.node().condition() != Condition.STALE) {
      throw A_CUT_OFF_NODE_IS_STALE.broken(
          "%s is %s after %d ms cut off"
              .formatted(machine, machine.node().condition(), reach.cutOffMillis(machine)));
    }
  }

  @Override
  public Clients.Answer reached(Request request) {
    Machine machine = request.machine();
    boolean mustRefuse =
        request.confirms()
            && (isLongCutOff(machine) || machine.node().condition() != Condition.FRESH);
    return outcome -> {
      if (mustRefuse && !(outcome instanceof Outcome.NotFresh)) {
        throw ONLY_A_FRESH_NODE_CONFIRMS.broken(request + " was answered " + outcome);
      }
    };
  }

  private boolean isLongCutOff(Machine machine) {
    return reach.cutOffMillis(machine) > STALE_MILLIS;
  }
}
