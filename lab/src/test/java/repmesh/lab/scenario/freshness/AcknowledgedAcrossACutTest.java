package repmesh.lab.scenario.freshness;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.PROMISED_MILLIS;
import static repmesh.lab.scenario.ScriptedMesh.blocking;
import static repmesh.lab.scenario.ScriptedMesh.freshWithout;
import static repmesh.lab.scenario.ScriptedMesh.post;

import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.lab.scenario.Colluders;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.testing.KnownBug;

/** A fresh node owes every quorum that was acknowledged 10 s before, on either side of a cut. */
class AcknowledgedAcrossACutTest {
  private static final Prefix PREFIX = Prefix.parse("192.0.2.0/24");

  private final ScriptedMesh mesh = ScriptedMesh.started(16);
  private final List<SimulatedMachine> east = mesh.seats(3, 9);
  private final List<SimulatedMachine> west = mesh.seats(9, 16);

  @Test
  @KnownBug("larger-side-fresh")
  void theLargerSideIsNotFreshWithoutABlockThatTheSmallerAcknowledged() {
    bridge();
    mesh.pass(2 * PROMISED_MILLIS);

    assertThat(freshWithoutTheBlockOf(east)).isEmpty();
  }

  @Test
  @KnownBug("split-quorum")
  void norWithoutOneWhoseAccusersAreOnBothSides() {
    bridge();
    mesh.pass(2 * PROMISED_MILLIS);

    assertThat(freshWithoutTheBlockOf(mesh.seats(7, 11))).isEmpty();
  }

  /** The cut ends before anyone has turned stale. */
  @Test
  void nobodyIsFreshWithoutALiftThatTookBothSidesOfACutOfEightSeconds() {
    post(east.subList(0, 4), Kind.ATTACK, PREFIX, 100);
    mesh.pass(PROMISED_MILLIS);
    mesh.seat(15).kill();
    Runnable heal = bridge();
    List<Outcome> cleared = post(mesh.seats(7, 11), Kind.CLEAR, PREFIX, 100);
    long cutMillis = mesh.meshMillis();
    mesh.await(() -> cleared.size() == 4, 4_000);
    long dueMillis = mesh.meshMillis() + PROMISED_MILLIS;
    assertThat(cleared).hasSize(4).allMatch(Outcome.Acknowledged.class::isInstance);
    mesh.pass(cutMillis + 8_000 - mesh.meshMillis());

    heal.run();
    mesh.pass(dueMillis - mesh.meshMillis());

    assertThat(blocking(mesh.seats(3, 15), PREFIX)).noneMatch(ScriptedMesh::isFresh);
  }

  /** Nothing is owed if fewer than a quorum are acknowledged. */
  private List<SimulatedMachine> freshWithoutTheBlockOf(List<SimulatedMachine> accusers) {
    List<Outcome> outcomes = post(accusers, Kind.ATTACK, PREFIX, 100);
    mesh.pass(PROMISED_MILLIS);
    long acknowledged = outcomes.stream().filter(Outcome.Acknowledged.class::isInstance).count();
    mesh.pass(PROMISED_MILLIS);
    return acknowledged < 4 ? List.of() : freshWithout(mesh.seats(3, 16), PREFIX);
  }

  /** Seats 0 to 2 are the liars, and the sides meet at seat 9. */
  private Runnable bridge() {
    Colluders.of(mesh, mesh.seats(0, 3))
        .hide((to, log, _) -> log >= 3 && (log < 9) != (to.number() < 9));
    return mesh.separate(east, west);
  }
}
