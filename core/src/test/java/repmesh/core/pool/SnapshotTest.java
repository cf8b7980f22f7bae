package repmesh.core.pool;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.log.Kind.ATTACK;
import static repmesh.core.log.Kind.CLEAR;
import static repmesh.core.pool.TestNode.PREFIX;
import static repmesh.core.pool.TestNode.START_MILLIS;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.evidence.Stance;
import repmesh.core.log.Prefix;
import repmesh.core.pool.Snapshot.Row;
import repmesh.core.quorum.Rules;

class SnapshotTest {
  private static final int PART = Docket.partOf(PREFIX);

  private final TestNode peer = TestNode.open(Rules.DEFAULT, 10);
  private final TestNode starting = new TestNode(Rules.DEFAULT, TestNode.roster(10), 0, 1);

  @Test
  void aQuorumThatPeersHoldOnlyAsOvertakenMakesNoState() {
    var overtakenClear = new Snapshot.Row(PREFIX, 300, 200, 300);
    var lie = new Snapshot.Row(PREFIX, Stance.NEVER, 200, Stance.NEVER);
    var overtakenAttack = new Snapshot.Row(PREFIX, 100, 200, Stance.NEVER);
    var outdated = new Snapshot.Row(PREFIX, 100, Stance.NEVER, 100);

    for (var rows : List.of(List.of(overtakenClear, lie), List.of(overtakenAttack, outdated))) {
      var attested = new ArrayList<Snapshot.Attested>();
      Snapshot.merge(
          rows.stream().map(row -> Snapshot.write(List.of(row))).toList(), 1, attested::add);
      assertThat(attested).isEmpty();
    }
  }

  @Test
  void blocksComeBackFromTheDiskEvenIfTheClockStartsOutWrong() {
    IntStream.range(0, 100)
        .forEach(n -> peer.tell(ATTACK, Prefix.v4(n << 8, 24), 0, 3, START_MILLIS));
    starting.nowMillis += 86_400_000;
    for (int part = 0; part < Pool.SNAPSHOT_PARTS; part++) {
      starting.pool.restore(peer.pool.snapshot(part), starting.nowMillis);
    }
    starting.pass(2_000);
    starting.nowMillis = START_MILLIS + 1_000_000;
    starting.pool.open(starting.nowMillis);
    assertThat(starting.blocks()).hasSize(100).isEqualTo(peer.blocks());
    assertThat(starting.changes).hasSize(100);
  }

  @Test
  void aLiftThatWasMissedEndsARestoredBlockBeforeItShows() {
    peer.tell(ATTACK, 0, 3);
    starting.pool.restore(peer.pool.snapshot(PART), START_MILLIS);
    peer.pass(1_000);
    peer.tell(CLEAR, 3, 6);
    peer.pass(5_000);
    adopt(peer.pool.snapshot(PART), peer.pool.snapshot(PART), new byte[0]);
    assertThat(starting.history()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0, false, 0", "1, false, 1", "0, true, 1"})
  void aRecentBlockFromTheDiskNeedsAPeerOrItsEvidence(int holders, boolean hasNews, int blocks) {
    peer.tell(ATTACK, 0, 3);
    byte[] saved = peer.pool.snapshot(PART);
    starting.pool.restore(saved, START_MILLIS);
    starting.tell(ATTACK, 1, hasNews ? 4 : 2);
    adopt(holders > 0 ? saved : new byte[0], new byte[0], new byte[0]);
    assertThat(starting.blocks()).hasSize(blocks);
  }

  @Test
  void aLiarCannotMakeANodeGiveUpARestoredBlockThatAnHonestPeerHolds() {
    peer.tell(ATTACK, 0, 3);
    byte[] saved = peer.pool.snapshot(PART);
    starting.pool.restore(saved, START_MILLIS);
    starting.pool.forked(1, START_MILLIS);
    adopt(encode(new Row(PREFIX, 0, START_MILLIS + 1, 0)), saved, new byte[0]);
    assertThat(starting.blocks())
        .extracting(Block::untilMillis)
        .containsExactly(peer.blocks().getFirst().untilMillis());
  }

  @Test
  void aLiarCannotBlockEvenByRepeatingARow() {
    var row = new Row(PREFIX, START_MILLIS, Stance.NEVER, START_MILLIS);
    adopt(encode(row, row, row), new byte[0], new byte[0]);
    assertThat(starting.blocks()).isEmpty();
  }

  @Test
  void aLiarCanNeitherLiftNorProlongABlock() {
    peer.tell(ATTACK, 0, 3);
    var lie = new Row(PREFIX, START_MILLIS + 5_000, START_MILLIS + 9_000, 0);
    adopt(encode(lie), peer.pool.snapshot(PART), peer.pool.snapshot(PART));
    assertThat(starting.blocks()).hasSize(1).isEqualTo(peer.blocks());
  }

  @Property(tries = 200)
  void anyBytesFromALiarChangeNothing(@ForAll byte[] lie) {
    var fresh = new SnapshotTest();
    fresh.peer.tell(ATTACK, 0, 3);
    fresh.adopt(lie, fresh.peer.pool.snapshot(PART), fresh.peer.pool.snapshot(PART));
    assertThat(fresh.starting.blocks()).hasSize(1).isEqualTo(fresh.peer.blocks());
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 0"})
  void aLiftDoesNotWaitOnceAnHonestPeerHasMadeIt(int lifters, int blocks) {
    TestNode node = waitingToLift();
    var lifted = new Row(PREFIX, START_MILLIS, START_MILLIS + 15_000, Stance.NEVER);
    var waiting = new Row(PREFIX, START_MILLIS, START_MILLIS + 15_000, START_MILLIS);
    List<byte[]> answers = List.of(encode(lifted), encode(lifters > 1 ? lifted : waiting));

    node.pool.doubts().adopt(answers, 1);
    node.pass(TestNode.TICK_MILLIS);

    assertThat(node.blocks()).hasSize(blocks);
  }

  @Test
  void aNodeThatTurnsFreshWaitsForNoLift() {
    TestNode node = waitingToLift();

    node.pool.open(node.nowMillis);

    assertThat(node.blocks()).isEmpty();
  }

  @Test
  void aBlockThatIsClearedAfterItWasAdoptedNeverShows() {
    peer.tell(ATTACK, 0, 3);
    byte[] blocked = peer.pool.snapshot(PART);
    starting.pool.adopt(List.of(blocked, blocked), 1, starting.nowMillis);
    starting.pass(15_000);
    starting.tell(CLEAR, 3, 6);
    starting.pass(15_000);

    starting.pool.open(starting.nowMillis);

    assertThat(starting.history()).isEmpty();
  }

  @Test
  void clearsThatAStaleNodeReplaysLiftABlockWhoseFirstEvidenceIsGone() {
    TestNode node = TestNode.open(Rules.DEFAULT, 20);
    node.tell(ATTACK, 0, 5);
    node.pass(400_000);
    node.tell(ATTACK, 5, 6);
    node.pass(400_000);
    node.cutOff = true;
    node.pass(30_000);
    node.pool.lag();
    node.tell(ATTACK, PREFIX, 6, 7, node.nowMillis - 25_000);
    node.tell(CLEAR, PREFIX, 10, 15, node.nowMillis - 20_000);

    node.pool.open(node.nowMillis);

    assertThat(node.blocks()).isEmpty();
  }

  private static TestNode waitingToLift() {
    TestNode node = TestNode.open(Rules.DEFAULT, 10);
    node.tell(ATTACK, 0, 3);
    node.pass(15_000);
    node.tell(CLEAR, 3, 6);
    node.pass(500);
    assertThat(node.blocks()).hasSize(1);
    return node;
  }

  private void adopt(byte[]... snapshots) {
    starting.pool.adopt(List.of(snapshots), 1, starting.nowMillis);
    starting.pool.open(starting.nowMillis);
  }

  private static byte[] encode(Row... rows) {
    return ByteWriter.encode(out -> List.of(rows).forEach(row -> row.write(out)));
  }
}
