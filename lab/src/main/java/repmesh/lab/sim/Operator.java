package repmesh.lab.sim;

import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import repmesh.core.policy.PolicyKeys;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;
import repmesh.core.status.Condition;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.World;
import repmesh.node.seam.Core;

/**
 * Changes who is in the mesh. The one node that is handed a roster or makes an invitation may die
 * with it, so the operator looks again after a while, and repeats what has not taken effect.
 */
final class Operator {
  static final int LOOK_AGAIN_MILLIS = 10_000;

  private final World world;
  private final RandomGenerator random;

  Operator(World world, RandomGenerator random) {
    this.world = world;
    this.random = random;
  }

  /**
   * Roster files are never replaced. Links are pinned to the keys that a node knows, so one whose
   * roster names no honest peer any more must be handed the newest. Until then it must do no harm.
   */
  void beginRounds() {
    world
        .timeline()
        .every(
            LOOK_AGAIN_MILLIS,
            () ->
                world.honestMembers().stream()
                    .filter(this::isStranded)
                    .forEach(machine -> machine.ask(node -> node.enrol(world.roster(), _ -> {}))));
  }

  /** None of them is started. */
  List<SimulatedMachine> addSeats(List<Integer> sites, long countFromMillis) {
    List<SimulatedMachine> added = world.addSeats(sites, countFromMillis);
    enrol(world.roster(), added);
    return added;
  }

  void rotateKey(SimulatedMachine seat) {
    SimulatedMachine successor = world.rotateKey(seat);
    world.note(seat + " is succeeded by " + successor);
    successor.start();
    enrol(world.roster(), List.of(successor));
  }

  void retire(List<SimulatedMachine> seats) {
    world.note("retires " + seats);
    seats.forEach(world::retire);
    enrol(world.roster(), List.of());
  }

  void enrol(PolicyKeys keys) {
    world.setPolicyKeys(keys);
    enrol(world.roster(), List.of());
  }

  void force() {
    world.force();
    enrol(world.roster(), List.of());
  }

  /** A node may refuse it, as while the seats that stay are down. */
  void handNewestTo(SimulatedMachine machine) {
    machine.ask(node -> {
      try {
        node.enrol(world.roster(), _ -> {});
      } catch (RefusedException e) {
        world.note(machine + " refuses the roster: " + e.getMessage());
      }
    });
  }

  void addGuest(SimulatedMachine sponsor) {
    SimulatedMachine guest = world.addGuest(sponsor);
    guest.start();
    invite(guest, sponsor);
  }

  private void invite(SimulatedMachine guest, SimulatedMachine sponsor) {
    if (hasSpread(honestSeats(), node -> node.directory().find(guest.key()) != null)) {
      return;
    }
    if (sponsor.isRunning() && sponsor.core().condition() == Condition.FRESH) {
      sponsor.ask(node -> node.invite(guest.key(), World.GUEST_NAME, _ -> {}));
    }
    world.timeline().after(LOOK_AGAIN_MILLIS, () -> invite(guest, sponsor));
  }

  /** The seats that come with a roster cannot spread it, since nobody admits them until then. */
  private void enrol(SignedRoster roster, List<SimulatedMachine> newcomers) {
    int oldRows = roster.roster().rows().size() - newcomers.size();
    List<SimulatedMachine> seats =
        honestSeats().stream().filter(seat -> seat.number() < oldRows).toList();
    Predicate<Core> hasIt = node -> node.roster().roster().version() >= roster.roster().version();
    if (seats.isEmpty() || hasSpread(seats, hasIt)) {
      return;
    }
    List<SimulatedMachine> behind =
        seats.stream().filter(seat -> seat.isRunning() && !hasIt.test(seat.core())).toList();
    if (!behind.isEmpty() && countsByEveryClock(roster.roster())) {
      behind.get(random.nextInt(behind.size())).ask(node -> node.enrol(roster, _ -> {}));
    }
    world.timeline().after(LOOK_AGAIN_MILLIS, () -> enrol(roster, newcomers));
  }

  /** A node rightly refuses a roster of which too few seats count yet by its own clock. */
  private boolean countsByEveryClock(Roster roster) {
    long millis = World.EPOCH_MILLIS + world.nowMillis() - 1_000;
    return roster.listed().stream().filter(seat -> seat.countsFromMillis() <= millis).count()
        >= Roster.MIN_SEATS;
  }

  /** Once most seats have a paper, the mesh must bring it to the rest by itself. */
  private static boolean hasSpread(List<SimulatedMachine> seats, Predicate<Core> hasIt) {
    long have = seats.stream().filter(seat -> seat.isRunning() && hasIt.test(seat.core())).count();
    return 2 * have > seats.size();
  }

  private boolean isStranded(SimulatedMachine machine) {
    return machine.isRunning()
        && machine.core().roster().roster().version() < world.roster().roster().version()
        && honestSeats().stream()
            .noneMatch(seat ->
                !seat.equals(machine) && machine.core().directory().find(seat.number()) != null);
  }

  private List<SimulatedMachine> honestSeats() {
    return world.listedSeats().stream().filter(SimulatedMachine::isHonest).toList();
  }
}
