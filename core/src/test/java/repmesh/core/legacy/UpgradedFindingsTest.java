package repmesh.core.legacy;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.legacy.OldMesh.MINUTE_MILLIS;
import static repmesh.core.legacy.OldMesh.STOP_MILLIS;
import static repmesh.core.legacy.OldMesh.verdict;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.certification.Vote;
import repmesh.core.decision.state.Block;
import repmesh.core.decision.state.State;
import repmesh.core.gossip.RelayFrames;
import repmesh.core.log.Head;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Sections;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.core.status.Condition;
import repmesh.core.sync.CeilingTime;
import repmesh.core.testing.Attacks;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;

class UpgradedFindingsTest {
  private static final Prefix TARGET = verdict(1).prefix();

  /** The verdicts of a quorum of this time have long expired. */
  private static final long OLD_MILLIS = STOP_MILLIS - 40 * MINUTE_MILLIS;

  private final OldMesh old = new OldMesh(7, 1);

  @Test
  void aBlockKeepsTheHoldThatEnoughDisksBearOutAlsoAtWipedNodes() {
    for (int node = 0; node < 6; node++) {
      old.saveQuorums(
          node, List.of(new LegacyQuorums(TARGET, OLD_MILLIS + node * MINUTE_MILLIS, 0)));
    }
    old.wipe(6);
    old.start(_ -> true);
    Attacks.awaitReadyWith(old.mesh, TARGET);
    Attacks.staysFresh(old.mesh, 5 * MINUTE_MILLIS);
    assertThat(old.mesh.running())
        .allSatisfy(node ->
            assertThat(node.core().decisions().blocksAllowedOrNot())
                .extracting(Block::untilMillis)
                .containsExactly(OLD_MILLIS + 2 * MINUTE_MILLIS + Rules.DEFAULT.spanMillis()));
  }

  @Test
  void tooFewOldDisksKeepTheirBlockAndNobodyIsFreshUntilMoreHaveCome() {
    IntStream.range(0, 4)
        .forEach(node -> old.saveQuorums(node, List.of(new LegacyQuorums(TARGET, OLD_MILLIS, 0))));
    old.start(node -> node != 3);
    old.mesh.run(MINUTE_MILLIS);
    assertThat(old.mesh.running()).noneMatch(Attacks::isFresh);
    assertThat(old.mesh.node(0).stateOf(TARGET)).isEqualTo(State.LOCAL);
    old.mesh.node(0).cutPower();
    old.start(node -> node == 0 || node == 3);
    Attacks.awaitReadyWith(old.mesh, TARGET);
  }

  @Test
  void orUntilTheOperatorGivesItUpAtThoseThatHaveIt() {
    IntStream.range(0, 4)
        .forEach(node -> old.saveQuorums(node, List.of(new LegacyQuorums(TARGET, OLD_MILLIS, 0))));
    old.start(node -> node != 3);
    old.mesh.run(20_000);

    IntStream.range(0, 3)
        .forEach(node -> assertThat(old.mesh.node(node).core().giveUpPages()).isTrue());

    old.mesh.await(10_000, () -> old.mesh.running().stream().allMatch(Attacks::isFresh));
  }

  @Test
  void theFirstNodesToStartStillListTheirBlocks() {
    IntStream.range(0, 7)
        .forEach(node -> old.saveQuorums(node, List.of(new LegacyQuorums(TARGET, OLD_MILLIS, 0))));
    old.start(node -> node < 3);
    old.mesh.run(MINUTE_MILLIS);
    assertThat(old.mesh.running())
        .hasSize(3)
        .allMatch(node -> node.stateOf(TARGET) == State.LOCAL && !Attacks.isFresh(node));
    old.start(node -> node >= 3);
    Attacks.awaitReadyWith(old.mesh, TARGET);
  }

  @Test
  void aBlockOfAllOutlastsAnUpgradeInWhichFiveOfSevenLoseTheirData() {
    IntStream.range(0, 7)
        .forEach(node -> old.saveQuorums(node, List.of(new LegacyQuorums(TARGET, OLD_MILLIS, 0))));
    IntStream.range(2, 7).forEach(old::wipe);
    old.start(_ -> true);
    old.mesh.run(MINUTE_MILLIS);
    assertThat(old.mesh.running())
        .allMatch(node -> !Attacks.isFresh(node) || node.stateOf(TARGET) == State.BLOCK);
  }

  @Test
  void alsoIfThoseStartFirst() {
    long endMillis = TestMesh.START_MILLIS + 3 * MINUTE_MILLIS;
    loseFiveDisksOfABlockUntil(endMillis);
    old.start(node -> node >= 2);
    old.mesh.run(30_000);
    old.start(node -> node < 2);
    old.mesh.run(MINUTE_MILLIS);
    assertThat(old.mesh.running()).noneMatch(Attacks::isFresh);
    assertThat(old.mesh.node(0).stateOf(TARGET)).isEqualTo(State.LOCAL);
  }

  @Test
  void untilAnOperatorHasGivenItUp() {
    loseFiveDisksOfABlockUntil(OLD_MILLIS + Rules.DEFAULT.spanMillis());
    old.start(_ -> true);
    old.mesh.run(20_000);

    IntStream.range(2, 7)
        .forEach(node -> assertThat(old.mesh.node(node).core().attestDisk()).isTrue());

    old.mesh.awaitAll(10_000, Attacks::isFresh);
  }

  @Test
  void theyWaitForASilentHolderAcrossARestartOfAll() {
    loseFiveDisksOfABlockUntil(OLD_MILLIS + Rules.DEFAULT.spanMillis());
    old.start(_ -> true);
    old.mesh.run(20_000);

    old.mesh.node(0).cutPower();
    old.mesh.run(30_000);
    assertThat(old.mesh.running()).noneMatch(Attacks::isFresh);

    IntStream.range(1, 7).forEach(node -> old.mesh.node(node).cutPower());
    old.start(node -> node > 0);
    old.mesh.run(30_000);
    assertThat(old.mesh.running()).noneMatch(Attacks::isFresh);
    assertThat(old.mesh.node(1).stateOf(TARGET)).isEqualTo(State.LOCAL);
  }

  @Test
  void theMergedHeadsGiveTheWipedTheBlocksLiftsAndDebtsOfTwoDisks() {
    Prefix lifted = verdict(2).prefix();
    loseFiveDisksOfABlockUntil(OLD_MILLIS + Rules.DEFAULT.spanMillis());
    for (int node = 0; node < 2; node++) {
      old.saveQuorums(
          node,
          List.of(
              new LegacyQuorums(TARGET, OLD_MILLIS, 0),
              new LegacyQuorums(lifted, OLD_MILLIS, STOP_MILLIS)));
      old.saveDebt(node, 6, 100);
    }
    old.mergeHeads(node -> node < 2);
    old.start(_ -> true);
    Attacks.awaitReadyWith(old.mesh, TARGET);
    Attacks.staysFresh(old.mesh, 5 * MINUTE_MILLIS);
    assertThat(old.mesh.running())
        .allMatch(node -> node.core().decisions().isCertified(TARGET) && weight(node, 6) < 0.1)
        .flatMap(TestNode::changes)
        .noneMatch(change -> change.prefix().equals(lifted));
  }

  @ParameterizedTest
  @CsvSource({"6, 4, 1", "7, 5, 1", "11, 7, 2"})
  void theyStandInForSeatsThatHadLostBothFolders(int seats, int started, int wiped) {
    var six = new OldMesh(seats, 1);
    mergeWithoutBothFoldersOf(wiped, six);

    six.start(node -> node < started);

    six.mesh.awaitAll(20_000, Attacks::isFresh);
    assertThat(six.mesh.running()).allMatch(node -> node.stateOf(TARGET) == State.BLOCK);
  }

  @Test
  void butNotOnceTheMeshHasRun() {
    mergeWithoutBothFoldersOf(1, old);
    old.start(_ -> true);
    old.mesh.awaitAll(20_000, Attacks::isFresh);
    old.mesh.run(20_000);
    old.mesh.nodes().forEach(TestNode::kill);

    old.mesh.node(0).data().wipe();
    old.mesh.node(0).besideKey().wipe();
    old.start(node -> node < 5);
    old.mesh.run(30_000);

    assertThat(old.mesh.running()).noneMatch(Attacks::isFresh);
  }

  private static void mergeWithoutBothFoldersOf(int wiped, OldMesh six) {
    var block = new LegacyQuorums(TARGET, OLD_MILLIS, 0);
    six.mesh.nodes().forEach(node -> six.saveQuorums(node.number(), List.of(block)));
    six.mesh.nodes().forEach(node -> six.store(six.log(node.number(), 5, _ -> false)));
    six.beOfVersionSix();
    IntStream.range(0, wiped).forEach(node -> six.mesh.node(node).data().wipe());
    six.mergeHeads(node -> node >= wiped);
  }

  @Test
  void butNothingThatOnlyALiarsFileHas() {
    old.saveQuorums(0, List.of(new LegacyQuorums(TARGET, OLD_MILLIS, 0)));
    old.saveDebt(0, 6, 100);
    old.mergeHeads(_ -> true);
    old.start(_ -> true);
    old.mesh.awaitAll(20_000, Attacks::isFresh);
    assertThat(old.mesh.running().subList(1, 7))
        .allMatch(node -> node.changes().isEmpty() && weight(node, 6) == 1);
  }

  @Test
  void aLiarOneHolderAndOneWipedSeatKeepNobodyStale() {
    IntStream.range(0, 2)
        .forEach(node -> old.saveQuorums(node, List.of(new LegacyQuorums(TARGET, OLD_MILLIS, 0))));
    old.wipe(6);
    old.start(_ -> true);
    old.mesh.awaitAll(20_000, node -> node.core().silenceMillis(0) < 1_000);
    // The liar hears no watermark, so it never gives the block up.
    old.mesh.filter((_, to, _) -> to != 0);
    old.mesh.awaitAll(10_000, node -> node.number() == 0 || Attacks.isFresh(node));
  }

  @Test
  void twoLiarsAndAnOldBackupMakeNoHolderGiveItsBlockUp() {
    var large = new OldMesh(11, 1);
    IntStream.range(0, 8)
        .forEach(
            node -> large.saveQuorums(node, List.of(new LegacyQuorums(TARGET, OLD_MILLIS, 0))));
    // These files have no blocks, so the holders' own disks must keep them.
    large.mergeHeads(node -> node >= 8);
    large.start(node -> node >= 8);

    for (int step = 0; step < 8 * 60; step++) {
      int holder = step / 60;
      if (step % 60 == 0) {
        large.start(node -> node == holder);
      }
      IntStream.of(9, 10).forEach(liar -> stateWatermark(large.mesh, liar));
      large.mesh.run(250);
      assertThat(large.mesh.running())
          .as("step %d", step)
          .filteredOn(node -> node.core().condition() != Condition.SYNCING)
          .filteredOn(node -> node.number() < 8 || Attacks.isFresh(node))
          .allSatisfy(node -> assertThat(node.stateOf(TARGET)).isIn(State.LOCAL, State.BLOCK));
    }
    Attacks.awaitReadyWith(large.mesh, TARGET);
  }

  /** A heartbeat that holds no claim, and says that nothing is due. */
  private static void stateWatermark(TestMesh mesh, int liar) {
    long nowMillis = mesh.nowMillis();
    var vote = new Vote(nowMillis, List.of(), List.of(), List.of());
    Sections sections =
        mesh.node(liar)
            .core()
            .sections()
            .with(Sections.Tag.CERTIFICATION, ByteWriter.encode(vote::write))
            .with(
                Sections.Tag.CEILING_TIMES,
                CeilingTime.section(List.of(new CeilingTime(Hash.NONE, nowMillis))));
    Heartbeat lie =
        Heartbeat.sign(mesh.node(liar).signatures(), liar, nowMillis, Head.NONE, sections);
    mesh.running().stream()
        .filter(node -> node.number() != liar)
        .forEach(node -> mesh.inject(liar, node.number(), RelayFrames.of(lie)));
  }

  private void loseFiveDisksOfABlockUntil(long endMillis) {
    for (int node = 0; node < 7; node++) {
      old.saveQuorums(
          node, List.of(new LegacyQuorums(TARGET, endMillis - Rules.DEFAULT.spanMillis(), 0)));
      old.store(old.log(node, 5, _ -> false));
    }
    IntStream.range(2, 7).forEach(node -> old.mesh.node(node).data().wipe());
  }

  @Test
  void aDebtOfAllOutlastsItToo() {
    IntStream.range(0, 7).forEach(node -> old.saveDebt(node, 6, 100));
    IntStream.range(2, 7).forEach(old::wipe);
    old.start(_ -> true);
    old.mesh.run(MINUTE_MILLIS);
    assertThat(old.mesh.running())
        .allMatch(node -> !Attacks.isFresh(node) || weight(node, 6) < 0.1);
  }

  @Test
  void twoDisksGetNoBlockLiftOrDebtIn() {
    Prefix framed = verdict(2).prefix();
    for (int node = 0; node < 7; node++) {
      old.saveQuorums(
          node,
          node < 2
              ? List.of(
                  new LegacyQuorums(framed, OLD_MILLIS, 0),
                  new LegacyQuorums(TARGET, OLD_MILLIS, STOP_MILLIS))
              : List.of(new LegacyQuorums(TARGET, OLD_MILLIS, 0)));
      old.saveDebt(node, 6, node < 2 ? 100 : 0);
    }
    old.start(_ -> true);
    Attacks.awaitReadyWith(old.mesh, TARGET);
    Attacks.staysFresh(old.mesh, 5 * MINUTE_MILLIS);
    assertThat(old.mesh.running())
        .allSatisfy(node -> {
          assertThat(node.stateOf(TARGET)).isEqualTo(State.BLOCK);
          assertThat(node.changes()).noneMatch(change -> change.prefix().equals(framed));
          assertThat(weight(node, 6)).isEqualTo(1);
        });
  }

  @Test
  void neitherDisksThatMissedALiftNorTheOldVerdictsBringTheBlockBack() {
    for (int node = 0; node < 7; node++) {
      old.saveQuorums(
          node,
          List.of(new LegacyQuorums(TARGET, STOP_MILLIS - 9_000, node < 2 ? 0 : STOP_MILLIS)));
    }
    IntStream.range(0, 2).forEach(log -> old.store(old.log(log, 10, page -> page == 1)));
    old.start(_ -> true);
    old.mesh.awaitAll(20_000, Attacks::isFresh);
    Attacks.staysFresh(old.mesh, 5 * MINUTE_MILLIS);
    assertThat(old.mesh.running())
        .flatMap(TestNode::changes)
        .noneMatch(change -> change.to() == State.BLOCK);
  }

  @Test
  void aSunkSeatStaysSunkAndItsOldVerdictsMakeNoBlock() {
    IntStream.range(0, 7).forEach(node -> old.saveDebt(node, 0, 95 + node));
    IntStream.range(0, 2).forEach(log -> old.store(old.log(log, 10, page -> page == 1)));
    old.wipe(6);
    old.start(_ -> true);
    old.mesh.awaitAll(20_000, Attacks::isFresh);
    for (int step = 0; step < 90; step++) {
      old.mesh.run(10_000);
      assertThat(old.mesh.running())
          .allMatch(node -> weight(node, 0) < 0.02 && Attacks.isFresh(node));
    }
    assertThat(old.mesh.running())
        .flatMap(TestNode::changes)
        .noneMatch(change -> change.to() == State.BLOCK);
  }

  @Test
  void anOldVerdictIsAnEntryButNoEvidence() {
    old.store(old.log(0, 10, page -> page == 1));
    old.start(node -> node != 0);
    old.write(1, 1);
    old.mesh.awaitAll(20_000, Attacks::isFresh);
    assertThat(old.read(2, 0, 1, 1, false)).isEqualTo(OldMesh.entries(1, 1));
    assertThat(old.mesh.running()).noneMatch(node -> node.stateOf(TARGET) == State.BLOCK);
  }

  @Test
  void moreBlocksThanAClaimHoldsAreCertifiedThoughEachDiskHasOtherTimes() {
    int blocks = 20_000;
    var random = new SplittableRandom(1);
    for (int node = 0; node < 6; node++) {
      old.saveQuorums(
          node,
          IntStream.range(0, blocks)
              .mapToObj(it ->
                  new LegacyQuorums(
                      verdict(it).prefix(), OLD_MILLIS + random.nextLong(MINUTE_MILLIS), 0))
              .toList());
    }
    old.wipe(6);
    old.start(_ -> true);
    old.mesh.awaitAll(20_000 + blocks, Attacks::isFresh);
    assertThat(old.mesh.node(6).core().decisions().blocksAllowedOrNot()).hasSize(blocks);
  }

  private static double weight(TestNode node, int seat) {
    return node.core().credibility().standings().get(seat).credibility();
  }
}
