package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.certification.Story.TARGET;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.decision.state.State;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.core.status.Condition;
import repmesh.core.testing.Bursts;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/** What is owed just after a restart. The cases that pass are the controls. */
class RestartedNodesTest {
  /** One verdict short of a block. */
  private static final Prefix NEARLY = Story.prefix(1);

  private static final Set<MessageType> SLOW = Set.of(MessageType.REFILL, MessageType.PROOF);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeGetsBlocksThroughItsOneHonestNeighbour(boolean restarts) {
    var story = new Story(7, 1);
    TestNode remote = story.mesh.node(6);
    story.mesh.connect((one, other) -> Math.max(one, other) < 6 || Math.min(one, other) == 0);
    if (restarts) {
      remote.kill();
      remote.start();
    }
    story.mesh.run(85_000);

    story.say(Kind.ATTACK, TARGET, 0, 4);
    story.mesh.run(Timing.PROMISE_MILLIS);

    assertThat(remote.stateOf(TARGET)).isEqualTo(State.BLOCK);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 60})
  void aNodeHasItsLocalBlocksAsItTurnsFresh(int laterPages) {
    var story = new Story(5, 1);
    TestNode accuser = story.mesh.node(0);
    story.say(Kind.ATTACK, TARGET, 0, 1);
    for (int page = 0; page < laterPages; page++) {
      Bursts.post(story.mesh, Kind.ATTACK, 10, Bursts.prefixes(0, 1_000), 0);
    }

    accuser.kill();
    story.mesh.run(15_000);
    accuser.checkEachSecond(60);
    accuser.start();
    story.mesh.await(20_000, () -> Story.isFresh(accuser));

    assertThat(accuser.stateOf(TARGET)).isEqualTo(State.LOCAL);
  }

  @Test
  void soDoesOneThatHasLostItsDisk() {
    var story = new Story(7, 1);
    TestNode accuser = story.mesh.node(0);
    story.say(Kind.ATTACK, TARGET, 0, 1);
    for (int page = 0; page < 60; page++) {
      Bursts.post(story.mesh, Kind.ATTACK, 10, Bursts.prefixes(0, 1_000), 0);
    }

    accuser.kill();
    accuser.data().wipe();
    story.mesh.run(15_000);
    accuser.checkEachSecond(60);
    accuser.start();
    story.mesh.await(20_000, () -> Story.isFresh(accuser));

    assertThat(accuser.stateOf(TARGET)).isEqualTo(State.LOCAL);
  }

  @Test
  void aMeshThatRestartsIntoARingIsFresh() {
    var story = new Story(11, 1);
    story.mesh.connect((one, other) -> Math.abs(one - other) % 9 == 1);
    story.restartAll(60_000);

    story.mesh.awaitAll(20_000, Story::isFresh);
  }

  @Test
  void aMeshThatRestartsIntoAStarIsFresh() {
    var story = new Story(11, 1);
    story.mesh.connect((one, other) -> Math.min(one, other) == 0);

    story.restartAll(60_000);

    story.mesh.awaitAll(20_000, Story::isFresh);
  }

  @ParameterizedTest
  @CsvSource({"10, false", "10, true", "7, false", "7, true"})
  void aNodeAtTheEndOfALineTakesTheMeshsTimeAndNotItsClocks(int wellLinked, boolean reboots) {
    var story = new Story(12, 1);
    TestNode remote = story.mesh.node(11);
    story.mesh.connect(
        (one, other) -> Math.max(one, other) < wellLinked || Math.abs(one - other) == 1);
    remote.stop(reboots);
    remote.stepClock(-3_600_000);
    story.mesh.run(60_000);

    remote.start();

    story.mesh.await(20_000, () -> Story.isFresh(remote));
    assertThat(remote.core().meshMillis() - story.mesh.nowMillis()).isBetween(-500L, 500L);
  }

  /** Pages that do not come stand for a refill that takes as long as the cut. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWideMajorityStaysFreshInACutWhileTwoOfItRefill(boolean refillIsSlow) {
    Story story = twoOfTenRefilling(refillIsSlow);

    story.mesh.cut(seat -> seat >= 2 && seat < 5);

    story.always(25_000, node -> node.number() < 5 || Story.isFresh(node));
  }

  @Test
  void andCertifiesANewBlockMeanwhile() {
    Story story = twoOfTenRefilling(true);
    story.mesh.cut(seat -> seat >= 2 && seat < 5);
    story.mesh.run(15_000);

    story.say(Kind.ATTACK, TARGET, 5, 8);

    story.await(node ->
        node.number() < 5 || (Story.isFresh(node) && node.core().decisions().isCertified(TARGET)));
  }

  @Test
  void butSaysStaleIfTooFewAreWholeToCertifyOne() {
    Story story = twoOfTenRefilling(true);
    story.mesh.cut(seat -> seat >= 2 && seat < 6);
    story.always(15_000, node -> node.number() < 6 || Story.isFresh(node));

    story.say(Kind.ATTACK, TARGET, 6, 9);

    story.await(node -> !Story.isFresh(node));
  }

  @Test
  void seatsThatRefillLetTheOthersTurnFresh() {
    Story story = twoOfTenRefilling(true);
    story.mesh.cut(seat -> seat < 5);
    story.mesh.run(Timing.PROMISE_MILLIS);
    assertThat(story.honest()).noneMatch(Story::isFresh);

    story.mesh.cut(seat -> seat >= 2 && seat < 5);

    story.await(node -> node.number() < 5 || Story.isFresh(node));
  }

  /** The two have marked the deciding page, and lack the earlier verdicts. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butNotWithoutADecidingPageThatOnlyTheyHaveHeard(boolean isAcknowledged) {
    Story story = twoOfTenRefilling(true);
    story.mesh.filter((_, to, frame) ->
        MessageType.of(frame) != MessageType.CLAIM
            && (to >= 2 || !SLOW.contains(MessageType.of(frame))));
    // Once this page is final, their marks follow the log again.
    story.say(Kind.ATTACK, Story.prefix(2), 2, 3);
    story.mesh.run(15_000);
    story.mesh.cut(seat -> seat < (isAcknowledged ? 6 : 5));
    List<Outcome> outcomes = story.mesh.node(2).post(null, Story.verdict(Kind.ATTACK, NEARLY));
    story.mesh.await(6_000, () -> !outcomes.isEmpty());
    assertThat(outcomes.getFirst() instanceof Outcome.Acknowledged).isEqualTo(isAcknowledged);
    assertThat(story.mesh.node(0).core().decisions().decide(NEARLY).support()).isEqualTo(0.1);
    story.mesh.run(Timing.PROMISE_MILLIS);

    story.mesh.filter((_, _, frame) ->
        !SLOW.contains(MessageType.of(frame)) && MessageType.of(frame) != MessageType.PULLED);
    story.mesh.cut(seat -> seat >= 2 && seat < 6);

    story.always(25_000, node -> node.number() < 6 || !Story.isFresh(node));
    assertThat(story.mesh.node(6).core().hasWholeEvidence()).isTrue();
  }

  private static Story twoOfTenRefilling(boolean refillIsSlow) {
    var story = new Story(10, 1);
    List<TestNode> restarted = story.mesh.nodes().subList(0, 2);
    restarted.forEach(TestNode::kill);
    story.say(Kind.ATTACK, NEARLY, 8, 10);
    for (int page = 0; page < 20; page++) {
      Bursts.post(story.mesh, Kind.ATTACK, 1, List.of(TARGET), IntStream.range(2, 10).toArray());
      story.mesh.run(3_000);
    }
    Set<MessageType> slow = refillIsSlow ? SLOW : Set.of();
    story.mesh.filter((_, to, frame) -> to >= 2 || !slow.contains(MessageType.of(frame)));
    restarted.forEach(TestNode::start);
    story.await(Story::isFresh);
    return story;
  }

  @Test
  void aLoneNodeThatWasPausedAtItsStartGivesNoAnswerBeforeItsNextTickAndThenSaysStale() {
    TestMesh mesh = TestMesh.ready(4, 1);
    TestNode lone = mesh.node(0);
    mesh.nodes().forEach(TestNode::kill);
    lone.start();
    mesh.run(1_000);

    lone.pause(31_001);
    mesh.run(31_000);
    assertThat(lone.core().condition()).isEqualTo(Condition.SYNCING);

    mesh.run(Timing.TICK_MILLIS);
    assertThat(lone.core().condition()).isEqualTo(Condition.STALE);
  }
}
