package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.testing.Attacks;
import repmesh.core.testing.Bursts;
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
  @ValueSource(ints = {5, 60, 600})
  @KnownBug(value = "slow-refill", cases = "600")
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

  @Test
  void aMeshThatStaysBehindStillSinksALiar() {
    double usual = checksPerSecondOver(5);
    mesh.nodes().forEach(node -> node.checkEachSecond(0.5 * usual));
    load(4);
    mesh.nodes().forEach(node -> node.checkEachSecond(0.35 * usual));
    load(3);
    mesh.node(6)
        .post(
            null,
            Bursts.prefixes(0, 100).stream()
                .map(it -> new Entry(Kind.ATTACK, it, Category.SCAN, 10))
                .toArray(Entry[]::new));
    load(1);
    for (int seat = 0; seat < 3; seat++) {
      mesh.node(seat)
          .post(
              null,
              Bursts.prefixes(0, 100).stream()
                  .map(it -> Entry.confirmation(it, false))
                  .toArray(Entry[]::new));
    }

    load(15);

    assertThat(mesh.nodes())
        .allMatch(node -> node.core().credibility().standings().get(6).credibility() < 0.1);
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
