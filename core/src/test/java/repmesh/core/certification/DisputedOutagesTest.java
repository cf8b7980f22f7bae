package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.certification.Story.TARGET;

import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Kind;
import repmesh.core.roster.Rules;
import repmesh.core.testing.TestNode;

/** All nodes have been down, and only their clocks tell for how long. */
class DisputedOutagesTest {
  private static final long MINUTE = 60_000;
  private static final long HOUR = 60 * MINUTE;
  private static final Rules FIVE_MINUTES = new Rules(0.21, MINUTE, 4 * MINUTE);

  private Story story = new Story(7, 1, FIVE_MINUTES);

  @Test
  void aSeatThatWasLongAwayCompletesABareMajorityAfterAShortOutage() {
    story.block(0, 2);
    story.mesh.node(0).kill();
    story.restartAll(HOUR);
    story.awaitReady();
    story.mesh.run(5_000);
    story.mesh.running().forEach(TestNode::kill);

    nodes(0, 4).forEach(TestNode::start);

    story.mesh.run(20_000);
    assertThat(story.honest()).allMatch(node -> node.core().silenceMillis(0) < 2_000);
  }

  @ParameterizedTest
  @CsvSource({"5, 1", "7, 2", "11, 3"})
  void aFewFastClocksAmongResetOnesEndNoBlock(int seats, int fast) {
    story = new Story(seats, 1);
    blockAndStopFor(0);
    nodes(0, fast).forEach(node -> node.stepClock(2 * HOUR));
    nodes(fast, seats).forEach(node -> node.stepClock(-HOUR));

    story.mesh.nodes().forEach(TestNode::start);

    story.always(3 * MINUTE, Story::blocksIfFresh);
    assertThat(story.honest()).allMatch(Story::isFresh).noneMatch(Story::isSure);
  }

  @ParameterizedTest
  @ValueSource(strings = {"nobody", "one by one", "wiped", "all"})
  void aBlockKeepsItsLengthAfterFourFastClocksOfSevenWhoeverRestarts(String who) {
    long endMillis = story.mesh.nowMillis() + FIVE_MINUTES.spanMillis();
    startOnFourFastClocks();

    switch (who) {
      case "one by one" -> story.mesh.nodes().forEach(node -> restart(node, () -> {}));
      case "wiped" -> restart(story.mesh.node(6), story.mesh.node(6).data()::wipe);
      case "all" -> story.restartAll(1_000);
      default -> {}
    }

    story.always(endMillis - story.mesh.nowMillis() - 1_000, Story::blocksIfFresh);
    story.mesh.run(MINUTE);
    assertThat(story.honest()).allMatch(Story::isFresh).noneMatch(Story::lists);
  }

  @Test
  void soDoesOneThatHadNoCertificateYet() {
    story.mesh.run(5_000);
    nodes(4, 7).forEach(TestNode::kill);
    story.say(Kind.ATTACK, TARGET, 0, 3);
    story.await(Story::awaitsCertificate);
    nodes(0, 4).forEach(TestNode::kill);

    startFourFastClocksAndThenTheRest();

    story.always(MINUTE, node -> Story.isFresh(node) && Story.blocks(node));
  }

  @Test
  void soDoesALocalBlockUnlessItWasCleared() {
    TestNode own = story.mesh.node(6);
    long endMillis = story.mesh.nowMillis() + MINUTE;
    story.say(Kind.ATTACK, Story.prefix(2), 6, 7);
    story.say(Kind.ATTACK, Story.prefix(1), 6, 7);
    story.say(Kind.CLEAR, Story.prefix(1), 0, 4);
    story.mesh.run(3_000);
    blockAndStopFor(0);

    startFourFastClocksAndThenTheRest();

    story.always(
        endMillis - story.mesh.nowMillis() - 1_000,
        _ ->
            own.stateOf(Story.prefix(2)) == State.LOCAL
                && own.core().decisions().isInDoubt(Story.prefix(2)));
    assertThat(own.stateOf(Story.prefix(1))).isEqualTo(State.NONE);
    story.mesh.run(MINUTE);
    assertThat(own.stateOf(Story.prefix(2))).isEqualTo(State.NONE);
  }

  @Test
  void aWatchThatTheSkippedTimeHasEndedIsInDoubtForALife() {
    story.say(Kind.ATTACK, Story.prefix(1), 6, 7);
    startOnFourFastClocks();
    Predicate<TestNode> doubts = node -> node.core().decisions().isInDoubt(Story.prefix(1));

    story.always(20_000, doubts.and(node -> node.core().decisions().mayLackSupport()));
    story.mesh.run(20_000);

    assertThat(story.honest())
        .noneMatch(doubts)
        .noneMatch(node -> node.core().decisions().mayLackSupport());
  }

  @Test
  void aSecondOutageRevivesNoBlockThatEndedBetweenTheTwo() {
    startOnFourFastClocks();
    story.say(Kind.ATTACK, Story.prefix(1), 0, 2);
    story.mesh.run(FIVE_MINUTES.spanMillis() + 5_000);
    story.mesh.nodes().forEach(TestNode::kill);
    story.mesh.run(2 * MINUTE);

    nodes(0, 4).forEach(TestNode::start);
    story.mesh.run(15_000);
    nodes(4, 7).forEach(TestNode::start);

    story.always(MINUTE, node -> node.stateOf(Story.prefix(1)) == State.NONE);
  }

  @Test
  void norDoesASecondLeapShortenOneThatLasts() {
    startOnFourFastClocks();
    long endMillis = story.mesh.nowMillis() + FIVE_MINUTES.spanMillis();

    startOnFourFastClocks();

    story.always(
        endMillis - story.mesh.nowMillis() - 1_000, it -> Story.isFresh(it) && Story.blocks(it));
  }

  @Test
  void seatsThatLoseBothFoldersAndStartBeforeTheLastCertificateAreNotFreshWithoutIt() {
    story.mesh.run(2 * MINUTE);
    blockAndStopFor(0);
    for (TestNode node : nodes(0, 6)) {
      node.data().wipe();
      node.besideKey().wipe();
      node.stepClock(-MINUTE);
    }

    story.mesh.nodes().forEach(TestNode::start);

    story.always(2 * MINUTE, Story::blocksIfFresh);
    assertThat(story.honest()).allMatch(Story::isFresh);
  }

  @Test
  void aLaterBlockIsInNoDoubt() {
    startOnFourFastClocks();

    story.block(2, 4);

    story.always(FIVE_MINUTES.spanMillis() - 5_000, it -> Story.isSure(it) && Story.blocks(it));
    story.await(node -> !Story.lists(node));
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 7})
  void aClockThatMayBeALiarsBringsNoEndedBlockBack(int running) {
    blockAndStopFor(10 * MINUTE);
    story.mesh.node(0).stepClock(-10 * MINUTE);

    nodes(0, running).forEach(TestNode::start);

    story.always(MINUTE, node -> node.number() == 0 || !Story.lists(node));
  }

  @Test
  void norDoAllClocksOnceTheyHaveBorneTheOutageOut() {
    blockAndStopFor(10 * MINUTE);
    nodes(0, 4).forEach(TestNode::start);
    story.mesh.run(15_000);
    nodes(4, 7).forEach(TestNode::start);
    story.awaitReady();

    story.mesh.nodes().forEach(node -> node.stepClock(-HOUR));

    story.always(MINUTE, node -> node.core().decisions().pooledBlock(TARGET) == null);
  }

  private void startOnFourFastClocks() {
    blockAndStopFor(0);
    startFourFastClocksAndThenTheRest();
  }

  private void startFourFastClocksAndThenTheRest() {
    nodes(0, 4).forEach(node -> node.stepClock(10 * MINUTE));
    nodes(0, 4).forEach(TestNode::start);
    story.mesh.run(15_000);
    nodes(4, 7).forEach(TestNode::start);
    story.always(20_000, Story::blocksIfFresh);
  }

  private void blockAndStopFor(long millis) {
    story.block(0, 3);
    story.mesh.nodes().forEach(TestNode::kill);
    story.mesh.run(millis);
  }

  private void restart(TestNode node, Runnable meanwhile) {
    node.kill();
    meanwhile.run();
    node.start();
    story.always(15_000, Story::blocksIfFresh);
  }

  private List<TestNode> nodes(int from, int to) {
    return story.mesh.nodes().subList(from, to);
  }
}
