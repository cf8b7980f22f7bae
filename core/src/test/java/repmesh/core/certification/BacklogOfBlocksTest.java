package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.certification.Story.TARGET;

import java.util.Arrays;
import java.util.EnumSet;
import org.junit.jupiter.api.Test;
import repmesh.core.MeshCore;
import repmesh.core.decision.ReviewQueue;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/** More blocks wait than one claim or one step takes. */
class BacklogOfBlocksTest {
  private static final int BLOCKS = 4 * Claim.MAX_FINDINGS;

  private final Story story = new Story(5, 1);

  @Test
  void aNewAttackIsCertifiedAheadOfThem() {
    var claims = EnumSet.of(MessageType.CLAIM, MessageType.CLAIMS);
    story.mesh.filter((_, _, frame) -> !claims.contains(MessageType.of(frame)));
    accuseAll();
    story.say(Kind.ATTACK, TARGET, 3, 5);
    story.await(Story::awaitsCertificate);

    story.mesh.filter((_, _, _) -> true);
    story.await(node -> node.core().decisions().blocks().size() == BLOCKS + 1);

    assertThat(story.honest())
        .allSatisfy(node -> assertThat(blocksBeforeTarget(node)).isLessThan(BLOCKS / 2));
  }

  @Test
  void aNodeThatComesBackIsFreshOnlyOnceItShowsThemAll() {
    assertThat(BLOCKS).isGreaterThan(8 * ReviewQueue.PER_STEP);
    TestNode away = story.mesh.node(4);
    away.kill();
    accuseAll();
    story.mesh.run(20_000);

    away.start();
    story.mesh.await(20_000, () -> Story.isFresh(away));

    assertThat(away.core().decisions().blocks()).hasSize(BLOCKS);
  }

  private void accuseAll() {
    Entry[] all = Story.verdicts(Kind.ATTACK, BLOCKS);
    for (int from = 0; from < BLOCKS; from += MeshCore.MAX_REQUEST) {
      Entry[] some = Arrays.copyOfRange(all, from, Math.min(BLOCKS, from + MeshCore.MAX_REQUEST));
      int first = from < BLOCKS / 2 ? 0 : 2;
      story.mesh.node(first).post(null, some);
      story.mesh.node(first + 1).post(null, some);
    }
    story.mesh.run(2_000);
  }

  private static long blocksBeforeTarget(TestNode node) {
    return node.changes().stream()
        .filter(change -> change.to() == State.BLOCK)
        .takeWhile(change -> !change.prefix().equals(TARGET))
        .count();
  }
}
