package repmesh.lab.sim.check;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;

/** A thin link excuses a node from the deadlines only while it holds frames up for long. */
class ReachTest {
  private final ScriptedMesh mesh = ScriptedMesh.started(6);
  private final RosterHistory rosters = new RosterHistory(mesh.world());
  private final Reach reach =
      new Reach(mesh.world(), new CustodyCheck(mesh.world(), _ -> {}), rosters);
  private final SimulatedMachine thin = mesh.seat(0);

  @Test
  void aNodeWhoseThinLinkCarriesItsLoadIsConnected() {
    thin.setBytesPerSecond(4 * neededBytesPerSecond());
    pass(15_000);

    assertThat(reach.connectedMillis(thin)).isGreaterThan(BlockCheck.PROMISED_MILLIS);
  }

  @Test
  void oneWhoseLinkCannotIsNotUntilThatIsOver() {
    thin.setBytesPerSecond(neededBytesPerSecond() / 4);
    pass(5_000);
    assertThat(reach.connectedMillis(thin)).isZero();
    assertThat(reach.connectedMillis(mesh.seat(1))).isPositive();

    thin.setBytesPerSecond(0);
    pass(2_000);
    assertThat(reach.connectedMillis(thin)).isPositive();
  }

  private long neededBytesPerSecond() {
    return 1_000 * thin.receivedBytes() / mesh.world().nowMillis();
  }

  private void pass(int millis) {
    for (int left = millis; left > 0; left -= Referee.ROUND_MILLIS) {
      mesh.pass(Referee.ROUND_MILLIS);
      rosters.measure();
      reach.measure();
    }
  }
}
