package repmesh.core.decision;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.decision.state.State;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.testing.Bursts;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;

class LimitsInABurstTest {
  private static final Prefix WATCHED = Prefix.parse("198.51.100.0/24");

  /** The case that passes is the control. */
  @ParameterizedTest
  @ValueSource(ints = {1_000, 101_000})
  void weakVerdictsOnOtherPrefixesEndNoLimit(int others) {
    TestMesh mesh = TestMesh.ready(5, 1);
    TestNode victim = mesh.node(4);
    Bursts.post(mesh, Kind.ATTACK, 10, List.of(WATCHED), 0, 1, 2);
    Bursts.post(mesh, Kind.ATTACK, 30, List.of(WATCHED), 4);
    mesh.await(Timing.PROMISE_MILLIS, () -> victim.stateOf(WATCHED) == State.LIMIT);

    Bursts.post(mesh, Kind.ATTACK, 30, Bursts.prefixes(0, others), 4);
    mesh.run(Timing.PROMISE_MILLIS);

    assertThat(victim.stateOf(WATCHED)).isEqualTo(State.LIMIT);
  }

  @Test
  void aVerdictThatHadToMakeRoomLimitsOnceItsPrefixIsWatched() {
    TestMesh mesh = TestMesh.ready(5, 1);
    Bursts.post(mesh, Kind.ATTACK, 30, List.of(WATCHED), 4);
    Bursts.post(mesh, Kind.ATTACK, 30, Bursts.prefixes(0, 101_000), 4);
    mesh.run(1_000);

    Bursts.post(mesh, Kind.ATTACK, 10, List.of(WATCHED), 0, 1, 2);

    mesh.await(Timing.PROMISE_MILLIS, () -> mesh.node(4).stateOf(WATCHED) == State.LIMIT);
  }
}
