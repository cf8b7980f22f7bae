package repmesh.lab.scenario.lifts;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.PROMISED_MILLIS;
import static repmesh.lab.scenario.ScriptedMesh.blocking;
import static repmesh.lab.scenario.ScriptedMesh.listing;
import static repmesh.lab.scenario.ScriptedMesh.post;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;

/**
 * Of 66 seats, 13 can lie and a quorum takes 14. One honest seat has cleared a block, and 13 have
 * accused since. Then a seat and its witnesses fall silent, and 13 more seats clear.
 */
class IslandRenewalTest {
  private static final Prefix PREFIX = Prefix.parse("198.51.100.0/24");

  private final ScriptedMesh mesh = ScriptedMesh.started(66);
  private final SimulatedMachine author = mesh.seat(0);
  private final List<SimulatedMachine> island =
      Stream.concat(Stream.of(author), mesh.witnessesOf(author).stream()).distinct().toList();
  private final List<SimulatedMachine> rest =
      mesh.members().stream().filter(it -> !island.contains(it)).toList();

  @Test
  void liarsTopUpNoClearsThatAnIslandHasOutdone() {
    blockClearAndNearlyRenew();
    mesh.cut(island);
    post(List.of(author), Kind.ATTACK, PREFIX, 100);
    mesh.pass(PROMISED_MILLIS);
    assertThat(island.getLast().core().lastSeq(author.number())).as("set-up").isOne();

    post(rest.subList(15, 28), Kind.CLEAR, PREFIX, 100);
    mesh.pass(PROMISED_MILLIS);

    assertThat(blocking(rest, PREFIX).size()).isEqualTo(rest.size());
  }

  /** The rest get the same messages, but the island has not accused and nobody lies. */
  @Test
  void trueClearsWaitAfterTheSameCutUntilTheyNeedNoLiar() {
    blockClearAndNearlyRenew();
    mesh.cut(island);
    mesh.pass(PROMISED_MILLIS);

    post(rest.subList(15, 28), Kind.CLEAR, PREFIX, 100);
    mesh.pass(PROMISED_MILLIS);

    assertThat(blocking(rest, PREFIX)).isEqualTo(rest).allMatch(ScriptedMesh::isFresh);

    post(rest.subList(28, 41), Kind.CLEAR, PREFIX, 100);
    mesh.pass(PROMISED_MILLIS);
    assertThat(listing(rest, PREFIX)).isEmpty();
    assertThat(rest).allMatch(ScriptedMesh::isFresh);
  }

  private void blockClearAndNearlyRenew() {
    acknowledge(rest.subList(0, 14), Kind.ATTACK, 3_000);
    assertThat(blocking(rest, PREFIX)).as("set-up").hasSameSizeAs(rest);
    acknowledge(rest.subList(14, 15), Kind.CLEAR, 2_000);
    acknowledge(rest.subList(0, 13), Kind.ATTACK, 2_000);
  }

  private void acknowledge(List<SimulatedMachine> reporters, Kind kind, long millis) {
    List<Outcome> outcomes = post(reporters, kind, PREFIX, 100);
    mesh.pass(millis);
    assertThat(outcomes)
        .as("set-up")
        .hasSameSizeAs(reporters)
        .allMatch(Outcome.Acknowledged.class::isInstance);
  }
}
