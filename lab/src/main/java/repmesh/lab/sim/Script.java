package repmesh.lab.sim;

import static repmesh.lab.sim.check.Invariant.A_FRESH_NODE_HOLDS_WHAT_IT_MISSED;
import static repmesh.lab.sim.check.Invariant.RECOVERY_IS_IN_TIME;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import repmesh.core.credibility.Standing;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Prefix;
import repmesh.core.status.Condition;
import repmesh.lab.sim.client.ClientRequest;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.SimulatedNetwork.Way;
import repmesh.lab.sim.world.World;

/** The steps of each named {@link Scenario}, in a mesh that has started and is under load. */
final class Script {
  private static final int ACKNOWLEDGED_MILLIS = 3_000;
  private static final int BLOCKED_MILLIS = 10_000;
  private static final int FRESH_MILLIS = 10_000;
  private static final double SAME_CREDIBILITY = 0.05;

  private final SeedRun run;
  private final World world;

  Script(SeedRun run) {
    this.run = run;
    world = run.world();
  }

  /** The fifth takes in a whole site first, or else as many witnesses of one log as it can. */
  void loseAFifth(Consumer<SimulatedMachine> stop, Consumer<SimulatedMachine> revive) {
    List<SimulatedMachine> seats = shuffledSeats();
    SimulatedMachine aim = seats.getLast();

    var first = new ArrayList<SimulatedMachine>();
    if (run.random().nextBoolean()) {
      first.addAll(siteOf(aim));
    } else {
      first.addAll(world.witnessesOf(aim));
    }
    first.addAll(seats);
    List<SimulatedMachine> lost = first.stream().distinct().limit(seats.size() / 5).toList();
    run.inject("lose " + lost, () -> lost.forEach(stop));
    demandServiceWithout(lost);
    lost.forEach(revive);
  }

  void cutAwaySites() {
    List<SimulatedMachine> seats = shuffledSeats();
    int most = Math.min(seats.size() * 2 / 5, seats.size() - 3);
    var away = new ArrayList<SimulatedMachine>();
    for (SimulatedMachine seat : seats) {
      if (!away.contains(seat) && away.size() + siteOf(seat).size() <= most) {
        away.addAll(siteOf(seat));
      }
    }
    seats.stream()
        .filter(seat -> !away.contains(seat))
        .limit(most - away.size())
        .toList()
        .forEach(away::add);
    Runnable heal = cut(away);
    demandServiceWithout(away);
    heal.run();
  }

  /** The node first gets some blocks, so that it can miss their lifts. */
  void cutForAMinute() {
    world.timeline().runFor(20_000);
    SimulatedMachine alone = shuffledSeats().getFirst();
    Runnable heal = cut(List.of(alone));
    world.timeline().runFor(60_000);
    heal.run();
    run.referee().worldChanged();
    time("fresh_ms", FRESH_MILLIS, () -> isFresh(alone));
  }

  void restartInTurn() {
    for (SimulatedMachine machine : shuffledSeats()) {
      run.inject("restart " + machine, () -> restart(machine, SimulatedMachine::kill));
      time("fresh_ms", FRESH_MILLIS, () -> isFresh(machine) && machine.core().status().writable());
    }
  }

  void restartAll() {
    world.timeline().runFor(10_000);
    run.inject(
        "lose all power",
        () -> world.members().forEach(it -> restart(it, SimulatedMachine::losePower)));
    time("fresh_ms", FRESH_MILLIS, run.referee()::isSettled);
  }

  /** The referee holds the wiped node to the old blocks, and this to the old credibility. */
  void wipeAfterTheNewsIsGone() {
    List<SimulatedMachine> seats = shuffledSeats();
    SimulatedMachine wiped = seats.getFirst();
    SimulatedMachine blunderer = seats.getLast();
    Prefix old = run.stories().attack(seats);
    for (int i = 0; i < 30; i++) {
      run.stories().blunder(List.of(blunderer));
      world.timeline().runFor(500);
    }
    world.timeline().runFor(6_000);
    run.stories().stop();
    world.timeline().runFor(world.rules().memoryMillis() + 10_000);
    double before = credibility(wiped, blunderer);
    run.inject("wipe " + wiped, () -> restart(wiped, Disruptions::wipe));
    time("fresh_ms", FRESH_MILLIS, () -> isFresh(wiped));
    double after = credibility(wiped, blunderer);
    if (before > 1 - 2 * SAME_CREDIBILITY
        || Math.abs(after - before) > SAME_CREDIBILITY
        || wiped.core().decide(old).state() != State.BLOCK) {
      throw A_FRESH_NODE_HOLDS_WHAT_IT_MISSED.broken(
          "%s gave %s a credibility of %.3f before the wipe and %.3f after, and shows %s"
              .formatted(wiped, blunderer, before, after, wiped.core().decide(old)));
    }
  }

  private void demandServiceWithout(List<SimulatedMachine> lost) {
    List<SimulatedMachine> rest =
        world.members().stream().filter(it -> !lost.contains(it)).toList();
    long began = world.nowMillis();
    List<ClientRequest> requests =
        rest.stream().map(it -> run.clients().post(it, List.of())).toList();
    Prefix prefix = run.stories().attack(rest);
    time(
        "acknowledged_ms",
        began,
        ACKNOWLEDGED_MILLIS,
        () ->
            requests.stream().filter(it -> it.acknowledgement() != null).count()
                >= 0.99 * rest.size());
    time(
        "blocked_ms",
        began,
        BLOCKED_MILLIS,
        () -> rest.stream().allMatch(it -> it.core().decide(prefix).state() == State.BLOCK));
    world.timeline().runFor(15_000);
  }

  private void time(String figure, int limitMillis, BooleanSupplier done) {
    time(figure, world.nowMillis(), limitMillis, done);
  }

  private void time(String figure, long began, int limitMillis, BooleanSupplier done) {
    if (!world.timeline().runUntil(done, began + limitMillis - world.nowMillis())) {
      throw RECOVERY_IS_IN_TIME.broken(figure + " is over " + limitMillis);
    }
    run.figures().merge(figure, world.nowMillis() - began, Math::max);
  }

  private Runnable cut(List<SimulatedMachine> island) {
    Runnable heal = world.network().cut(island, Way.BOTH);
    run.inject("cut " + island, () -> {});
    return heal;
  }

  private void restart(SimulatedMachine machine, Consumer<SimulatedMachine> stop) {
    stop.accept(machine);
    world.timeline().after(run.random().nextInt(2_000), machine::start);
  }

  private static boolean isFresh(SimulatedMachine machine) {
    return machine.isUp() && machine.core().condition() == Condition.FRESH;
  }

  static double credibility(SimulatedMachine judge, SimulatedMachine judged) {
    return judge.core().standings().stream()
        .filter(standing -> standing.reporter().number() == judged.number())
        .mapToDouble(Standing::credibility)
        .findFirst()
        .orElseThrow();
  }

  private List<SimulatedMachine> siteOf(SimulatedMachine seat) {
    return world.seats().stream().filter(other -> other.site() == seat.site()).toList();
  }

  private List<SimulatedMachine> shuffledSeats() {
    var seats = new ArrayList<>(world.seats());
    Collections.shuffle(seats, run.random());
    return seats;
  }
}
