package repmesh.lab.sim;

import static repmesh.lab.sim.check.Invariant.ACKNOWLEDGED_IS_NEVER_LOST_OR_ALTERED;
import static repmesh.lab.sim.check.Invariant.FRESH_MEANS_CURRENT;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.core.replication.read.Reading;
import repmesh.lab.reference.Promises;
import repmesh.lab.sim.client.ClientRequest;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.World;

/**
 * An author and just enough seats, the near side, acknowledge a page behind a cut. Its key is then
 * stolen, and used on the far side. There the operator retires near seats, or adds new ones, until
 * the far side and the thief are a wide majority. The thief signs another page in that one's place.
 */
final class ThiefScript {
  private static final int PATIENCE_MILLIS = 60_000;

  private final SeedRun run;
  private final World world;
  private final RandomGenerator random;
  private final Liars liars;
  private final Operator operator;
  private final List<SimulatedMachine> near = new ArrayList<>();
  private final List<SimulatedMachine> far = new ArrayList<>();

  ThiefScript(SeedRun run, Liars liars) {
    this.run = run;
    this.liars = liars;
    world = run.world();
    random = run.random().split();
    operator = new Operator(world, random);
  }

  /** Under six seats none may lie. */
  void stealAnyKey() {
    List<SimulatedMachine> seats = world.seats();
    if (Promises.mostLiars(seats.size()) > 0) {
      steal(seats.get(random.nextInt(seats.size())));
    }
  }

  void steal(SimulatedMachine author) {
    run.stories().stop();
    run.clients().post(author, List.of());
    pass(3_000, 12_000);
    drawSides(author);
    List<Runnable> snapshot = List.of(author.disk().backUp(), author.keyFolder().backUp());
    long shared = author.lastSignedPage();
    Runnable heal = world.network().separate(near, far);
    Runnable cross = world.network().separate(List.of(author), far);
    run.inject("cut " + author + " and " + near + " off", () -> {});
    pass(0, 3_000);
    ClientRequest request = run.clients().post(author, List.of());
    // Without a block to miss, the far side has less reason to stop.
    Prefix prefix = random.nextBoolean() ? run.stories().attack(near) : run.stories().newPrefix();
    pass(4_000, 6_000);
    boolean isBlocked = near.stream().allMatch(seat -> blocks(seat, prefix));

    run.inject(
        "steal the key of " + author,
        () -> {
          author.losePower();
          snapshot.forEach(Runnable::run);
          liars.captureFor(List.of(), List.of(author), 0);
          author.start();
          author.order("forget " + (author.lastSignedPage() - shared));
          cross.run();
        });
    Runnable returns = world.network().separate(List.of(author), near);
    pass(0, 12_000);
    List<SimulatedMachine> leaving = retireSome();
    Runnable joins = world.network().separate(near, addEnough());
    run.referee().keptFrom(author, far);
    run.inject("publish the roster at " + far, () -> far.forEach(operator::handNewestTo));
    pass(10_000, 15_000);
    author.order("post attack " + run.stories().newPrefix());
    for (int rounds = random.nextInt(2, 5); rounds > 0; rounds--) {
      pass(2_000, 6_000);
      for (SimulatedMachine node : far.stream().filter(it -> it.isHonest() && it.isUp()).toList()) {
        demandNoForgery(node, request);
        if (isBlocked && node.keepsUp() && !blocks(node, prefix)) {
          throw FRESH_MEANS_CURRENT.broken(
              node + " lacks " + prefix + ", which " + near + " block");
        }
      }
    }

    run.inject("join the sides", () -> List.of(heal, returns, joins).forEach(Runnable::run));
    finishTheChange(leaving);
    run.demandSettled();
    world.honestMembers().forEach(node -> demandNoForgery(node, request));
    run.referee().demandLogEverywhere(author);
  }

  private void drawSides(SimulatedMachine author) {
    var honest = new ArrayList<>(world.seats());
    honest.removeIf(seat -> !seat.isHonest() || seat.equals(author));
    Collections.shuffle(honest, random);
    near.addAll(honest.subList(0, wide(world.seats().size()) - 1));
    far.addAll(world.everMembers());
    far.removeAll(near);
    far.remove(author);
  }

  /** Under half the seats, as the manual allows. One that has the page stays. */
  private List<SimulatedMachine> retireSome() {
    int most = Math.min((world.seats().size() - 1) / 2, near.size() - 1);
    List<SimulatedMachine> leaving =
        near.subList(0, random.nextBoolean() ? most : random.nextInt(most + 1));
    world.note("retires " + leaving);
    leaving.forEach(world::retire);
    return leaving;
  }

  /** The liars stay under a fifth. */
  private List<SimulatedMachine> addEnough() {
    List<SimulatedMachine> seats = world.seats();
    long away = seats.stream().filter(near::contains).count();
    long captured = seats.stream().filter(it -> world.isCaptured(world.seatOf(it))).count();
    int size = seats.size();
    while (size - away < wide(size) || Promises.mostLiars(size) < captured) {
      size++;
    }
    if (size == seats.size()) {
      return List.of();
    }
    List<SimulatedMachine> added =
        world.addSeats(
            Collections.nCopies(size - seats.size(), far.getFirst().site()), world.nowMillis());
    far.addAll(added);
    added.forEach(SimulatedMachine::start);
    return added;
  }

  /** The seats that leave are switched off once the roster is in force, or has had a minute to. */
  private void finishTheChange(List<SimulatedMachine> leaving) {
    world.everSeated().forEach(operator::handNewestTo);
    world.timeline().runUntil(run.referee()::isSettled, PATIENCE_MILLIS);
    run.referee().demandCopies();
    run.inject("switch off " + leaving, () -> leaving.forEach(SimulatedMachine::kill));
  }

  /** A read may fail or find nothing, but may give nothing else at the numbers of a 200. */
  private static void demandNoForgery(SimulatedMachine reader, ClientRequest request) {
    Outcome.Acknowledged answer = request.acknowledgement();
    if (answer == null) {
      return;
    }
    for (boolean local : List.of(true, false)) {
      reader.ask(node ->
          node.read(
              request.machine().number(),
              answer.firstSeq(),
              1,
              local,
              reading -> {
                if (reading instanceof Reading.Entries read
                    && !read.entries().isEmpty()
                    && !read.entries().equals(request.entries())) {
                  throw ACKNOWLEDGED_IS_NEVER_LOST_OR_ALTERED.broken(
                      "%s read %s in place of %s".formatted(reader, read, request));
                }
              }));
    }
  }

  private static boolean blocks(SimulatedMachine node, Prefix prefix) {
    return node.core().decide(prefix).state() == State.BLOCK;
  }

  private static int wide(int seats) {
    return (seats + Promises.mostLiars(seats)) / 2 + 1;
  }

  private void pass(int leastMillis, int mostMillis) {
    run.referee().worldChanged();
    world.timeline().runFor(random.nextInt(leastMillis, mostMillis + 1));
  }
}
