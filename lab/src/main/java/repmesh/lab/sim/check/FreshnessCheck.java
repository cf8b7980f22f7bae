package repmesh.lab.sim.check;

import static repmesh.lab.sim.check.Invariant.A_CONNECTED_NODE_IS_FRESH;
import static repmesh.lab.sim.check.Invariant.A_CUT_OFF_NODE_IS_STALE;
import static repmesh.lab.sim.check.Invariant.ONLY_A_FRESH_NODE_CONFIRMS;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import repmesh.core.replication.Outcome;
import repmesh.core.status.Condition;
import repmesh.lab.reference.Promises;
import repmesh.lab.sim.client.ClientRequest;
import repmesh.lab.sim.client.Clients;
import repmesh.lab.sim.world.OpenedPage;
import repmesh.lab.sim.world.PagePlace;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.Watcher;
import repmesh.lab.sim.world.World;

/** Promise 4. */
final class FreshnessCheck implements Watcher, Clients.Listener {
  /** Thirty seconds, and the time that the last answers were still on their way. */
  private static final int STALE_MILLIS = Promises.SURELY_STALE_MILLIS;

  /** As long as a healed mesh has. */
  private static final int FRESH_MILLIS = 20_000;

  /** A clock that jumps ahead looks like a suspension, until the sample has been asked the time. */
  private static final int DOUBT_MILLIS = 3_000;

  private final World world;
  private final Reach reach;
  private final Set<PagePlace> sealedWhileNotFresh = new HashSet<>();
  private final Map<SimulatedMachine, Long> lastSealed = new HashMap<>();

  FreshnessCheck(World world, Reach reach) {
    this.world = world;
    this.reach = reach;
  }

  void check(SimulatedMachine machine) {
    if (isLongCutOff(machine) && machine.core().condition() != Condition.STALE) {
      throw A_CUT_OFF_NODE_IS_STALE.broken(
          "%s is %s after %d ms cut off"
              .formatted(machine, machine.core().condition(), reach.cutOffMillis(machine)));
    }
    if (reach.narrowMillis(machine) > STALE_MILLIS
        && machine.core().condition() == Condition.FRESH) {
      throw A_CUT_OFF_NODE_IS_STALE.broken(
          "%s is fresh after %d ms with a bare majority"
              .formatted(machine, reach.narrowMillis(machine)));
    }
    if (reach.connectedMillis(machine) >= FRESH_MILLIS
        // A restart between two looks breaks no connection.
        && world.nowMillis() - machine.startedMillis() >= FRESH_MILLIS
        && machine.sinceClockJumpedMillis() >= DOUBT_MILLIS
        && machine.core().condition() != Condition.FRESH
        && world.members().stream()
            .noneMatch(it -> it.hasLostPagesSince(world.nowMillis() - FRESH_MILLIS))
        // With a bare majority it must do all that a fresh node does, except say fresh.
        && (reach.widelyConnectedMillis(machine) >= FRESH_MILLIS
            || machine.core().condition() == Condition.SYNCING)) {
      throw A_CONNECTED_NODE_IS_FRESH.broken(
          "%s is %s after %d ms connected"
              .formatted(machine, machine.core().condition(), reach.connectedMillis(machine)));
    }
  }

  @Override
  public Clients.Answer reached(ClientRequest request) {
    SimulatedMachine machine = request.machine();
    boolean mustRefuse =
        request.confirms()
            && (isLongCutOff(machine) || machine.core().condition() != Condition.FRESH);
    return outcome -> {
      boolean isRefused =
          outcome instanceof Outcome.NotFresh
              || (world.isRetired(machine) && outcome instanceof Outcome.NotDurable);
      if (mustRefuse && !isRefused) {
        throw ONLY_A_FRESH_NODE_CONFIRMS.broken(request + " was answered " + outcome);
      }
    };
  }

  @Override
  public void signed(SimulatedMachine author, PagePlace header, boolean wasFresh) {
    // A recovery may sign again a seal that a power loss took. What counts is the first time.
    boolean isNew = header.number() > lastSealed.getOrDefault(author, 0L);
    lastSealed.merge(author, header.number(), Math::max);
    if (isNew && author.isHonest() && !wasFresh) {
      sealedWhileNotFresh.add(header);
    }
  }

  void published(OpenedPage page) {
    if (sealedWhileNotFresh.remove(page.place())
        && page.entries().get().stream().anyMatch(entry -> !entry.kind().isVerdict())) {
      throw ONLY_A_FRESH_NODE_CONFIRMS.broken(
          "node %d sealed a confirmation in page %d while not fresh"
              .formatted(page.place().reporter(), page.place().number()));
    }
  }

  private boolean isLongCutOff(SimulatedMachine machine) {
    return reach.cutOffMillis(machine) > STALE_MILLIS;
  }
}
