package repmesh.lab.sim.check;

import static repmesh.lab.sim.check.Invariant.A_CONNECTED_NODE_IS_FRESH;
import static repmesh.lab.sim.check.Invariant.A_CUT_OFF_NODE_IS_STALE;
import static repmesh.lab.sim.check.Invariant.ONLY_A_FRESH_NODE_CONFIRMS;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import repmesh.core.custody.Outcome;
import repmesh.core.log.Header;
import repmesh.core.log.Page;
import repmesh.core.sync.Condition;
import repmesh.lab.sim.client.Clients;
import repmesh.lab.sim.client.Request;
import repmesh.lab.sim.world.Machine;
import repmesh.lab.sim.world.Watcher;

/** Promise 4. */
final class FreshnessCheck implements Watcher, Clients.Listener {
  /** Thirty seconds, and the time that the last answers were still on their way. */
  private static final int STALE_MILLIS = 30_500;

  /** As long as a healed mesh has. */
  private static final int FRESH_MILLIS = 20_000;

  /** A clock that jumps ahead looks like a suspension, until the sample has been asked the time. */
  private static final int DOUBT_MILLIS = 3_000;

  private final Reach reach;
  private final Set<Header> sealedWhileNotFresh = new HashSet<>();
  private final Map<Machine, Long> lastSealed = new HashMap<>();

  FreshnessCheck(Reach reach) {
    this.reach = reach;
  }

  void check(Machine machine) {
    if (isLongCutOff(machine) && machine.node().condition() != Condition.STALE) {
      throw A_CUT_OFF_NODE_IS_STALE.broken(
          "%s is %s after %d ms cut off"
              .formatted(machine, machine.node().condition(), reach.cutOffMillis(machine)));
    }
    if (reach.narrowMillis(machine) > STALE_MILLIS
        && machine.node().condition() == Condition.FRESH) {
      throw A_CUT_OFF_NODE_IS_STALE.broken(
          "%s is fresh after %d ms with a bare majority"
              .formatted(machine, reach.narrowMillis(machine)));
    }
    if (reach.connectedMillis(machine) >= FRESH_MILLIS
        && machine.sinceClockJumpedMillis() >= DOUBT_MILLIS
        && machine.node().condition() != Condition.FRESH
        // With a bare majority it must do all that a fresh node does, except say fresh.
        && (reach.widelyConnectedMillis(machine) >= FRESH_MILLIS || !machine.keepsUp())) {
      throw A_CONNECTED_NODE_IS_FRESH.broken(
          "%s is %s after %d ms connected"
              .formatted(machine, machine.node().condition(), reach.connectedMillis(machine)));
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

  @Override
  public void sealed(Machine author, Header header) {
    // A recovery may sign again a seal that a power loss took. What counts is the first time.
    boolean isNew = header.number() > lastSealed.getOrDefault(author, 0L);
    lastSealed.merge(author, header.number(), Math::max);
    if (isNew && author.isHonest() && !author.saysFresh()) {
      sealedWhileNotFresh.add(header);
    }
  }

  void published(Page page) {
    if (sealedWhileNotFresh.remove(page.header())
        && page.openBody().entries().stream().anyMatch(entry -> !entry.kind().isVerdict())) {
      throw ONLY_A_FRESH_NODE_CONFIRMS.broken(
          "node %d sealed a confirmation in page %d while not fresh"
              .formatted(page.header().reporter(), page.header().number()));
    }
  }

  private boolean isLongCutOff(Machine machine) {
    return reach.cutOffMillis(machine) > STALE_MILLIS;
  }
}
