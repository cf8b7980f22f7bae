package repmesh.lab.sim;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.World;

/** The episodes that change the roster, or who holds its keys. */
final class RosterChanges {
  /** A run's cost grows with the square of its size, so few meshes grow this far. */
  private static final int GROWN_SEATS = 30;

  private static final int STRIKE_MILLIS = 32_000;

  private final SeedRun run;
  private final World world;
  private final RandomGenerator random;
  private final Disruptions disruptions;
  private final Assumptions assumptions;
  private final Operator operator;
  private final Liars liars;
  private long lastCountMillis;

  RosterChanges(
      SeedRun run,
      RandomGenerator random,
      Disruptions disruptions,
      Assumptions assumptions,
      Operator operator,
      Liars liars) {
    this.run = run;
    this.random = random;
    this.disruptions = disruptions;
    this.assumptions = assumptions;
    this.operator = operator;
    this.liars = liars;
    world = run.world();
  }

  /** To as much as six times the size, in one step or several. */
  void grow(boolean isLongRun) {
    int seats = world.listedSeats().size();
    int limit = isLongRun ? 12 : random.nextInt(5) == 0 ? GROWN_SEATS : 18;
    int left = Math.max(2, Math.min(limit, seats * random.nextInt(2, 7)) - seats);
    for (int steps = random.nextInt(1, 4); steps > 0 && left > 0; steps--) {
      int count = steps == 1 ? left : random.nextInt(left) + 1;
      left -= count;
      addSeats(count);
      world.timeline().runFor(left == 0 ? 0 : random.nextInt(8_000));
    }
    if (!isLongRun && random.nextInt(3) == 0) {
      captureFoundersAndWipeOne();
    }
  }

  /** They count at once or later, and start before that, just then or after. */
  void addSeats(int count) {
    int waitMillis =
        random.nextInt(3) == 0 ? 0 : random.nextInt(random.nextBoolean() ? 5_000 : 25_000);
    lastCountMillis = Math.max(lastCountMillis, world.nowMillis() + waitMillis);
    long countsMillis = lastCountMillis - world.nowMillis();
    List<SimulatedMachine> known = world.listedSeats();
    List<Integer> sites =
        Stream.generate(() -> known.get(random.nextInt(known.size())).site()).limit(count).toList();
    List<SimulatedMachine> added = operator.addSeats(sites, lastCountMillis);
    world.note(added + " count in " + countsMillis + " ms");
    int hostile = random.nextBoolean() ? 0 : count;
    while (hostile > 0
        && !(assumptions.hasRoomToGiveUp() && assumptions.mayCapture(added.subList(0, hostile)))) {
      hostile--;
    }
    liars.corrupt(added.subList(0, hostile), random.nextInt(STRIKE_MILLIS));
    int timing = random.nextInt(5);
    for (SimulatedMachine seat : added) {
      disruptions.start(
          seat,
          switch (timing) {
            case 0 -> countsMillis;
            case 1 -> countsMillis + random.nextInt(10_000);
            case 2 -> random.nextLong(countsMillis + 5_000);
            default -> random.nextInt(1_000);
          });
    }
    disruptions.after(countsMillis, added + " count", () -> {});
  }

  /**
   * Some or all, once their tricks are under way. A seat leaves or gets a new key, and the liar
   * goes on with the old one.
   */
  void retireLiars() {
    var hostile =
        new ArrayList<>(world.listedSeats().stream().filter(it -> !it.isHonest()).toList());
    if (hostile.isEmpty()) {
      return;
    }
    world.timeline().runFor(Math.max(0, STRIKE_MILLIS - world.nowMillis()));
    Collections.shuffle(hostile, random);
    List<SimulatedMachine> chosen =
        hostile.subList(
            0, random.nextBoolean() ? hostile.size() : random.nextInt(hostile.size()) + 1);
    switch (random.nextInt(4)) {
      case 0 -> chosen.forEach(operator::rotateKey);
      case 1 -> {
        for (SimulatedMachine liar : chosen) {
          operator.retire(List.of(liar));
          run.referee().worldChanged();
          world.timeline().runFor(random.nextInt(3_000));
        }
      }
      default -> operator.retire(chosen);
    }
  }

  /** A guest would be at the mercy of its sponsor. */
  boolean mayCapture(SimulatedMachine seat) {
    return seat.isHonest()
        && !seat.isGuest()
        && !seat.equals(liars.victim())
        && world.members().stream()
            .noneMatch(it -> it.isGuest() && world.sponsorOf(it).equals(seat))
        && assumptions.hasRoomToGiveUp()
        && assumptions.mayCapture(List.of(seat));
  }

  void capture(SimulatedMachine seat) {
    archiveAndStop(seat);
    liars.capture(seat, random.nextInt(3_000));
  }

  /**
   * For a mesh that has converged. Most runs have all the liars that there can be from the start,
   * and so no captured seat with a past. Here one of them is retired to make room for such a seat.
   */
  private Optional<SimulatedMachine> makeRoomForAThief() {
    assumptions.repaired();
    if (world.seats().stream().noneMatch(this::mayCapture)) {
      SimulatedMachine liar =
          world.seats().stream().filter(it -> !it.isHonest()).findFirst().orElse(null);
      if (liar == null || !assumptions.mayRetireAndCaptureAnother()) {
        return Optional.empty();
      }
      run.inject("retire " + liar, () -> operator.retire(List.of(liar)));
      run.demandSettled();
      run.referee().demandRepair();
    }
    List<SimulatedMachine> seats = world.seats().stream().filter(this::mayCapture).toList();
    return seats.isEmpty()
        ? Optional.empty()
        : Optional.of(seats.get(random.nextInt(seats.size())));
  }

  void stealAPast() {
    makeRoomForAThief().ifPresent(this::stealThePastOf);
  }

  void stealInAChange() {
    makeRoomForAThief().ifPresent(seat -> new ThiefScript(run, liars).steal(seat));
  }

  private void stealThePastOf(SimulatedMachine seat) {
    // A thief can do most to the last entries.
    run.stories().attack(List.of(seat));
    world.timeline().runFor(1_000);
    run.inject(
        "steal the past of " + seat,
        () -> {
          archiveAndStop(seat);
          liars.rewritePastOf(seat, 2_000);
        });
    run.demandSettled();
    run.referee().demandLogEverywhere(seat);
  }

  private void archiveAndStop(SimulatedMachine seat) {
    if (random.nextBoolean()) {
      long half = seat.disk().vault().highest(seat.number()) / 2;
      world.note("the others archive " + seat + " up to page " + half);
      world.members().stream()
          .filter(it -> !it.equals(seat))
          .forEach(it -> it.disk().archive(seat.number(), half));
      run.referee().archived(seat, half);
    }
    disruptions.restart(seat, SimulatedMachine::kill, random.nextInt(500));
  }

  /** The wiped node starts from the founders' roster, in which the liars are now a quorum. */
  private void captureFoundersAndWipeOne() {
    boolean isCalm =
        world.timeline().runUntil(disruptions::areOver, 40_000)
            && world.timeline().runUntil(run.referee()::isSettled, 20_000)
            && world.timeline().runUntil(run.referee()::isRepaired, 10_000);
    SimulatedMachine victim = liars.victim();
    if (!isCalm || world.isRetired(victim)) {
      return;
    }
    assumptions.repaired();
    List<SimulatedMachine> founders =
        world.seats().stream().filter(it -> world.countsFromMillis(it) < 0).toList();
    // Most of a roster could keep a node that knows no other from ever hearing of the next.
    long left = (founders.size() - 1) / 2 - founders.stream().filter(it -> !it.isHonest()).count();
    for (SimulatedMachine founder : founders) {
      if (left > 0 && mayCapture(founder)) {
        left--;
        run.inject("capture " + founder, () -> capture(founder));
      }
    }
    world.timeline().runFor(random.nextInt(3_000, 8_000));
    assumptions.lostDisk(victim);
    run.inject("wipe " + victim, () -> disruptions.restart(victim, Disruptions::wipe));
  }
}
