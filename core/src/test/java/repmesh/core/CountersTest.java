package repmesh.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.testing.TestMesh;
import repmesh.core.wire.MessageType;

/** The console, the dashboard and the alerts read these names. */
class CountersTest {
  @Test
  void entriesAreCountedWhereTheyAreLoggedAndWhereTheyAreHeard() {
    TestMesh mesh = TestMesh.ready(4, 1);

    mesh.node(0).post(null, verdict(1), verdict(2));
    mesh.run(Timing.SPREAD_MILLIS);

    assertThat(mesh.node(0).core().status().counts())
        .containsEntry("pages_sealed", 1L)
        .containsEntry("entries_sealed", 2L);
    assertThat(mesh.nodes())
        .allSatisfy(
            node -> assertThat(node.core().status().counts()).containsEntry("news_items", 2L));
  }

  @Test
  void aMalformedMessageCountsAsAForgery() {
    MeshCore core = TestMesh.ready(4, 1).node(0).core();

    core.receive(1, new byte[] {(byte) MessageType.STORE.tag()});

    assertThat(core.status().counts()).containsEntry("forgeries", 1L);
  }

  private static Entry verdict(int number) {
    return new Entry(Kind.ATTACK, Prefix.v4(0x2d000000 + number, 32), Category.SCAN, 10);
  }
}
