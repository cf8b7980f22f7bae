package repmesh.lab.sim.world;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.sim.world.DirectedMesh.PROMISED_MILLIS;
import static repmesh.lab.sim.world.DirectedMesh.blocking;
import static repmesh.lab.sim.world.DirectedMesh.post;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.custody.Outcome;
import repmesh.core.log.Category;
import repmesh.core.log.Entry;
import repmesh.core.log.Kind;
import repmesh.core.log.Prefix;
import repmesh.testing.KnownBug;

/** Confirmations with no quorum sink seat 0 of 6, and all crash before the next regular save. */
class CrashAfterAFallTest {
  private static final Prefix INNOCENT = Prefix.parse("192.0.2.0/24");
  private static final long LONG_OUTAGE_MILLIS = 780_000;

  private final DirectedMesh mesh = DirectedMesh.started(6);
  private final List<Machine> honest = mesh.seats(1, 6);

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
    mesh.world()
        .timeline()
        .runUntil(() -> honest.stream().allMatch(it -> liarsCredibility(it) < 0.1), 5_000);
    mesh.pass(600);
    vote();
    mesh.pass(300);

    restartAllAfter(outageMillis, 0);

    assertThatTheLiarStaysSunk();
  }

  @Test
  @KnownBug("N3-long")
  void soIsOneThatNobodyHadHeardBeforeALongOutage() {
    confirmTheSmears();

    restartAllAfter(LONG_OUTAGE_MILLIS, 0);

    assertThatTheLiarStaysSunk();
  }

  private void confirmTheSmears() {
    List<Prefix> smeared =
        IntStream.range(0, 60).mapToObj(i -> Prefix.parse("198.18." + i + ".0/24")).toList();
    post(
        mesh.seats(0, 1),
        smeared.stream().map(it -> new Entry(Kind.ATTACK, it, Category.SCAN, 100)).toList());
    mesh.pass(4_500);
    var answers = new ArrayList<List<Outcome>>();
    for (int i = 0; i < honest.size(); i++) {
      answers.add(
          post(
              List.of(honest.get(i)),
              smeared.subList(12 * i, 12 * i + 12).stream()
                  .map(it -> Entry.confirmation(it, false))
                  .toList()));
    }
    mesh.pass(400);
    assertThat(answers).allMatch(it -> it.getFirst() instanceof Outcome.Acknowledged);
  }

  /** It takes the liar's full weight to make these a quorum. */
  private void vote() {
    post(mesh.seats(0, 1), Kind.ATTACK, INNOCENT, 100);
    post(mesh.seats(1, 2), Kind.ATTACK, INNOCENT, 40);
  }

  private void restartAllAfter(long outageMillis, long apartMillis) {
    assertThat(blocking(honest, INNOCENT)).as("before the crash").isEmpty();
    mesh.seats(0, 6).forEach(Machine::kill);
    mesh.pass(outageMillis);
    for (Machine machine : mesh.seats(0, 6)) {
      machine.start();
      mesh.pass(apartMillis);
    }
  }

  private void assertThatTheLiarStaysSunk() {
    vote();
    for (long millis = 0; millis < 3 * PROMISED_MILLIS; millis += 100) {
      mesh.pass(100);
      assertThat(blocking(honest, INNOCENT)).isEmpty();
    }
    assertThat(honest).allMatch(DirectedMesh::isFresh).allMatch(it -> liarsCredibility(it) < 0.25);
  }

  private static double liarsCredibility(Machine judge) {
    return judge.node().standings().getFirst().credibility();
  }
}
