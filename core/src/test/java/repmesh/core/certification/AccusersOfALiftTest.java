package repmesh.core.certification;

import static repmesh.core.certification.Story.TARGET;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.entry.Kind;
import repmesh.core.roster.Rules;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/** Clears wait for seats that are down. Among 11, three seats make a quorum. */
class AccusersOfALiftTest {
  private static final Rules RULES = new Rules(0.21, 30_000, 3_600_000);

  private final Story story = new Story(11, 1, RULES);

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void accusationsThatAreLivesApartDoNotHoldTheBlock(int stayDown) {
    clearWhileThreeAreDown();
    for (int seat = 0; seat < 3; seat++) {
      story.say(Kind.ATTACK, TARGET, seat, seat + 1);
      story.always(RULES.lifeMillis() + 15_000, Story::blocks);
    }

    story.mesh.nodes().subList(8 + stayDown, 11).forEach(TestNode::start);
    story.awaitReady();

    story.await(node -> !Story.lists(node));
  }

  @Test
  void laterOnesDoWhileASeatThatIsDownCouldCompleteTheirQuorum() {
    clearWhileThreeAreDown();
    story.mesh.run(2 * RULES.lifeMillis());
    story.say(Kind.ATTACK, TARGET, 0, 2);

    story.mesh.nodes().subList(8, 10).forEach(TestNode::start);

    story.always(RULES.lifeMillis(), node -> node.number() >= 8 || Story.blocks(node));
    story.mesh.run(20_000);
    story.await(node -> !Story.lists(node));
  }

  /** The first clears may lift, but get no certificate before the attack that outdoes them. */
  @Test
  void newerClearsStayMarkedWhenAnAttackOutdoesOnlyTheOlder() {
    story.block(0, 3);
    story.mesh.filter((_, _, frame) -> MessageType.of(frame) != MessageType.CLAIM);
    story.say(Kind.CLEAR, TARGET, 3, 6);
    story.mesh.run(1_500);
    Liar late = story.capture(10);
    long attackMillis = story.mesh.nowMillis();
    story.mesh.filter((from, _, frame) -> from != 10 && MessageType.of(frame) != MessageType.CLAIM);
    story.mesh.nodes().subList(8, 10).forEach(TestNode::kill);
    story.say(Kind.ATTACK, TARGET, 0, 2);
    story.say(Kind.CLEAR, TARGET, 3, 6);
    story.mesh.run(6_000);

    late.show(_ -> true, attackMillis, Story.verdict(Kind.ATTACK, TARGET));
    story.mesh.run(500);

    story.always(3_000, node -> node.core().decisions().isInDoubt(TARGET));
  }

  private void clearWhileThreeAreDown() {
    story.block(0, 3);
    story.mesh.nodes().subList(8, 11).forEach(TestNode::kill);
    story.mesh.run(3_000);
    story.say(Kind.CLEAR, TARGET, 3, 6);
    story.mesh.run(5_000);
  }
}
