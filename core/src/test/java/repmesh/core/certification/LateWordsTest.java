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
import repmesh.core.status.Condition;
import repmesh.core.testing.TestNode;
import repmesh.testing.KnownBug;

/** What a node says or reads reaches the tallies late. */
class LateWordsTest {
  /** The node is still fresh then. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1_000, 6_000})
  void aConfirmationThatIsPostedInACutIsNeverSigned(int afterMillis) {
    var story = new Story(7, 1);
    TestNode author = story.mesh.node(6);
    story.mesh.cut(seat -> seat == 6);
    story.mesh.run(afterMillis);
    Ring.require(Story.isFresh(author), "it is still fresh");

    List<Outcome> answer = author.post("key", Story.verdict(Kind.CONFIRM_ATTACK, TARGET));
    story.mesh.run(5_000);
    assertThat(answer).singleElement().isNotInstanceOf(Outcome.Acknowledged.class);
    story.mesh.run(35_000);
    assertThat(author.post("key", Story.verdict(Kind.CONFIRM_ATTACK, TARGET)))
        .containsExactly(new Outcome.NotFresh(false));
    story.mesh.cut(seat -> seat >= 5);
    story.mesh.run(10_000);
    story.mesh.heal();
    story.awaitReady();
    story.mesh.run(5_000);

    assertThat(story.mesh.nodes()).allMatch(node -> node.core().lastPage(6).number() == 0);
  }

  @Test
  void verdictsPassAConfirmationThatWaitsAndItsRetriesAreLoggedOnce() {
    var story = new Story(7, 1);
    TestNode author = story.mesh.node(6);
    story.mesh.filter((_, to, _) -> to != 6);
    List<Outcome> first = author.post("key", Story.verdict(Kind.CONFIRM_ATTACK, TARGET));
    author.post(null, Story.verdict(Kind.ATTACK, TARGET));
    story.mesh.run(5_000);
    assertThat(first).singleElement().isInstanceOf(Outcome.NotDurable.class);
    assertThat(author.post("key", Story.verdict(Kind.CONFIRM_BENIGN, TARGET)))
        .containsExactly(new Outcome.KeyReused());

    story.mesh.filter((_, _, _) -> true);
    List<Outcome> retry = author.post("key", Story.verdict(Kind.CONFIRM_ATTACK, TARGET));
    story.mesh.run(5_000);

    assertThat(retry).containsExactly(new Outcome.Acknowledged(2, 2, false));
    assertThat(story.mesh.node(0).core().lastPage(6).number()).isEqualTo(2);
  }

  @Test
  @KnownBug("stale-publishes")
  void norDoesOneLeaveThatWasPostedBeforeTheCutAndSignedAsItBegan() {
    Story story = confirmAsACutBegins();
    story.mesh.run(40_000);

    story.mesh.cut(seat -> seat >= 5);
    story.mesh.run(10_000);

    Ring.require(!Story.isFresh(story.mesh.node(6)), "it is still stale");
    assertThat(story.mesh.node(5).core().lastPage(6).number()).isZero();
  }

  @Test
  void aNodeSaysThatItIsStaleBeforeItRefusesAConfirmationForThat() {
    TestNode author = new Story(7, 1).mesh.node(6);
    author.stepClock(60_000);

    List<Outcome> answer = author.post(null, Story.verdict(Kind.CONFIRM_ATTACK, TARGET));

    assertThat(answer).containsExactly(new Outcome.NotFresh(false));
    assertThat(author.conditions()).endsWith(Condition.STALE);
  }

  @Test
  void butItSignsNoOther() {
    Story story = confirmAsACutBegins();
    story.mesh.run(40_000);

    List<Outcome> refused =
        story.mesh.node(6).post(null, Story.verdict(Kind.CONFIRM_BENIGN, TARGET));
    story.mesh.cut(seat -> seat >= 5);
    story.mesh.run(10_000);

    assertThat(refused).singleElement().isInstanceOf(Outcome.NotFresh.class);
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

  private static Story confirmAsACutBegins() {
    var story = new Story(7, 1);
    story.block(0, 2);
    story.mesh.filter((from, _, _) -> from != 6);
    story.say(Kind.CONFIRM_ATTACK, TARGET, 6, 7);
    story.mesh.run(Timing.SPREAD_MILLIS);
    story.mesh.filter((_, _, _) -> true);
    story.mesh.cut(seat -> seat == 6);
    Ring.require(story.mesh.node(6).core().lastPage(6).number() == 1, "it is signed");
    return story;
  }

  private static Story confirmAsACutBeginsAndReturnTo(int seats) {
    Story story = confirmAsACutBegins();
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
