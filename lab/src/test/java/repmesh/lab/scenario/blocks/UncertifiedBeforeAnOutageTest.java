package repmesh.lab.scenario.blocks;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.PROMISED_MILLIS;
import static repmesh.lab.scenario.ScriptedMesh.blocking;
import static repmesh.lab.scenario.ScriptedMesh.freshWithout;
import static repmesh.lab.scenario.ScriptedMesh.listing;
import static repmesh.lab.scenario.ScriptedMesh.post;

import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.scenario.Colluders;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.scenario.Tampering;
import repmesh.lab.sim.world.SimulatedMachine;

/** Quorums that had no certificate when all stopped, and whose verdicts have expired since. */
class UncertifiedBeforeAnOutageTest {
  private static final Prefix PREFIX = Prefix.parse("192.0.2.0/24");
  private static final long OUTAGE_MILLIS = 720_000;

  private final ScriptedMesh mesh = ScriptedMesh.started(16);

  @Test
  void nobodyIsFreshBeforeItHasTheBlock() {
    stopCertifying();
    giveToMost(mesh.seats(3, 7), Kind.ATTACK);

    restartAllAfter(OUTAGE_MILLIS, mesh.seats(0, 16));

    for (long millis = 0; millis < PROMISED_MILLIS; millis += 10) {
      mesh.pass(10);
      assertThat(freshWithout(mesh.seats(3, 16), PREFIX)).isEmpty();
    }
    assertThat(mesh.seats(3, 16)).allMatch(ScriptedMesh::isFresh);
  }

  /** The outage is short, but the first verdict of the quorum was about to expire as it began. */
  @Test
  void aQuorumWhoseOldestVerdictExpiresInAShortOutageBlocks() {
    giveToMost(mesh.seats(3, 4), Kind.ATTACK);
    mesh.members().forEach(SimulatedMachine::kill);
    mesh.pass(500_000);
    mesh.start(mesh.seats(0, 16));
    mesh.pass(30_000);
    stopCertifying();
    giveToMost(mesh.seats(4, 7), Kind.ATTACK);

    restartAllAfter(90_000, mesh.seats(0, 16));
    mesh.pass(PROMISED_MILLIS);

    assertThat(blocking(mesh.seats(3, 16), PREFIX)).hasSize(13);
  }

  @Test
  void clearsWhoseReportersAreDeadWaitForMoreAndKeepNobodyStale() {
    giveToMost(mesh.seats(9, 13), Kind.ATTACK);
    stopCertifying();
    giveToMost(mesh.seats(3, 7), Kind.CLEAR);
    Colluders.of(mesh, mesh.seats(0, 3)).hide((_, log, _) -> log >= 3);

    restartAllAfter(OUTAGE_MILLIS, mesh.seats(7, 16));
    mesh.start(mesh.seats(0, 3));
    mesh.pass(PROMISED_MILLIS);

    assertTheLiftWaitsAtFreshNodesUntil(7, mesh.seats(7, 16));
  }

  @Test
  void toppedUpClearsLiftNothingThatWasAccusedAfterThem() {
    giveToMost(mesh.seats(9, 13), Kind.ATTACK);
    stopCertifying();
    giveToMost(mesh.seats(3, 4), Kind.CLEAR);
    giveToMost(mesh.seats(4, 8), Kind.ATTACK);
    mesh.seats(0, 3).forEach(Tampering::behave);
    mesh.seats(3, 8).forEach(SimulatedMachine::kill);
    post(mesh.seats(0, 3), Kind.CLEAR, PREFIX, 100);
    mesh.pass(2_000);

    restartAllAfter(OUTAGE_MILLIS, mesh.seats(0, 16));

    for (long millis = 0; millis < 2 * PROMISED_MILLIS; millis += 50) {
      mesh.pass(50);
      assertThat(freshWithout(mesh.seats(3, 16), PREFIX)).isEmpty();
    }
    assertThat(mesh.seats(3, 16)).allMatch(ScriptedMesh::isFresh);
  }

  /** Three of 16 are no quorum, though three of the 12 that are left would be. */
  @Test
  void oldVerdictsGainNothingFromARosterThatHasShrunk() {
    stopCertifying();
    giveToMost(mesh.seats(3, 6), Kind.ATTACK);
    mesh.members().forEach(SimulatedMachine::kill);
    mesh.pass(OUTAGE_MILLIS);
    mesh.seats(12, 16).forEach(it -> mesh.world().retire(it));
    mesh.seats(0, 3).forEach(Tampering::behave);

    mesh.seats(0, 12).forEach(SimulatedMachine::start);
    mesh.publishRosterAt(mesh.seat(3));
    mesh.pass(2 * PROMISED_MILLIS);

    assertThat(mesh.seats(0, 12)).allMatch(ScriptedMesh::isFresh);
    assertThat(listing(mesh.seats(0, 12), PREFIX)).isEmpty();
  }

  /** Four of 15 at 0.8 are a quorum, and of 16 they would not be. */
  @Test
  void verdictsFromAfterARetirementCountByTheSmallerRoster() {
    stopCertifying();
    mesh.world().retire(mesh.seat(15));
    mesh.publishRosterAt(mesh.seat(3));
    mesh.pass(PROMISED_MILLIS);
    post(mesh.seats(3, 7), Kind.ATTACK, PREFIX, 80);
    mesh.pass(5_000);

    restartAllAfter(OUTAGE_MILLIS, mesh.seats(0, 10));
    mesh.seats(0, 3).forEach(Tampering::behave);
    mesh.pass(2 * PROMISED_MILLIS);

    assertThat(blocking(mesh.seats(3, 10), PREFIX)).hasSize(7);
  }

  @Test
  void inAMeshOfFiveTheBlockComesThoughItsOnlyHolderHasLostCredit() {
    ScriptedMesh five = ScriptedMesh.started(5);
    five.catchLying(five.seats(4, 5), five.seats(0, 4));
    five.seats(0, 2).forEach(SimulatedMachine::kill);
    post(five.seats(2, 4), Kind.ATTACK, PREFIX, 100);
    five.pass(OUTAGE_MILLIS);

    five.seats(2, 4).forEach(SimulatedMachine::kill);
    five.seats(0, 2).forEach(SimulatedMachine::start);
    five.pass(PROMISED_MILLIS);

    assertThat(blocking(five.seats(0, 2), PREFIX)).hasSize(2);
  }

  /** Nine seats store the verdicts, liars included. Without their votes nothing is certified. */
  private void stopCertifying() {
    mesh.seats(9, 16).forEach(SimulatedMachine::kill);
    mesh.seats(0, 3).forEach(Tampering::abstain);
    mesh.pass(40_000);
  }

  private void giveToMost(List<SimulatedMachine> reporters, Kind kind) {
    mesh.giveToMost(reporters, kind, PREFIX, 5_000);
  }

  private void restartAllAfter(long millis, List<SimulatedMachine> returning) {
    mesh.members().stream().filter(SimulatedMachine::isUp).forEach(SimulatedMachine::kill);
    mesh.pass(millis);
    returning.forEach(SimulatedMachine::start);
  }

  /** So many clears need no liar. */
  private void assertTheLiftWaitsAtFreshNodesUntil(int clears, List<SimulatedMachine> nodes) {
    assertThat(blocking(nodes, PREFIX)).isEqualTo(nodes).allMatch(ScriptedMesh::isFresh);

    post(nodes.subList(0, clears), Kind.CLEAR, PREFIX, 100);
    mesh.pass(PROMISED_MILLIS);

    assertThat(freshWithout(nodes, PREFIX)).isEqualTo(nodes);
  }
}
