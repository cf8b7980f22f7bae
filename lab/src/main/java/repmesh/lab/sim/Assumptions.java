package repmesh.lab.sim;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import repmesh.core.roster.Roster;
import repmesh.lab.reference.Promises;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.World;

/** How much may be lost or captured at a time. docs/testing.md gives the reason for each limit. */
final class Assumptions {
  private final World world;
  private final Set<SimulatedMachine> lostDisks = new HashSet<>();
  private final Set<SimulatedMachine> wrongClocks = new HashSet<>();

  /** Seats that joined since the last repair may hold no copies yet, so they add no room. */
  private int leastSpare = Integer.MAX_VALUE;

  Assumptions(World world) {
    this.world = world;
    repaired();
  }

  boolean mayLoseADisk() {
    return lostDisks.size() <= spare();
  }

  boolean hasLostDisks() {
    return !lostDisks.isEmpty();
  }

  void lostDisk(SimulatedMachine machine) {
    lostDisks.add(machine);
  }

  /** Whether the mesh has changed, or lost a disk, since it was last seen to be repaired. */
  boolean needsRepair() {
    return hasLostDisks() || spare() < spareNow();
  }

  /** Every page has all its copies, by the newest roster. */
  void repaired() {
    lostDisks.clear();
    leastSpare = spareNow();
  }

  boolean maySetClockWrong(SimulatedMachine machine) {
    return wrongClocks.size() <= spare() && !wrongClocks.contains(machine);
  }

  void setClockWrong(SimulatedMachine machine, boolean wrong) {
    if (wrong) {
      wrongClocks.add(machine);
    } else {
      wrongClocks.remove(machine);
    }
  }

  /** A retirement or a capture may use up room that a lost disk or a wrong clock now needs. */
  boolean hasRoomToGiveUp() {
    return lostDisks.isEmpty() && wrongClocks.size() <= 1;
  }

  boolean mayRetire(SimulatedMachine seat) {
    return liarsStayFew(other -> !other.equals(seat), _ -> false);
  }

  boolean mayRetireAndCaptureAnother() {
    return 5 * world.seats().stream().filter(this::isCaptured).count() < world.seats().size() - 1;
  }

  boolean mayCapture(List<SimulatedMachine> seats) {
    return liarsStayFew(_ -> true, seats::contains);
  }

  /** Under 20% of the seats that count, now and whenever more begin to. */
  private boolean liarsStayFew(
      Predicate<SimulatedMachine> stays, Predicate<SimulatedMachine> turns) {
    List<SimulatedMachine> listed = world.listedSeats().stream().filter(stays).toList();
    return listed.stream()
            .mapToLong(seat -> Math.max(world.nowMillis(), world.countsFromMillis(seat)))
            .distinct()
            .mapToObj(millis ->
                listed.stream().filter(it -> world.countsFromMillis(it) <= millis).toList())
            .allMatch(seats ->
                seats.size() >= Roster.MIN_SEATS
                    && 5 * seats.stream().filter(turns.or(this::isCaptured)).count() < seats.size())
        && world.seats().stream().filter(stays).count() >= Roster.MIN_SEATS;
  }

  /** How many more liars there could be. */
  private int spare() {
    leastSpare = Math.min(leastSpare, spareNow());
    return leastSpare;
  }

  private int spareNow() {
    List<SimulatedMachine> seats = world.seats();
    return Promises.mostLiars(seats.size()) - (int) seats.stream().filter(this::isCaptured).count();
  }

  private boolean isCaptured(SimulatedMachine seat) {
    return world.isCaptured(world.seatOf(seat));
  }
}
