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
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/** Nodes restart, and their clocks step, where too few seats can tell them the time. */
class TimeInACutTest {
  private static final long HOUR = 3_600_000;
  private static final Prefix NEXT = Story.prefix(1);

  private final Story story = new Story(7, 1);

  @ParameterizedTest
  @CsvSource({"2, 1, 2000", "3, 1, 2000", "3, 3, 2000", "3, 3, 7200000"})
  void aSideWhoseClocksStepGoesOnPooling(int seats, int stepped, long stepMillis) {
    List<TestNode> side = cutOff(seats);

    side.subList(0, stepped).forEach(node -> node.stepClock(stepMillis));

    assertThatItPoolsAndHeals(side);
  }

  @Test
  void soDoesOneWithANodeThatWasSuspendedUnawares() {
    List<TestNode> side = cutOff(3);

    side.getFirst().suspend(30_000, false);
    story.mesh.run(30_000);

    assertThatItPoolsAndHeals(side);
  }

  @ParameterizedTest
  @CsvSource({"2, 1, 0", "3, 3, 0", "3, 3, 30000", "3, 3, -7200000"})
  void soDoesOneWhoseNodesRestart(int seats, int restarted, long stepMillis) {
    List<TestNode> side = cutOff(seats);

    side.subList(0, restarted).forEach(TestNode::kill);
    side.subList(0, restarted).forEach(node -> node.stepClock(stepMillis));
    story.mesh.run(5_000);
    side.subList(0, restarted).forEach(TestNode::start);

    assertThatItPoolsAndHeals(side);
  }

  @ParameterizedTest
  @CsvSource({"2, 1, 0", "3, 3, 0", "3, 3, -7200000"})
  void afterRebootsItKeepsItsBlocksUntilTheyAreCertified(int seats, int rebooted, long stepMillis) {
    List<TestNode> side = cutOff(seats);

    side.subList(0, rebooted).forEach(node -> node.stepClock(stepMillis));
    for (int time = 0; time < 2; time++) {
      side.subList(0, rebooted).forEach(TestNode::cutPower);
      side.subList(0, rebooted).forEach(TestNode::start);
      story.mesh.run(15_000);
      assertThat(side).allMatch(Story::awaitsCertificate);
      side.forEach(node -> node.core().checkpoint());
    }
    story.mesh.heal();

    story.awaitReady();
    story.await(Story::blocks);
  }

  @ParameterizedTest
  @ValueSource(strings = {"local", "certified", "vouched for"})
  void andKeepsWhatItsSideHasRenewed(String block) {
    var brief = new Story(7, 1, new Rules(0.21, 100_000, 70_000));
    List<TestNode> side = brief.mesh.nodes().subList(0, 3);
    switch (block) {
      case "local" -> brief.mesh.cut(seat -> seat < 3);
      case "vouched for" -> brief.mesh.filter((from, _, _) -> from < 3);
      default -> {}
    }
    long firstMillis = brief.mesh.nowMillis();
    brief.say(Kind.ATTACK, TARGET, 0, 2);
    brief.mesh.run(3_000);
    brief.mesh.nodes().subList(3, 7).forEach(TestNode::kill);
    brief.mesh.run(30_000);
    brief.say(Kind.ATTACK, TARGET, 0, 2);
    brief.mesh.run(Timing.PROMISE_MILLIS);

    side.subList(1, 3).forEach(TestNode::cutPower);
    side.subList(1, 3).forEach(TestNode::start);

    brief.mesh.run(firstMillis + 165_000 - brief.mesh.nowMillis());
    brief.always(35_000, Story::lists);
    brief.await(node -> !Story.lists(node));
  }

  @Test
  void suchABlockEndsOnTime() {
    TestNode node = cutOff(2).getFirst();
    node.cutPower();
    story.mesh.nodes().subList(1, 7).forEach(TestNode::kill);
    story.mesh.run(story.mesh.rules().spanMillis() - 60_000);
    node.start();
    story.mesh.run(15_000);
    assertThat(node).matches(Story::awaitsCertificate);

    story.mesh.run(45_000);

    assertThat(node.stateOf(TARGET)).isEqualTo(State.NONE);
  }

  @Test
  void andAtTheHealIfTheMeshHasRunOnWithoutIt() {
    TestNode node = cutOff(2).getFirst();
    node.cutPower();
    story.mesh.node(1).kill();
    story.mesh.run(story.mesh.rules().lifeMillis() + 60_000);
    node.start();
    story.mesh.run(15_000);
    assertThat(node).matches(Story::awaitsCertificate);

    story.mesh.heal();

    story.always(20_000, it -> !Story.isFresh(it) || !Story.lists(it));
    assertThat(node).matches(Story::isFresh);
  }

  @Test
  void aNodeThatWakesBeforeItsNetworkSignsNothingByItsOldTime() {
    TestNode sleeper = cutOff(1).getFirst();
    long millis = story.mesh.rules().lifeMillis() + 60_000;
    sleeper.suspend(millis, false);
    story.mesh.run(millis + 5_000);
    story.say(Kind.ATTACK, TARGET, 0, 2);
    story.mesh.run(1_000);

    story.mesh.heal();

    story.await(Story::blocks);
  }

  /** A snapshot with the memory keeps the boot, and puts the uptime back as a suspension does. */
  @ParameterizedTest
  @ValueSource(strings = {"reported", "unreported", "snapshot", "snapshot of the disks"})
  void norDoesOneThatSleptOrWasPutBackWhileItsProcessWasDown(String how) {
    story.mesh.cut(seat -> seat < 2);
    List<TestNode> slept = story.mesh.nodes().subList(0, how.startsWith("snapshot") ? 1 : 2);
    long millis = story.mesh.rules().lifeMillis() + 60_000;
    for (TestNode node : slept) {
      stop(node, how.endsWith("disks"));
      node.suspend(millis, how.equals("reported"));
      node.stepClock(how.startsWith("snapshot") ? -millis : 0);
    }
    story.mesh.run(millis);
    slept.forEach(TestNode::start);
    story.mesh.run(15_000);
    story.say(Kind.ATTACK, TARGET, 0, 2);
    story.mesh.run(1_000);
    assertThat(Story.awaitsCertificate(story.mesh.node(1))).isEqualTo(how.equals("reported"));

    story.mesh.heal();

    story.await(Story::blocks);
  }

  @Test
  void aNodeThatHearsAllButTheTimeOfOnlyOneSeatPoolsAndIsNotFresh() {
    TestNode node = story.mesh.node(0);
    story.mesh.filter((from, to, frame) ->
        to != 0
            || (MessageType.of(frame) != MessageType.RELAYED_ECHO
                && (MessageType.of(frame) != MessageType.ECHO || from == 1)));

    node.stepClock(HOUR);
    story.mesh.run(Timing.PROMISE_MILLIS);
    story.say(Kind.ATTACK, TARGET, 1, 3);

    story.always(20_000, it -> it.number() != 0 || !Story.isFresh(it));
    assertThat(node).matches(Story::lists);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClockThatStepsAheadAfterAStartEndsNoBlock(boolean reboots) {
    story.block(1, 3);
    story.mesh.run(3_000);
    TestNode node = cutOff(1).getFirst();
    stop(node, reboots);
    node.start();
    story.mesh.run(1_000);

    node.stepClock(2 * HOUR);
    story.mesh.run(30_000);

    assertThat(node.stateOf(TARGET)).isEqualTo(State.BLOCK);
    assertThat(story.unblocked()).isEmpty();
  }

  @Test
  void norDoesOneThatStepsWhileOnlyTheProcessIsDown() {
    story.block(1, 3);
    TestNode node = cutOff(1).getFirst();
    node.kill();
    node.stepClock(2 * HOUR);
    node.start();
    story.mesh.run(30_000);

    assertThat(node.stateOf(TARGET)).isEqualTo(State.BLOCK);
  }

  @Test
  void aFastClockThatIsPutRightAfterARebootBringsTheBlocksBack() {
    story.block(1, 3);
    story.mesh.run(3_000);
    TestNode node = cutOff(1).getFirst();
    node.cutPower();
    node.stepClock(2 * HOUR);
    node.start();
    story.mesh.run(15_000);

    node.stepClock(-2 * HOUR);
    story.mesh.run(1_000);

    assertThat(node.stateOf(TARGET)).isEqualTo(State.BLOCK);
  }

  @ParameterizedTest
  @CsvSource({"2, NONE", "3, BLOCK"})
  void soDoTheRightClocksOfMoreSeatsThanCanBeLiars(int seats, State state) {
    story.block(1, 3);
    story.mesh.run(3_000);
    List<TestNode> side = cutOff(seats);
    side.forEach(TestNode::cutPower);
    side.getFirst().stepClock(2 * HOUR);

    side.forEach(TestNode::start);
    story.mesh.run(15_000);

    assertThat(side.getFirst().stateOf(TARGET)).isEqualTo(state);
  }

  private static void stop(TestNode node, boolean reboots) {
    if (reboots) {
      node.cutPower();
    } else {
      node.kill();
    }
  }

  /** A side of two or more has a quorum on the target. */
  private List<TestNode> cutOff(int seats) {
    story.mesh.cut(seat -> seat < seats);
    story.mesh.run(15_000);
    story.say(Kind.ATTACK, TARGET, 0, seats > 1 ? 2 : 0);
    story.mesh.run(Timing.PROMISE_MILLIS);
    return story.mesh.nodes().subList(0, seats);
  }

  private void assertThatItPoolsAndHeals(List<TestNode> side) {
    story.mesh.run(Timing.PROMISE_MILLIS);
    story.say(Kind.ATTACK, NEXT, 0, 2);
    story.mesh.run(Timing.PROMISE_MILLIS);

    for (TestNode node : side) {
      assertThat(List.of(TARGET, NEXT)).allMatch(node.core().decisions()::awaitsCertificate);
      assertThat(Story.isFresh(node)).isFalse();
      assertThat(node.core().status().meshMillis() - story.mesh.nowMillis()).isBetween(-500L, 500L);
    }
    story.mesh.heal();
    story.awaitReady();
    story.await(node -> Story.blocks(node) && node.stateOf(NEXT) == State.BLOCK);
  }
}
