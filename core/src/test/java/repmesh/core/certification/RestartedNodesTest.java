package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.certification.Story.TARGET;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.decision.state.State;
import repmesh.core.gossip.RelayFrames;
import repmesh.core.host.Signatures;
import repmesh.core.host.Timing;
import repmesh.core.log.Head;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.status.Condition;
import repmesh.core.testing.Bursts;
import repmesh.core.testing.FakeSigner;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/** What is owed just after a restart. The cases that pass are the controls. */
class RestartedNodesTest {
  /** One verdict short of a block. */
  private static final Prefix NEARLY = Story.prefix(1);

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
  @ValueSource(ints = {10, 7})
  void aNodeAtTheEndOfALineTakesTheMeshsTimeAndNotItsClocks(int wellLinked) {
    var story = new Story(12, 1);
    TestNode remote = story.mesh.node(11);
    story.mesh.connect(
        (one, other) -> Math.max(one, other) < wellLinked || Math.abs(one - other) == 1);
    remote.kill();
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
  void seatsThatRefillMakeNobodyTurnFresh() {
    Story story = twoOfTenRefilling(true);
    story.mesh.cut(seat -> seat < 5);
    story.mesh.run(Timing.PROMISE_MILLIS);

    story.mesh.cut(seat -> seat >= 2 && seat < 5);

    story.always(25_000, node -> !Story.isFresh(node));
  }

  /** The two hear both sides, and pass on only heartbeats. */
  @Test
  void norStayFreshWithoutPagesThatOnlyTheyReach() {
    Story story = twoOfTenRefilling(true);
    story.mesh.cut(seat -> seat >= 2 && seat < 5);
    story.say(Kind.ATTACK, TARGET, 2, 5);
    story.mesh.run(15_000);

    Set<MessageType> withPages =
        Set.of(MessageType.REFILL, MessageType.PROOF, MessageType.STORE, MessageType.FORWARD);
    story.mesh.filter((_, _, frame) -> !withPages.contains(MessageType.of(frame)));
    story.mesh.connect((one, other) -> Math.min(one, other) < 2 || (one < 5) == (other < 5));
    story.mesh.run(Timing.PROMISE_MILLIS + Timing.SPREAD_MILLIS);

    story.always(15_000, Story::blocksIfFresh);
  }

  /**
   * Liars carry its heartbeats across the cut, and hide all else. It lacks the earlier verdicts.
   */
  @Test
  void norWithoutADecidingPageThatOneOfThemHasHeard() {
    Story story = twoOfTenRefilling(true);
    story.mesh.cut(seat -> seat < 5);
    story.say(Kind.ATTACK, NEARLY, 2, 3);
    TestNode refilling = story.mesh.node(0);
    var signatures =
        new Signatures(
            story.mesh.founders().roster().meshId(), FakeSigner.numbered(0), FakeSigner.VERIFIER);
    assertThat(refilling.core().decisions().decide(NEARLY).support()).isEqualTo(0.1);

    for (long millis = 0; millis < Timing.PROMISE_MILLIS; millis += 500) {
      Message beat =
          RelayFrames.of(
              Heartbeat.sign(
                  signatures,
                  0,
                  refilling.core().meshMillis(),
                  Head.NONE,
                  refilling.core().sections()));
      story.mesh.inject(9, 5, beat);
      story.mesh.run(500);
    }

    assertThat(story.mesh.node(6).core().silenceMillis(0)).isLessThan(Timing.SPREAD_MILLIS);
    assertThat(story.honest()).noneMatch(Story::isFresh);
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
    Set<MessageType> slow = refillIsSlow ? Set.of(MessageType.REFILL, MessageType.PROOF) : Set.of();
    story.mesh.filter((_, to, frame) -> to >= 2 || !slow.contains(MessageType.of(frame)));
    restarted.forEach(TestNode::start);
    story.await(Story::isFresh);
    return story;
  }

  @Test
  void aLoneNodeThatWasPausedAtItsStartSaysStaleBeforeItsNextTick() {
    TestMesh mesh = TestMesh.ready(4, 1);
    TestNode lone = mesh.node(0);
    mesh.nodes().forEach(TestNode::kill);
    lone.start();
    mesh.run(1_000);

    lone.pause(31_001);
    mesh.run(31_000);

    assertThat(lone.core().condition()).isEqualTo(Condition.STALE);
  }
}
