package repmesh.lab.scenario.local;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.PROMISED_MILLIS;
import static repmesh.lab.scenario.ScriptedMesh.accuse;
import static repmesh.lab.scenario.ScriptedMesh.decide;
import static repmesh.lab.scenario.ScriptedMesh.isFresh;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;

/** A key may be replaced because it has leaked, so nothing in its log makes a local block. */
class OwnBlocksAfterNewKeyTest {
  /** A page each, and more than the tail holds. */
  private static final List<Prefix> ACCUSED =
      IntStream.range(0, 6).mapToObj(i -> Prefix.parse("198.18." + i + ".0/24")).toList();

  private final ScriptedMesh mesh = ScriptedMesh.started(7);
  private final SimulatedMachine old = mesh.seat(0);

  @BeforeEach
  void accuseAll() {
    for (Prefix prefix : ACCUSED) {
      accuse(List.of(old), prefix);
      mesh.pass(2_000);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itsOwnBlocksAreThoseThatItsSensorPostsAnew(boolean keepsFolders) {
    SimulatedMachine next = rotate(keepsFolders);
    assertThat(states(next)).containsOnly(State.NONE);

    ACCUSED.forEach(prefix -> accuse(List.of(next), prefix));
    mesh.pass(PROMISED_MILLIS);
    assertThat(states(next)).containsOnly(State.LOCAL);
  }

  private SimulatedMachine rotate(boolean keepsFolders) {
    SimulatedMachine next = mesh.world().rotateKey(old);
    mesh.publishRosterAt(mesh.seat(6));
    mesh.pass(2_000);
    old.kill();
    if (keepsFolders) {
      next.disk().takeFrom(old.disk());
      next.keyFolder().takeHistoryFrom(old.keyFolder());
    }
    next.start();
    assertThat(mesh.await(() -> next.isUp() && isFresh(next), 3 * PROMISED_MILLIS))
        .as("set-up")
        .isTrue();
    return next;
  }

  private static List<State> states(SimulatedMachine node) {
    return ACCUSED.stream().map(prefix -> decide(node, prefix).state()).toList();
  }
}
