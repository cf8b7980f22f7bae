package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.testing.Attacks;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.testing.KnownBug;

/**
 * Seven nodes with as little time to spare as 1,000 real ones had (journal/slow-refill.md). The
 * check of a signature stands for all that a page costs. The cases that pass are the controls.
 */
class BusyNodesTest {
  private static final Entry VERDICT =
      new Entry(Kind.ATTACK, Prefix.parse("203.0.113.7/32"), Category.SCAN, 10);
  private static final int POSTS_PER_SECOND = 5;

  /** After a restart of all, a real node took so many times the live rate. */
  private static final double REFILL_SPEED = 2.4;

  private final TestMesh mesh = TestMesh.ready(7, 1);

  @ParameterizedTest
  @ValueSource(ints = {5, 60})
  @KnownBug(value = "slow-refill", cases = "60")
  void aRestartOfAllEndsInTwentySecondsHoweverLongTheLoadHasRun(int pastSeconds) {
    double usual = checksPerSecondOver(pastSeconds);
    mesh.nodes().forEach(TestNode::kill);
    mesh.run(5_000);

    mesh.nodes().forEach(node -> node.checkEachSecond(REFILL_SPEED * usual));
    mesh.nodes().forEach(TestNode::start);
    load(20);

    assertThat(mesh.nodes()).allMatch(Attacks::isFresh, "fresh");
  }

  /** The others certify, so it needs only their newest heartbeats and what those name. */
  @ParameterizedTest
  @ValueSource(ints = {150, 67})
  @KnownBug(value = "stale-at-size", cases = "67")
  void aNodeThatIsSlowForHalfAMinuteStaysFresh(int percentOfTheLoad) {
    TestNode slow = mesh.node(0);
    slow.checkEachSecond(checksPerSecondOver(5) * percentOfTheLoad / 100);

    for (int second = 1; second <= 30; second++) {
      load(1);
      assertThat(Attacks.isFresh(slow)).as("fresh after %d s", second).isTrue();
    }
  }

  private double checksPerSecondOver(int seconds) {
    long before = mesh.node(0).signaturesChecked();
    load(seconds);
    return (double) (mesh.node(0).signaturesChecked() - before) / seconds;
  }

  private void load(int seconds) {
    for (int i = 0; i < seconds * POSTS_PER_SECOND; i++) {
      mesh.running().forEach(node -> node.post(null, VERDICT));
      mesh.run(1_000 / POSTS_PER_SECOND);
    }
  }
}
