package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.certification.Story.TARGET;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.bytes.Hash;
import repmesh.core.decision.state.State;
import repmesh.core.gossip.RelayFrames;
import repmesh.core.host.Timing;
import repmesh.core.log.Head;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.testing.Bursts;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/** Lifts that wait for silent seats, or that a node hears of late. */
class LateLiftsTest {
  @Test
  void aBlockWhoseLiftWaitsIsNoFreshAnswer() {
    Story story = clearWithTheAccusersAway();

    story.mesh.run(Timing.PROMISE_MILLIS);

    assertThat(story.honest())
        .filteredOn(Story::isSure)
        .map(node -> node.stateOf(TARGET))
        .doesNotContain(State.BLOCK);
  }

  @Test
  void norAtANodeThatWasAwayUntilTheClearsHadExpired() {
    Story story = clearWithTheAccusersAway();
    story.mesh.run(780_000);
    TestNode node = story.mesh.node(7);

    node.start();
    story.mesh.run(20_000);

    assertThat(Story.isFresh(node)).isTrue();
    assertThat(Story.isSure(node) && Story.blocks(node)).isFalse();
  }

  @Test
  void aNewerAttackEndsThatMark() {
    Story story = clearWithTheAccusersAway();
    story.mesh.run(20_000);

    story.say(Kind.ATTACK, TARGET, 3, 6);

    story.await(node -> Story.isSure(node) && Story.blocks(node));
  }

  @Test
  void liarsCannotMarkABlockThatNoQuorumHasCleared() {
    var story = new Story(11, 3);
    story.block(0, 3);
    story.say(Kind.CLEAR, TARGET, 3, 5);
    List<Liar> liars = List.of(story.capture(9), story.capture(10));
    var lie = new Finding.WaitingLift(TARGET, story.mesh.nowMillis() - 200);

    Claim claim = liars.getFirst().claimInTurn(Timing.NEVER, List.of(), lie);
    List<ClaimRef> refs = List.of(Liar.all(claim));
    liars.forEach(liar -> liar.vote(_ -> true, new Vote(Timing.NEVER, refs, refs, refs)));

    story.always(15_000, Story::isSure);
  }

  @Test
  void norJustAfterACut() {
    var story = new Story(16, 3);
    story.block(12, 16);
    story.mesh.nodes().subList(12, 16).forEach(TestNode::kill);
    TestNode node = story.mesh.node(6);
    story.mesh.cut(seat -> seat == 6 || seat == 7);
    story.mesh.run(12_000);
    story.say(Kind.CLEAR, TARGET, 0, 4);
    story.mesh.run(Timing.PROMISE_MILLIS);

    story.mesh.heal();
    story.mesh.await(20_000, () -> Story.isFresh(node) && !node.core().isPartial());
    story.mesh.run(Timing.TICK_MILLIS);

    assertThat(node.stateOf(TARGET)).isEqualTo(State.BLOCK);
    assertThat(Story.isSure(node)).isFalse();
  }

  @Test
  void norWhenAForkMovesTheClearsTimeBeforeTheirWaitIsCertified() {
    var story = new Story(11, 3);
    story.block(7, 10);
    story.mesh.nodes().subList(7, 10).forEach(TestNode::kill);
    Liar liar = story.capture(10);
    story.mesh.loseAll(MessageType.CLAIM);
    story.say(Kind.CLEAR, TARGET, 0, 1);
    liar.show(_ -> true, story.mesh.nowMillis(), Story.verdict(Kind.CLEAR, TARGET));
    story.say(Kind.CLEAR, TARGET, 1, 3);
    story.mesh.run(Timing.PROMISE_MILLIS);

    liar.show(_ -> true, story.mesh.nowMillis(), Story.verdict(Kind.CLEAR, Story.prefix(1)));

    story.always(5_000, node -> Story.isFresh(node) && !Story.isSure(node));
  }

  @Test
  void norJustAfterARestart() {
    Story story = clearWithTheAccusersAway();
    story.mesh.node(7).start();
    story.mesh.run(Timing.PROMISE_MILLIS);
    TestNode node = story.mesh.node(4);

    node.kill();
    node.start();
    story.mesh.await(
        20_000, () -> Story.isFresh(node) && node.core().decisions().decide(TARGET).clear() > 0.21);
    story.mesh.run(Timing.TICK_MILLIS);

    assertThat(node.stateOf(TARGET)).isEqualTo(State.BLOCK);
    assertThat(Story.isSure(node)).isFalse();
  }

  @Test
  void norAtARestartedNodeWhoseRefillHasNotBroughtTheClearsYet() {
    Story story = clearWithTheAccusersAway();
    for (int page = 0; page < 100; page++) {
      story.say(Kind.CLEAR, Story.prefix(page), 0, 3);
    }
    story.mesh.loseAll(MessageType.REFILL);
    TestNode node = story.mesh.node(7);

    node.start();
    story.mesh.await(20_000, () -> Story.isFresh(node));

    assertThat(node.core().decisions().decide(TARGET).clear()).as("clears that it has").isZero();
    assertThat(node.stateOf(TARGET)).isEqualTo(State.BLOCK);
    assertThat(Story.isSure(node)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void aNodeThatMissedALiftTakesItFromAMajority(int dead) {
    Story story = liftWithoutTheLastSeat();
    story.mesh.nodes().subList(0, dead).forEach(TestNode::kill);
    story.mesh.run(12_000);

    story.mesh.heal();

    story.await(node -> !Story.lists(node));
  }

  /** The liar's heartbeats make W, and name a page that it keeps back. */
  @Test
  void alsoIfALiarIsHeardBesideThatMajority() {
    Story story = liftWithoutTheLastSeat();
    story.mesh.nodes().subList(0, 4).forEach(TestNode::kill);
    Liar liar = story.capture(6);
    var withheld = new Head(1, Hash.of(new byte[1]));

    for (int second = 0; second < 22; second++) {
      if (second == 12) {
        story.mesh.heal();
      }
      liar.send(_ -> true, RelayFrames.of(liar.heartbeat(Vote.NONE, withheld)));
      story.mesh.run(1_000);
    }

    assertThat(story.honest()).noneMatch(Story::lists);
  }

  /** The liar's heartbeats bring the node in touch, but have no ceiling times to make it fresh. */
  @Test
  void alsoIfALiarBringsItInTouchAndNoFurther() {
    Story story = liftWithoutTheLastSeat();
    story.mesh.nodes().subList(0, 4).forEach(TestNode::kill);
    Liar liar = story.capture(6);
    var empty = new Vote(Timing.NEVER, List.of(), List.of(), List.of());

    for (int quarter = 0; quarter < 4 * 22; quarter++) {
      if (quarter == 4 * 12) {
        story.mesh.heal();
      }
      liar.vote(_ -> true, empty);
      story.mesh.run(250);
    }

    assertThat(story.mesh.node(10).core().hasWholeEvidence()).isTrue();
    assertThat(story.honest()).noneMatch(Story::isFresh).noneMatch(Story::lists);
  }

  @ParameterizedTest
  @CsvSource({"false, 5", "true, 5", "false, 300", "true, 300"})
  void butNotForAMomentIfTheyHaveBlockedAgain(boolean isCertified, int delayMillis) {
    Story story = liftWithoutTheLastSeat();
    story.mesh.nodes().subList(0, isCertified ? 0 : 5).forEach(TestNode::kill);
    story.say(Kind.ATTACK, TARGET, 6, 9);
    story.mesh.run(3_000);
    story.mesh.nodes().subList(0, 5).forEach(TestNode::kill);
    story.mesh.delay(delayMillis);
    story.mesh.run(30_000);

    story.mesh.heal();
    story.mesh.run(20_000);

    assertThat(story.honest()).allMatch(isCertified ? Story::blocks : Story::awaitsCertificate);
    assertThat(isCertified ? story.unblocked() : story.unlisted()).doesNotContain(10);
  }

  @Test
  void norIfItHasItselfSeenTheBlockRenewedSince() {
    var story = new Story(11, 3);
    story.block(0, 3);
    story.mesh.cut(seat -> seat >= 8);
    story.mesh.run(12_000);
    story.say(Kind.CLEAR, TARGET, 0, 6);
    story.mesh.run(Timing.PROMISE_MILLIS);
    story.say(Kind.ATTACK, TARGET, 8, 11);
    List.of(0, 1, 2, 8, 9).forEach(seat -> story.mesh.node(seat).kill());

    story.mesh.heal();
    story.mesh.run(30_000);

    assertThat(story.unlisted()).contains(3).doesNotContain(10);
    assertThat(story.mesh.node(10)).matches(Story::lists);
  }

  @Test
  void norFromAMinorityWhichMayHaveMissedTheNextBlock() {
    Story story = liftWithoutTheLastSeat();

    story.mesh.cut(seat -> seat >= 6);
    story.mesh.run(30_000);

    assertThat(story.unblocked()).doesNotContain(10);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 720})
  void aLiftComesWhenTheSilentSeatsAreBackHoweverLongItWaited(int seconds) {
    Story story = clearWithTheAccusersAway();
    story.mesh.run(seconds * 1_000L);

    story.mesh.nodes().subList(7, 11).forEach(TestNode::start);
    story.mesh.run(30_000);

    assertThat(story.honest()).map(node -> node.stateOf(TARGET)).doesNotContain(State.BLOCK);
  }

  /** Pages that expire in a cut are never heard, so their logs stay out of reach for the lift. */
  @Test
  void ifThoseSeatsWrotePagesThatHaveExpiredTheBlockIsLiftedOrMarked() {
    var story = new Story(11, 3);
    story.block(0, 3);
    story.mesh.cut(seat -> seat >= 8);
    story.say(Kind.CLEAR, TARGET, 3, 6);
    story.say(Kind.ATTACK, Story.prefix(1), 8, 11);
    story.mesh.run(780_000);

    story.mesh.heal();

    story.always(30_000, node -> !(Story.isSure(node) && Story.blocks(node)));
    assertThat(story.honest()).allMatch(Story::isFresh);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 30, 50})
  void aNodeThatIsBehindBeginsNoBlockLongAfterItsLift(int frameMillis) {
    Story story = blockAndLiftWithNineBehind(frameMillis);
    TestNode late = story.mesh.node(9);

    late.takeForEachFrame(0);
    story.mesh.await(
        600_000, () -> late.backlogMillis() == 0 && late.core().unreadyReason() == null);

    assertThat(late.changes()).map(TestNode.Change::to).doesNotContain(State.BLOCK, State.LOCAL);
  }

  /** Its own questions for certificates are answered late too, so the answers are old. */
  @ParameterizedTest
  @ValueSource(ints = {60, 80, 100})
  void oneThatStaysBehindSkipsABlockThatWasSoonLiftedAndBeginsOneThatStands(int frameMillis) {
    var story = new Story(10, frameMillis);
    TestNode late = story.mesh.node(9);
    Prefix attacker = Story.prefix(1);
    late.takeForEachFrame(frameMillis);
    story.mesh.run(20_000);
    story.say(Kind.ATTACK, TARGET, 0, 4);
    story.say(Kind.ATTACK, attacker, 0, 4);
    story.mesh.await(5_000, () -> Story.blocks(story.mesh.node(0)));
    story.say(Kind.CLEAR, TARGET, 0, 6);

    story.mesh.await(120_000, () -> late.stateOf(attacker) == State.BLOCK);
    story.mesh.await(120_000, () -> late.core().decisions().clearMillis(TARGET) > 0);

    assertThat(late.backlogMillis()).as("set-up").isGreaterThan(Timing.PROMISE_MILLIS);
    assertThat(late.changes())
        .filteredOn(change -> change.prefix().equals(TARGET))
        .map(TestNode.Change::to)
        .doesNotContain(State.BLOCK, State.LOCAL);
  }

  /** Until it reads the clears, it has read the same frames as if nobody had cleared. */
  @Test
  void oneThatIsFarBehindCanButSaysStaleUntilItHasLiftedIt() {
    Story story = blockAndLiftWithNineBehind(100);
    TestNode late = story.mesh.node(9);

    late.takeForEachFrame(0);
    story.mesh.await(
        600_000,
        () -> {
          assertThat(Story.enforces(late) && Story.isFresh(late)).isFalse();
          return late.backlogMillis() == 0 && late.core().unreadyReason() == null;
        });

    assertThat(late.changes()).map(TestNode.Change::to).containsAnyOf(State.BLOCK, State.LOCAL);
    assertThat(Story.enforces(late)).isFalse();
  }

  private static Story blockAndLiftWithNineBehind(int frameMillis) {
    var story = new Story(10, frameMillis);
    story.mesh.node(9).takeForEachFrame(frameMillis);
    story.mesh.run(20_000);
    story.say(Kind.ATTACK, TARGET, 0, 4);
    story.mesh.run(15_000);
    story.say(Kind.CLEAR, TARGET, 0, 6);
    story.mesh.run(Timing.PROMISE_MILLIS);
    story.mesh.node(9).changes().clear();
    return story;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void accusationsThatExpireWhileALiftWaitsStillCountAgainstIt(boolean allRestart) {
    Story story = clearWithTheAccusersAway();
    story.mesh.run(5_000);
    story.say(Kind.ATTACK, TARGET, 3, 5);
    story.mesh.run(780_000);
    if (allRestart) {
      story.restartAll(0);
    }

    story.mesh.nodes().subList(7, 10).forEach(TestNode::start);
    story.mesh.run(10_000);

    story.always(20_000, Story::blocks);
  }

  @ParameterizedTest
  @ValueSource(ints = {605, 620, 660, 780})
  void aLiftComesThoughTheNodesRestartedAfterItsClearsExpired(int seconds) {
    Story story = clearWithTheAccusersAway();
    story.mesh.run(seconds * 1_000L);

    story.restartAll(0);
    story.mesh.nodes().subList(7, 11).forEach(TestNode::start);
    story.mesh.run(30_000);

    assertThat(story.honest()).map(node -> node.stateOf(TARGET)).doesNotContain(State.BLOCK);
  }

  @Test
  void aLiftStillWaitsAloudAfterEachNodeHasBeenWipedInTurn() {
    Story story = clearWithTheAccusersAway();
    story.mesh.run(780_000);
    for (TestNode node : story.honest()) {
      node.kill();
      node.data().wipe();
      node.start();
      story.always(15_000, it -> !Story.isSure(it));
    }

    story.mesh.nodes().subList(7, 11).forEach(TestNode::start);

    story.await(node -> Story.isFresh(node) && !Story.lists(node));
  }

  private static Story liftWithoutTheLastSeat() {
    var story = new Story(11, 3);
    story.block(0, 3);
    story.mesh.cut(seat -> seat == 10);
    story.mesh.run(12_000);
    story.say(Kind.CLEAR, TARGET, 0, 6);
    story.mesh.run(Timing.PROMISE_MILLIS);
    return story;
  }

  private static Story clearWithTheAccusersAway() {
    var story = new Story(11, 3);
    story.block(8, 11);
    story.mesh.nodes().subList(7, 11).forEach(TestNode::kill);
    Bursts.post(story.mesh, Kind.CLEAR, Entry.CERTAIN, List.of(TARGET), 0, 1, 2);
    return story;
  }
}
