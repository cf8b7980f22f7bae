package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.certification.Story.TARGET;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Kind;
import repmesh.core.roster.Rules;
import repmesh.core.testing.TestNode;

class LiftsTest {
  @Test
  void aMinorityOfClearsNeverLiftsABlockAndAQuorumDoes() {
    var story = new Story(16, 1);
    story.block(0, 4);
    story.say(Kind.CLEAR, TARGET, 4, 7);
    story.always(8_000, Story::blocks);

    story.say(Kind.CLEAR, TARGET, 7, 8);

    assertThat(story.await(node -> node.stateOf(TARGET) == State.WATCH)).isLessThan(3_000);
  }

  @Test
  void aMinorityThatKeepsAccusingCannotHoldUpALift() {
    var story = new Story(16, 9);
    story.block(0, 4);
    story.say(Kind.CLEAR, TARGET, 4, 8);

    for (int step = 0; step < 60; step++) {
      story.mesh.node(step % 3).post(null, Story.verdict(Kind.ATTACK, TARGET));
      story.mesh.run(50);
    }

    story.always(1_000, node -> !Story.lists(node));
  }

  @Test
  void theNewerQuorumWins() {
    var story = new Story(7, 2);
    story.say(Kind.CLEAR, TARGET, 0, 2);
    story.block(2, 4);
    story.always(5_000, Story::blocks);
    story.say(Kind.CLEAR, TARGET, 0, 2);
    story.await(node -> !Story.lists(node));

    story.say(Kind.ATTACK, TARGET, 2, 3);
    story.always(3_000, node -> !Story.lists(node));
    story.say(Kind.ATTACK, TARGET, 3, 4);
    story.await(Story::blocks);

    story.always(5_000, Story::blocks);
  }

  @Test
  void moreClearsOfALiftedBlockHoldNoWatermarkBack() {
    var story = new Story(16, 8);
    story.block(0, 4);
    story.say(Kind.CLEAR, TARGET, 0, 16);
    story.await(node -> !Story.lists(node));
    story.mesh.run(2_000);

    for (int step = 0; step < 100; step++) {
      story.mesh.node(step % 16).post(null, Story.verdict(Kind.CLEAR, TARGET));
      story.always(100, node -> node.core().status().sync().lagMillis() < 2_500);
    }
  }

  /** D9-late, H10, J3. */
  @Test
  void aLiftThatWaitsMakesNobodyStaleAndMoreClearsEndTheWait() {
    var story = new Story(11, 3);
    story.block(0, 3);
    IntStream.range(7, 11).forEach(seat -> story.mesh.node(seat).kill());
    story.say(Kind.CLEAR, TARGET, 0, 3);

    story.always(30_000, node -> Story.isFresh(node) && Story.blocks(node));
    assertThat(story.honest()).noneMatch(Story::isSure);

    story.say(Kind.CLEAR, TARGET, 3, 5);
    story.await(node -> Story.isSure(node) && !Story.lists(node));
  }

  /** D9-large, D9-quick, J4-island, J5-unheard. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2_000, 15_000})
  void liarsCannotTopUpOldClearsWhileACutHidesARenewal(int topUpMillis) {
    var story = new Story(16, 4);
    story.block(0, 4);
    story.say(Kind.CLEAR, TARGET, 4, 5);
    story.mesh.cut(seat -> seat < 4);
    story.say(Kind.ATTACK, TARGET, 0, 4);
    story.mesh.run(topUpMillis);

    story.say(Kind.CLEAR, TARGET, 13, 16);

    story.always(15_000, node -> Story.blocks(node) && (node.number() < 4 || Story.isFresh(node)));
    story.mesh.heal();
    story.always(10_000, Story::blocks);
  }

  /** V18. */
  @Test
  void nodesThatMissedALiftHaveItWhenFreshHoweverManyAreAway() {
    var story = new Story(11, 5);
    story.block(0, 3);
    story.mesh.run(1_000);
    IntStream.range(9, 11).forEach(seat -> story.mesh.node(seat).kill());
    story.say(Kind.CLEAR, TARGET, 0, 3);
    story.await(node -> !Story.lists(node));
    story.mesh.run(1_000);
    story.mesh.running().forEach(TestNode::cutPower);

    IntStream.range(4, 11).forEach(seat -> story.mesh.node(seat).start());

    story.always(15_000, node -> !(Story.isFresh(node) && Story.blocks(node)));
    story.await(Story::isFresh);
  }

  /** F1. */
  @Test
  void aLiftFollowsSoonAfterACutInWhichNoSideWasAMajority() {
    var story = new Story(16, 6);
    story.block(0, 4);
    story.mesh.cut(seat -> seat < 8);
    story.mesh.run(40_000);
    IntStream.range(13, 16).forEach(story::capture);
    story.mesh.heal();
    story.mesh.run(2_000);

    story.say(Kind.CLEAR, TARGET, 4, 8);

    story.await(node -> Story.isFresh(node) && !Story.lists(node));
  }

  /** V2-old-clear. */
  @Test
  void aClearThatWasOutOfReachForAWholeLifeNeverCounts() {
    var story = new Story(7, 7, new Rules(0.21, 20_000, 600_000));
    story.block(0, 2);
    story.mesh.cut(seat -> seat == 6);
    story.say(Kind.CLEAR, TARGET, 5, 7);
    story.mesh.run(40_000);

    story.mesh.heal();

    story.always(15_000, node -> Story.blocks(node) && (node.number() == 6 || Story.isFresh(node)));
    story.awaitReady();
  }
}
