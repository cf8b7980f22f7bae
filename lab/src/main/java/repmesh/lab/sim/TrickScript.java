package repmesh.lab.sim;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.lab.adversary.Trick;
import repmesh.lab.reference.Promises;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.World;

/** The scenarios in which the liars play one trick alone, and the faults suit that. */
final class TrickScript {
  private final SeedRun run;
  private final World world;
  private final List<SimulatedMachine> hostile;
  private final List<SimulatedMachine> honest;

  /** Draws one of the tricks. Comes before the first start. */
  TrickScript(SeedRun run, Trick... tricks) {
    this.run = run;
    world = run.world();
    var seats = new ArrayList<>(world.seats());
    Collections.shuffle(seats, run.random());
    hostile = seats.subList(0, Promises.mostLiars(seats.size()));
    honest = seats.subList(hostile.size(), seats.size());
    Trick trick = tricks[run.random().nextInt(tricks.length)];
    new Liars(world, run.random().split(), List.of()).captureFor(List.of(trick), hostile, 0);
  }

  void restartAllAfterAWhile() {
    pass(run.random().nextInt(45_000, 75_000));
    run.inject("lose power at " + honest, () -> honest.forEach(SimulatedMachine::losePower));
    pass(5_000);
    honest.forEach(SimulatedMachine::start);
    pass(20_000);
  }

  /** Just over half the seats start again, and find a quorum that needs the liars. */
  void blockInABareMajority() {
    pass(run.random().nextInt(20_000));
    int seats = world.seats().size();
    List<SimulatedMachine> first = honest.subList(0, seats / 2 + 1 - hostile.size());
    run.inject("lose power at " + honest, () -> honest.forEach(SimulatedMachine::losePower));
    first.forEach(SimulatedMachine::start);
    pass(run.random().nextInt(1_000, 12_000));
    int quorum = (int) Math.ceil(ScriptSeats.BARE * Entry.CERTAIN * seats);
    run.stories()
        .tellNow(
            first, Kind.ATTACK, run.stories().newPrefix(), quorum - Entry.CERTAIN * hostile.size());
    pass(30_000);
    honest.subList(first.size(), honest.size()).forEach(SimulatedMachine::start);
  }

  void growTwice() {
    var operator = new Operator(world, run.random().split());
    for (int change = 0; change < 2; change++) {
      pass(run.random().nextInt(10_000, 25_000));
      List<Integer> sites =
          Collections.nCopies(run.random().nextInt(1, 5), honest.getFirst().site());
      operator
          .addSeats(sites, world.nowMillis() + run.random().nextInt(5_000))
          .forEach(SimulatedMachine::start);
    }
    pass(30_000);
  }

  /** The seats stay the same, so each change must leave every node fresh, with all its blocks. */
  void changeTheRosterOften() {
    var operator = new Operator(world, run.random().split());
    for (int change = 0; change < 10; change++) {
      pass(run.random().nextInt(4_000, 12_000));
      // Votes are then under way as the seats seal.
      run.stories().attack(honest);
      pass(run.random().nextInt(800));
      world.move(honest.getFirst(), "moved:" + (change + 1));
      run.inject("publish a roster", () -> operator.handNewestTo(honest.getLast()));
    }
    pass(5_000);
  }

  private void pass(long millis) {
    run.referee().worldChanged();
    world.timeline().runFor(millis);
  }
}
