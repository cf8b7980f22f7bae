package repmesh.lab.sim.check;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.World;

/**
 * Which lifts the mesh owes. It owes one once W honest seats have been in reach of each other for
 * 10 s, with clears that need no liar, or that the other seats cannot have outdone.
 */
final class DueLifts {
  private final World world;
  private final Reference reference;
  private final Reach reach;
  private final Set<Prefix> owed = new HashSet<>();
  private final Set<Prefix> waiting = new LinkedHashSet<>();

  DueLifts(World world, Reference reference, Reach reach) {
    this.world = world;
    this.reference = reference;
    this.reach = reach;
  }

  boolean has(Prefix prefix) {
    long acknowledgedMillis = world.nowMillis() - BlockCheck.PROMISED_MILLIS;
    if (!reference.mustLift(prefix, acknowledgedMillis)) {
      owed.remove(prefix);
      waiting.remove(prefix);
      return false;
    }
    if (!owed.contains(prefix)
        && world.seats().stream().anyMatch(this::isWidelyLinked)
        && reference.mustLiftSafely(prefix, acknowledgedMillis, this::isWidelyLinked)) {
      owed.add(prefix);
    }
    if (owed.contains(prefix)) {
      waiting.remove(prefix);
      return true;
    }
    waiting.add(prefix);
    return false;
  }

  /** The prefixes that {@link #has} last found cleared by a newer quorum, and yet not owed. */
  Set<Prefix> waiting() {
    return new LinkedHashSet<>(waiting);
  }

  /** Whether a connected node is held to them, even if it says stale. */
  boolean bind(SimulatedMachine machine) {
    return isWidelyConnected(machine);
  }

  private boolean isWidelyConnected(SimulatedMachine machine) {
    return isWidelyLinked(machine)
        && reach.widelyConnectedMillis(machine) >= BlockCheck.PROMISED_MILLIS;
  }

  private boolean isWidelyLinked(SimulatedMachine machine) {
    return machine.isHonest()
        && !world.isRetired(machine)
        && reach.widelyLinkedMillis(machine) >= BlockCheck.PROMISED_MILLIS;
  }
}
