package repmesh.lab.scenario.time;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.PROMISED_MILLIS;
import static repmesh.lab.scenario.ScriptedMesh.blocking;
import static repmesh.lab.scenario.ScriptedMesh.freshWithout;
import static repmesh.lab.scenario.ScriptedMesh.listing;
import static repmesh.lab.scenario.ScriptedMesh.post;
import static repmesh.lab.scenario.Tampering.tamper;

import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.evidence.Stance;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.core.roster.Rules;
import repmesh.core.time.Certainty;
import repmesh.core.time.Echo;
import repmesh.lab.scenario.Colluders;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;

/**
 * Twelve seats decide on clocks that are ahead. Then most get older disks back, and all the right
 * time.
 */
class DecisionsFromAheadTest {
  private static final Prefix PREFIX = Prefix.parse("192.0.2.0/24");
  private static final long YEAR_MILLIS = 365 * 86_400_000L;

  private final ScriptedMesh mesh = ScriptedMesh.started(16);
  private final List<SimulatedMachine> all = mesh.seats(0, 16);

  @Test
  void aBlockThatWasLiftedThenDoesNotComeBack() {
    blockAndLiftAheadAndGoBack(YEAR_MILLIS);
    start(mesh.seats(0, 3), 0);

    assertThat(all).allMatch(ScriptedMesh::isFresh);
    assertThat(listing(all, PREFIX)).isEmpty();
  }

  /** Two are down until the clocks have reached that time. Three liars second them. */
  @Test
  void norDoesTheLiftEndALaterBlock() {
    blockAgainWithoutTwo(250_000);
    secondTheLift();
    start(mesh.seats(0, 2), 0);
    mesh.pass(30_000);

    assertThat(freshWithout(mesh.seats(0, 13), PREFIX)).isEmpty();
    assertThat(mesh.seats(0, 13)).allMatch(ScriptedMesh::isFresh);
  }

  @Test
  void norIfTheyReturnJustAfterThatTime() {
    blockAgainWithoutTwo(180_000);
    secondTheLift();
    start(mesh.seats(0, 2), 0);
    mesh.pass(30_000);

    assertThat(blocking(mesh.seats(0, 13), PREFIX)).hasSize(13);
  }

  @Test
  void norDoTheirOwnClearsIfLiarsTopThemUp() {
    blockAgainWithoutTwo(250_000);
    post(mesh.seats(13, 16), Kind.CLEAR, PREFIX, 100);
    start(mesh.seats(0, 2), 0);
    mesh.pass(30_000);

    assertThat(freshWithout(mesh.seats(0, 13), PREFIX)).isEmpty();
  }

  /** A quarter of the seats, so their clears need no liars. */
  @Test
  void norDoTheClearsOfFourThatReturnSoLate() {
    goBackWithoutFour();
    blockAgainUntilTheFourReturn();
  }

  @Test
  void norIfOnlyThoseFourHaveTheirDisksOfThatTime() {
    blockAndLiftAheadAndGoBack(200_000, 4);
    blockAgainUntilTheFourReturn();
  }

  /** Three of the eight are liars, who name the earlier time. */
  @Test
  void norIfOnlyFiveSeatsAdmitThatTheTimeWasAhead() {
    for (SimulatedMachine liar : mesh.seats(9, 12)) {
      tamper(
          liar,
          (_, message) ->
              message instanceof Echo it && !mesh.seat(0).isUp()
                  ? new Echo(
                      it.askedMillis(),
                      mesh.meshMillis(),
                      mesh.meshMillis(),
                      Certainty.KEPT,
                      true,
                      Echo.LAST_TERM)
                  : message);
    }
    blockAndLiftAheadAndGoBack(200_000, 4);
    post(mesh.seats(12, 16), Kind.ATTACK, PREFIX, 100);
    mesh.pass(250_000);
    start(mesh.seats(0, 4), 0);
    mesh.pass(30_000);

    assertThat(blocking(mesh.seats(0, 9), PREFIX)).hasSize(9);
  }

  @Test
  void norAfterARestartOfThoseWhoKnow() {
    Prefix other = Prefix.parse("198.51.100.0/24");
    blockAndLiftAheadAndGoBack(200_000, 4);
    post(mesh.seats(12, 16), Kind.ATTACK, PREFIX, 100);
    mesh.pass(250_000);
    mesh.seats(4, 16).forEach(SimulatedMachine::kill);
    start(all, 0);
    assertThat(blocking(all, PREFIX)).isEqualTo(all);

    List<Outcome> outcomes = post(mesh.seats(2, 6), Kind.ATTACK, other, 100);
    mesh.pass(PROMISED_MILLIS);

    assertThat(outcomes).hasSize(4).allMatch(Outcome.Acknowledged.class::isInstance);
    assertThat(blocking(all, other)).isEqualTo(all);
  }

  @Test
  void norIfAllThatHasHappenedOnceBefore() {
    goBackWithoutFour();
    start(mesh.seats(0, 4), 0);
    mesh.pass(250_000);

    blockAndLiftAheadAndGoBack(400_000, 5);
    start(mesh.seats(4, 5), 0);
    post(mesh.seats(4, 16), Kind.ATTACK, PREFIX, 100);
    mesh.pass(250_000);
    assertThat(blocking(mesh.seats(4, 16), PREFIX)).as("set-up").hasSize(12);
    start(mesh.seats(0, 4), 0);
    mesh.pass(30_000);

    assertThat(freshWithout(all, PREFIX)).isEmpty();
  }

  private void goBackWithoutFour() {
    blockAndLiftAheadAndGoBack(200_000, 5);
    start(mesh.seats(4, 5), 0);
  }

  private void blockAgainUntilTheFourReturn() {
    post(mesh.seats(4, 16), Kind.ATTACK, PREFIX, 100);
    mesh.pass(250_000);
    assertThat(blocking(mesh.seats(4, 16), PREFIX)).as("set-up").hasSize(12);
    start(mesh.seats(0, 4), 0);
    mesh.pass(30_000);

    assertThat(blocking(all, PREFIX)).isEqualTo(all);
    assertThat(all).allMatch(ScriptedMesh::isFresh);
  }

  @Test
  void whatSeatsPostAsTheyReturnStillCounts() {
    Prefix other = Prefix.parse("198.51.100.0/24");
    goBackWithoutFour();
    mesh.pass(250_000);
    List<SimulatedMachine> late = mesh.seats(0, 4);
    start(late, 0);

    List<Outcome> outcomes = post(late, Kind.ATTACK, other, 100);
    mesh.pass(PROMISED_MILLIS);

    assertThat(outcomes).hasSize(4).allMatch(Outcome.Acknowledged.class::isInstance);
    assertThat(blocking(mesh.seats(4, 16), other)).hasSize(12);
  }

  @Test
  void aLaterBlockOutlivesARestartOfAll() {
    blockAndLiftAheadAndGoBack(YEAR_MILLIS);
    start(mesh.seats(0, 3), 0);
    post(all, Kind.ATTACK, PREFIX, 100);
    mesh.pass(PROMISED_MILLIS);
    all.forEach(SimulatedMachine::losePower);
    // No news is left to make the block again.
    mesh.pass(Rules.DEFAULT.memoryMillis() + PROMISED_MILLIS);
    start(all, 0);

    assertThat(blocking(all, PREFIX)).isEqualTo(all);
  }

  @Test
  void andARestartOfMost() {
    blockAndLiftAheadAndGoBack(YEAR_MILLIS, 5);
    start(mesh.seats(0, 5), 0);
    post(all, Kind.ATTACK, PREFIX, 100);
    mesh.pass(PROMISED_MILLIS);
    List<SimulatedMachine> most = mesh.seats(5, 16);
    most.forEach(SimulatedMachine::kill);
    start(most, 0);
    mesh.pass(20_000);

    assertThat(blocking(all, PREFIX)).isEqualTo(all);
    assertThat(all).allMatch(ScriptedMesh::isFresh);
  }

  private void blockAgainWithoutTwo(long forMillis) {
    blockAndLiftAheadAndGoBack(200_000);
    start(mesh.seats(2, 3), 0);
    post(mesh.seats(2, 16), Kind.ATTACK, PREFIX, 100);
    mesh.pass(forMillis);
    assertThat(blocking(mesh.seats(2, 16), PREFIX)).as("set-up").hasSize(14);
  }

  private void secondTheLift() {
    Colluders.of(mesh, mesh.seats(13, 16))
        .attest(Stance.CLEAR, PREFIX, all.getLast().core().status().meshMillis());
  }

  private void blockAndLiftAheadAndGoBack(long aheadMillis) {
    blockAndLiftAheadAndGoBack(aheadMillis, 3);
  }

  private void blockAndLiftAheadAndGoBack(long aheadMillis, int stayDown) {
    all.forEach(SimulatedMachine::kill);
    List<Runnable> restores =
        mesh.seats(stayDown, 12).stream().map(it -> it.disk().backUp()).toList();
    start(mesh.seats(0, 12), aheadMillis);
    for (Kind kind : List.of(Kind.ATTACK, Kind.CLEAR)) {
      post(mesh.seats(0, 12), kind, PREFIX, 100);
      mesh.pass(PROMISED_MILLIS);
    }
    all.forEach(SimulatedMachine::kill);
    restores.forEach(Runnable::run);
    start(mesh.seats(stayDown, 16), 0);
  }

  private void start(List<SimulatedMachine> machines, long clockErrorMillis) {
    machines.forEach(it -> it.setClockError(clockErrorMillis));
    machines.forEach(SimulatedMachine::start);
    mesh.pass(20_000);
  }
}
