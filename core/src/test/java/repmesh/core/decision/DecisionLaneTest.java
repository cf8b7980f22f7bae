package repmesh.core.decision;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.decision.TestNode.PREFIX;
import static repmesh.core.decision.TestNode.START_MILLIS;
import static repmesh.core.evidence.Stance.NEVER;
import static repmesh.core.log.Kind.ATTACK;
import static repmesh.core.log.Kind.CLEAR;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.bytes.MalformedException;
import repmesh.core.host.MemoryDisk;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.quorum.Sample;
import repmesh.core.roster.Profile;
import repmesh.core.wire.Message;
import repmesh.core.wire.Message.AskChanges;
import repmesh.core.wire.Message.Changes;
import repmesh.core.wire.Message.Cursor;

/** A node of 10 seats, of which one may lie, reads three peers. */
class DecisionLaneTest {
  private final TestNode peer = TestNode.open(Rules.DEFAULT, 10);
  private final TestNode empty = TestNode.open(Rules.DEFAULT, 10);
  private final TestNode node = new TestNode(Rules.DEFAULT, TestNode.roster(10), 0, 1);
  private final DecisionLane lane = node.engine.lane();
  private final List<Function<AskChanges, @Nullable Changes>> members = new ArrayList<>();
  private int rowsRead;

  @BeforeEach
  void drawTheSample() {
    lane.restart(Sample.draw(TestNode.roster(10), 0, 3, new SplittableRandom(1)));
    node.engine.setFresh(true, node.nowMillis);
  }

  @Test
  void moreAnswersThanCanBeLiesMakeABlockWithNoEvidenceAtAll() {
    peer.tell(ATTACK, 0, 3);
    readFor(500, peer::answer, peer::answer, empty::answer);

    assertThat(node.blocks()).hasSize(1).isEqualTo(peer.blocks());
  }

  @Test
  void aLiarCannotBlockEvenByRepeatingARow() {
    var row = new Quorums(PREFIX, START_MILLIS, NEVER, START_MILLIS);
    readFor(5_000, says(row, row, row), empty::answer, empty::answer);

    assertThat(node.history()).isEmpty();
  }

  @Test
  void aLiarCanNeitherLiftNorProlongABlock() {
    peer.tell(ATTACK, 0, 3);
    for (long clearMillis : new long[] {NEVER, START_MILLIS + 9_000}) {
      var lie = new Quorums(PREFIX, START_MILLIS + 5_000, clearMillis, 0);
      readFor(2_000, says(lie), peer::answer, peer::answer);

      assertThat(node.blocks()).hasSize(1).isEqualTo(peer.blocks());
    }
  }

  @Test
  void aQuorumThatPeersHoldOnlyAsOvertakenMakesNoState() {
    long at = START_MILLIS;
    var blocked = new Quorums(PREFIX, at - 300, NEVER, at - 300);
    readFor(500, says(blocked), says(blocked), says());
    var overtakenClear = new Quorums(PREFIX, at, at - 200, at - 300);
    readFor(5_000, says(overtakenClear), says(new Quorums(PREFIX, NEVER, at - 200, NEVER)), says());
    assertThat(node.history()).containsExactly(State.BLOCK);

    Prefix other = Prefix.v4(0, 24);
    var overtakenAttack = new Quorums(other, at - 200, at, NEVER);
    readFor(5_000, says(overtakenAttack), says(new Quorums(other, at - 200, NEVER, at)), says());
    assertThat(node.blocks()).extracting(Block::prefix).containsExactly(PREFIX);
  }

  @Property(tries = 200)
  void anyBytesFromALiarChangeNothing(@ForAll byte[] lie) {
    var test = new DecisionLaneTest();
    test.drawTheSample();
    test.peer.tell(ATTACK, 0, 3);
    test.readFor(
        500,
        ask -> new Changes(ask.request(), new Cursor(1, 1, null), lie, 0, 0),
        test.peer::answer,
        test.peer::answer);

    assertThat(test.node.blocks()).hasSize(1).isEqualTo(test.peer.blocks());
  }

  @Test
  void aStrangersAnswerAndOneThatWasNotAskedForCountForNothing() {
    byte[] rows =
        Quorums.encode(List.of(new Quorums(PREFIX, START_MILLIS, NEVER, 0)), START_MILLIS);
    readFor(500, _ -> null, _ -> null, _ -> null);
    for (int seat = 1; seat < 10; seat++) {
      lane.take(seat, new Changes(0, Cursor.START, rows, 0, 0), 0, START_MILLIS);
    }

    assertThat(node.history()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 0"})
  void aLiftDoesNotWaitOnceAnHonestPeerHasMadeIt(int lifters, int blocks) {
    node.open();
    node.tell(ATTACK, 0, 3);
    node.pass(15_000);
    node.tell(CLEAR, 3, 6);
    var lifted = new Quorums(PREFIX, START_MILLIS, START_MILLIS + 15_000, NEVER);
    readFor(500, says(lifted), lifters > 1 ? says(lifted) : says(), says());

    assertThat(node.blocks()).hasSize(blocks);
  }

  @ParameterizedTest
  @CsvSource({"true, 1", "false, 0"})
  void whereAccusersKeepQuietAnAttestedLiftWaitsForTheirAnswer(boolean answers, int blocks) {
    var quiet =
        new TestNode(Rules.DEFAULT.with(Profile.scaledDown(5, 2, 1)), TestNode.roster(10), 0, 1);
    quiet.open();
    quiet.engine.lane().restart(Sample.draw(TestNode.roster(10), 0, 3, new SplittableRandom(1)));
    List.of(peer, quiet).forEach(each -> each.tell(ATTACK, 0, 3));
    List.of(peer, quiet).forEach(each -> each.pass(5_000));
    peer.tell(CLEAR, 3, 6);
    List.of(peer, quiet).forEach(each -> each.pass(5_000));
    quiet.read(_ -> peer);
    quiet.pass(2_000);
    assertThat(quiet.engine.quietUntilMillis(PREFIX)).isEqualTo(Demand.NONE_QUIET);
    quiet.tell(ATTACK, PREFIX, 0, answers ? 3 : 0, START_MILLIS + 6_000);
    quiet.pass(2_000);

    assertThat(quiet.blocks()).hasSize(blocks);
    assertThat(quiet.history()).containsOnlyOnce(State.BLOCK);
  }

  @Test
  void anAttestedLiftWaitsNoLongerOnceTheTallyHasStopped() {
    var quiet =
        new TestNode(Rules.DEFAULT.with(Profile.scaledDown(5, 2, 1)), TestNode.roster(10), 0, 1);
    quiet.open();
    quiet.engine.lane().restart(Sample.draw(TestNode.roster(10), 0, 3, new SplittableRandom(1)));
    List.of(peer, quiet).forEach(each -> each.tell(ATTACK, 0, 3));
    List.of(peer, quiet).forEach(each -> each.pass(5_000));
    peer.tell(CLEAR, 3, 6);
    List.of(peer, quiet).forEach(each -> each.pass(5_000));
    quiet.read(_ -> peer);
    assertThat(quiet.blocks()).hasSize(1);

    quiet.engine.stopTally();

    assertThat(quiet.blocks()).isEmpty();
  }

  @Test
  void aClearTimeThatWasPassedOverIsSentAgainOnceItWouldMakeADifference() {
    node.open();
    List.of(peer, node).forEach(each -> each.tell(CLEAR, 3, 6));
    peer.tell(CLEAR, PREFIX, 6, 9, START_MILLIS + 1_000);
    readFor(2_000, peer::answer, peer::answer, peer::answer);
    node.tell(ATTACK, PREFIX, 0, 3, START_MILLIS + 500);
    assertThat(node.blocks()).hasSize(1);
    readFor(2_000, peer::answer, peer::answer, peer::answer);

    assertThat(node.blocks()).isEmpty();
  }

  @Test
  void fromCursorZeroItIsACatchUpAndAfterThatOnlyChangesAreSent() {
    blockAtThePeer(0, 20_000);
    readFor(2_000, peer::answer, peer::answer, peer::answer);
    assertThat(node.blocks()).hasSize(20_000).isEqualTo(peer.blocks());

    rowsRead = 0;
    blockAtThePeer(20_000, 20_005);
    readFor(5_000, peer::answer, peer::answer, peer::answer);
    assertThat(node.blocks()).hasSize(20_005);
    assertThat(rowsRead).isEqualTo(3 * 5);
  }

  @Test
  void whatChangesBehindTheCursorOfALongReadingIsNotLost() {
    blockAtThePeer(1, 20_000);
    readFor(100, peer::answer, peer::answer, peer::answer);
    assertThat(node.blocks()).hasSizeBetween(1, 19_000);
    blockAtThePeer(0, 1);
    readFor(2_000, peer::answer, peer::answer, peer::answer);

    assertThat(node.blocks()).hasSize(20_000);
  }

  /** One peer has been read while it had only the upper half, and the other is read from below. */
  @Test
  void membersThatWaitToBeBorneOutAtDifferentPlacesDoNotWaitForEachOther() {
    blockAtThePeer(10_000, 20_000);
    readFor(3_000, peer::answer, _ -> null, says());
    blockAtThePeer(0, 10_000);
    readFor(10_000, peer::answer, peer::answer, says());
    assertThat(node.blocks()).hasSize(20_000);
  }

  /** 10,000 prefixes cross each second. One peer is half a second late, and then catches up. */
  @Test
  void aFloodReachesANodeThatHasOnlyTheLane() {
    var late = TestNode.open(Rules.DEFAULT, 10);
    for (int n = 0; n < 100_000; n += 500) {
      flood(peer, n);
      flood(late, n - 5_000);
      late.pass(TestNode.TICK_MILLIS);
      readFor(TestNode.TICK_MILLIS, peer::answer, late::answer, says());
    }
    IntStream.range(190, 200).forEach(step -> flood(late, 500 * step));
    late.pass(1_000);
    readFor(10_000, peer::answer, late::answer, says());
    assertThat(node.blocks().size()).isEqualTo(100_000);
  }

  private static void flood(TestNode at, int from) {
    for (int n = Math.max(0, from); n < from + 500; n++) {
      at.tell(ATTACK, Prefix.v4((n * 0x9E3779B1) << 8, 24), 0, 3, START_MILLIS);
    }
  }

  @Test
  void aMemberThatNobodyBearsOutIsReadNoFurther() {
    blockAtThePeer(0, 20_000);
    readFor(5_000, peer::answer, empty::answer, empty::answer);
    assertThat(rowsRead).isLessThanOrEqualTo(4_096);

    readFor(5_000, peer::answer, peer::answer, empty::answer);
    assertThat(node.blocks()).hasSize(20_000);
  }

  @Test
  void aLiarWhoSaysThatNothingIsNewDoesNotMakeTheNodeCurrent() {
    peer.tell(ATTACK, 0, 3);
    readFor(5_000, says(), peer::answer, _ -> null);
    assertThat(lane.currentMillis()).isNegative();

    readFor(5_000, says(), peer::answer, peer::answer);
    assertThat(node.blocks()).hasSize(1);
    assertThat(lane.currentMillis()).isGreaterThan(node.uptimeMillis() - 500);
  }

  @Test
  void aNodeThatLacksALiftIsNotCurrentThoughItLacksTheBlockToo() {
    var lifted = new Quorums(PREFIX, START_MILLIS - 200, START_MILLIS, NEVER);
    readFor(5_000, says(), says(lifted), _ -> null);

    assertThat(lane.currentMillis()).isNegative();
  }

  @Test
  void aMemberThatRestartsVouchesForNothingThatWasNotTakenFromIt() {
    peer.tell(ATTACK, 0, 3);
    readFor(5_000, says(), peer::answer, _ -> null);
    var longReading = new Cursor(2, 1, Prefix.v4(0, 24));
    byte[] none = Quorums.encode(List.of(), START_MILLIS);
    readFor(500, says(), ask -> new Changes(ask.request(), longReading, none, 0, 0), _ -> null);
    assertThat(node.blocks()).isEmpty();
    assertThat(lane.currentMillis()).isNegative();
  }

  /** Seed 46 of 7 nodes. Members were last current just before this node started. */
  @Test
  void aSavedBlockThatMostMembersLackKeepsAStartingNodeFromTurningFresh() {
    var disk = new MemoryDisk();
    DecisionCheckpoint checkpoint = peer.engine.restore(disk, peer.nowMillis);
    peer.tell(ATTACK, 0, 3);
    checkpoint.save(peer.nowMillis);
    node.engine.restore(disk, node.nowMillis);
    empty.lagMillis = 1_000;
    readFor(300, empty::answer, empty::answer, empty::answer);

    assertThat(lane.holdsADeniedDecision(node.nowMillis)).isTrue();
  }

  /** Seed 18 of 5 nodes. Five of the nine members have joined since the quorum's time. */
  @Test
  void anInheritedBlockIsWithdrawnThoughMostMembersAreTooNewToDenyIt() {
    var disk = new MemoryDisk();
    TestNode founder = TestNode.open(Rules.DEFAULT, 5);
    DecisionCheckpoint checkpoint = founder.engine.restore(disk, founder.nowMillis);
    founder.tell(ATTACK, 0, 2);
    checkpoint.save(founder.nowMillis);
    node.engine.restore(disk, node.nowMillis);
    lane.restart(Sample.draw(TestNode.roster(10), 0, 9, new SplittableRandom(1)));
    assertThat(node.blocks()).hasSize(1);
    byte[] none = Quorums.encode(List.of(), START_MILLIS);
    for (int tick = 0; tick < 120; tick++) {
      node.pass(TestNode.TICK_MILLIS);
      lane.ask(
          (seat, ask) -> {
            long informedMillis = seat < 5 ? 0 : START_MILLIS + 1_000;
            var cursor = new Cursor(1, 0, null);
            var answer = new Changes(((AskChanges) ask).request(), cursor, none, 0, informedMillis);
            lane.take(seat, answer, node.uptimeMillis(), node.nowMillis);
          },
          true,
          node.uptimeMillis(),
          node.nowMillis);
    }

    assertThat(node.blocks()).isEmpty();
  }

  @Test
  void aNodeIsNoMoreCurrentThanAnHonestMember() {
    peer.lagMillis = 20_000;
    readFor(5_000, says(), peer::answer, peer::answer);

    assertThat(node.uptimeMillis() - lane.currentMillis()).isBetween(20_000L, 20_500L);
  }

  @Test
  void aNodeThatHasNoEvidenceEndsARenewedBlockWithItsPeers() {
    peer.tell(ATTACK, 0, 3);
    readFor(100_000, peer::answer, peer::answer, says());
    peer.tell(ATTACK, 3, 6);
    readFor(Rules.DEFAULT.memoryMillis(), peer::answer, peer::answer, says());

    assertThat(peer.blocks().getFirst().untilMillis()).isGreaterThan(START_MILLIS + 4_290_000);
    assertThat(node.blocks()).isEqualTo(peer.blocks());
  }

  @Test
  void aBlockThatIsRenewedAllTheTimeIsSentOnlyAFewTimesInALife() {
    for (int second = 0; second < 600; second++) {
      peer.tell(ATTACK, 0, 3);
      peer.decide();
      readFor(1_000, peer::answer, _ -> null, _ -> null);
    }

    assertThat(rowsRead).isBetween(4, 9);
  }

  private void blockAtThePeer(int from, int to) {
    IntStream.range(from, to)
        .forEach(n -> peer.tell(ATTACK, Prefix.v4(n << 8, 24), 0, 3, peer.nowMillis));
    for (int tick = 0; tick < 20; tick++) {
      peer.tick();
    }
  }

  private Function<AskChanges, @Nullable Changes> says(Quorums... rows) {
    byte[] bytes = Quorums.encode(List.of(rows), START_MILLIS);
    return ask -> new Changes(ask.request(), new Cursor(1, 1, null), bytes, 0, 0);
  }

  private void readFor(
      long millis,
      Function<AskChanges, @Nullable Changes> first,
      Function<AskChanges, @Nullable Changes> second,
      Function<AskChanges, @Nullable Changes> third) {
    members.clear();
    members.addAll(List.of(first, second, third));
    for (long left = millis; left > 0; left -= TestNode.TICK_MILLIS) {
      List.of(peer, node).forEach(each -> each.pass(TestNode.TICK_MILLIS));
      lane.ask(this::answer, true, node.uptimeMillis(), node.nowMillis);
    }
  }

  private void answer(int seat, Message ask) {
    Changes answer = members.get(lane.members().seats().indexOf(seat)).apply((AskChanges) ask);
    try {
      if (answer != null) {
        lane.take(seat, answer, node.uptimeMillis(), node.nowMillis);
        rowsRead += Quorums.decode(answer.rows(), Integer.MAX_VALUE).size();
      }
    } catch (MalformedException _) {
      // As a node would, which counts it.
    }
  }
}
