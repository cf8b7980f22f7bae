package repmesh.core.certification;

import static repmesh.core.certification.Story.TARGET;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Kind;
import repmesh.core.roster.Rules;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/**
 * Four of seven have an acknowledged quorum that is not certified, and all were then down for over
 * its life.
 */
class SlowRefillTest {
  private final Story story = new Story(7, 1);
  private final List<TestNode> holders = story.mesh.nodes().subList(0, 4);

  @BeforeEach
  void acknowledgeAndStop() {
    story.mesh.run(5_000);
    story.mesh.nodes().subList(5, 7).forEach(TestNode::kill);
    story.mesh.run(15_000);
    var claims = List.of(MessageType.CLAIM, MessageType.ASK_SIGNED_CLAIM);
    story.mesh.filter((_, _, frame) -> !claims.contains(MessageType.of(frame)));
    story.say(Kind.ATTACK, TARGET, 0, 2);
    story.await(Story::awaitsCertificate);
    for (int page = 0; page < 16; page++) {
      story.say(Kind.ATTACK, Story.prefix(page), page % 2, page % 2 + 1);
    }
    story.mesh.run(3_000);
    story.mesh.running().forEach(TestNode::kill);
    story.mesh.node(4).data().wipe();
    story.mesh.filter((_, _, _) -> true);
    story.mesh.run(900_000);
  }

  @Test
  void nobodyIsFreshWithoutItWhileItsHoldersCannotReadTheirDisks() {
    story.mesh.nodes().forEach(TestNode::start);
    holders.forEach(node -> node.data().makeUnreadable());
    story.always(90_000, Story::blocksIfFresh);

    holders.forEach(node -> node.data().makeReadable());

    assertItComes();
  }

  @Test
  void norWhileTheyAreTooBusyToAnswerForLongerThanEvidenceIsKept() {
    story.mesh.filter((_, _, frame) ->
        MessageType.of(frame) != MessageType.REFILL
            && MessageType.of(frame) != MessageType.PROOF
            && MessageType.of(frame) != MessageType.PULLED);
    story.mesh.nodes().forEach(TestNode::start);
    story.always(
        Rules.DEFAULT.lifeMillis(),
        node ->
            Story.blocksIfFresh(node) && (node.number() < 4 || !node.core().hasWholeEvidence()));
    story.always(120_000, Story::blocksIfFresh);

    story.mesh.filter((_, _, _) -> true);

    assertItComes();
  }

  private void assertItComes() {
    story.always(20_000, Story::blocksIfFresh);
    story.await(node -> Story.isFresh(node) && Story.blocks(node));
  }
}
