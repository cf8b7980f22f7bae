package repmesh.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.MeshNode;
import repmesh.core.custody.Outcome;
import repmesh.core.decision.Block;
import repmesh.core.decision.State;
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

/** The weights of a tally and its count of seats come from one roster: the one now in force. */
class RosterInForceTest {
  private static final Prefix ATTACKER = Prefix.parse("203.0.113.0/24");
  private static final Prefix PARTNER = Prefix.parse("198.51.100.0/24");
  private static final long PROMISED_MILLIS = 10_000;

  /** Longer than the weights of the past are consulted, and than a change takes to settle. */
  private static final long SETTLED_MILLIS = 70_000;

  @ParameterizedTest
  @CsvSource({"6, 1, 1", "21, 4, 2"})
  void retiringLiarsGivesThemNeitherABlockNorALift(int seats, int liars, int retired) {
    World world = unstarted(seats);
    List<Machine> lying = world.members().subList(0, liars);
    List<Machine> honest = world.members().subList(liars, seats);
    var pact = new Pact(seats - 1, World.EPOCH_MILLIS + 20_000, 0, 0, Rules.DEFAULT.memoryMillis());
    lying.forEach(
        it -> it.corrupt(List.of(Trick.SMEAR, Trick.WHITEWASH, Trick.FALSE_NOTICES), pact));
    world.members().forEach(Machine::start);
    pass(world, 6_000);
    post(honest, Kind.ATTACK, ATTACKER, 90);
    pass(world, 24_000);

    lying.forEach(Machine::kill);
    lying.subList(0, retired).forEach(world::retire);
    publish(world, honest.getFirst());

    for (long left = SETTLED_MILLIS; left > 0; left -= 500) {
      assertThat(honest)
          .allSatisfy(
              it -> assertThat(it.node().blocks()).map(Block::prefix).containsExactly(ATTACKER));
      pass(world, 500);
    }
  }

  @Test
  void aMeshThatGrowsSixfoldKeepsItsBlocksAndGoesOnBlocking() {
    World world = started(5);
    post(world.members().subList(0, 2), Kind.ATTACK, ATTACKER, 90);
    List<Machine> added = addSeats(world, 25, 20_000);
    added.forEach(Machine::start);
    pass(world, 20_000 + SETTLED_MILLIS);
    assertThat(blocking(world.members(), ATTACKER)).isEqualTo(30);

    post(added.subList(0, 5), Kind.ATTACK, PARTNER, 100);
    pass(world, PROMISED_MILLIS);
    assertThat(blocking(world.members(), PARTNER)).isZero();
    post(added.subList(5, 7), Kind.ATTACK, PARTNER, 100);
    pass(world, PROMISED_MILLIS);
    assertThat(blocking(world.members(), PARTNER)).isEqualTo(30);
    assertThat(world.machine(0).node().decide(PARTNER).support()).isCloseTo(7.0 / 30, within(1e-6));
  }

  @Test
  void aWaitingSeatIsLoggedButIsInNeitherTheCountNorTheSum() {
    World world = started(5);
    List<Machine> founders = world.members();
    List<Machine> running = addSeats(world, 25, 600_000).subList(0, 4);
    running.forEach(Machine::start);
    pass(world, 10_000);

    List<Outcome> outcomes = post(running, Kind.ATTACK, PARTNER, 100);
    post(founders.subList(0, 2), Kind.ATTACK, ATTACKER, 90);
    pass(world, PROMISED_MILLIS);

    assertThat(outcomes).hasSize(4).allMatch(Outcome.Acknowledged.class::isInstance);
    for (Machine machine : Stream.concat(founders.stream(), running.stream()).toList()) {
      assertThat(machine.node().condition()).isEqualTo(Condition.FRESH);
      assertThat(machine.node().decide(ATTACKER).state()).isEqualTo(State.BLOCK);
      assertThat(machine.node().decide(ATTACKER).support()).isCloseTo(0.36, within(1e-6));
      assertThat(machine.node().decide(PARTNER).support()).isZero();
    }
  }

  /** With 6 seats added the nodes compare all their blocks anyway. With 34 they do not. */
  @ParameterizedTest
  @ValueSource(ints = {6, 34})
  void whatOnlySomeNodesDecideAsTheMeshGrowsSpreadsOrIsWithdrawn(int more) {
    World world = started(6);
    List<Machine> accusers = world.members().subList(0, 2);
    addSeats(world, more, 20_000).forEach(Machine::start);
    pass(world, 19_400);
    boolean haveParted = false;
    var prefixes = new ArrayList<Prefix>();
    for (int i = 0; i < 200; i++) {
      prefixes.add(Prefix.parse("198.18." + i + ".0/24"));
      post(accusers, Kind.ATTACK, prefixes.getLast(), 90);
      pass(world, 5);
      haveParted |= prefixes.stream().anyMatch(it -> isSplit(world, it));
    }
    assertThat(haveParted).isTrue();

    pass(world, PROMISED_MILLIS);

    assertThat(prefixes).noneMatch(it -> isSplit(world, it));
    assertThat(blocking(world.members(), prefixes.getFirst())).isEqualTo(6 + more);
    assertThat(blocking(world.members(), prefixes.getLast())).isZero();
  }

  @Test
  void aNodeWhoseClockIsSetBackDoesNotGoByTheFoundersAlone() {
    World world = grownLongAgo();
    Machine victim = world.machine(0);
    List<Machine> captured = world.members().subList(1, 4);
    long backMillis = -world.nowMillis();
    Stream.concat(captured.stream(), Stream.of(victim)).forEach(it -> it.setClockError(backMillis));
    victim.kill();
    victim.start();
    pass(world, 3_000);
    post(captured, Kind.ATTACK, PARTNER, 100);
    pass(world, PROMISED_MILLIS);

    assertThat(victim.node().condition()).isEqualTo(Condition.FRESH);
    assertThat(victim.node().decide(PARTNER).support()).isCloseTo(3.0 / 20, within(1e-6));
    assertThat(blocking(world.members(), PARTNER)).isZero();
  }

  @Test
  void aWipedNodeLearnsTheNewestRosterBeforeItCountsAnything() {
    World world = grownLongAgo();
    Machine victim = world.machine(0);
    victim.kill();
    victim.disk().damage(1);
    post(world.members().subList(1, 4), Kind.ATTACK, PARTNER, 100);
    pass(world, 3_000);
    victim.start();

    assertThat(world.timeline().runUntil(() -> blocking(List.of(victim), PARTNER) > 0, 20_000))
        .isFalse();
    assertThat(victim.node().condition()).isEqualTo(Condition.FRESH);
  }

  @Test
  void aWipedNodeIsNotKeptOnAFirstRosterOfWhichLiarsHoldTheOtherSeats() {
    World world = grownLongAgo();
    Machine victim = world.machine(0);
    capture(world, world.members().subList(1, 4), Trick.ECLIPSE);
    world.machine(4).kill();
    pass(world, 3_000);

    victim.kill();
    victim.disk().damage(1);
    victim.start();

    assertThat(world.timeline().runUntil(() -> RunningMesh.isFresh(victim), 20_000)).isTrue();
    assertThat(victim.node().directory().roster().seatCount()).isEqualTo(20);
  }

  /** Three liars carry a quorum among ten seats. Among sixteen they lack one honest word. */
  @Test
  void aNodeThatWasCutOffWhileTheMeshGrewLendsLiarsNeitherItsNoticeNorItsBlock() {
    World world = started(10);
    Machine victim = world.machine(0);
    List<Machine> liars = world.members().subList(1, 4);
    liars.forEach(Machine::kill);
    pass(world, 1_000);
    Runnable heal = world.network().cut(world.members().subList(0, 4), Way.BOTH);
    List<Machine> added = world.addSeats(List.of(0, 1, 2, 3, 0, 1), 20_000);
    publish(world, world.machine(9));
    added.forEach(Machine::start);
    pass(world, 60_000);
    capture(world, liars, Trick.FALSE_QUORUMS);
    pass(world, 15_000);
    assertThat(victim.node().directory().roster().seatCount()).isEqualTo(10);

    heal.run();

    BooleanSupplier anyBlocks =
        () -> world.honestMembers().stream().anyMatch(it -> !it.node().blocks().isEmpty());
    assertThat(world.timeline().runUntil(anyBlocks, 20_000)).isFalse();
    assertThat(world.honestMembers()).allMatch(RunningMesh::isFresh);
  }

  @Test
  void aSeatAnswersForTheLiesOfItsOldKeyAndOfItsNewOne() {
    World world = started(6);
    List<Machine> honest = world.members().subList(1, 6);
    List<Prefix> smeared =
        IntStream.range(0, 100).mapToObj(i -> Prefix.parse("198.18." + i + ".0/24")).toList();
    smeared.subList(0, 50).forEach(it -> post(List.of(world.machine(0)), Kind.ATTACK, it, 100));
    pass(world, 2_000);
    world.machine(0).kill();
    Machine reborn = world.rotateKey(world.machine(0));
    publish(world, honest.getFirst());
    reborn.start();
    pass(world, 10_000);
    smeared.subList(50, 100).forEach(it -> post(List.of(reborn), Kind.ATTACK, it, 100));
    pass(world, 2_000);
    smeared.forEach(it -> post(honest, Kind.CONFIRM_BENIGN, it, 100));
    pass(world, PROMISED_MILLIS);

    MeshNode judge = honest.getLast().node();
    assertThat(judge.conduct(judge.directory().get(reborn.number())).wrongLately()).isEqualTo(100);
  }

  @Test
  void aFounderThatRestartsKeepsABlockThatSeatsWhichStartedLateLack() {
    World world = started(5);
    Machine founder = world.machine(0);
    post(world.members().subList(0, 2), Kind.ATTACK, ATTACKER, 90);
    pass(world, 40_000);
    addSeats(world, 25, 0).forEach(Machine::start);
    pass(world, 20_000);
    founder.kill();
    founder.start();
    pass(world, 20_000);

    assertThat(blocking(List.of(founder), ATTACKER)).isOne();
  }

  /** Among 26 seats the five founders may all be liars, who have made the block up. */
  @ParameterizedTest
  @CsvSource({"20, 20", "21, 0"})
  void seatsThatStartLateTakeOldBlocksOnlyFromMoreFoundersThanCanBeLiars(int more, int taking) {
    World world = started(5);
    post(world.members().subList(0, 2), Kind.ATTACK, ATTACKER, 90);
    pass(world, 40_000);

    List<Machine> added = addSeats(world, more, 0);
    added.forEach(Machine::start);
    pass(world, PROMISED_MILLIS);

    assertThat(added.stream().filter(RunningMesh::isFresh)).hasSize(taking);
    assertThat(added).allMatch(Machine::keepsUp);
    assertThat(blocking(added, ATTACKER)).isEqualTo(taking);
  }

  @Test
  void seatsThatCountBeforeTheyHaveCaughtUpWaitForTheFounders() {
    World world = started(6);
    List<Machine> founders = world.members();
    post(founders.subList(0, 2), Kind.ATTACK, ATTACKER, 90);
    pass(world, 40_000);
    List<Machine> added = addSeats(world, 12, 0);
    pass(world, 1_000);
    Runnable heal = world.network().cut(founders.subList(2, 6), Way.BOTH);
    added.forEach(Machine::start);
    pass(world, 15_000);
    assertThat(added).noneMatch(RunningMesh::isFresh);

    heal.run();
    pass(world, PROMISED_MILLIS);
    assertThat(added).allMatch(RunningMesh::isFresh);
    assertThat(blocking(added, ATTACKER)).isEqualTo(12);
  }

  @Test
  void aRetiredMajorityAcknowledgesNothingMore() {
    World world = started(7);
    List<Machine> leavers = world.members().subList(3, 7);
    leavers.forEach(world::retire);
    publish(world, world.machine(0));
    pass(world, 1_000);

    List<Outcome> outcomes = post(leavers, Kind.ATTACK, ATTACKER, 90);
    pass(world, 6_000);
    assertThat(outcomes).hasSize(4).noneMatch(Outcome.Acknowledged.class::isInstance);
  }

  /** Five founders, and fifteen seats that have counted for two minutes. */
  private static World grownLongAgo() {
    World world = started(5);
    addSeats(world, 15, 15_000).forEach(Machine::start);
    pass(world, 135_000);
    return world;
  }

  /** Their victim is the first seat. */
  private static void capture(World world, List<Machine> seats, Trick... tricks) {
    long strikeMillis = World.EPOCH_MILLIS + world.nowMillis() + 3_000;
    var pact = new Pact(0, strikeMillis, 0, 0, Rules.DEFAULT.memoryMillis());
    for (Machine seat : seats) {
      seat.kill();
      seat.corrupt(List.of(tricks), pact);
      seat.start();
    }
  }

  private static World started(int seats) {
    World world = unstarted(seats);
    world.members().forEach(Machine::start);
    pass(world, 6_000);
    return world;
  }

  private static World unstarted(int seats) {
    return new World(
        IntStream.range(0, seats).map(seat -> seat % 4).boxed().toList(),
        Rules.DEFAULT,
        Physics.TYPICAL,
        new SplittableRandom(1),
        Trace.NONE);
  }

  private static List<Machine> addSeats(World world, int count, long countsAfterMillis) {
    List<Machine> added =
        IntStream.range(0, count).mapToObj(i -> world.addSeat(i % 4, countsAfterMillis)).toList();
    publish(world, world.machine(0));
    return added;
  }

  private static void publish(World world, Machine at) {
    at.call(node -> node.enrol(world.roster(), _ -> {}));
  }

  private static List<Outcome> post(
      List<Machine> reporters, Kind kind, Prefix prefix, int confidence) {
    var outcomes = new ArrayList<Outcome>();
    List<Entry> verdict = List.of(new Entry(kind, prefix, Category.SCAN, confidence));
    reporters.forEach(it -> it.call(node -> node.post(verdict, null, outcomes::add)));
    return outcomes;
  }

  private static long blocking(List<Machine> machines, Prefix prefix) {
    return machines.stream().filter(it -> it.node().decide(prefix).state() == State.BLOCK).count();
  }

  private static boolean isSplit(World world, Prefix prefix) {
    long blocking = blocking(world.members(), prefix);
    return blocking > 0 && blocking < world.members().size();
  }

  private static void pass(World world, long millis) {
    world.timeline().runFor(millis);
  }
}
