package repmesh.core.sync;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import repmesh.core.host.Timing;
import repmesh.core.status.Condition;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;

class FreshnessTest {
  private final TestMesh mesh = TestMesh.ready(5, 1);
  private final TestNode node = mesh.node(0);

  @Test
  void theFirstAnswerAfterAPauseIsStaleAndAskingChangesNothing() {
    node.pause(Timing.PROMISE_MILLIS + 1);
    mesh.run(Timing.PROMISE_MILLIS);

    assertThat(node.core().condition()).isEqualTo(Condition.STALE);
    assertThat(node.core().hasWholeEvidence()).isFalse();
    assertThat(node.core().isPartial()).isTrue();
    assertThat(node.conditions()).containsExactly(Condition.FRESH);
  }

  @Test
  void theListenerHearsOfEverySpellThatAnAnswerCouldHaveShown() {
    node.pause(Timing.PROMISE_MILLIS);
    mesh.run(2 * Timing.PROMISE_MILLIS);

    assertThat(node.conditions())
        .containsExactly(Condition.FRESH, Condition.STALE, Condition.FRESH);
  }

  @Test
  void aShortPauseShowsNowhere() {
    node.pause(Timing.SPREAD_MILLIS);
    mesh.run(2 * Timing.PROMISE_MILLIS);

    assertThat(node.conditions()).containsExactly(Condition.FRESH);
  }
}
