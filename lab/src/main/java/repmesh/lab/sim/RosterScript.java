package repmesh.lab.sim;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import repmesh.core.roster.Roster;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.SimulatedNetwork.Way;
import repmesh.lab.sim.world.World;

/**
 * An operator changes any number of seats as the manual says, and a cut or an outage of any size
 * begins just before or after. The liars, if there are any, keep their seats.
 */
final class RosterScript {
  static final int MOST_SEATS = 16;
  private static final int CHANGE_MILLIS = 12_000;
  private static final int PATIENCE_MILLIS = 60_000;

  private final SeedRun run;
  private final World world;
  private final RandomGenerator random;
  private final Operator operator;
  private final Disruptions disruptions;

  RosterScript(SeedRun run) {
    this.run = run;
    world = run.world();
    random = run.random().split();
    operator = new Operator(world, random);
    disruptions = new Disruptions(run, random);
  }

  void changeInTrouble() {
    operator.beginRounds();
    for (int changes = random.nextInt(1, 4); changes > 0; changes--) {
      List<SimulatedMachine> before = world.seats();
      int troubleMillis =
          CHANGE_MILLIS + random.nextInt(random.nextBoolean() ? -CHANGE_MILLIS : -500, 3_000);
      disruptions.after(troubleMillis, "trouble begins", this::trouble);
      world.timeline().runFor(CHANGE_MILLIS);
      switch (random.nextInt(3)) {
        case 0 -> rotate(some(honestSeats(), before.size()));
        case 1 -> retire();
        default -> grow();
      }
      world.timeline().runUntil(disruptions::areOver, Integer.MAX_VALUE);
      publish(List.of());
      world.timeline().runFor(Operator.LOOK_AGAIN_MILLIS);
      run.demandSettled();
      run.referee().demandRepair();
    }
  }

  private void trouble() {
    List<SimulatedMachine> harmed = some(world.listedSeats(), world.listedSeats().size());
    int millis = random.nextInt(random.nextBoolean() ? 8_000 : 45_000);
    if (random.nextBoolean()) {
      disruptions.cut(harmed, Way.BOTH, millis);
      return;
    }
    List<SimulatedMachine> down = harmed.stream().filter(SimulatedMachine::isUp).toList();
    run.inject("lose power at " + down, () -> down.forEach(SimulatedMachine::losePower));
    // Those that are retired meanwhile come back too, and are switched off like the others.
    disruptions.after(millis, "heal: powers " + down, () -> down.forEach(SimulatedMachine::start));
  }

  private void rotate(List<SimulatedMachine> seats) {
    List<SimulatedMachine> successors = seats.stream().map(world::rotateKey).toList();
    run.inject(seats + " are succeeded by " + successors, () -> publish(seats));
    for (int i = 0; i < seats.size(); i++) {
      SimulatedMachine seat = seats.get(i);
      SimulatedMachine successor = successors.get(i);
      switchOff(
          seat,
          () -> {
            successor.disk().takeFrom(seat.disk());
            successor.keyFolder().takeHistoryFrom(seat.keyFolder());
            successor.start();
          });
    }
  }

  private void retire() {
    int seats = world.seats().size();
    long liars = world.seats().stream().filter(it -> world.isCaptured(world.seatOf(it))).count();
    int fewest = Math.max(Roster.MIN_SEATS, 5 * (int) liars + 1);
    if (seats <= fewest) {
      grow();
      return;
    }
    List<SimulatedMachine> leaving = some(honestSeats(), Math.min((seats - 1) / 2, seats - fewest));
    leaving.forEach(world::retire);
    run.inject("retire " + leaving, () -> publish(leaving));
    leaving.forEach(seat -> switchOff(seat, () -> {}));
  }

  private void grow() {
    List<SimulatedMachine> seats = world.seats();
    int count = 1 + random.nextInt(Math.max(1, MOST_SEATS - seats.size()));
    List<Integer> sites =
        random.ints(count, 0, seats.size()).mapToObj(it -> seats.get(it).site()).toList();
    int countsMillis = random.nextInt(random.nextBoolean() ? 4_000 : 20_000);
    List<SimulatedMachine> added = operator.addSeats(sites, world.nowMillis() + countsMillis);
    run.inject("add " + added, () -> added.forEach(SimulatedMachine::start));
    disruptions.after(countsMillis, added + " count", () -> {});
  }

  /** At every node that is up, since the manual asks for both sides of a cut. */
  private void publish(List<SimulatedMachine> leaving) {
    world.members().forEach(operator::handNewestTo);
    leaving.forEach(operator::handNewestTo);
  }

  /** Once the machine says that the roster is handed over, or has had a minute to. */
  private void switchOff(SimulatedMachine seat, Runnable then) {
    switchOff(seat, world.nowMillis() + PATIENCE_MILLIS, then);
  }

  private void switchOff(SimulatedMachine seat, long latestMillis, Runnable then) {
    disruptions.after(
        random.nextInt(1_000, 5_000),
        "the operator comes to " + seat,
        () -> {
          if (world.nowMillis() > latestMillis
              || (seat.isUp()
                  && seat.core().isRosterHandedOver()
                  && seat.core().roster().roster().version()
                      == world.roster().roster().version())) {
            seat.kill();
            then.run();
          } else {
            publish(List.of(seat));
            switchOff(seat, latestMillis, then);
          }
        });
  }

  private List<SimulatedMachine> honestSeats() {
    return world.listedSeats().stream().filter(SimulatedMachine::isHonest).toList();
  }

  private List<SimulatedMachine> some(List<SimulatedMachine> among, int limit) {
    var seats = new ArrayList<>(among);
    int most = Math.min(limit, seats.size());
    Collections.shuffle(seats, random);
    return List.copyOf(seats.subList(0, random.nextInt(4) == 0 ? most : 1 + random.nextInt(most)));
  }
}
