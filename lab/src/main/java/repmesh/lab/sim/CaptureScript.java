package repmesh.lab.sim;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Roster;
import repmesh.lab.adversary.Trick;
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
    SimulatedMachine seat = withAPast();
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
   * The same, but nobody gets a page that would prove the fork. The thief names its branch in
   * heartbeats, or serves nothing. And it gives one old page to a seat that has lost its disk and
   * reaches no other.
   */
  void rewriteALogQuietly() {
    if (world.seats().size() < 6) {
      return;
    }
    SimulatedMachine seat = withAPast();
    SimulatedMachine wiped = liars.victim();
    boolean namesABranch = run.random().nextBoolean();
    run.stories().stop();
    pass(run.random().nextInt(3_000, 20_000));
    Runnable join = world.network().separate(List.of(wiped), founders.subList(1, founders.size()));
    run.inject(
        "steal the past of " + seat + ", and wipe " + wiped,
        () -> {
          Disruptions.wipe(wiped);
          seat.kill();
          liars.captureFor(List.of(), List.of(seat), 0);
          seat.start();
          seat.order(namesABranch ? "rewrite-quietly" : "second-heads");
          wiped.start();
        });
    pass(3_000);
    seat.order("offer-old-page " + wiped.number());
    pass(5_000);
    run.inject("join " + wiped, join);
    pass(20_000);
    run.epilogues().add(() -> run.referee().demandLogEverywhere(seat));
  }

  /** The thief's next pages follow the last true one, but their entry numbers begin again. */
  void renumberALog() {
    if (world.seats().size() < 6) {
      return;
    }
    SimulatedMachine seat = withAPast();
    run.stories().stop();
    pass(5_000);
    run.inject(
        "steal the key of " + seat,
        () -> {
          seat.kill();
          liars.captureFor(List.of(), List.of(seat), 0);
          seat.start();
        });
    pass(3_000);
    seat.order("begin-again");
    pass(20_000);
    run.epilogues().add(() -> run.referee().demandLogEverywhere(seat));
  }

  private SimulatedMachine withAPast() {
    SimulatedMachine seat = founders.getFirst();
    for (int page = 0; page < 5; page++) {
      var _ = run.stories().attack(List.of(seat));
      pass(2_000);
    }
    return seat;
  }

  /**
   * The mesh grows while one node is cut off, until its liars can be a certificate of the roster
   * that this node knows. What they certify to it must be gone once it is fresh.
   */
  void certifyByAnOldRoster() {
    outgrow(captured -> liars.captureFor(List.of(), captured, 0));
  }

  /** The same, while they play all their tricks. */
  void certifyAnythingByAnOldRoster() {
    run.referee().atTheMercyOfLiars(liars.victim());
    outgrow(captured -> liars.corrupt(captured, 0));
  }

  /**
   * Over f seats fork, up to as many as make a certificate. With no weight they then tell a later
   * time and certify lies, until they are retired.
   */
  void lieWithoutWeight() {
    int seats = world.seats().size();
    int few = Promises.mostLiars(seats);
    int most = Math.min((seats - few) / 2 + 1, (seats - 1) / 2);
    if (seats - most < Roster.MIN_SEATS) {
      return;
    }
    var _ = run.stories().attack(world.seats());
    run.stories().stop();
    pass(15_000);
    List<SimulatedMachine> forkers =
        founders.subList(0, run.random().nextBoolean() ? most : few + 1);
    run.inject(
        "capture " + forkers,
        () -> {
          forkers.forEach(SimulatedMachine::kill);
          liars.captureFor(List.of(Trick.WEIGHTLESS), forkers, 3_000);
          forkers.forEach(SimulatedMachine::start);
        });
    pass(45_000);
    var operator = new Operator(world, run.random().split());
    run.inject("retire " + forkers, () -> operator.retire(forkers));
    pass(Operator.LOOK_AGAIN_MILLIS);
    // A closing takes W of the old seats, and these liars sign none.
    if (seats - forkers.size() < Promises.wideMajority(seats)) {
      run.inject("force the roster", operator::force);
      pass(Operator.LOOK_AGAIN_MILLIS);
    }
  }

  private void outgrow(Consumer<List<SimulatedMachine>> capture) {
    // By that roster the liars are over a fifth, so their receipts would pass for honest copies.
    run.stories().stop();
    SimulatedMachine victim = liars.victim();
    int seats = world.seats().size();
    int certificate = (seats - Promises.mostLiars(seats)) / 2 + 1;
    List<SimulatedMachine> captured = founders.subList(0, certificate);
    List<Runnable> snapshots =
        captured.stream()
            .flatMap(it -> Stream.of(it.disk().backUp(), it.keyFolder().backUp()))
            .toList();
    Runnable heal = world.network().cut(List.of(victim), Way.BOTH);
    var operator = new Operator(world, run.random().split());
    List<Integer> sites = Collections.nCopies(5 * certificate + 1 - seats, victim.site());
    operator.addSeats(sites, world.nowMillis() + 2_000).forEach(SimulatedMachine::start);
    pass(20_000);
    // The victim counts no vote of a later term, so the liars go back to the one that it is in.
    captured.forEach(SimulatedMachine::losePower);
    snapshots.forEach(Runnable::run);
    captured.forEach(SimulatedMachine::forgetLaterRosters);
    capture.accept(captured);
    captured.forEach(SimulatedMachine::start);
    Prefix prefix = run.stories().newPrefix();
    captured.forEach(liar -> liar.order("hide-papers"));
    captured.forEach(liar -> liar.order("attest attack " + prefix));
    run.referee().misled(victim, prefix);
    List<SimulatedMachine> others =
        world.honestMembers().stream().filter(it -> !it.equals(victim)).toList();
    Runnable join =
        world
            .network()
            .separate(Stream.concat(captured.stream(), Stream.of(victim)).toList(), others);
    heal.run();
    pass(1_000);
    // They are most of its roster, so in more time they would make it fresh. That is a limit.
    Runnable returns = world.network().separate(List.of(victim), captured);
    run.figures().put("misled", victim.core().decide(prefix).state() == State.BLOCK ? 1L : 0L);
    pass(9_000);
    join.run();
    operator.handNewestTo(victim);
    operator.beginRounds();
    pass(5_000);
    returns.run();
    pass(10_000);
    captured.forEach(liar -> liar.order("desist"));
  }

  private void pass(long millis) {
    run.referee().worldChanged();
    world.timeline().runFor(millis);
  }
}
