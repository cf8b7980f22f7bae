package repmesh.lab.scenario.rosters;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.PROMISED_MILLIS;
import static repmesh.lab.scenario.ScriptedMesh.blocking;
import static repmesh.lab.scenario.ScriptedMesh.post;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;

/**
 * A roster that adds a quarter comes after its date. Blocks and clears from since then are quorums
 * only of the old seats, and the lifts fall due one after another as the roster spreads.
 */
class LateRosterInALiftTest {
  private static final int SEATS = 20;
  private static final int CONFIDENCE = 88;
  private static final List<Prefix> PREFIXES =
      IntStream.range(0, 60).mapToObj(n -> Prefix.v4(100 << 24 | n << 8, 24)).toList();

  @Test
  void noBlockComesBackAtSomeNodesToStay() {
    assertThat(longestSplitMillis(1)).isLessThan(2 * PROMISED_MILLIS);
  }

  /** It is a race, so several meshes are tried. */
  @Test
  void nodesAgreeWithinTenSeconds() {
    for (int seed = 1; seed <= 8; seed++) {
      assertThat(longestSplitMillis(seed)).isLessThan(PROMISED_MILLIS);
    }
  }

  private static long longestSplitMillis(int seed) {
    var mesh = ScriptedMesh.of(SEATS, 4, Rules.DEFAULT, ScriptedMesh.physics(100, 5, 5, 20), seed);
    List<SimulatedMachine> founders = mesh.seats(0, SEATS);
    mesh.start(founders);
    mesh.pass(PROMISED_MILLIS);
    mesh.world().addSeats(Collections.nCopies(SEATS / 4, 0), mesh.world().nowMillis() + 1_000);
    mesh.pass(4_000);
    post(
        mesh.seats(0, 5),
        PREFIXES.stream()
            .map(it -> new Entry(Kind.ATTACK, it, Category.SCAN, CONFIDENCE))
            .toList());
    mesh.pass(8_000);
    for (int n = 0; n < PREFIXES.size(); n++) {
      Prefix prefix = PREFIXES.get(n);
      mesh.after(100L * n, () -> post(mesh.seats(10, 15), Kind.CLEAR, prefix, CONFIDENCE));
    }
    mesh.pass(6_500);

    mesh.publishRosterAt(mesh.seat(1));

    var splitMillis = new long[PREFIXES.size()];
    for (long millis = 0; millis < 3 * PROMISED_MILLIS; millis += 250) {
      mesh.pass(250);
      Arrays.setAll(
          splitMillis,
          n ->
              splitMillis[n] + (blocking(founders, PREFIXES.get(n)).size() % SEATS == 0 ? 0 : 250));
    }
    return Arrays.stream(splitMillis).max().orElseThrow();
  }
}
