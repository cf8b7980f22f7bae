package repmesh.lab.sim;

import static repmesh.lab.sim.check.Invariant.LOST_COPIES_ARE_REPAIRED;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.read.RepairStatus;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Reporter;
import repmesh.core.status.Condition;
import repmesh.lab.reference.Promises;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.SimulatedNetwork.Way;
import repmesh.lab.sim.world.World;

/** The steps of each {@link Episode} that leaves the roster as it is. */
final class Episodes {
  /** Long enough for the blocks of an attack to fall due. */
  private static final int DUE_MILLIS = 13_000;

  private static final int REPLACEMENT_MILLIS = 60_000;

  private static final long DAY_MILLIS = 86_400_000;

  private final SeedRun run;
  private final World world;
  private final RandomGenerator random;
  private final Disruptions disruptions;
  private final Assumptions assumptions;

  Episodes(SeedRun run, RandomGenerator random, Disruptions disruptions, Assumptions assumptions) {
    this.run = run;
    this.random = random;
    this.disruptions = disruptions;
    this.assumptions = assumptions;
    world = run.world();
  }

  /** A lost disk counts against the next until the mesh has been whole and has repaired it. */
  void awaitRepair() {
    if (awaitCalm() && assumptions.needsRepair()) {
      world.timeline().runFor(3_000);
      if (run.referee().isRepaired()) {
        assumptions.repaired();
      }
    }
  }

  /** From 30% of the seats to just under half are away, and some of the rest restart meanwhile. */
  void outage() {
    var seats = new ArrayList<>(world.seats());
    Collections.shuffle(seats, random);
    if (random.nextInt(4) != 0) {
      // Otherwise the honest rest are seldom a majority, and little is promised.
      seats.sort(Comparator.comparing(SimulatedMachine::isHonest));
    }
    int most = (seats.size() - 1) / 2;
    int count = random.nextInt(Math.min(most, Math.ceilDiv(3 * seats.size(), 10)), most + 1);
    List<SimulatedMachine> away = List.copyOf(seats.subList(0, count));
    int millis = random.nextInt(35_000, 60_000);
    takeAway(away, millis);
    for (int restarts = random.nextInt(4); restarts > 0; restarts--) {
      SimulatedMachine survivor = seats.get(random.nextInt(count, seats.size()));
      restartAfter(survivor, random.nextInt(12_000));
    }
    attackAfter(random.nextInt(15_000));
    attackAfter(millis - DUE_MILLIS - random.nextInt(5_000));
  }

  /**
   * An island that can just acknowledge is cut off. Its author then loses its disk, starts on the
   * other side of the cut, and is restarted there again and again.
   */
  void wipeInACut() {
    List<SimulatedMachine> seats = world.seats();
    SimulatedMachine author =
        disruptions.pick(it -> it.isHonest() && it.isRunning() && seats.contains(it));
    if (author == null || !assumptions.mayLoseADisk()) {
      return;
    }
    assumptions.lostDisk(author);
    List<SimulatedMachine> witnesses = fewestWitnessesToSeal(author);
    var island = new ArrayList<>(witnesses);
    island.add(author);
    int wipeMillis = random.nextInt(1_500, 7_000);
    disruptions.cut(island, Way.BOTH, wipeMillis);
    run.clients().post(author, List.of());
    disruptions.after(
        wipeMillis,
        "wipes " + author,
        () -> {
          disruptions.restart(author, Disruptions::wipe, random.nextInt(2_000));
          int lastMillis = restartRepeatedly(author, 9_000);
          disruptions.cut(witnesses, Way.BOTH, lastMillis + random.nextInt(2_000, 10_000));
        });
  }

  /** Each is stopped again while it, or another, is still finding its feet. */
  void restartRepeatedly() {
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      SimulatedMachine target = disruptions.pick(SimulatedMachine::isRunning);
      if (target == null) {
        return;
      }
      if (random.nextBoolean() && assumptions.mayLoseADisk()) {
        assumptions.lostDisk(target);
        disruptions.restart(target, Disruptions::wipe, random.nextInt(500));
      }
      restartRepeatedly(target, random.nextBoolean() ? 1_000 : 5_000);
    }
  }

  /**
   * Just enough sensors accuse a prefix. The first are one from each cell, so that they leave it
   * untold, and are gone before the others see it.
   */
  void loseAccusers() {
    var sensors =
        new ArrayList<>(
            world.seats().stream()
                .filter(it -> it.isHonest() && it.isRunning() && it.keepsUp())
                .toList());
    Collections.shuffle(sensors, random);
    int needed = (int) Math.ceil(world.rules().threshold() * world.seats().size());
    if (sensors.size() < needed) {
      return;
    }
    Directory directory = sensors.getFirst().core().directory();
    var cells = new BitSet();
    var first = new ArrayList<SimulatedMachine>();
    for (SimulatedMachine sensor : sensors) {
      Reporter known = directory.find(sensor.number());
      if (known != null
          && first.size() < needed - 1
          && !cells.get(directory.cells().cellOf(known))) {
        cells.set(directory.cells().cellOf(known));
        first.add(sensor);
      }
    }
    sensors.removeAll(first);
    Prefix prefix = run.stories().attack(first);
    int lostMillis = random.nextInt(500, 12_000);
    int restMillis = random.nextInt(15_000);
    List<SimulatedMachine> rest = sensors.subList(0, needed - first.size());
    disruptions.after(
        lostMillis,
        "the accusers are lost",
        () -> takeAway(first, restMillis + DUE_MILLIS + 3_000));
    disruptions.after(
        lostMillis + restMillis, "others see " + prefix, () -> run.stories().attack(rest, prefix));
  }

  /**
   * Most clocks, or all, step together, and one node may restart meanwhile. Other faults wait,
   * since a mesh that starts anew on clocks that are ahead cannot tell.
   */
  void stepMostClocks() {
    awaitSettled();
    var machines = new ArrayList<>(world.members());
    Collections.shuffle(machines, random);
    List<SimulatedMachine> wrong =
        machines.subList(0, random.nextInt(machines.size() / 2, machines.size()) + 1);
    long errorMillis = random.nextBoolean() ? DAY_MILLIS : random.nextInt(1_000, 600_000);
    errorMillis *= random.nextInt(3) == 0 ? -1 : 1;
    world.note("the clocks of " + wrong + " are off by " + errorMillis + " ms");
    for (SimulatedMachine machine : wrong) {
      machine.setClockError(errorMillis);
    }
    int millis = random.nextInt(1_000, 20_000);
    if (random.nextBoolean()) {
      restartAfter(machines.get(random.nextInt(machines.size())), random.nextInt(millis));
    }
    world.timeline().runFor(millis);
    world.note("the clocks are right");
    wrong.forEach(machine -> machine.setClockError(0));
  }

  /**
   * Just under half the seats are away for longer than evidence is kept, and miss a block and a
   * lift. Most often they return just as most of the others leave.
   */
  void outlastTheEvidence() {
    awaitSettled();
    var seats = new ArrayList<>(world.seats());
    Collections.shuffle(seats, random);
    int most = (seats.size() - 1) / 2;
    List<SimulatedMachine> first = seats.subList(0, most);
    List<SimulatedMachine> rest = seats.subList(most, seats.size());
    Prefix lifted = run.stories().attack(world.honestMembers());
    world.timeline().runFor(4_000);
    int millis = (int) world.rules().memoryMillis() + random.nextInt(30_000, 60_000);
    takeAway(first, millis);
    run.referee().worldChanged();
    world.timeline().runFor(4_000);
    run.stories().attack(rest);
    run.stories().clear(rest, lifted);
    run.stories().rest(millis - 10_000);
    world.timeline().runFor(millis - 4_001);
    if (random.nextInt(4) != 0) {
      int secondMillis = random.nextInt(20_000, 40_000);
      int liarsAtMost = Promises.mostLiars(seats.size());
      int holders = Math.max(liarsAtMost, rest.size() - most);
      takeAway(rest.subList(holders, rest.size()), secondMillis);
      run.referee().worldChanged();
      world.timeline().runFor(secondMillis);
      run.referee().worldChanged();
    }
    world.timeline().runUntil(disruptions::areOver, Integer.MAX_VALUE);
  }

  private void awaitSettled() {
    world.timeline().runUntil(disruptions::areOver, Integer.MAX_VALUE);
    run.demandSettled();
  }

  void foolSensors() {
    run.stories().foolMostSensors();
    attackAfter(random.nextInt(6_000, 12_000));
  }

  /** As the runbook says: the next disk goes once the last node says that it is done. */
  void replaceDisks() {
    awaitRepair();
    if (!disruptions.areOver() || assumptions.needsRepair()) {
      awaitSettled();
      run.referee().demandCopies();
      assumptions.repaired();
    }
    var seats = new ArrayList<>(world.seats().stream().filter(SimulatedMachine::isHonest).toList());
    Collections.shuffle(seats, random);
    for (SimulatedMachine seat : seats.subList(0, Math.min(seats.size(), random.nextInt(3, 9)))) {
      assumptions.lostDisk(seat);
      run.inject(
          "new disk at " + seat,
          () -> disruptions.restart(seat, Disruptions::wipe, random.nextInt(2_000)));
      if (!world.timeline().runUntil(() -> saysItIsDone(seat), REPLACEMENT_MILLIS)) {
        checkWarnsOnlyOfLiars(seat);
        world.note("no more disks are replaced, since " + seat + " warns of a liar's log");
        return;
      }
    }
  }

  /** A liar can keep its own log short of copies, and the runbook then says to stop. */
  private void checkWarnsOnlyOfLiars(SimulatedMachine seat) {
    RepairStatus repair = seat.core().status().repair();
    if (!isBackAtWork(seat) || repair.shortOfCopies().stream().anyMatch(world::isHonest)) {
      throw LOST_COPIES_ARE_REPAIRED.broken(
          "a minute after its new disk, %s is %s with %s"
              .formatted(seat, seat.core().condition(), repair));
    }
  }

  private static boolean saysItIsDone(SimulatedMachine seat) {
    return isBackAtWork(seat) && seat.core().status().repair().shortOfCopies().isEmpty();
  }

  private static boolean isBackAtWork(SimulatedMachine seat) {
    return seat.isUp()
        && seat.core().condition() == Condition.FRESH
        && seat.core().status().writable()
        && seat.core().status().repair().repaired();
  }

  private boolean awaitCalm() {
    return world.timeline().runUntil(disruptions::areOver, 10_000)
        && world.timeline().runUntil(run.referee()::isSettled, 10_000);
  }

  /** Those of the largest cells, until their cells and the author's have most of the seats. */
  private List<SimulatedMachine> fewestWitnessesToSeal(SimulatedMachine author) {
    Cells cells = world.cells();
    int own = cells.cellOf(world.roster().roster().rows().get(author.number()));
    var others =
        new ArrayList<>(
            IntStream.range(0, cells.count()).filter(cell -> cell != own).boxed().toList());
    Collections.shuffle(others, random);
    others.sort(Comparator.comparingInt(cell -> -cells.members(cell).size()));
    var witnesses = new ArrayList<SimulatedMachine>();
    int seats = cells.members(own).size();
    while (!others.isEmpty() && (2 * seats <= world.seats().size() || witnesses.size() < 2)) {
      int cell = others.removeFirst();
      witnesses.add(world.machine(cells.witness(cell, author.number())));
      seats += cells.members(cell).size();
    }
    return witnesses;
  }

  /** Returns the time of the last restart. A request follows each, to tempt the node to write. */
  private int restartRepeatedly(SimulatedMachine target, int gapMillis) {
    int millis = 0;
    for (int left = random.nextInt(1, 5); left > 0; left--) {
      millis += random.nextInt(gapMillis);
      restartAfter(target, millis);
      disruptions.after(
          millis + 1_000L, "posts at " + target, () -> run.clients().post(target, List.of()));
    }
    return millis;
  }

  private void takeAway(List<SimulatedMachine> away, int millis) {
    world.note("away for " + millis + " ms: " + away);
    switch (random.nextInt(4)) {
      case 0 -> disruptions.cut(away, Way.BOTH, millis);
      case 1 ->
          away.stream()
              .filter(SimulatedMachine::isRunning)
              .forEach(it -> disruptions.pause(it, millis));
      default -> away.forEach(it -> disruptions.restart(it, SimulatedMachine::losePower, millis));
    }
  }

  private void restartAfter(SimulatedMachine target, int millis) {
    disruptions.after(
        millis,
        "restarts " + target,
        () -> {
          if (target.isRunning() && !world.isRetired(target)) {
            disruptions.restart(
                target,
                random.nextBoolean() ? SimulatedMachine::kill : SimulatedMachine::losePower,
                random.nextInt(700));
          }
        });
  }

  private void attackAfter(int millis) {
    disruptions.after(
        millis, "all see an attack", () -> run.stories().attack(world.honestMembers()));
  }
}
