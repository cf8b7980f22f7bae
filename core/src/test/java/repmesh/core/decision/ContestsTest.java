package repmesh.core.decision;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.decision.TestNode.PREFIX;
import static repmesh.core.decision.TestNode.START_MILLIS;
import static repmesh.core.log.Kind.ATTACK;
import static repmesh.core.log.Kind.CLEAR;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.ContestAnswer;
import repmesh.core.log.ContestAnswer.Scope;
import repmesh.core.log.News;
import repmesh.core.log.Notice;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Profile;
import repmesh.testing.KnownBug;

/** Clears against a block whose accusers may be quiet. Of 100 seats, 19 can be liars. */
class ContestsTest {
  private static final Rules RULES = Rules.DEFAULT.with(Profile.scaledDown(64, 1, 1));
  private static final int SEATS = 100;
  private static final int HONEST = 81;
  private static final int LATE = 40;

  private final TestMesh mesh =
      new TestMesh(RULES, SEATS, HONEST, 1, _ -> TestNode.fullWeights(SEATS));

  /** Its author would not know of it after a restart, and would be quiet again. */
  @ParameterizedTest
  @ValueSource(ints = {0, 150, 300, 450})
  void noAnswerOutlastsTheNewsThatAreReplayed(int afterSeconds) {
    TestNode node = TestNode.open(RULES, SEATS);
    node.pass(afterSeconds * 1_000L);
    answer(node, Scope.OWN_LOG, 1);

    long replayedUntilMillis = node.nowMillis + RULES.memoryMillis();

    var answer = new ContestAnswer(PREFIX, Scope.OWN_LOG);
    assertThat(node.engine.answers().holds(0, answer, replayedUntilMillis)).isFalse();
  }

  /** It has missed the contest. Liars alone must not get everything told, however they repeat. */
  @ParameterizedTest
  @CsvSource({"19, true", "20, false"})
  void aSeatIsNotQuietWhileHoldersMaySpeakForIt(int holders, boolean isQuiet) {
    TestNode node = mesh.nodes.getLast();
    answer(node, Scope.HELD_LOGS, holders);
    mesh.tell(ATTACK, 0, 21);
    mesh.pass(3_000);
    answer(node, Scope.HELD_LOGS, holders);

    assertThat(node.engine.quietUntilMillis(PREFIX) > node.nowMillis).isEqualTo(isQuiet);
  }

  /** One honest notice is all that the liars' lack, and then every node follows. */
  @Test
  void aNodeThatHeardTheClearsFirstBacksNoLiftBeforeTheAnswers() {
    oneNodeHearsTheClearsFirst();

    for (int liar = HONEST; liar < SEATS; liar++) {
      mesh.publish(liar, new Notice(PREFIX, false, START_MILLIS + 2_000));
    }
    mesh.pass(10_000);
    assertThat(mesh.blocking()).isGreaterThanOrEqualTo(HONEST - 1);

    mesh.nodes.forEach(node -> answer(node, Scope.HELD_LOGS, HONEST));
    mesh.pass(3_000);
    assertThat(mesh.blocking()).isZero();
  }

  @Test
  void andItBlocksUntilThenOrKnowsThatItIsBehind() {
    oneNodeHearsTheClearsFirst();

    mesh.pass(10_000);

    TestNode late = mesh.nodes.get(LATE);
    assertThat(late.heard() == State.BLOCK || late.engine.owedSinceMillis() < late.nowMillis)
        .isTrue();
  }

  @Test
  void ifTheBlockComesMuchLaterItKnowsThatItIsBehindUntilTheAnswers() {
    TestNode late = mesh.nodes.get(LATE);
    late.engine.setAnsweredUntil(new long[SEATS]);
    late.engine.setOwedFrom(START_MILLIS);
    late.pass(2_000);
    late.tell(CLEAR, HONEST - 2, SEATS);
    late.pass(6_000);
    assertThat(late.engine.owedSinceMillis()).isGreaterThan(late.nowMillis);

    late.tell(ATTACK, PREFIX, 0, 21, START_MILLIS);
    late.pass(10_000);
    assertThat(late.heard()).isNotEqualTo(State.BLOCK);
    assertThat(late.engine.owedSinceMillis()).isEqualTo(START_MILLIS);

    answer(late, Scope.HELD_LOGS, HONEST);
    late.pass(2_000);
    assertThat(late.engine.owedSinceMillis()).isGreaterThan(late.nowMillis);
  }

  /** The node has just come out of a cut, and has the news a moment later. */
  @Test
  void aWaitEndsWithTheLagThatStretchedIt() {
    TestNode node = TestNode.open(RULES, SEATS);
    node.tell(ATTACK, 0, 21);
    node.pass(1_000);
    node.delayMillis = 20_000;
    node.pass(100);
    node.tell(CLEAR, 21, 42);
    node.pass(4_000);
    assertThat(node.heard()).isEqualTo(State.BLOCK);

    node.delayMillis = 0;
    node.pass(1_200);

    assertThat(node.heard()).isNotEqualTo(State.BLOCK);
  }

  /** Seats 0 to 20 are dead. Two of their three witnesses lie, and the third lacks their pages. */
  @Test
  void witnessesThatLieDoNotOutvoteOneThatLacksThePages() {
    assertThat(stateWhereOneWitnessObjects(21, 97, 98, pagesOfTheDead(false)))
        .isEqualTo(State.BLOCK);
  }

  /** The same answers but for the seats' numbers, and no node knows which seats lie. */
  @Test
  void norDoesOneThatLiesOutvoteTwoThatHaveThem() {
    assertThat(stateWhereOneWitnessObjects(97, 21, 22, UnreadEntries.NONE))
        .isNotEqualTo(State.BLOCK);
  }

  @Test
  void norIfThosePagesLeftEntriesUntold() {
    assertThat(stateWhereOneWitnessObjects(97, 21, 22, pagesOfTheDead(true)))
        .isNotEqualTo(State.BLOCK);
  }

  /** The two have read them, but cannot hand them out. Nothing tells that from the first test. */
  @Test
  @KnownBug("H10")
  void norIfTheyCannotBeFetched() {
    assertThat(stateWhereOneWitnessObjects(97, 21, 22, pagesOfTheDead(false)))
        .isNotEqualTo(State.BLOCK);
  }

  private static UnreadEntries pagesOfTheDead(boolean canBeFetched) {
    return new UnreadEntries() {
      private final BitSet read = new BitSet();

      @Override
      public boolean mayAccuse(int log, Window window) {
        return log < 21 && !read.get(log);
      }

      @Override
      public void read(int log, Window window) {
        read.set(log, canBeFetched);
      }
    };
  }

  private static State stateWhereOneWitnessObjects(
      int objector, int second, int third, UnreadEntries unread) {
    TestNode node = TestNode.open(RULES, SEATS);
    node.tell(ATTACK, 0, 21);
    node.pass(1_000);
    node.engine.setAnsweredUntil(new long[SEATS]);
    node.engine.setWitnesses(_ -> IntList.of(objector, second, third));
    node.engine.setUnreadEntries(unread);

    node.tell(CLEAR, HONEST - 3, SEATS - 1);
    var own = new ContestAnswer(PREFIX, Scope.OWN_LOG);
    for (int seat = 21; seat < SEATS; seat++) {
      List<Integer> dead = IntStream.range(0, 21).boxed().toList();
      var answer =
          seat == objector
              ? new ContestAnswer(PREFIX, Scope.HELD_LOGS, List.of(), dead)
              : new ContestAnswer(PREFIX, Scope.HELD_LOGS, dead, List.of());
      node.engine.count(
          seat, node.nowMillis, News.NONE.answering(List.of(own, answer)), node.nowMillis);
    }
    node.pass(10_000);
    return node.heard();
  }

  /** No seat is dead. Seat 99 never answers, and two of its three witnesses leave it out. */
  @Test
  void liarsWhoAreMostWitnessesOfALiarsLogHoldUpNoLift() {
    TestNode node = TestNode.open(RULES, SEATS);
    node.tell(ATTACK, 0, 21);
    node.pass(1_000);
    node.engine.setAnsweredUntil(new long[SEATS]);
    node.engine.setWitnesses(_ -> IntList.of(21, 97, 98));

    node.tell(CLEAR, 21, 42);
    node.pass(1_000);
    node.tell(ATTACK, HONEST - 1, SEATS - 1);
    var own = new ContestAnswer(PREFIX, Scope.OWN_LOG);
    for (int seat = 0; seat < SEATS - 1; seat++) {
      List<Integer> named = seat < HONEST ? List.of(SEATS - 1) : List.of();
      var answer = new ContestAnswer(PREFIX, Scope.HELD_LOGS, named, List.of());
      node.engine.count(
          seat, node.nowMillis, News.NONE.answering(List.of(own, answer)), node.nowMillis);
    }
    node.pass(10_000);

    assertThat(node.heard()).isNotEqualTo(State.BLOCK);
  }

  /** Every seat would have to answer, for as many blocks as liars can clear. */
  @Test
  void aForkerCountsOnceTowardsAContest() {
    TestNode node = mesh.nodes.getLast();
    var contested = new ArrayList<Prefix>();
    node.engine.onContested(contested::add);
    mesh.tell(ATTACK, 0, 21);
    mesh.pass(3_000);

    node.tell(CLEAR, 50, 69);
    node.engine.forked(50, node.nowMillis);
    node.pass(1_000);
    assertThat(contested).isEmpty();
    assertThat(node.engine.quietUntilMillis(PREFIX)).isGreaterThan(node.nowMillis);

    node.tell(CLEAR, 69, 70);
    node.pass(1_000);
    assertThat(contested).contains(PREFIX);
  }

  /** Nobody has answered yet, so the accusers may have newer verdicts than the clears. */
  private void oneNodeHearsTheClearsFirst() {
    for (TestNode node : mesh.nodes) {
      node.engine.setAnsweredUntil(new long[SEATS]);
      node.engine.setOwedFrom(START_MILLIS);
    }
    mesh.unanswered = LATE;
    for (int seat = 0; seat < 21; seat++) {
      mesh.send(seat, TestNode.news(ATTACK, PREFIX, 100), node -> node != LATE);
    }
    mesh.pass(2_000);
    mesh.tell(CLEAR, HONEST - 2, SEATS);
    mesh.pass(500);
    mesh.nodes.get(LATE).tell(ATTACK, PREFIX, 0, 21, START_MILLIS);
    mesh.unanswered = -1;
  }

  private static void answer(TestNode node, Scope scope, int seats) {
    News news = News.NONE.answering(List.of(new ContestAnswer(PREFIX, scope)));
    for (int seat = 0; seat < seats; seat++) {
      node.engine.count(seat, node.nowMillis, news, node.nowMillis);
    }
  }
}
