package repmesh.lab.sim.check;

import static repmesh.lab.sim.check.BlockCheck.PROMISED_MILLIS;
import static repmesh.lab.sim.check.Invariant.CONNECTED_NODES_AGREE;
import static repmesh.lab.sim.check.Invariant.FRESH_MEANS_CURRENT;
import static repmesh.lab.sim.check.Invariant.NO_ENDED_BLOCK_BEGINS;
import static repmesh.lab.sim.check.Invariant.ONLY_EXPIRY_OR_A_QUORUM_LIFTS;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import repmesh.core.log.entry.Prefix;
import repmesh.core.status.Condition;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.Watcher;
import repmesh.lab.sim.world.World;

/**
 * What each node enforces, with a certificate or without, and whatever it calls itself. A stale
 * node may keep an old answer, but may not change to a wrong one.
 */
final class EnforcementCheck implements Watcher {
  private record Enforced(SimulatedMachine machine, Prefix prefix) {}

  private final World world;
  private final Reference reference;
  private final DueLifts lifts;
  private final Reach reach;
  private final HoldCheck holds;

  /** With those of nodes that are down. */
  private final Set<Enforced> enforced = new HashSet<>();

  private final Map<Enforced, Long> endedMillis = new HashMap<>();

  /** The quorums without a certificate at each fresh node. */
  private final Map<SimulatedMachine, ShownSince> uncertified = new HashMap<>();

  EnforcementCheck(World world, Reference reference, DueLifts lifts, Reach reach, HoldCheck holds) {
    this.world = world;
    this.reference = reference;
    this.lifts = lifts;
    this.reach = reach;
    this.holds = holds;
  }

  @Override
  public void blocked(SimulatedMachine machine, Prefix prefix) {
    foundAQuorum(machine, prefix);
  }

  @Override
  public void foundAQuorum(SimulatedMachine machine, Prefix prefix) {
    var block = new Enforced(machine, prefix);
    if (!enforced.add(block) || !isJudged(machine, prefix)) {
      return;
    }
    Long ended = endedMillis.get(block);
    if (ended != null && ended <= holds.lastLossMillis(machine) && holds.isStarting(machine)) {
      return; // It is from a disk that has lost its end.
    }
    if (ended != null && reference.hasRunOut(prefix)) {
      throw NO_ENDED_BLOCK_BEGINS.broken(machine + " blocks " + prefix + " again, after its end");
    }
    boolean cannotKnow =
        ended == null
            && isCutOff(machine)
            && !reference.mustLift(prefix, holds.lastUpToDateMillis(machine) - PROMISED_MILLIS);
    if (!cannotKnow && holds.evenAsWeighedBy(machine, () -> lifts.has(prefix))) {
      throw NO_ENDED_BLOCK_BEGINS.broken(
          machine + " begins to block " + prefix + ", after its lift");
    }
  }

  @Override
  public void unblocked(SimulatedMachine machine, Prefix prefix) {
    end(machine, prefix, false);
  }

  /** One that is cut off may have heard of clears or a fork, and not of the other accusers. */
  @Override
  public void quorumEnded(SimulatedMachine machine, Prefix prefix) {
    end(machine, prefix, isCutOff(machine));
  }

  void check(SimulatedMachine machine) {
    Condition condition = machine.core().condition();
    if (condition == Condition.FRESH) {
      checkUncertified(machine);
      return;
    }
    uncertified.remove(machine);
    if (condition == Condition.STALE) {
      Set<Prefix> blocks = BlockCheck.certifiedAt(machine).collect(Collectors.toSet());
      for (Prefix prefix : reference.prefixes()) {
        if (!blocks.contains(prefix)
            && holds.hasOnItsDisk(machine, prefix)
            && !machine.core().awaitsCertificate(prefix)
            && isDue(prefix)) {
          throw ONLY_EXPIRY_OR_A_QUORUM_LIFTS.broken(machine + " has not kept " + prefix);
        }
      }
    }
  }

  private void checkUncertified(SimulatedMachine machine) {
    long nowMillis = world.nowMillis();
    Set<Prefix> quorums = BlockCheck.uncertifiedAt(machine).collect(Collectors.toSet());
    if (!uncertified.containsKey(machine)) {
      // No event tells of a block that ended while the node was down.
      Set<Prefix> blocks = BlockCheck.certifiedAt(machine).collect(Collectors.toSet());
      enforced.removeIf(it ->
          it.machine.equals(machine)
              && !blocks.contains(it.prefix)
              && !quorums.contains(it.prefix));
    }
    ShownSince shown = uncertified.computeIfAbsent(machine, _ -> new ShownSince(nowMillis));
    shown.look(quorums, nowMillis);
    for (Prefix prefix : reference.prefixes()) {
      if (!quorums.contains(prefix)) {
        continue;
      }
      if (lifts.has(prefix) || reference.hasRunOut(machine, prefix)) {
        throw FRESH_MEANS_CURRENT.broken(
            machine + " still enforces " + machine.core().decide(prefix));
      }
      if (Math.min(nowMillis - shown.sinceMillis(prefix), reach.connectedMillis(machine))
          >= PROMISED_MILLIS) {
        throw CONNECTED_NODES_AGREE.broken(
            machine + " is fresh, and has enforced " + prefix + " for 10 s with no certificate");
      }
    }
  }

  private void end(SimulatedMachine machine, Prefix prefix, boolean cannotKnow) {
    var block = new Enforced(machine, prefix);
    enforced.remove(block);
    endedMillis.put(block, world.nowMillis());
    if (isJudged(machine, prefix) && !cannotKnow && isDue(prefix)) {
      throw ONLY_EXPIRY_OR_A_QUORUM_LIFTS.broken(machine + " drops " + prefix + ", which is due");
    }
  }

  /** A node that has not heard of a renewal ends the block at its earlier time. */
  private boolean isDue(Prefix prefix) {
    return !reference.mayHaveExpired(prefix)
        && reference.mustBlock(prefix, world.nowMillis() - PROMISED_MILLIS);
  }

  /** Any node was last seen in touch up to a round ago. */
  private boolean isCutOff(SimulatedMachine machine) {
    return reach.cutOffMillis(machine) > Referee.ROUND_MILLIS;
  }

  private boolean isJudged(SimulatedMachine machine, Prefix prefix) {
    return machine.isHonest() && !world.isRetired(machine) && !holds.isMisled(machine, prefix);
  }
}
