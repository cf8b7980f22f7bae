package repmesh.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.custody.Outcome;
import repmesh.core.log.Category;
import repmesh.core.log.Entry;
import repmesh.core.log.Kind;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.sync.Condition;
import repmesh.lab.hostile.Pact;
import repmesh.lab.hostile.Trick;
import repmesh.lab.sim.world.Machine;
import repmesh.lab.sim.world.Network.Way;
import repmesh.lab.sim.world.Physics;
import repmesh.lab.sim.world.Trace;
import repmesh.lab.sim.world.World;

/** An operator replaces disks, and goes by what the nodes say. All times are simulated. */
class DiskReplacementTest {
  private static final Entry VERDICT =
      new Entry(Kind.ATTACK, Prefix.parse("198.51.100.0/24"), Category.SCAN, 1);

  /** News is soon forgotten, so history can come back only through repair. */
  private static final Rules SHORT_LIVED = new Rules(Rules.DEFAULT.threshold(), 10_000, 10_000);

  @Test
  void everyDiskIsReplacedInTurnWithinSecondsAndNothingIsLost() {
    World world = started(5);
    Machine author = world.machine(4);
    for (int request = 0; request < 400; request++) {
      post(world, author, 4_000);
      world.timeline().runFor(400);
    }
    long pages = lastPage(author);

    for (Machine machine : world.members()) {
      wipe(machine);
      await(world, () -> machine.node().condition() == Condition.FRESH, 30_000);
      await(world, () -> isRepaired(machine), 5_000);
      assertKeeps(machine, author, pages);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 24})
  void theLogsOfGuestsRetiredKeysAndDeadAuthorsAreBackWhenANodeSaysRepaired(int seats) {
    World world = started(seats);
    Machine guest = world.addGuest(world.machine(0));
    guest.start();
    List<Machine> authors = List.of(guest, world.machine(1), world.machine(2));
    world.timeline().runFor(5_000);
    authors.forEach(author -> post(world, author, 10));
    List<Long> pages = authors.stream().map(DiskReplacementTest::lastPage).toList();
    world.retire(world.machine(1));
    publish(world);
    authors.forEach(Machine::kill);
    world.timeline().runFor(SHORT_LIVED.memoryMillis() + 15_000);

    for (int i = 0; i < authors.size(); i++) {
      Machine author = authors.get(i);
      Machine witness =
          world.witnessesOf(author).stream().filter(Machine::isUp).findFirst().orElseThrow();
      wipe(witness);
      // Of six seats, too few are left for the witness to be sure where its own log ends.
      await(world, () -> seats == 6 ? lacksOnlyItsEnd(witness) : isRepaired(witness), 40_000);
      assertKeeps(witness, author, pages.get(i));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 24})
  void whatWasAcknowledgedBeforeASeatForkedOutlivesEveryHonestDisk(int seats) {
    World world = started(seats);
    Machine forker = world.machine(0);
    post(world, forker, 10);
    long pages = lastPage(forker);
    world.timeline().runFor(1_000);
    forker.kill();
    forker.corrupt(
        List.of(Trick.FORK), new Pact(1, World.EPOCH_MILLIS, 0, 0, SHORT_LIVED.memoryMillis()));
    forker.start();
    List<Machine> honest = world.witnessesOf(forker).stream().filter(Machine::isHonest).toList();
    await(world, () -> honest.stream().allMatch(it -> knowsOfAFork(it, forker)), 30_000);
    world.timeline().runFor(SHORT_LIVED.memoryMillis() + 15_000);

    for (Machine witness : honest) {
      wipe(witness);
      await(world, () -> isRepaired(witness), 60_000);
      assertThat(knowsOfAFork(witness, forker)).isTrue();
      assertKeeps(witness, forker, pages);
      assertThat(shortOfCopies(witness)).isEmpty();
    }
  }

  @Test
  void newWitnessesGetARetiredLogFromFormerOnesBeforeTheySayRepaired() {
    World world = started(4);
    Machine author = world.machine(2);
    post(world, author, 10);
    long pages = lastPage(author);
    world.retire(author);
    publish(world);
    author.kill();
    world.timeline().runFor(SHORT_LIVED.memoryMillis() + 15_000);
    List<Machine> founders = world.members();
    var added = new ArrayList<Machine>();
    while (world.witnessesOf(author).stream().anyMatch(founders::contains)) {
      added.add(world.addSeat(added.size() % 4));
    }
    publish(world);
    added.forEach(Machine::start);

    for (Machine witness : world.witnessesOf(author)) {
      await(world, () -> isRepaired(witness), 60_000);
      assertKeeps(witness, author, pages);
    }
  }

  @Test
  void aNodeThatWasCutOffIsNotRepairedUntilItHasWhatItMissed() {
    World world = started(5);
    Machine away = world.machine(0);
    await(world, () -> isRepaired(away), 10_000);
    Runnable heal = world.network().cut(List.of(away), Way.BOTH);
    world.timeline().runFor(35_000);
    assertThat(isRepaired(away)).isFalse();
    long pages = lastPage(world.machine(1));

    heal.run();
    await(world, () -> isRepaired(away), 20_000);

    assertKeeps(away, world.machine(1), pages);
  }

  @Test
  void aWipedNodeWarnsWhileACutHidesTheLastPagesOfItsLog() {
    World world = started(48);
    Machine author = world.machine(0);
    var witnesses = new ArrayList<>(world.witnessesOf(author));
    witnesses.remove(world.cells().cellOf(world.roster().roster().rows().getFirst()));
    List<Machine> hidden = witnesses.subList(0, 8);
    var island = new ArrayList<>(hidden);
    island.add(author);
    Runnable heal = world.network().cut(island, Way.BOTH);
    CustodyTest.sealsEntryOne(world, author);
    long pages = lastPage(author);
    world.timeline().runFor(4_500);
    heal.run();
    heal = world.network().cut(hidden, Way.BOTH);
    wipe(author);
    BooleanSupplier isAllClear = () -> isRepaired(author) && shortOfCopies(author).isEmpty();

    await(world, () -> author.node().condition() == Condition.FRESH, 20_000);
    assertThat(world.timeline().runUntil(() -> isRepaired(author), 20_000)).isFalse();
    assertThat(shortOfCopies(author)).contains(author.number());
    heal.run();
    await(world, isAllClear, 20_000);

    assertKeeps(author, author, pages);
  }

  @Test
  void aLostStretchIsShownForGoodAndWhatFollowsItIsStillRepaired() {
    World world = started(5);
    Machine author = world.machine(0);
    post(world, author, 10);
    world.timeline().runFor(20_000);
    world.members().forEach(Machine::kill);
    world.members().forEach(machine -> machine.disk().lose(author.number(), 3));
    long pages = lastPage(author);
    Machine wiped = world.machine(1);
    wiped.disk().damage(1);
    world.members().forEach(Machine::start);

    await(world, () -> isRepaired(wiped), 40_000);
    assertThat(missing(wiped, author, pages)).containsExactly(3L);
    for (int second = 0; second < 60; second++) {
      assertThat(shortOfCopies(wiped)).containsExactly(author.number());
      assertThat(isRepaired(wiped)).isTrue();
      world.timeline().runFor(1_000);
    }
  }

  @Test
  void aLogThatKeepsGainingGapsDoesNotKeepANodeUnrepaired() {
    World world = started(5);
    Machine author = world.machine(0);
    Machine wiped = world.machine(1);
    Runnable writeAndLose =
        () -> {
          post(world, author, 1);
          long lost = lastPage(author) - 3;
          if (lost > 0 && lost % 2 == 0) {
            world.members().forEach(machine -> machine.disk().lose(author.number(), lost));
          }
        };
    IntStream.range(0, 60).forEach(_ -> writeAndLose.run());

    wipe(wiped);
    for (int page = 0; page < 600 && !isRepaired(wiped); page++) {
      writeAndLose.run();
    }

    assertThat(isRepaired(wiped)).isTrue();
    assertThat(shortOfCopies(wiped)).contains(author.number());
    assertThat(missing(wiped, author, 50)).isEqualTo(missing(author, author, 50));
  }

  @Test
  void aLogIsShortOfCopiesOnlyWhileTooFewHoldersAreInReach() {
    World world = started(3);
    Machine author = world.machine(0);
    world.machine(2).kill();
    await(world, () -> shortOfCopies(author).contains(author.number()), 20_000);

    world.machine(2).start();

    await(world, () -> shortOfCopies(author).isEmpty(), 20_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 20})
  void aHealthyMeshUnderLoadStaysRepaired(int seats) {
    World world = started(seats);
    await(world, () -> world.members().stream().allMatch(DiskReplacementTest::isRepaired), 10_000);

    for (int step = 0; step < 300; step++) {
      for (Machine machine : world.members()) {
        machine.call(node -> node.post(Collections.nCopies(20, VERDICT), null, _ -> {}));
        assertThat(isRepaired(machine)).as("%s at step %d", machine, step).isTrue();
        assertThat(shortOfCopies(machine)).isEmpty();
      }
      world.timeline().runFor(100);
    }
  }

  private static boolean isRepaired(Machine machine) {
    return machine.node().status().repair().repaired();
  }

  private static boolean knowsOfAFork(Machine judge, Machine forker) {
    return judge.node().status().forked().contains(forker.number());
  }

  private static List<Integer> shortOfCopies(Machine machine) {
    return machine.node().status().repair().shortOfCopies();
  }

  private static void assertKeeps(Machine holder, Machine author, long pages) {
    assertThat(pages).isPositive();
    assertThat(missing(holder, author, pages)).as("pages of %s at %s", author, holder).isEmpty();
  }

  private static List<Long> missing(Machine holder, Machine author, long pages) {
    return LongStream.rangeClosed(1, pages)
        .filter(number -> !holder.disk().keeps(author.number(), number))
        .boxed()
        .toList();
  }

  private static long lastPage(Machine author) {
    return author.disk().vault().highest(author.number());
  }

  private static boolean lacksOnlyItsEnd(Machine machine) {
    return !isRepaired(machine)
        && machine.node().status().repair().logsLeft() == 1
        && shortOfCopies(machine).contains(machine.number());
  }

  private static void wipe(Machine machine) {
    machine.losePower();
    machine.disk().damage(1);
    machine.start();
  }

  private static void publish(World world) {
    world.machine(0).call(node -> node.enrol(world.roster(), _ -> {}));
    world.timeline().runFor(1_000);
  }

  private static void await(World world, BooleanSupplier condition, long withinMillis) {
    assertThat(world.timeline().runUntil(condition, withinMillis)).isTrue();
  }

  private static void post(World world, Machine author, int entries) {
    var outcomes = new ArrayList<Outcome>();
    author.call(node -> node.post(Collections.nCopies(entries, VERDICT), null, outcomes::add));
    world.timeline().runUntil(() -> !outcomes.isEmpty(), 6_000);
    assertThat(outcomes.getFirst()).isInstanceOf(Outcome.Acknowledged.class);
  }

  private static World started(int seats) {
    var world =
        new World(
            IntStream.range(0, seats).map(seat -> seat % 4).boxed().toList(),
            SHORT_LIVED,
            Physics.TYPICAL,
            new SplittableRandom(1),
            Trace.NONE);
    world.members().forEach(Machine::start);
    world.timeline().runFor(4_000);
    return world;
  }
}
