package repmesh.lab.sim.check;

import static repmesh.lab.sim.check.Invariant.A_FRESH_NODE_HAS_THE_ROSTER;

import java.util.List;
import repmesh.core.sync.Condition;
import repmesh.lab.sim.world.Machine;
import repmesh.lab.sim.world.Watcher;
import repmesh.lab.sim.world.World;

/** A node that lost its disk starts from an old roster, in which a few liars may be a quorum. */
final class RosterCheck implements Watcher {
  private final World world;

  /** The newest version that all honest nodes have had at once. */
  private long spreadVersion;

  RosterCheck(World world) {
    this.world = world;
  }

  void measure() {
    List<Machine> machines = world.honestMembers();
    if (machines.stream().allMatch(Machine::isUp)) {
      long least = machines.stream().mapToLong(RosterCheck::versionAt).min().orElse(0);
      spreadVersion = Math.max(spreadVersion, least);
    }
  }

  @Override
  public void conditionChanged(Machine machine, Condition condition) {
    if (condition == Condition.FRESH
        && machine.isHonest()
        && !world.isRetired(machine)
        && versionAt(machine) < spreadVersion) {
      throw A_FRESH_NODE_HAS_THE_ROSTER.broken(
          "%s is fresh with version %d, and all have had %d"
              .formatted(machine, versionAt(machine), spreadVersion));
    }
  }

  private static long versionAt(Machine machine) {
    return machine.core().roster().roster().version();
  }
}
