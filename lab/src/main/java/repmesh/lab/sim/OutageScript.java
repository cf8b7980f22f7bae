package repmesh.lab.sim;

import static repmesh.lab.sim.check.Invariant.A_CONNECTED_NODE_IS_FRESH;
import static repmesh.lab.sim.check.Invariant.A_FRESH_NODE_HOLDS_WHAT_IT_MISSED;
import static repmesh.lab.sim.check.Invariant.RECOVERY_IS_IN_TIME;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.World;

/** The scenarios in which many honest seats fail, at once or in turn. */
final class OutageScript {
  private static final int READY_MILLIS = 60_000;
  private static final double MOST_REPAID = 0.1;

  private final SeedRun run;
  private final World world;
  private final ScriptSeats cast;
  private final List<SimulatedMachine> honest;

  OutageScript(SeedRun run) {
    this.run = run;
    world = run.world();
    cast = new ScriptSeats(run);
    honest = cast.honest();
  }

  /** All lose power just after a quorum, for over a life, and its accusers stay away for longer. */
  void loseTheAccusers() {
    var _ = cast.attack(honest, ScriptSeats.BARE);
    cast.pass(200, 750);
    cast.losePower(honest);
    cast.pass(world.rules().lifeMillis(), world.rules().lifeMillis() + 60_000);
    cast.start(honest.subList(cast.spare(), honest.size()));
    cast.pass(30_000, 30_000);
    cast.start(honest.subList(0, cast.spare()));
  }

  /** Disks are slow, and all lose power as the first node shows a block, and again at its lift. */
  void losePowerAtACertificate() {
    Prefix prefix = run.stories().newPrefix();
    for (Kind kind : List.of(Kind.ATTACK, Kind.CLEAR)) {
      int millis = run.random().nextInt(2_000);
      run.inject(
          "slow all disks by " + millis + " ms",
          () -> world.seats().forEach(seat -> slowDisks(seat, millis)));
      cast.tell(honest, kind, prefix, ScriptSeats.BARE);
      Predicate<SimulatedMachine> shows =
          seat -> (seat.core().decide(prefix).state() == State.BLOCK) == (kind == Kind.ATTACK);
      var _ = world.timeline().runUntil(() -> honest.stream().anyMatch(shows), READY_MILLIS);
      cast.losePower(world.seats());
      world.seats().forEach(seat -> slowDisks(seat, 0));
      cast.pass(1_000, 30_000);
      cast.start(cast.liars());
      cast.start(honest.subList(cast.spare(), honest.size()));
      cast.pass(30_000, 30_000);
      cast.start(honest.subList(0, cast.spare()));
      run.demandSettled();
    }
  }

  /**
   * Most seats are down for up to two lives. Meanwhile each of the rest is suspended unawares for
   * part of that time, or has its clock set ahead for a while.
   */
  void misleadTheLastClocks() {
    cast.pass(15_000, 30_000);
    int keepers = 1 + run.random().nextInt((world.seats().size() - 1) / 2);
    List<SimulatedMachine> running = honest.subList(0, keepers);
    var down = new ArrayList<>(world.seats());
    down.removeAll(running);
    long millis = run.random().nextLong(5_000, 2 * Math.max(60_000, world.rules().lifeMillis()));
    run.stories().rest(millis);
    cast.losePower(down);
    cast.pass(0, 15_000);
    if (run.random().nextBoolean()) {
      run.inject("suspend " + running, () -> running.forEach(SimulatedMachine::suspend));
      cast.pass(millis, millis);
      run.inject("wake " + running, () -> running.forEach(SimulatedMachine::resume));
    } else {
      run.inject(
          "step " + running + " by " + millis + " ms",
          () -> running.forEach(it -> it.setClockError(millis)));
      cast.pass(1_000, 20_000);
      running.forEach(it -> it.setClockError(0));
    }
    cast.pass(0, 10_000);
    run.stories().rest(0);
    cast.start(down);
    cast.pass(45_000, 45_000);
  }

  /** All stop, and all disks but one are wiped. Up to 16 seats, that one has every log too. */
  void keepOneDisk() {
    cast.pass(10_000, 30_000);
    run.stories().stop();
    run.clients().stopRetrying();
    cast.pass(15_000, 15_000);
    cast.losePower(honest);
    honest.stream().skip(1).forEach(seat -> seat.disk().damage(1));
    cast.pass(1_000, 30_000);
    // Until it is back, the others cannot know that the mesh had a past.
    honest.getFirst().start();
    cast.start(honest.subList(1, honest.size()));
  }

  /** A seat sinks. Then come an outage that outlasts the hold, a lost disk and a second restart. */
  void outlastADebt() {
    run.stories().stop();
    SimulatedMachine debtor = honest.getLast();
    cast.sink(debtor);
    cast.pass(20_000, 90_000);
    double before = Script.credibility(honest.getFirst(), debtor);
    cast.losePower(world.seats());
    honest.getFirst().disk().damage(1);
    cast.pass(1_200_000, 1_200_000);
    cast.start(world.seats());
    cast.pass(4_000, 12_000);
    cast.losePower(honest);
    cast.start(honest);
    run.demandSettled();
    for (SimulatedMachine judge : honest) {
      double after = Script.credibility(judge, debtor);
      // A forker takes one of the f places under full weight, and the debtor may lose its own so.
      boolean mayBeSpared =
          !cast.liars().isEmpty() && judge.core().status().forked().size() >= cast.liars().size();
      if (after > before + MOST_REPAID && !mayBeSpared) {
        throw A_FRESH_NODE_HOLDS_WHAT_IT_MISSED.broken(
            "%s gives %s a credibility of %.3f, which was %.3f before the outage"
                .formatted(judge, debtor, after, before));
      }
    }
  }

  /** All stop as a block's certificate forms, and as a roster that replaces keys is handed in. */
  void rekeyAsAllStop() {
    cast.pass(5_000, 20_000);
    var _ = cast.attack(honest.reversed(), 0.3);
    cast.pass(500, 2_250);
    var operator = new Operator(world, run.random().split());
    operator.beginRounds();
    int replaced = run.random().nextInt(Math.max(1, cast.spare())) + 1;
    honest.subList(0, replaced).forEach(operator::rotateKey);
    cast.pass(0, 500);
    cast.losePower(honest);
    cast.pass(3_000, 30_000);
    cast.start(honest.subList(replaced, honest.size()));
  }

  /**
   * Whole machines are put back to a snapshot, one after another. Each keeps its key, and must not
   * fork, since no page of its own is in flight.
   */
  void putMachinesBack() {
    for (SimulatedMachine seat : honest.subList(0, 3)) {
      cast.pass(0, 10_000);
      List<Runnable> snapshot = List.of(seat.disk().backUp(), seat.keyFolder().backUp());
      cast.pass(3_000, 30_000);
      world.timeline().runUntil(() -> isIdle(seat), Integer.MAX_VALUE);
      seat.kill();
      snapshot.forEach(Runnable::run);
      cast.losePower(List.of(seat));
      cast.pass(0, 5_000);
      cast.start(List.of(seat));
      run.demandSettled();
      run.referee().demandRepair();
    }
  }

  /** The liars and so many others lose power that just over half the seats are left. */
  void leaveABareMajority() {
    var away = new ArrayList<>(cast.liars());
    away.addAll(honest.subList(world.seats().size() / 2 + 1, honest.size()));
    cast.losePower(away);
    cast.pass(35_000, 60_000);
    cast.start(away);
  }

  /** More honest seats cannot write than a wide majority can spare. */
  void fillMostDisks() {
    List<SimulatedMachine> full =
        honest.subList(0, Math.min(honest.size(), world.seats().size() - cast.wide() + 1));
    run.inject("fill the disks of " + full, () -> full.forEach(it -> it.disk().setFull(true)));
    cast.pass(30_000, 45_000);
    run.inject("make room at " + full, () -> full.forEach(it -> it.disk().setFull(false)));
  }

  /** Each restart waits until the last node is ready, so no other may turn stale. */
  void restartWhenReady() {
    for (SimulatedMachine seat : honest) {
      awaitReady(seat);
      run.inject(
          "restart " + seat,
          () -> {
            seat.kill();
            seat.start();
          });
      awaitReady(seat);
    }
  }

  private void awaitReady(SimulatedMachine restarted) {
    BooleanSupplier allAreReady =
        () -> {
          for (SimulatedMachine other : honest) {
            if (!other.equals(restarted) && !other.keepsUp()) {
              throw A_CONNECTED_NODE_IS_FRESH.broken(
                  other + " is stale as " + restarted + " restarts");
            }
          }
          return honest.stream().allMatch(seat -> seat.core().unreadyReason() == null);
        };
    if (!world.timeline().runUntil(allAreReady, READY_MILLIS)) {
      throw RECOVERY_IS_IN_TIME.broken(
          "not all are ready a minute after " + restarted + " started");
    }
  }

  private static void slowDisks(SimulatedMachine seat, int millis) {
    seat.disk().delayEverySync(millis);
    seat.keyFolder().history().delayEverySync(millis);
  }

  private boolean isIdle(SimulatedMachine seat) {
    long last = seat.lastSignedPage();
    return last == 0
        || world.witnessesOf(seat).stream()
            .allMatch(it -> !it.isHonest() || it.disk().keeps(seat.number(), last));
  }
}
