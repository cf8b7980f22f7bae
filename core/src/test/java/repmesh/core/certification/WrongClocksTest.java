package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.certification.Story.TARGET;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.decision.state.State;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.roster.Forced;
import repmesh.core.roster.Rules;
import repmesh.core.testing.Bursts;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;

/** Nodes start on wrong clocks. The cases that pass are the controls. */
class WrongClocksTest {
  private static final long HOUR = 3_600_000;

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void verdictsFromBeforeAndAfterARestartOfAllOnSlowClocksAddUp(int hoursBehind) {
    var story = new Story(5, 1);
    story.mesh.run(TestMesh.START_MILLIS + 116_000 - story.mesh.nowMillis());
    story.say(Kind.ATTACK, TARGET, 0, 1);
    story.mesh.nodes().forEach(node -> node.core().checkpoint());
    story.mesh.nodes().forEach(TestNode::kill);
    story.mesh.nodes().forEach(node -> node.stepClock(-hoursBehind * HOUR));
    story.mesh.nodes().forEach(TestNode::start);
    story.mesh.await(30_000, () -> story.mesh.node(1).core().unreadyReason() == null);

    Bursts.post(story.mesh, Kind.ATTACK, Entry.CERTAIN, List.of(TARGET), 1);
    story.mesh.run(Timing.PROMISE_MILLIS);

    assertThat(story.honest()).map(node -> node.stateOf(TARGET)).containsOnly(State.BLOCK);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 24})
  void oneSlowClockAmongTheFirstToStartBringsNoEndedBlockBack(int hoursBehind) {
    var story = new Story(5, 1);
    story.block(0, 2);
    story.mesh.nodes().forEach(TestNode::kill);
    story.mesh.run(2 * HOUR);

    story.mesh.node(2).stepClock(-hoursBehind * HOUR);
    story.mesh.nodes().subList(0, 3).forEach(TestNode::start);
    story.mesh.run(20_000);
    story.mesh.nodes().subList(3, 5).forEach(TestNode::start);
    story.mesh.node(2).stepClock(hoursBehind * HOUR);
    story.awaitReady();
    story.mesh.run(30_000);

    assertThat(story.honest()).map(node -> node.stateOf(TARGET)).containsOnly(State.NONE);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "24, false", "24, true"})
  void aStartInACutOnASlowClockRevivesNoClearedAccusation(int hoursBehind, boolean reboots) {
    var story = new Story(5, 1);
    TestNode accuser = story.mesh.node(0);
    story.say(Kind.ATTACK, TARGET, 0, 1);
    story.mesh.run(3_000);
    accuser.stop(reboots);
    story.say(Kind.CLEAR, TARGET, 1, 5);
    story.mesh.run(30_000);

    accuser.stepClock(-hoursBehind * HOUR);
    startBeforeItsNetwork(story.mesh, accuser);
    story.awaitReady();
    story.mesh.run(25_000);

    assertThat(accuser.stateOf(TARGET)).isEqualTo(State.NONE);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "2, false", "2, true"})
  void aNodeThatStartsOnAFastClockHasItsSavedBlocksOnceItKnowsTheTime(
      int hoursAhead, boolean reboots) {
    var story = new Story(7, 1);
    story.block(0, 2);
    story.mesh.run(3_000);
    story.restartAll(HOUR / 4);
    story.awaitReady();
    story.mesh.run(65_000);
    story.await(Story::blocks);
    story.mesh.nodes().subList(3, 7).forEach(node -> node.stop(reboots));

    TestNode fast = story.mesh.node(3);
    fast.stepClock(hoursAhead * HOUR);
    startBeforeItsNetwork(story.mesh, fast);
    story.mesh.await(
        20_000, () -> Math.abs(fast.core().meshMillis() - story.mesh.nowMillis()) < 1_000);
    story.mesh.run(30_000);

    assertThat(fast.stateOf(TARGET)).isEqualTo(State.BLOCK);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 24})
  void fourFastClocksOfSevenThatStartFirstEndNoBlock(int hoursAhead) {
    assertFourFastClocksEndNoBlock(new Story(7, 1), hoursAhead * HOUR);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 30})
  void norIfTheyAreOnlyMinutesFast(int minutes) {
    var story = new Story(7, 1, new Rules(0.21, 60_000, 120_000));
    assertFourFastClocksEndNoBlock(story, minutes * 60_000L);
  }

  private static void assertFourFastClocksEndNoBlock(Story story, long aheadMillis) {
    story.block(0, 2);
    story.mesh.nodes().forEach(TestNode::kill);

    for (TestNode node : story.mesh.nodes().subList(0, 4)) {
      node.stepClock(aheadMillis);
      node.start();
    }
    story.mesh.run(15_000);
    story.mesh.nodes().subList(4, 7).forEach(TestNode::start);
    story.mesh.run(30_000);

    assertThat(story.honest()).map(node -> node.stateOf(TARGET)).containsOnly(State.BLOCK);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50})
  void clocksThatStepWhileMostSeatsAreDownEndNoBlockEarly(int seconds) {
    var story = new Story(3, 1, new Rules(0.21, 20_000, 60_000));
    story.block(0, 2);
    List<TestNode> away = story.mesh.nodes().subList(1, 3);
    away.forEach(TestNode::kill);

    story.mesh.nodes().forEach(node -> node.stepClock(seconds * 1_000L));
    away.forEach(TestNode::start);
    story.mesh.run(50_000);

    assertThat(story.honest()).map(node -> node.stateOf(TARGET)).containsOnly(State.BLOCK);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noFreshNodeShowsABlockThatEndedWhileTheOnlyRunningNodeWasSuspended(boolean isReported) {
    var story = new Story(3, 1);
    story.block(0, 2);
    List<TestNode> away = story.mesh.nodes().subList(1, 3);
    away.forEach(TestNode::kill);

    story.mesh.node(0).suspend(2 * HOUR, isReported);
    story.mesh.run(2 * HOUR + 1_000);
    away.forEach(TestNode::start);
    story.mesh.run(30_000);

    assertThat(story.honest())
        .filteredOn(Story::isSure)
        .map(node -> node.stateOf(TARGET))
        .doesNotContain(State.BLOCK);
  }

  /** As a machine without a battery, which goes on from the time of its last stop. */
  @Test
  void norDoesAClockThatStoodStillInTheOutageBringABlockBack() {
    var story = new Story(5, 1);
    story.block(0, 2);
    story.mesh.nodes().forEach(TestNode::kill);
    story.mesh.run(2 * HOUR);

    story.mesh.node(2).stepClock(-2 * HOUR + 5_000);
    story.mesh.nodes().subList(0, 3).forEach(TestNode::start);
    story.always(30_000, node -> !Story.isFresh(node));
    assertThat(story.mesh.node(0).core().writeObstacle()).contains("check the clocks");
    story.mesh.node(3).start();
    story.await(Story::isFresh);

    assertThat(story.honest()).map(node -> node.stateOf(TARGET)).containsOnly(State.NONE);
  }

  /** Until more are right, the two look like fast clocks after a short outage. */
  @Test
  void norDoMostClocksIfTheirOwnDisksRefuteThem() {
    var story = new Story(7, 1);
    story.block(0, 2);
    story.mesh.nodes().forEach(TestNode::kill);
    story.mesh.run(2 * HOUR);

    story.mesh.nodes().subList(0, 5).forEach(node -> node.stepClock(-24 * HOUR));
    story.mesh.nodes().forEach(TestNode::start);
    story.awaitReady();
    story.always(10_000, node -> !(Story.isSure(node) && Story.blocks(node)));
    assertThat(story.honest())
        .allMatch(it -> Math.abs(it.core().meshMillis() - story.mesh.nowMillis()) < 1_000);
    story.mesh.nodes().subList(0, 3).forEach(node -> node.stepClock(24 * HOUR));
    story.mesh.run(2_000);

    assertThat(story.honest()).map(node -> node.stateOf(TARGET)).containsOnly(State.NONE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50, 3_600})
  void aClockThatIsBehindItsDiskHoldsNoStartOfAllBack(int secondsBehind) {
    var story = new Story(5, 1);
    story.mesh.run(5_000);
    story.mesh.nodes().forEach(TestNode::cutPower);
    story.mesh.run(20_000);

    story.mesh.node(0).stepClock(-secondsBehind * 1_000L);
    story.mesh.nodes().subList(0, 3).forEach(TestNode::start);
    story.mesh.run(15_000);
    story.mesh.nodes().subList(3, 5).forEach(TestNode::start);
    story.awaitReady();

    assertThatTheTimeIsRight(story);
  }

  /** The mesh's time is a little ahead, so every right clock is behind its disk. */
  @Test
  void butAFewFastClocksDoNotLeadMostThatAre() {
    var story = new Story(7, 1);
    story.mesh.run(5_000);
    story.mesh.nodes().forEach(TestNode::cutPower);

    story.mesh.nodes().forEach(node -> node.stepClock(node.number() < 2 ? HOUR : -10_000));
    story.mesh.nodes().forEach(TestNode::start);
    story.awaitReady();

    assertThat(story.mesh.node(0).core().meshMillis()).isLessThan(story.mesh.nowMillis() + 3_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStartOfAllMendsATimeThatIsBehindThoughOneNodeStartsFirst(boolean reboots) {
    var story = new Story(4, 1);
    story.mesh.nodes().forEach(TestNode::cutPower);
    story.mesh.nodes().forEach(node -> node.stepClock(-HOUR));
    story.mesh.run(HOUR + 5_000);
    story.mesh.nodes().forEach(TestNode::start);
    story.awaitReady();
    story.mesh.nodes().forEach(node -> node.stepClock(HOUR));
    story.mesh.run(5_000);

    story.mesh.nodes().forEach(node -> node.stop(reboots));
    story.mesh.node(0).start();
    story.mesh.run(15_000);
    story.mesh.nodes().subList(1, 4).forEach(TestNode::start);
    story.awaitReady();

    assertThatTheTimeIsRight(story);
  }

  private static void assertThatTheTimeIsRight(Story story) {
    assertThat(story.honest())
        .map(node -> node.core().meshMillis() - story.mesh.nowMillis())
        .allMatch(errorMillis -> Math.abs(errorMillis) < 1_000);
  }

  @Test
  void theTimeThatABareMajorityKeptWithoutCertificatesDoesNotGoBack() {
    var story = new Story(7, 1);
    story.mesh.nodes().subList(4, 7).forEach(TestNode::kill);
    story.mesh.run(181_300);
    long beforeMillis = story.mesh.node(0).core().meshMillis();

    story.mesh.running().forEach(TestNode::cutPower);
    story.mesh.nodes().forEach(node -> node.stepClock(-HOUR));
    story.mesh.nodes().forEach(TestNode::start);
    assertThat(story.mesh.node(0).core().meshMillis()).isGreaterThanOrEqualTo(beforeMillis);
    story.awaitReady();

    assertThat(story.honest()).allMatch(node -> node.core().meshMillis() > beforeMillis);
  }

  @Test
  void aBareMajorityGoesOnAfterALongOutageOnceTheRestAreRetired() {
    var story = new Story(7, 1);
    story.block(0, 2);
    story.mesh.run(1_000);
    story.mesh.nodes().subList(4, 7).forEach(TestNode::kill);
    story.restartAll(2 * HOUR);
    story.mesh.run(20_000);
    assertThat(story.mesh.node(0).core().writeObstacle()).contains("retire those that are gone");

    story.publish(
        Forced.of(
            story
                .mesh
                .founders()
                .roster()
                .retire("sensor-4")
                .retire("sensor-5")
                .retire("sensor-6")));

    story.mesh.awaitAll(30_000, Story::isFresh);
  }

  @Test
  void nodesThatStartOneByOneShareTheSleepersDoubtOfOldBlocksOnly() {
    var story = new Story(7, 1);
    story.block(0, 2);
    story.mesh.nodes().subList(3, 7).forEach(TestNode::kill);
    story.mesh.running().forEach(node -> node.suspend(2 * HOUR, false));
    story.mesh.run(2 * HOUR + 5_000);

    for (TestNode node : story.mesh.nodes().subList(3, 7)) {
      node.start();
      story.always(8_000, it -> !Story.isSure(it));
    }

    story.say(Kind.ATTACK, TARGET, 0, 2);
    story.await(node -> Story.isSure(node) && Story.blocks(node));
  }

  @Test
  void clocksThatStepWhileTheMeshRunsLeaveNoDoubt() {
    var story = new Story(7, 1);
    story.block(0, 2);

    story.mesh.nodes().forEach(node -> node.stepClock(2 * HOUR));
    story.mesh.run(2_000);

    story.always(10_000, node -> Story.isSure(node) && Story.blocks(node));
  }

  private static void startBeforeItsNetwork(TestMesh mesh, TestNode node) {
    mesh.cut(seat -> seat == node.number());
    node.start();
    mesh.run(15_000);
    mesh.heal();
  }
}
