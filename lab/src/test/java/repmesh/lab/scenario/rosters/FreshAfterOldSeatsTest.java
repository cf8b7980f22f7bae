package repmesh.lab.scenario.rosters;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.PROMISED_MILLIS;
import static repmesh.lab.scenario.ScriptedMesh.blocking;
import static repmesh.lab.scenario.ScriptedMesh.blocks;
import static repmesh.lab.scenario.ScriptedMesh.isFresh;
import static repmesh.lab.scenario.ScriptedMesh.post;
import static repmesh.lab.scenario.rosters.OldRoster.growWithoutTheFirst;
import static repmesh.lab.scenario.rosters.OldRoster.vote;

import java.util.List;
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

/** A node learns late that the mesh has grown to 16 seats, of which three founders are captured. */
class FreshAfterOldSeatsTest {
  private static final Prefix PARTNER = Prefix.parse("203.0.113.0/24");
  private static final Prefix ATTACKER = Prefix.parse("192.0.2.0/24");
  private static final int STEP_MILLIS = 10;

  /** The roster in force is beside its key, so the liars are no quorum to it. */
  @Test
  void aRebuiltNodeDoesNotTurnFreshWithTheBlockOfItsOldRoster() {
    ScriptedMesh mesh = ScriptedMesh.started(7);
    grow(mesh, 7, 30_000);
    mesh.pass(60_000);
    SimulatedMachine victim = mesh.seat(0);
    victim.losePower();
    victim.disk().damage(1);
    victim.keyFolder().loseHistory();
    Runnable heal = mesh.separate(List.of(victim), mesh.seats(4, 16));
    victim.start();
    Colluders.of(mesh, mesh.seats(1, 4))
        .hideRosters()
        .attest(Stance.ATTACK, PARTNER, mesh.meshMillis());
    post(mesh.seats(1, 4), Kind.ATTACK, PARTNER, 100);
    mesh.pass(40_000);
    assertThat(blocks(victim, PARTNER)).isFalse();
    assertThat(isFresh(victim)).isFalse();

    heal.run();

    assertIsFreshOnlyWhenRight(mesh, PARTNER, false);
  }

  /** Six of ten are a wide majority, so it says fresh until it has the new roster. */
  @ParameterizedTest
  @CsvSource({"0", "590000"})
  void aNodeThatWasFreshByItsOldRosterCeasesToBe(long ageMillis) {
    ScriptedMesh mesh = ScriptedMesh.started(10);
    Runnable heal = growWithoutTheFirst(6, mesh);
    mesh.pass(5_000);
    vote(mesh, Kind.ATTACK, PARTNER, mesh.meshMillis() - ageMillis);
    mesh.pass(10_000);
    assertThat(blocks(mesh.seat(0), PARTNER)).isTrue();

    heal.run();

    assertIsFreshOnlyWhenRight(mesh, PARTNER, false);
  }

  @Test
  void norIsItFreshWithTheLiftOfItsOldRoster() {
    ScriptedMesh mesh = ScriptedMesh.started(10);
    post(mesh.seats(4, 10), Kind.ATTACK, ATTACKER, 100);
    mesh.pass(PROMISED_MILLIS);
    Runnable heal = growWithoutTheFirst(6, mesh);
    mesh.pass(5_000);
    vote(mesh, Kind.CLEAR, ATTACKER, mesh.meshMillis());
    mesh.pass(10_000);
    assertThat(blocks(mesh.seat(0), ATTACKER)).isTrue();

    heal.run();

    assertIsFreshOnlyWhenRight(mesh, ATTACKER, true);
  }

  /** They attest a block that is true, and deny it once the node is back. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void liarsCannotKeepItStaleOverABlockThatTheMeshHolds(boolean areSilent) {
    ScriptedMesh mesh = ScriptedMesh.started(10);
    Runnable heal = growWithoutTheFirst(6, mesh);
    mesh.pass(5_000);
    post(mesh.seats(6, 10), Kind.ATTACK, ATTACKER, 100);
    vote(mesh, Kind.ATTACK, ATTACKER, mesh.meshMillis());
    mesh.pass(10_000);
    assertThat(blocks(mesh.seat(0), ATTACKER)).isTrue();
    deny(mesh, areSilent);

    heal.run();

    assertIsFreshOnlyWhenRight(mesh, ATTACKER, true);
  }

  /** Blocks are made all through a change that every node knows of beforehand. */
  @Test
  void anOrdinaryGrowthMakesNoFounderStale() {
    ScriptedMesh mesh = ScriptedMesh.started(10);
    grow(mesh, 10, 30_000);
    deny(mesh, false);
    mesh.pass(28_000);

    for (int step = 0; step < 200; step++) {
      post(mesh.seats(4, 10), Kind.ATTACK, Prefix.parse("198.18." + step + ".0/24"), 100);
      mesh.pass(2 * STEP_MILLIS);
      assertThat(mesh.seats(4, 10)).allMatch(ScriptedMesh::isFresh);
    }

    assertThat(mesh.seat(4).core().directory().roster().seatCount()).isEqualTo(16);
  }

  /** From when it has the new roster. It must also be fresh again in the promised time. */
  private static void assertIsFreshOnlyWhenRight(
      ScriptedMesh mesh, Prefix prefix, boolean isBlocked) {
    SimulatedMachine victim = mesh.seat(0);
    for (int millis = 0; millis < PROMISED_MILLIS; millis += STEP_MILLIS) {
      mesh.pass(STEP_MILLIS);
      if (victim.core().directory().roster().seatCount() == 16 && isFresh(victim)) {
        assertThat(blocks(victim, prefix)).as("%d ms after the cut", millis).isEqualTo(isBlocked);
      }
    }
    assertThat(victim.core().directory().roster().seatCount()).isEqualTo(16);
    assertThat(isFresh(victim)).as("fresh in the end").isTrue();
    assertThat(blocking(mesh.seats(6, 16), prefix)).hasSize(isBlocked ? 10 : 0);
  }

  private static void deny(ScriptedMesh mesh, boolean areSilent) {
    if (areSilent) {
      mesh.seats(1, 4).forEach(Tampering::abstain);
    } else {
      Colluders.of(mesh, mesh.seats(1, 4));
    }
  }

  private static void grow(ScriptedMesh mesh, int founders, long inMillis) {
    List<Integer> sites = List.of(0, 1, 2, 3, 0, 1, 2, 3, 0).subList(0, 16 - founders);
    List<SimulatedMachine> added =
        mesh.world().addSeats(sites, mesh.world().nowMillis() + inMillis);
    mesh.publishRosterAt(mesh.seat(founders - 1));
    added.forEach(SimulatedMachine::start);
  }
}
