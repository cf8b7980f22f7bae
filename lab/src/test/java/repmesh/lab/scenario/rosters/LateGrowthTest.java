package repmesh.lab.scenario.rosters;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.freshWithout;
import static repmesh.lab.scenario.ScriptedMesh.post;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.evidence.Stance;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.scenario.Colluders;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;

/** A mesh of 7 grows to 16, and its new seats start 12 s after they count. */
class LateGrowthTest {
  private static final Prefix ATTACKER = Prefix.parse("198.51.100.0/24");

  private final ScriptedMesh mesh = ScriptedMesh.started(7);

  @Test
  void threeFoundersWhoMakeUpABlockKeepNobodyStale() {
    growBesideThreeLiars(() -> {});

    assertThat(mesh.seats(4, 16)).allMatch(ScriptedMesh::isFresh);
  }

  @Test
  void norTheOtherFoundersIfOneHasRestarted() {
    growBesideThreeLiars(this::restartAFounder);

    assertThat(mesh.seats(4, 7)).allMatch(ScriptedMesh::isFresh);
  }

  @Test
  void norTheNewSeatsThen() {
    growBesideThreeLiars(this::restartAFounder);

    assertThat(mesh.seats(7, 16)).allMatch(ScriptedMesh::isFresh);
  }

  /** Three honest founders hold the block, and three liars hide it. */
  @Test
  void aFounderThatWasCutOffAsTheyJoinedIsNotFreshWithoutABlockOfThatTime() {
    List<SimulatedMachine> added = announceNineSeats();
    mesh.pass(5_000);
    Runnable heal = mesh.cut(mesh.seats(0, 1));
    post(mesh.seats(4, 6), Kind.ATTACK, ATTACKER, 90);
    mesh.pass(37_000);
    Colluders.of(mesh, mesh.seats(1, 4));
    added.forEach(SimulatedMachine::start);
    heal.run();

    for (int step = 0; step < 200; step++) {
      mesh.pass(200);
      if (ScriptedMesh.blocks(mesh.seat(4), ATTACKER)) {
        assertThat(freshWithout(mesh.seats(0, 1), ATTACKER)).isEmpty();
      }
    }
  }

  private void restartAFounder() {
    mesh.seat(0).kill();
    mesh.seat(0).start();
  }

  private List<SimulatedMachine> announceNineSeats() {
    List<SimulatedMachine> added =
        IntStream.range(0, 9).mapToObj(i -> mesh.world().addSeat(i % 4, 30_000)).toList();
    mesh.publishRosterAt(mesh.seat(4));
    return added;
  }

  private void growBesideThreeLiars(Runnable asTheyStart) {
    post(mesh.seats(4, 6), Kind.ATTACK, ATTACKER, 90);
    mesh.pass(40_000);
    List<SimulatedMachine> added = announceNineSeats();
    mesh.pass(42_000);
    added.forEach(SimulatedMachine::start);
    asTheyStart.run();
    Colluders.of(mesh, mesh.seats(1, 4))
        .hideRosters()
        .attest(Stance.ATTACK, Prefix.parse("203.0.113.0/24"), mesh.meshMillis());
    mesh.pass(60_000);
  }
}
