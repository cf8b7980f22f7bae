package repmesh.core.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;

class SlowStartTest {
  private static final int SEATS = 25;
  private static final long USUAL_MILLIS = Timing.pageMillis(SEATS);
  private static final Entry VERDICT =
      new Entry(Kind.ATTACK, Prefix.parse("203.0.113.7/32"), Category.SCAN, 10);

  private final TestMesh mesh = TestMesh.ready(SEATS, 1);
  private final TestNode node = mesh.node(0);

  @Test
  void afterARestartOfAllPagesAreThreeGapsApartUntilTheEvidenceIsWhole() {
    mesh.nodes().forEach(TestNode::kill);
    mesh.delay(200);
    mesh.nodes().forEach(TestNode::start);
    mesh.await(20_000, () -> node.core().writeObstacle() == null);

    List<Long> starting = gapsOver(1_000);
    assertThat(node.core().hasWholeEvidence()).as("set-up").isFalse();
    mesh.await(20_000, () -> node.core().hasWholeEvidence());
    mesh.run(Timing.TICK_MILLIS);

    assertThat(starting).isNotEmpty().allMatch(it -> it >= 3 * USUAL_MILLIS);
    assertThat(gapsOver(1_000)).anyMatch(it -> it < 2 * USUAL_MILLIS);
  }

  private List<Long> gapsOver(long millis) {
    var gaps = new ArrayList<Long>();
    long lastPage = node.core().lastPage(0).number();
    long lastMillis = Timing.NEVER;
    for (long left = millis; left > 0; left -= 10) {
      node.post(null, VERDICT);
      mesh.run(10);
      if (node.core().lastPage(0).number() > lastPage) {
        lastPage = node.core().lastPage(0).number();
        if (lastMillis != Timing.NEVER) {
          gaps.add(mesh.nowMillis() - lastMillis);
        }
        lastMillis = mesh.nowMillis();
      }
    }
    return gaps;
  }
}
