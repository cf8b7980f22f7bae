package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import repmesh.core.MeshCore;
import repmesh.core.host.Timing;
import repmesh.core.status.Condition;
import repmesh.core.testing.TestMesh;
import repmesh.core.wire.MessageType;

class PartialEvidenceTest {
  @Test
  void aFreshNodeWhoseSweepsHaveStalledSaysThatItMayLackVerdicts() {
    TestMesh mesh = TestMesh.ready(7, 1);
    MeshCore stalled = mesh.node(0).core();
    assertThat(stalled.isPartial()).isFalse();

    mesh.filter((_, to, frame) -> to != 0 || MessageType.of(frame) != MessageType.OFFER);
    mesh.run(Timing.PROMISE_MILLIS);
    assertThat(stalled.condition()).isEqualTo(Condition.FRESH);
    assertThat(stalled.hasWholeEvidence()).isTrue();
    assertThat(stalled.isPartial()).isTrue();
    assertThat(stalled.unreadyReason()).isNotNull();

    mesh.filter((_, _, _) -> true);
    mesh.await(Timing.PROMISE_MILLIS, () -> !stalled.isPartial());
  }
}
