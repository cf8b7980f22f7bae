package repmesh.lab.sim;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.reference.Promises;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.SimulatedNetwork.Way;
import repmesh.lab.sim.world.World;

/** The scenarios in which all seats begin honest, and some are captured with their past. */
final class CaptureScript {
  private final SeedRun run;
  private final World world;
  private final Liars liars;

  /** The founders but the liars' victim. */
  private final List<SimulatedMachine> founders;

  CaptureScript(SeedRun run) {
    this.run = run;
    world = run.world();
    liars = new Liars(world, run.random().split(), List.of());
    founders = new ArrayList<>(world.seats());
    founders.remove(liars.victim());
    Collections.shuffle(founders, run.random());
  }

  /** A thief signs a log's past again, and writes on from there. Under six seats none may lie. */
  void rewriteALog() {
    if (world.seats().size() < 6) {
      return;
    }
    SimulatedMachine seat = founders.getFirst();
    for (int page = 0; page < 5; page++) {
      var _ = run.stories().attack(List.of(seat));
      pass(2_000);
    }
    run.inject(
        "steal the past of " + seat,
        () -> {
          seat.kill();
          liars.rewritePastOf(seat, 1_000);
          seat.start();
        });
    pass(3_000);
    seat.order("post attack " + run.stories().newPrefix());
    pass(20_000);
    run.epilogues().add(() -> run.referee().demandLogEverywhere(seat));
  }

  /**
   * The mesh grows while one node is cut off, until its liars can be a certificate of the roster
   * that this node knows. What they certify to it must be gone once it is fresh.
   */
  void certifyByAnOldRoster() {
    outgrow(60_000);
  }

  /** The same, while they play all their tricks. */
  void certifyAnythingByAnOldRoster() {
    run.referee().atTheMercyOfLiars(liars.victim());
    outgrow(0);
  }

  private void outgrow(int strikeAfterMillis) {
    // By that roster the liars are over a fifth, so their receipts would pass for honest copies.
    run.stories().stop();
    SimulatedMachine victim = liars.victim();
    int seats = world.seats().size();
    int certificate = (seats - Promises.mostLiars(seats)) / 2 + 1;
    Runnable heal = world.network().cut(List.of(victim), Way.BOTH);
    var operator = new Operator(world, run.random().split());
    List<Integer> sites = Collections.nCopies(5 * certificate + 1 - seats, victim.site());
    operator.addSeats(sites, world.nowMillis() + 2_000).forEach(SimulatedMachine::start);
    pass(20_000);
    List<SimulatedMachine> captured = founders.subList(0, certificate);
    captured.forEach(SimulatedMachine::kill);
    liars.corrupt(captured, strikeAfterMillis);
    captured.forEach(SimulatedMachine::start);
    Prefix prefix = run.stories().newPrefix();
    captured.forEach(liar -> liar.order("hide-papers"));
    captured.forEach(liar -> liar.order("attest attack " + prefix));
    run.referee().misled(victim, prefix);
    List<SimulatedMachine> others =
        world.honestMembers().stream().filter(it -> !it.equals(victim)).toList();
    Runnable join = world.network().separate(List.of(victim), others);
    heal.run();
    pass(10_000);
    join.run();
    operator.beginRounds();
    pass(15_000);
    captured.forEach(liar -> liar.order("desist"));
  }

  private void pass(long millis) {
    run.referee().worldChanged();
    world.timeline().runFor(millis);
  }
}
