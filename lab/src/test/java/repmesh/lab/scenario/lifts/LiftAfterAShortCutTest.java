package repmesh.lab.scenario.lifts;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.PROMISED_MILLIS;
import static repmesh.lab.scenario.ScriptedMesh.post;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;

/** Three of seven seats are cut off for some seconds. A second later, two others clear a block. */
class LiftAfterAShortCutTest {
  private static final Prefix ATTACKER = Prefix.parse("192.0.2.0/24");

  /** It turns on when the probes fall, so several cuts are tried, each also without the clears. */
  @Test
  void clearsFromAfterTheCutMakeNoConnectedNodeStale() {
    IntStream cuts = IntStream.iterate(6_000, millis -> millis <= 7_800, millis -> millis + 300);

    assertThat(cuts.filter(millis -> isOneStale(millis, true) && !isOneStale(millis, false)))
        .as("the cuts, in ms, after which the clears made a node stale")
        .isEmpty();
  }

  private static boolean isOneStale(int cutMillis, boolean clears) {
    ScriptedMesh mesh = ScriptedMesh.started(7);
    List<SimulatedMachine> most = mesh.seats(0, 4);
    post(most, Kind.ATTACK, ATTACKER, 100);
    mesh.pass(20_000);
    Runnable heal = mesh.cut(mesh.seats(4, 7));
    mesh.pass(cutMillis);
    heal.run();
    mesh.pass(1_000);

    if (clears) {
      post(mesh.seats(0, 2), Kind.CLEAR, ATTACKER, 100);
    }
    return mesh.await(() -> !most.stream().allMatch(SimulatedMachine::saysFresh), PROMISED_MILLIS);
  }
}
