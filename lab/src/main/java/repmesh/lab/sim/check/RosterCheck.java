package repmesh.lab.sim.check;

import static repmesh.lab.sim.check.Invariant.A_FRESH_NODE_HAS_THE_ROSTER;
import static repmesh.lab.sim.check.Invariant.A_ROSTER_WAITS_ONLY_FOR_ITS_SEATS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import repmesh.core.roster.Roster;
import repmesh.core.status.Condition;
import repmesh.lab.sim.check.RosterHistory.SeatsInForce;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.Watcher;
import repmesh.lab.sim.world.World;

/**
 * A node goes by the roster that it should. One that lost its disk starts from an old roster, in
 * which a few liars may be a quorum.
 */
final class RosterCheck implements Watcher {
  /** As long as a healed mesh has. */
  private static final int WAIT_MILLIS = 20_000;

  private final World world;
  private final RosterHistory rosters;
  private final Reach reach;

  /** The newest version that each node has held. */
  private final Map<SimulatedMachine, Long> heldVersions = new HashMap<>();

  private final Map<SimulatedMachine, Roster> lastInForce = new HashMap<>();
  private SeatsInForce due;
  private long dueSinceMillis;

  /** The newest version that all honest nodes have had at once. */
  private long spreadVersion;

  RosterCheck(World world, RosterHistory rosters, Reach reach) {
    this.rosters = rosters;
    this.reach = reach;
    due = rosters.newest();
    this.world = world;
  }

  void measure() {
    if (!due.equals(rosters.newest())) {
      due = rosters.newest();
      dueSinceMillis = world.nowMillis();
    }
    List<SimulatedMachine> machines = world.honestMembers();
    if (machines.stream().allMatch(SimulatedMachine::isUp)) {
      long least = machines.stream().mapToLong(RosterCheck::versionAt).min().orElse(0);
      spreadVersion = Math.max(spreadVersion, least);
    }
  }

  /** The other judges go by the roster that a running node says is in force. */
  void check(SimulatedMachine machine) {
    if (machine.core().condition() == Condition.SYNCING) {
      return;
    }
    Roster inForce = machine.core().rosterInForce();
    if (Math.min(reach.widelyConnectedMillis(machine), world.nowMillis() - dueSinceMillis)
            >= WAIT_MILLIS
        && !rosters.at(machine).equals(due)) {
      throw A_ROSTER_WAITS_ONLY_FOR_ITS_SEATS.broken(
          machine + " still goes by " + rosters.at(machine) + ", and not by " + due);
    }
    checkSigned(machine, inForce);
    if (machine.core().condition() == Condition.FRESH) {
      Roster last = lastInForce.put(machine, inForce);
      if (last != null
          && (inForce.version() < last.version()
              || (inForce.version() == last.version() && inForce.seatCount() < last.seatCount()))) {
        throw A_FRESH_NODE_HAS_THE_ROSTER.broken(
            machine + " has gone back to " + rosters.at(machine));
      }
      checkWasReady(machine, inForce.version());
    }
  }

  /** They are the seats of a signed roster, at some time that has come. */
  private void checkSigned(SimulatedMachine machine, Roster inForce) {
    SeatsInForce seats = rosters.at(machine);
    Roster signed = world.rosterOfVersion(inForce.version());
    long millis =
        seats.seats().stream()
            .mapToLong(seat -> signed.rows().get(seat).countsFromMillis() - World.EPOCH_MILLIS)
            .max()
            .orElseThrow();
    if (!SeatsInForce.of(signed, millis).seats().equals(seats.seats())
        || (machine.saysFresh() && millis > world.nowMillis() + RosterHistory.SKEW_MILLIS)) {
      throw A_ROSTER_WAITS_ONLY_FOR_ITS_SEATS.broken(
          machine + " goes by " + seats + ", which no roster has seated");
    }
  }

  private void checkWasReady(SimulatedMachine machine, long version) {
    SeatsInForce seats = rosters.at(machine);
    long ready =
        seats.seats().stream()
            .mapToObj(world::machine)
            .filter(seat -> !seat.isHonest() || heldVersions.getOrDefault(seat, 0L) >= version)
            .count();
    if (2 * ready <= seats.count() + seats.liarsAtMost()) {
      throw A_ROSTER_WAITS_ONLY_FOR_ITS_SEATS.broken(
          "%s goes by version %d, which only %d of its %d seats can have held"
              .formatted(machine, version, ready, seats.count()));
    }
  }

  @Override
  public void holdsRoster(SimulatedMachine machine, long version) {
    heldVersions.merge(machine, version, Math::max);
  }

  @Override
  public void conditionChanged(SimulatedMachine machine, Condition condition) {
    if (condition == Condition.FRESH
        && machine.isHonest()
        && !world.isRetired(machine)
        && versionAt(machine) < spreadVersion) {
      throw A_FRESH_NODE_HAS_THE_ROSTER.broken(
          "%s is fresh with version %d, and all have had %d"
              .formatted(machine, versionAt(machine), spreadVersion));
    }
  }

  private static long versionAt(SimulatedMachine machine) {
    return machine.core().roster().roster().version();
  }
}
