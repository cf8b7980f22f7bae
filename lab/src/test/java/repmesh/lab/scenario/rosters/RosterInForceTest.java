package repmesh.lab.scenario.rosters;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static repmesh.lab.scenario.ScriptedMesh.PROMISED_MILLIS;
import static repmesh.lab.scenario.ScriptedMesh.blocking;
import static repmesh.lab.scenario.ScriptedMesh.blocks;
import static repmesh.lab.scenario.ScriptedMesh.isFresh;
import static repmesh.lab.scenario.ScriptedMesh.listing;
import static repmesh.lab.scenario.ScriptedMesh.post;
import static repmesh.lab.scenario.StolenLog.show;
import static repmesh.lab.scenario.Tampering.tamper;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.decision.state.Block;
import repmesh.core.decision.state.State;
import repmesh.core.evidence.Stance;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.core.status.Condition;
import repmesh.core.time.Echo;
import repmesh.lab.scenario.Colluders;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.scenario.StolenLog;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.node.seam.Core;

/** The weights of a tally and its count of seats come from one roster: the one now in force. */
class RosterInForceTest {
  private static final Prefix ATTACKER = Prefix.parse("203.0.113.0/24");
  private static final Prefix PARTNER = Prefix.parse("198.51.100.0/24");

  /** Longer than the weights of the past are consulted, and than a change takes to settle. */
  private static final long SETTLED_MILLIS = 70_000;

  @ParameterizedTest
  @CsvSource({"6, 1, 1", "21, 4, 2"})
  void retiringLiarsGivesThemNeitherABlockNorALift(int seats, int liars, int retired) {
    ScriptedMesh mesh = ScriptedMesh.of(seats);
    List<SimulatedMachine> lying = mesh.seats(0, liars);
    List<SimulatedMachine> honest = mesh.seats(liars, seats);
    mesh.start(mesh.members());
    post(honest, Kind.ATTACK, ATTACKER, 90);
    mesh.pass(14_000);
    post(lying, Kind.CLEAR, ATTACKER, 100);
    smear(mesh, lying).attest(Stance.CLEAR, ATTACKER, mesh.meshMillis() - 100);
    mesh.pass(10_000);

    lying.forEach(SimulatedMachine::kill);
    lying.subList(0, retired).forEach(mesh.world()::retire);
    mesh.publishRosterAt(honest.getFirst());

    for (long left = SETTLED_MILLIS; left > 0; left -= 500) {
      assertThat(honest)
          .allSatisfy(
              it -> assertThat(it.core().blocks()).map(Block::prefix).containsExactly(ATTACKER));
      mesh.pass(500);
    }
  }

  @Test
  void aMeshThatGrowsSixfoldKeepsItsBlocksAndGoesOnBlocking() {
    ScriptedMesh mesh = ScriptedMesh.started(5);
    post(mesh.seats(0, 2), Kind.ATTACK, ATTACKER, 90);
    List<SimulatedMachine> added = addSeats(mesh, 25, 20_000);
    added.forEach(SimulatedMachine::start);
    mesh.pass(20_000 + SETTLED_MILLIS);
    assertThat(blocking(mesh.members(), ATTACKER)).hasSize(30);

    post(added.subList(0, 5), Kind.ATTACK, PARTNER, 100);
    mesh.pass(PROMISED_MILLIS);
    assertThat(listing(mesh.members(), PARTNER)).isEmpty();
    post(added.subList(5, 7), Kind.ATTACK, PARTNER, 100);
    mesh.pass(PROMISED_MILLIS);
    assertThat(blocking(mesh.members(), PARTNER)).hasSize(30);
    assertThat(mesh.seat(0).core().decide(PARTNER).support()).isCloseTo(7.0 / 30, within(1e-6));
  }

  @Test
  void aWaitingSeatIsLoggedButIsInNeitherTheCountNorTheSum() {
    ScriptedMesh mesh = ScriptedMesh.started(5);
    List<SimulatedMachine> founders = mesh.members();
    List<SimulatedMachine> running = addSeats(mesh, 25, 600_000).subList(0, 4);
    running.forEach(SimulatedMachine::start);
    mesh.pass(10_000);

    List<Outcome> outcomes = post(running, Kind.ATTACK, PARTNER, 100);
    post(founders.subList(0, 2), Kind.ATTACK, ATTACKER, 90);
    mesh.pass(PROMISED_MILLIS);

    assertThat(outcomes).hasSize(4).allMatch(Outcome.Acknowledged.class::isInstance);
    for (SimulatedMachine machine : Stream.concat(founders.stream(), running.stream()).toList()) {
      assertThat(machine.core().condition()).isEqualTo(Condition.FRESH);
      assertThat(machine.core().decide(ATTACKER).state()).isEqualTo(State.BLOCK);
      assertThat(machine.core().decide(ATTACKER).support()).isCloseTo(0.36, within(1e-6));
      assertThat(machine.core().decide(PARTNER).support()).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 34})
  void whatOnlySomeNodesDecideAsTheMeshGrowsSpreadsOrIsWithdrawn(int more) {
    ScriptedMesh mesh = ScriptedMesh.started(6);
    List<SimulatedMachine> accusers = mesh.seats(0, 2);
    addSeats(mesh, more, 20_000).forEach(SimulatedMachine::start);
    mesh.pass(19_400);
    boolean haveParted = false;
    var prefixes = new ArrayList<Prefix>();
    for (int i = 0; i < 200; i++) {
      prefixes.add(Prefix.parse("198.18." + i + ".0/24"));
      post(accusers, Kind.ATTACK, prefixes.getLast(), 90);
      mesh.pass(15);
      haveParted |= prefixes.stream().anyMatch(it -> isSplit(mesh, it));
    }
    assertThat(haveParted).isTrue();

    mesh.pass(PROMISED_MILLIS);

    assertThat(prefixes).noneMatch(it -> isSplit(mesh, it));
    assertThat(blocking(mesh.members(), prefixes.getFirst())).hasSize(6 + more);
    assertThat(listing(mesh.members(), prefixes.getLast())).isEmpty();
  }

  @Test
  void aNodeWhoseClockIsSetBackDoesNotGoByTheFoundersAlone() {
    ScriptedMesh mesh = grownLongAgo();
    SimulatedMachine victim = mesh.seat(0);
    List<SimulatedMachine> captured = mesh.seats(1, 4);
    long backMillis = -mesh.world().nowMillis();
    Stream.concat(captured.stream(), Stream.of(victim)).forEach(it -> it.setClockError(backMillis));
    victim.kill();
    victim.start();
    mesh.pass(3_000);
    post(captured, Kind.ATTACK, PARTNER, 100);
    mesh.pass(PROMISED_MILLIS);

    assertThat(victim.core().condition()).isEqualTo(Condition.FRESH);
    assertThat(victim.core().decide(PARTNER).support()).isCloseTo(3.0 / 20, within(1e-6));
    assertThat(listing(mesh.members(), PARTNER)).isEmpty();
  }

  @Test
  void aWipedNodeLearnsTheNewestRosterBeforeItCountsAnything() {
    ScriptedMesh mesh = grownLongAgo();
    SimulatedMachine victim = mesh.seat(0);
    victim.kill();
    victim.disk().damage(1);
    post(mesh.seats(1, 4), Kind.ATTACK, PARTNER, 100);
    mesh.pass(3_000);
    victim.start();

    assertThat(mesh.await(() -> blocks(victim, PARTNER), 20_000)).isFalse();
    assertThat(victim.core().condition()).isEqualTo(Condition.FRESH);
  }

  @Test
  void aWipedNodeIsNotKeptOnAFirstRosterOfWhichLiarsHoldTheOtherSeats() {
    ScriptedMesh mesh = grownLongAgo();
    SimulatedMachine victim = mesh.seat(0);
    mesh.seats(1, 4)
        .forEach(liar ->
            tamper(
                liar,
                (to, message) -> !to.equals(victim) || message instanceof Echo ? message : null));
    mesh.seat(4).kill();
    mesh.pass(3_000);

    victim.kill();
    victim.disk().damage(1);
    victim.start();

    assertThat(mesh.await(() -> isFresh(victim), 20_000)).isTrue();
    assertThat(victim.core().directory().roster().seatCount()).isEqualTo(20);
  }

  /** Three liars carry a quorum among ten seats. Among sixteen they lack one honest word. */
  @Test
  void aNodeThatWasCutOffWhileTheMeshGrewIsNotFreshWithTheLiarsBlockAndSpreadsNone() {
    ScriptedMesh mesh = ScriptedMesh.started(10);
    SimulatedMachine victim = mesh.seat(0);
    List<SimulatedMachine> liars = mesh.seats(1, 4);
    liars.forEach(SimulatedMachine::kill);
    mesh.pass(1_000);
    Runnable heal = mesh.cut(mesh.seats(0, 4));
    List<SimulatedMachine> added = mesh.world().addSeats(List.of(0, 1, 2, 3, 0, 1), 20_000);
    mesh.publishRosterAt(mesh.seat(9));
    added.forEach(SimulatedMachine::start);
    mesh.pass(60_000);
    mesh.start(liars);
    liars.forEach(it ->
        show(
            it,
            List.of(victim),
            StolenLog.atItsEnd(mesh, it)
                .sign(new Entry(Kind.ATTACK, PARTNER, Category.SCAN, 100))));
    Colluders.of(mesh, liars).attest(Stance.ATTACK, PARTNER, mesh.meshMillis());
    mesh.pass(15_000);
    assertThat(victim.core().directory().roster().seatCount()).isEqualTo(10);

    heal.run();

    BooleanSupplier anyBlocks =
        () ->
            mesh.allBut(liars).stream()
                .anyMatch(
                    it -> (isFresh(it) || !it.equals(victim)) && !it.core().blocks().isEmpty());
    assertThat(mesh.await(anyBlocks, 20_000)).isFalse();
    assertThat(mesh.allBut(liars)).allMatch(ScriptedMesh::isFresh);
  }

  @Test
  void aSeatAnswersForTheLiesOfItsOldKeyAndOfItsNewOne() {
    ScriptedMesh mesh = ScriptedMesh.started(6);
    List<SimulatedMachine> honest = mesh.seats(1, 6);
    List<Prefix> smeared =
        IntStream.range(0, 100).mapToObj(i -> Prefix.parse("198.18." + i + ".0/24")).toList();
    smeared.subList(0, 50).forEach(it -> post(List.of(mesh.seat(0)), Kind.ATTACK, it, 100));
    mesh.pass(2_000);
    mesh.seat(0).kill();
    SimulatedMachine reborn = mesh.world().rotateKey(mesh.seat(0));
    mesh.publishRosterAt(honest.getFirst());
    reborn.start();
    mesh.pass(10_000);
    smeared.subList(50, 100).forEach(it -> post(List.of(reborn), Kind.ATTACK, it, 100));
    mesh.pass(2_000);
    smeared.forEach(it -> post(honest, Kind.CONFIRM_BENIGN, it, 100));
    mesh.pass(PROMISED_MILLIS);

    Core judge = honest.getLast().core();
    assertThat(judge.conduct(judge.directory().get(reborn.number())).wrongLately()).isEqualTo(100);
  }

  @Test
  void aFounderThatRestartsKeepsABlockThatSeatsWhichStartedLateLack() {
    ScriptedMesh mesh = ScriptedMesh.started(5);
    SimulatedMachine founder = mesh.seat(0);
    post(mesh.seats(0, 2), Kind.ATTACK, ATTACKER, 90);
    mesh.pass(40_000);
    addSeats(mesh, 25, 0).forEach(SimulatedMachine::start);
    mesh.pass(20_000);
    founder.kill();
    founder.start();
    mesh.pass(20_000);

    assertThat(blocking(List.of(founder), ATTACKER)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 21})
  void seatsThatStartLateTakeOldBlocksHoweverFewTheFoundersAre(int more) {
    ScriptedMesh mesh = ScriptedMesh.started(5);
    post(mesh.seats(0, 2), Kind.ATTACK, ATTACKER, 90);
    mesh.pass(40_000);

    List<SimulatedMachine> added = addSeats(mesh, more, 0);
    added.forEach(SimulatedMachine::start);
    mesh.pass(PROMISED_MILLIS);

    assertThat(added.stream().filter(ScriptedMesh::isFresh)).hasSize(more);
    assertThat(blocking(added, ATTACKER)).hasSize(more);
  }

  @Test
  void seatsThatCountBeforeTheyHaveCaughtUpWaitForTheFounders() {
    ScriptedMesh mesh = ScriptedMesh.started(6);
    List<SimulatedMachine> founders = mesh.members();
    post(founders.subList(0, 2), Kind.ATTACK, ATTACKER, 90);
    mesh.pass(40_000);
    List<SimulatedMachine> added = addSeats(mesh, 12, 0);
    mesh.pass(1_000);
    Runnable heal = mesh.cut(founders.subList(2, 6));
    added.forEach(SimulatedMachine::start);
    mesh.pass(15_000);
    assertThat(added).noneMatch(ScriptedMesh::isFresh);

    heal.run();
    mesh.pass(PROMISED_MILLIS);
    assertThat(added).allMatch(ScriptedMesh::isFresh);
    assertThat(blocking(added, ATTACKER)).hasSize(12);
  }

  @Test
  void aRetiredMajorityAcknowledgesNothingMore() {
    ScriptedMesh mesh = ScriptedMesh.started(7);
    List<SimulatedMachine> leavers = mesh.seats(3, 7);
    leavers.forEach(mesh.world()::retire);
    mesh.publishRosterAt(mesh.seat(0));
    mesh.pass(1_000);

    List<Outcome> outcomes = post(leavers, Kind.ATTACK, ATTACKER, 90);
    mesh.pass(6_000);
    assertThat(outcomes).hasSize(4).noneMatch(Outcome.Acknowledged.class::isInstance);
  }

  /** Five founders, and fifteen seats that have counted for two minutes. */
  private static ScriptedMesh grownLongAgo() {
    ScriptedMesh mesh = ScriptedMesh.started(5);
    addSeats(mesh, 15, 15_000).forEach(SimulatedMachine::start);
    mesh.pass(135_000);
    return mesh;
  }

  private static List<SimulatedMachine> addSeats(
      ScriptedMesh mesh, int count, long countsAfterMillis) {
    List<SimulatedMachine> added =
        IntStream.range(0, count)
            .mapToObj(i -> mesh.world().addSeat(i % 4, countsAfterMillis))
            .toList();
    mesh.publishRosterAt(mesh.seat(0));
    return added;
  }

  private static boolean isSplit(ScriptedMesh mesh, Prefix prefix) {
    long blocking = blocking(mesh.members(), prefix).size();
    return blocking > 0 && blocking < mesh.members().size();
  }

  private static Colluders smear(ScriptedMesh mesh, List<SimulatedMachine> liars) {
    post(liars, Kind.ATTACK, PARTNER, 100);
    return Colluders.of(mesh, liars).attest(Stance.ATTACK, PARTNER, mesh.meshMillis() - 100);
  }
}
