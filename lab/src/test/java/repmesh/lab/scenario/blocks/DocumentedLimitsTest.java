package repmesh.lab.scenario.blocks;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.PROMISED_MILLIS;
import static repmesh.lab.scenario.ScriptedMesh.blocking;
import static repmesh.lab.scenario.ScriptedMesh.decide;
import static repmesh.lab.scenario.ScriptedMesh.listing;
import static repmesh.lab.scenario.ScriptedMesh.post;
import static repmesh.lab.scenario.StolenLog.show;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.core.roster.Rules;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.scenario.StolenLog;
import repmesh.lab.sim.world.SimulatedMachine;

/** Cases at the edge of what the promises can cover. */
class DocumentedLimitsTest {
  private static final Prefix PREFIX = Prefix.parse("198.51.100.0/24");

  /**
   * The deciding vote is a liar's, who asks nobody to store it. The other nodes die before they
   * hear it.
   */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anUncertifiedBlockOutlastsAPowerLossIfItsVotesAreOnADisk(boolean wasSynced) {
    ScriptedMesh mesh = ScriptedMesh.of(16);
    List<SimulatedMachine> honest = mesh.seats(0, 15);
    SimulatedMachine first = honest.getFirst();
    SimulatedMachine liar = mesh.seat(15);
    mesh.start(honest);
    post(mesh.seats(1, 4), Kind.ATTACK, PREFIX, 100);
    mesh.pass(3_000);
    mesh.seats(1, 15).forEach(SimulatedMachine::losePower);
    show(
        liar,
        List.of(first),
        StolenLog.atItsStart(mesh, liar).sign(new Entry(Kind.ATTACK, PREFIX, Category.SCAN, 100)));
    mesh.pass(2_000);
    assertThat(decide(first, PREFIX).state()).as("before the power loss").isEqualTo(State.LOCAL);

    first.losePower();
    if (!wasSynced) {
      first.disk().lose(liar.number(), 1);
    }
    mesh.start(honest);
    mesh.pass(20_000);

    assertThat(blocking(honest, PREFIX)).as("after it").isEqualTo(wasSynced ? honest : List.of());
    assertThat(honest).allMatch(ScriptedMesh::isFresh);
  }

  @Test
  void aMeshThatGrowsOverFivefoldAtOnceHasItsBlocksEverywhere() {
    ScriptedMesh mesh = ScriptedMesh.started(5);
    post(mesh.seats(0, 2), Kind.ATTACK, PREFIX, 90);
    mesh.pass(40_000);

    List<SimulatedMachine> added =
        IntStream.range(0, 21).mapToObj(i -> mesh.world().addSeat(i % 4, 0)).toList();
    mesh.publishRosterAt(mesh.seat(0));
    mesh.start(added);
    mesh.pass(PROMISED_MILLIS);

    assertThat(blocking(added, PREFIX)).hasSameSizeAs(added);
  }

  @Test
  void aMajorityThatComesBackFromACrashOfAllWritesAgain() {
    ScriptedMesh mesh = ScriptedMesh.started(7);
    mesh.seats(0, 7).forEach(SimulatedMachine::kill);
    mesh.start(mesh.seats(0, 5));
    mesh.pass(60_000);

    List<Outcome> outcomes = post(mesh.seats(0, 5), Kind.ATTACK, PREFIX, 100);
    mesh.pass(PROMISED_MILLIS);

    assertThat(outcomes).hasSize(5).allMatch(Outcome.Acknowledged.class::isInstance);
  }

  @Test
  void anAttackThatThreeSitesSeeIsWatchedEverywhereAndBlockedWhereItIsSeen() {
    ScriptedMesh mesh = ScriptedMesh.started(16);

    post(mesh.seats(0, 3), Kind.ATTACK, PREFIX, 100);
    mesh.pass(PROMISED_MILLIS);

    assertThat(mesh.seats(0, 3)).allMatch(it -> decide(it, PREFIX).state() == State.LOCAL);
    assertThat(mesh.seats(3, 16)).allMatch(it -> decide(it, PREFIX).state() == State.WATCH);
  }

  @Test
  void aSlowAttackThatThreeSitesSeeIsWatchedInALargeMesh() {
    ScriptedMesh mesh = large();
    mesh.start(mesh.seats(0, 26));
    mesh.pass(20_000);

    for (SimulatedMachine sensor : mesh.seats(0, 3)) {
      post(List.of(sensor), Kind.ATTACK, PREFIX, 100);
      mesh.pass(3_000);
    }
    mesh.pass(PROMISED_MILLIS);

    assertThat(decide(mesh.seat(25), PREFIX).state()).isEqualTo(State.WATCH);
  }

  /** The other 12 seats die during its stall. */
  @Test
  void aLiftWaitsAtABareMajorityAndComesWithinTenSecondsOfTheRest() {
    ScriptedMesh mesh = large();
    List<SimulatedMachine> left = mesh.seats(0, 14);
    mesh.start(mesh.seats(0, 26));
    mesh.pass(20_000);
    post(mesh.seats(0, 26), Kind.ATTACK, PREFIX, 70);
    mesh.pass(15_000);
    assertThat(blocking(left, PREFIX)).hasSameSizeAs(left);
    List<Outcome> outcomes = post(mesh.seats(0, 6), Kind.CLEAR, PREFIX, 100);
    mesh.await(() -> outcomes.size() == 6, 6_000);
    assertThat(outcomes).hasSize(6).allMatch(Outcome.Acknowledged.class::isInstance);

    left.forEach(SimulatedMachine::pause);
    mesh.seats(14, 26).forEach(SimulatedMachine::kill);
    mesh.pass(15_000);
    left.forEach(SimulatedMachine::resume);
    mesh.pass(PROMISED_MILLIS);

    assertThat(blocking(left, PREFIX)).isEqualTo(left).allMatch(ScriptedMesh::isStale);
    mesh.seats(14, 26).forEach(SimulatedMachine::start);
    mesh.pass(PROMISED_MILLIS);
    assertThat(listing(left, PREFIX)).isEmpty();
  }

  private static ScriptedMesh large() {
    return ScriptedMesh.of(26, 4, Rules.DEFAULT, ScriptedMesh.physics(60, 5, 5, 20), 1);
  }
}
