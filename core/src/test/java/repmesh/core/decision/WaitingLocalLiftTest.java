package repmesh.core.decision;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.testing.Attacks;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;

/** With two of nine seats away, the clears of three cannot be certified. */
class WaitingLocalLiftTest {
  private static final Prefix TARGET = Prefix.parse("198.51.100.0/24");

  @Test
  void aLocalBlockIsInDoubtUntilItsLiftComes() {
    TestMesh mesh = TestMesh.ready(9, 1);
    TestNode node = mesh.node(0);
    node.post(null, new Entry(Kind.ATTACK, TARGET, Category.SCAN, 100));
    mesh.run(2_000);
    mesh.nodes().subList(7, 9).forEach(TestNode::kill);
    mesh.run(15_000);
    assertThat(node.core().decisions().isInDoubt(TARGET)).isFalse();

    for (int seat = 1; seat < 4; seat++) {
      mesh.node(seat).post(null, new Entry(Kind.CLEAR, TARGET, Category.SCAN, 90));
    }
    mesh.run(10_000);
    assertThat(Attacks.isFresh(node)).isTrue();
    assertThat(node.stateOf(TARGET)).isEqualTo(State.LOCAL);
    assertThat(node.core().decisions().isInDoubt(TARGET)).isTrue();

    mesh.nodes().subList(7, 9).forEach(TestNode::start);
    mesh.await(30_000, () -> node.stateOf(TARGET) != State.LOCAL);
    assertThat(node.core().decisions().isInDoubt(TARGET)).isFalse();
  }
}
