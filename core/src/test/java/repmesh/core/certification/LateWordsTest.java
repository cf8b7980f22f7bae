package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.certification.Story.TARGET;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.decision.state.State;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Kind;
import repmesh.core.replication.Outcome;
import repmesh.core.roster.Rules;
import repmesh.core.testing.TestNode;

/** What a node says or reads reaches the tallies late. */
class LateWordsTest {
  @Test
  void aStaleNodePassesOnTheConfirmationThatItSignedWhileFreshAndSignsNoOther() {
    var story = new Story(7, 1);
    story.block(0, 2);
    story.mesh.cut(seat -> seat == 6);
    story.say(Kind.CONFIRM_ATTACK, TARGET, 6, 7);
    story.mesh.run(40_000);
    List<Outcome> refused =
        story.mesh.node(6).post(null, Story.verdict(Kind.CONFIRM_BENIGN, TARGET));

    story.mesh.cut(seat -> seat >= 5);
    story.mesh.run(10_000);

    Ring.require(!Story.isFresh(story.mesh.node(6)), "it is still stale");
    assertThat(refused).singleElement().isInstanceOf(Outcome.NotFresh.class);
    assertThat(story.mesh.node(5).core().lastPage(6).number()).isOne();
    assertThat(story.mesh.node(6).core().lastPage(6).number()).isOne();
  }

  @Test
  void itsNodeStillCompletesAWideMajority() {
    Story story = confirmAsACutBeginsAndReturnTo(5);

    story.await(Story::isFresh);
  }

  @Test
  void andStillTakesVerdictsThere() {
    Story story = confirmAsACutBeginsAndReturnTo(5);
    story.mesh.run(Timing.PROMISE_MILLIS);

    List<Outcome> answer = story.mesh.node(6).post(null, Story.verdict(Kind.ATTACK, TARGET));
    story.mesh.run(5_000);

    assertThat(answer).singleElement().isInstanceOf(Outcome.Acknowledged.class);
  }

  private static Story confirmAsACutBeginsAndReturnTo(int seats) {
    var story = new Story(7, 1);
    story.block(0, 2);
    story.mesh.cut(seat -> seat == 6);
    story.say(Kind.CONFIRM_ATTACK, TARGET, 6, 7);
    story.mesh.nodes().subList(0, 7 - seats).forEach(TestNode::kill);
    story.mesh.run(40_000);
    story.mesh.heal();
    return story;
  }

  /** A page keeps its time, so the retry of clears that were signed changes nothing. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clearsThatExpiredUnacknowledgedLiftALaterBlockOnlyOnceTheyArePostedAgain(
      boolean wereSigned) {
    var story = new Story(7, 1, new Rules(0.21, 20_000, 600_000));
    List<TestNode> island = story.mesh.nodes().subList(5, 7);
    Consumer<String> clear =
        key -> island.forEach(it -> it.post(key, Story.verdict(Kind.CLEAR, TARGET)));
    story.mesh.cut(seat -> seat >= 5);
    if (wereSigned) {
      clear.accept("key");
    }
    story.mesh.run(30_000);
    story.say(Kind.ATTACK, TARGET, 0, 2);
    story.mesh.run(Timing.PROMISE_MILLIS);
    story.mesh.heal();
    story.always(20_000, Story::blocksIfFresh);

    if (wereSigned) {
      clear.accept("key");
      story.always(Timing.PROMISE_MILLIS, Story::blocks);
    }
    clear.accept("new key");

    story.await(node -> !Story.lists(node));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatRunsEverySevenSecondsBlocksAtItsSecondTurn(boolean ticksBeforeItReads) {
    var story = new Story(7, 1);
    TestNode starved = story.mesh.node(6);
    for (int turn = 0; turn < 12; turn++) {
      starved.pause(7_000);
      story.say(Kind.ATTACK, Story.prefix(turn), 0, 2);
      story.mesh.run(6_799);
      if (ticksBeforeItReads) {
        starved.core().poll();
      }
      story.mesh.run(2);
      if (turn > 0) {
        assertThat(starved.stateOf(Story.prefix(turn - 1)))
            .as("turn %d", turn)
            .isEqualTo(State.BLOCK);
      }
    }
  }
}
