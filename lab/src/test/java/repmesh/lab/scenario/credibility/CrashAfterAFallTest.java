package repmesh.lab.scenario.credibility;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.PROMISED_MILLIS;
import static repmesh.lab.scenario.ScriptedMesh.blocking;
import static repmesh.lab.scenario.ScriptedMesh.listing;
import static repmesh.lab.scenario.ScriptedMesh.post;
import static repmesh.lab.scenario.Tampering.withhold;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.core.wire.MessageType;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;

/** Confirmations with no quorum sink seat 0 of 6, and all crash before that is certified. */
class CrashAfterAFallTest {
  private static final Prefix INNOCENT = Prefix.parse("192.0.2.0/24");
  private static final Prefix ATTACKER = Prefix.parse("198.51.100.0/24");
  private static final long LONG_OUTAGE_MILLIS = 780_000;

  private final ScriptedMesh mesh = ScriptedMesh.started(6);
  private List<SimulatedMachine> honest = mesh.seats(1, 6);

  /** No disk has the fall, since nobody had got as far as hearing the confirmations. */
  @ParameterizedTest
  @ValueSource(longs = {0, 10_000})
  void theReplayChargesWhatNobodyHadSaved(long apartMillis) {
    confirmTheSmears();

    restartAllAfter(2_000, apartMillis);

    assertThatTheLiarStaysSunk();
  }

  @ParameterizedTest
  @ValueSource(longs = {2_000, LONG_OUTAGE_MILLIS})
  void aFallThatWasShownIsKept(long outageMillis) {
    confirmTheSmears();
    mesh.await(() -> honest.stream().allMatch(it -> liarsCredibility(it) < 0.1), 5_000);
    mesh.pass(600);
    vote();
    mesh.pass(300);

    restartAllAfter(outageMillis, 0);

    assertThatTheLiarStaysSunk();
  }

  @Test
  void soIsOneThatNobodyHadHeardBeforeALongOutage() {
    confirmTheSmears();

    restartAllAfter(LONG_OUTAGE_MILLIS, 0);

    assertThatTheLiarStaysSunk();
  }

  /** A replay has the confirmations, but not the verdicts that they judge. */
  @Test
  void soIsOneForSmearsThatHaveSinceLeftTheEvidence() {
    confirmTheSmears(480_000);

    restartAllAfter(300_000, 0);

    assertThatTheLiarStaysSunk();
  }

  /** They start apart, so the first have a bare majority, and one more is down for good. */
  @Test
  void andWithOneSeatWipedAndOneDown() {
    confirmTheSmears();
    mesh.seats(0, 6).forEach(SimulatedMachine::kill);
    mesh.seat(4).disk().damage(1);
    mesh.pass(LONG_OUTAGE_MILLIS);
    honest = mesh.seats(1, 5);

    for (SimulatedMachine machine : mesh.seats(0, 5)) {
      mesh.start(List.of(machine));
    }

    assertThatTheLiarStaysSunk();
  }

  /** The first start gets no page, and saves its credibility meanwhile. */
  @Test
  void andIfAllCrashAgainBeforeTheyHaveScoredThem() {
    confirmTheSmears();
    mesh.seats(0, 6).forEach(SimulatedMachine::kill);
    mesh.pass(LONG_OUTAGE_MILLIS);
    for (SimulatedMachine alone : mesh.seats(0, 6)) {
      mesh.start(List.of(alone));
      mesh.pass(2 * PROMISED_MILLIS);
      alone.kill();
    }

    mesh.seats(0, 6).forEach(SimulatedMachine::start);

    assertThatTheLiarStaysSunk();
  }

  /** What it costs: blocks still come in time after such a start. */
  @Test
  void aLiarThatServesNoPageDelaysNoBlockBeyondThePromise() {
    confirmTheSmears();
    restartAllAfter(LONG_OUTAGE_MILLIS, 0);
    withhold(mesh.seat(0), MessageType.REFILL);

    post(honest, Kind.ATTACK, ATTACKER, 100);
    mesh.pass(PROMISED_MILLIS);

    assertThat(blocking(honest, ATTACKER)).isEqualTo(honest);
    assertThatTheLiarStaysSunk();
  }

  /** No weights that it might find could undo such a block. */
  @Test
  void norDoOldPagesThatNobodyServesDelayOneThatMostSeatsWant() {
    confirmTheSmears();
    List<SimulatedMachine> all = mesh.seats(0, 6);
    all.forEach(SimulatedMachine::kill);
    mesh.pass(5_400_000);
    all.forEach(node -> withhold(node, MessageType.REFILL));
    mesh.start(mesh.seats(0, 5));
    honest = mesh.seats(1, 5);
    mesh.pass(PROMISED_MILLIS);

    post(honest, Kind.ATTACK, ATTACKER, 100);
    mesh.pass(1_500);

    assertThat(blocking(honest, ATTACKER)).isEqualTo(honest);
  }

  private void confirmTheSmears() {
    confirmTheSmears(4_500);
  }

  private void confirmTheSmears(long afterMillis) {
    List<Prefix> smeared =
        IntStream.range(0, 60).mapToObj(i -> Prefix.parse("198.18." + i + ".0/24")).toList();
    post(
        mesh.seats(0, 1),
        smeared.stream().map(it -> new Entry(Kind.ATTACK, it, Category.SCAN, 100)).toList());
    mesh.pass(afterMillis);
    var answers = new ArrayList<List<Outcome>>();
    for (int i = 0; i < honest.size(); i++) {
      answers.add(
          post(
              List.of(honest.get(i)),
              smeared.subList(12 * i, 12 * i + 12).stream()
                  .map(it -> Entry.confirmation(it, false))
                  .toList()));
    }
    assertThat(mesh.await(() -> answers.stream().noneMatch(List::isEmpty), 2_000)).isTrue();
    assertThat(answers).allMatch(it -> it.getFirst() instanceof Outcome.Acknowledged);
  }

  /** It takes the liar's full weight to make these a quorum. */
  private void vote() {
    post(mesh.seats(0, 1), Kind.ATTACK, INNOCENT, 100);
    post(mesh.seats(1, 2), Kind.ATTACK, INNOCENT, 40);
  }

  private void restartAllAfter(long outageMillis, long apartMillis) {
    assertThat(listing(honest, INNOCENT)).as("before the crash").isEmpty();
    mesh.seats(0, 6).forEach(SimulatedMachine::kill);
    mesh.pass(outageMillis);
    for (SimulatedMachine machine : mesh.seats(0, 6)) {
      machine.start();
      mesh.pass(apartMillis);
    }
  }

  private void assertThatTheLiarStaysSunk() {
    vote();
    for (long millis = 0; millis < 3 * PROMISED_MILLIS; millis += 100) {
      mesh.pass(100);
      assertThat(listing(honest, INNOCENT)).isEmpty();
    }
    assertThat(honest).allMatch(ScriptedMesh::isFresh).allMatch(it -> liarsCredibility(it) < 0.25);
  }

  private static double liarsCredibility(SimulatedMachine judge) {
    return judge.core().standings().getFirst().credibility();
  }
}
