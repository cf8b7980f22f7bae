package repmesh.lab.scenario.lifts;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.PROMISED_MILLIS;
import static repmesh.lab.scenario.ScriptedMesh.blocking;
import static repmesh.lab.scenario.ScriptedMesh.freshWithout;
import static repmesh.lab.scenario.ScriptedMesh.listing;
import static repmesh.lab.scenario.ScriptedMesh.post;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.evidence.Stance;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.scenario.Colluders;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.scenario.Tampering;
import repmesh.lab.sim.world.SimulatedMachine;

/** A block is cleared while some seats are away. They return as most of the others leave. */
class OwedLiftsTest {
  private static final Prefix PREFIX = Prefix.parse("192.0.2.0/24");
  private static final long OUTAGE_MILLIS = 720_000;

  private ScriptedMesh mesh = ScriptedMesh.of(11);

  /** Nobody lies. Of 11 seats, 0 and 1 stay, and are no more than can be liars. */
  @ParameterizedTest
  @CsvSource({"0, 5", "1, 6"})
  void thoseWhoReturnLiftThoughMostOfTheOthersHaveLeft(int firstToClear, int endOfThose) {
    blockAndLoseFiveSeats();
    giveToMost(mesh.seats(firstToClear, endOfThose), Kind.CLEAR);
    mesh.pass(OUTAGE_MILLIS);
    mesh.seats(2, 6).forEach(SimulatedMachine::kill);

    mesh.start(mesh.seats(6, 11));
    mesh.pass(PROMISED_MILLIS);

    assertThat(listing(mesh.seats(6, 11), PREFIX)).isEmpty();
    assertThat(mesh.seats(6, 11)).allMatch(ScriptedMesh::isFresh);
  }

  @Test
  void aBlockThatBeganAndWasClearedMeanwhileKeepsNobodyStale() {
    mesh.start(mesh.seats(0, 11));
    mesh.pass(20_000);
    mesh.seats(6, 11).forEach(SimulatedMachine::kill);
    mesh.pass(5_000);
    giveToMost(mesh.seats(2, 6), Kind.ATTACK);
    giveToMost(mesh.seats(1, 4), Kind.CLEAR);
    mesh.pass(OUTAGE_MILLIS);
    mesh.seats(2, 6).forEach(SimulatedMachine::kill);

    mesh.start(mesh.seats(6, 11));
    mesh.pass(PROMISED_MILLIS);

    assertTheLiftWaitsAtFreshNodesUntil(5, mesh.seats(6, 11));
  }

  /** Seats 0 and 1 lie. Their stamps would be the same if they had dated their clears back. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void clearsThatNeedTheLiarsLiftNothingHoweverLongTheyLed(int endOfThoseWhoClear) {
    blockAndLoseFiveSeats();
    giveToMost(mesh.seats(0, endOfThoseWhoClear), Kind.CLEAR);
    mesh.pass(60_000);

    accuseAgainAndReturnToLiarsWhoHideThat();

    assertThat(blocking(mesh.seats(6, 11), PREFIX)).hasSize(5).allMatch(ScriptedMesh::isFresh);
  }

  /** The others see the same if nobody has accused, and the six stop 5 s after the clears. */
  @Test
  void norDoHonestClearsThatWereOutdoneBeforeTheirLiftWasOwed() {
    blockAndLoseFiveSeats();
    giveToMost(mesh.seats(2, 6), Kind.CLEAR);

    accuseAgainAndReturnToLiarsWhoHideThat();

    assertThat(blocking(mesh.seats(6, 11), PREFIX)).hasSize(5).allMatch(ScriptedMesh::isFresh);
  }

  @Test
  void norDoesAnOwedLiftCarryATopUpAgainstALaterBlock() {
    blockAndLoseFiveSeats();
    giveToMost(mesh.seats(2, 6), Kind.CLEAR);
    mesh.pass(20_000);
    giveToMost(mesh.seats(2, 6), Kind.ATTACK);
    giveToMost(mesh.seats(0, 3), Kind.CLEAR);
    mesh.pass(20_000);

    accuseAgainAndReturnToLiarsWhoHideThat();

    assertThat(blocking(mesh.seats(6, 11), PREFIX)).hasSize(5).allMatch(ScriptedMesh::isFresh);
  }

  @Test
  void aNewBlockThatLiarsHideAfterAnOwedLiftComesWithOneHolder() {
    blockAndLoseFiveSeats();
    giveToMost(mesh.seats(2, 6), Kind.CLEAR);
    mesh.pass(20_000);
    accuseAgainAndReturnToLiarsWhoHideThat();

    mesh.start(mesh.seats(5, 6));
    mesh.pass(PROMISED_MILLIS);

    assertThat(blocking(mesh.seats(5, 11), PREFIX)).hasSize(6).allMatch(ScriptedMesh::isFresh);
  }

  /** Of those who return, seat 6 alone holds the last block, and none its lift. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clearsThatLiarsWithholdForALifeKeepNobodyStaleAndStillLift(boolean liftsFirst) {
    mesh.start(mesh.seats(0, 11));
    mesh.pass(20_000);
    if (liftsFirst) {
      giveToMost(mesh.seats(6, 10), Kind.ATTACK);
      mesh.pass(PROMISED_MILLIS);
    }
    mesh.seats(7, 11).forEach(SimulatedMachine::kill);
    mesh.pass(5_000);
    if (liftsFirst) {
      giveToMost(mesh.seats(1, 6), Kind.CLEAR);
      mesh.pass(20_000);
    }
    long blockedMillis = mesh.meshMillis();
    giveToMost(mesh.seats(2, 6), Kind.ATTACK);
    post(mesh.seats(6, 7), Kind.CLEAR, PREFIX, 100);
    mesh.pass(1_000);
    mesh.seat(6).kill();
    giveToMost(mesh.seats(0, 2), Kind.CLEAR);
    mesh.pass(OUTAGE_MILLIS);
    mesh.seats(2, 6).forEach(SimulatedMachine::kill);
    Colluders liars =
        Colluders.of(mesh, mesh.seats(0, 2))
            .hide((_, log, stampMillis) -> log >= 2 && log < 6 && stampMillis >= blockedMillis);
    mesh.start(mesh.seats(6, 11));
    liars.attest(Stance.ATTACK, PREFIX, blockedMillis);
    mesh.pass(3 * PROMISED_MILLIS);

    assertThat(blocking(mesh.seats(6, 11), PREFIX)).hasSize(5).allMatch(ScriptedMesh::isFresh);
    liars.desist();
    mesh.start(mesh.seats(2, 6));
    mesh.pass(PROMISED_MILLIS);
    assertThat(freshWithout(mesh.seats(2, 11), PREFIX)).hasSize(9);
  }

  /** Of 33 seats six lie, and stay away. With the one that accuses again they would be a quorum. */
  @Test
  void liarsWhoStayAwayFromALargerMeshHoldUpNoLiftThatWasOwed() {
    mesh = ScriptedMesh.started(33);
    giveToMost(mesh.seats(26, 33), Kind.ATTACK);
    mesh.pass(15_000);
    mesh.seats(20, 33).forEach(SimulatedMachine::kill);
    mesh.seats(0, 6).forEach(Tampering::abstain);
    mesh.pass(40_000);
    giveToMost(mesh.seats(6, 19), Kind.CLEAR);
    mesh.pass(PROMISED_MILLIS);
    giveToMost(mesh.seats(19, 20), Kind.ATTACK);
    assertThat(blocking(mesh.seats(6, 20), PREFIX)).as("set-up").hasSize(14);
    killAll();
    mesh.pass(OUTAGE_MILLIS);

    mesh.start(mesh.seats(6, 33));
    mesh.pass(2 * PROMISED_MILLIS);

    assertThat(listing(mesh.seats(6, 33), PREFIX)).isEmpty();
    assertThat(mesh.seats(6, 33)).allMatch(ScriptedMesh::isFresh);
  }

  /** Of 35 seats, those six and the one that accuses again are 20%. No node finds that a quorum. */
  @Test
  void norOneThatTheyCouldNotHaveOutdone() {
    mesh = ScriptedMesh.started(35);
    giveToMost(mesh.seats(27, 35), Kind.ATTACK);
    mesh.pass(15_000);
    mesh.seats(18, 35).forEach(SimulatedMachine::kill);
    mesh.seats(0, 6).forEach(Tampering::abstain);
    mesh.pass(40_000);
    giveToMost(mesh.seats(6, 14), Kind.CLEAR);
    giveToMost(mesh.seats(14, 15), Kind.ATTACK);
    assertThat(blocking(mesh.seats(6, 18), PREFIX)).as("set-up").hasSize(12);
    killAll();
    mesh.pass(OUTAGE_MILLIS);

    mesh.start(mesh.seats(6, 35));
    mesh.pass(2 * PROMISED_MILLIS);

    assertThat(listing(mesh.seats(6, 35), PREFIX)).isEmpty();
    assertThat(mesh.seats(6, 35)).allMatch(ScriptedMesh::isFresh);
  }

  /** Of 33 seats, the six that stay away are honest, and their pages have reached only liars. */
  @Test
  void butSixAbsentSeatsMayHaveRenewedTheBlock() {
    mesh = ScriptedMesh.started(33);
    List<SimulatedMachine> absent = seats(0, 1, 2, 3, 8, 9);
    List<SimulatedMachine> liars = seats(10, 11, 16, 17, 18, 19);
    List<SimulatedMachine> others = seats(4, 5, 6, 7, 12);
    List<SimulatedMachine> honest = new ArrayList<>(mesh.seats(0, 33));
    honest.removeAll(absent);
    honest.removeAll(liars);
    giveToMost(mesh.seats(20, 27), Kind.ATTACK);
    mesh.pass(15_000);
    honest.stream().filter(it -> !others.contains(it)).forEach(SimulatedMachine::kill);
    liars.forEach(Tampering::abstain);
    mesh.pass(40_000);
    giveToMost(others.subList(0, 1), Kind.CLEAR);
    giveToMost(others.subList(1, 2), Kind.ATTACK);
    IntPredicate isAbsent = log -> absent.contains(mesh.seat(log));
    Colluders.of(mesh, liars).hide((_, log, _) -> isAbsent.test(log));
    mesh.separate(absent, others);
    post(absent, Kind.ATTACK, PREFIX, 100);
    mesh.pass(5_000);
    giveToMost(liars, Kind.CLEAR);
    killAll();
    mesh.pass(OUTAGE_MILLIS);

    liars.forEach(SimulatedMachine::start);
    mesh.start(honest);
    mesh.pass(2 * PROMISED_MILLIS);

    assertThat(blocking(honest, PREFIX)).hasSameSizeAs(honest);
  }

  @Test
  void threeClearsWaitForMore() {
    blockAndLoseFiveSeats();
    giveToMost(mesh.seats(2, 5), Kind.CLEAR);
    mesh.pass(OUTAGE_MILLIS);
    mesh.seats(2, 6).forEach(SimulatedMachine::kill);

    mesh.start(mesh.seats(6, 11));
    mesh.pass(PROMISED_MILLIS);

    assertTheLiftWaitsAtFreshNodesUntil(5, mesh.seats(6, 11));
  }

  private List<SimulatedMachine> seats(int... numbers) {
    return IntStream.of(numbers).mapToObj(mesh::seat).toList();
  }

  private void blockAndLoseFiveSeats() {
    mesh.start(mesh.seats(0, 11));
    mesh.pass(20_000);
    giveToMost(mesh.seats(6, 10), Kind.ATTACK);
    mesh.pass(PROMISED_MILLIS);
    mesh.seats(6, 11).forEach(SimulatedMachine::kill);
    mesh.pass(5_000);
  }

  private void accuseAgainAndReturnToLiarsWhoHideThat() {
    long hiddenMillis = mesh.meshMillis();
    giveToMost(mesh.seats(2, 6), Kind.ATTACK);
    killAll();
    mesh.pass(OUTAGE_MILLIS);
    Colluders.of(mesh, mesh.seats(0, 2))
        .hide((_, log, stampMillis) -> log >= 2 && stampMillis >= hiddenMillis);
    mesh.seats(0, 2).forEach(SimulatedMachine::start);
    mesh.start(mesh.seats(6, 11));
    mesh.pass(2 * PROMISED_MILLIS);
  }

  private void giveToMost(List<SimulatedMachine> reporters, Kind kind) {
    mesh.giveToMost(reporters, kind, PREFIX, 5_000);
  }

  private void killAll() {
    mesh.members().stream().filter(SimulatedMachine::isUp).forEach(SimulatedMachine::kill);
  }

  /** So many clears need no liar. */
  private void assertTheLiftWaitsAtFreshNodesUntil(int clears, List<SimulatedMachine> nodes) {
    assertThat(blocking(nodes, PREFIX)).isEqualTo(nodes).allMatch(ScriptedMesh::isFresh);

    post(nodes.subList(0, clears), Kind.CLEAR, PREFIX, 100);
    mesh.pass(PROMISED_MILLIS);

    assertThat(freshWithout(nodes, PREFIX)).isEqualTo(nodes);
  }
}
