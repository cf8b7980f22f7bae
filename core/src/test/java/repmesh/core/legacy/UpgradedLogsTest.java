package repmesh.core.legacy;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.legacy.OldMesh.STOP_MILLIS;
import static repmesh.core.legacy.OldMesh.entries;
import static repmesh.core.legacy.OldMesh.verdict;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.gossip.GossipMessage;
import repmesh.core.gossip.Item;
import repmesh.core.log.ForkProof;
import repmesh.core.log.Page;
import repmesh.core.log.PageStore;
import repmesh.core.replication.read.Reading;
import repmesh.core.testing.MemoryFolder;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

class UpgradedLogsTest {
  @Test
  void numbersAndKeysGoOnAfterAnyLengthOfOldLog() {
    var old = new OldMesh(7, 1);
    int[] lengths = {1, 2, 3, 6, 7, 14, 300};
    IntStream.range(0, 7).forEach(log -> old.store(old.log(log, lengths[log], _ -> true)));
    old.start(_ -> true);
    for (int log = 0; log < 7; log++) {
      old.write(log, 1);
      for (int seq = lengths[log]; seq <= lengths[log] + 20; seq++) {
        old.write(log, seq);
      }
    }
    for (int log = 0; log < 7; log++) {
      old.awaitFinal(log, lengths[log] + 20L);
      assertThat(old.read(6 - log, log, 1, 1_000, false)).isEqualTo(entries(1, lengths[log] + 20));
    }
  }

  @Test
  void seatsThatHeldNothingReadTheLogOfAnAuthorThatNeverReturns() {
    var old = new OldMesh(24, 2);
    old.store(old.log(0, 1_500, page -> page % 400 < 3));
    old.mergeHeads(node -> node != 0);
    old.start(node -> node != 0);
    old.awaitFinal(0, 1_500);
    assertThat(IntStream.range(1, 24).filter(node -> !old.holdsWhole(node, 0)))
        .isNotEmpty()
        .allSatisfy(
            node -> assertThat(old.read(node, 0, 1, 1_000, false)).isEqualTo(entries(1, 11)));
  }

  @Test
  void oneHolderProvesALongOldLogToWipedOnesAtLittleMoreThanItsSize() {
    var old = new OldMesh(5, 3);
    List<LegacyPage> log = old.log(0, 4_300, _ -> true);
    old.store(log, node -> node == 1);
    old.store(log.subList(4_290, 4_300), _ -> true);
    long[] bytes = {0};
    old.mesh.filter((_, to, frame) -> {
      bytes[0] += to == 2 && MessageType.of(frame) == MessageType.PROOF ? frame.length : 0;
      return true;
    });
    old.start(node -> node != 0);
    old.mesh.awaitAll(
        120_000,
        node -> node.data().get(0, 4_290) != null && node.data().firstMissing(0, 1) > 4_300);
    assertThat(old.read(2, 0, 1, 1_000, true)).isEqualTo(entries(1, 1_000));
    assertThat(bytes[0])
        .isLessThan(5L * log.stream().mapToInt(it -> Page.of(it).content().length).sum());
  }

  @Test
  void anAuthorSealsAgainTheLastPageThatIsOnlyADraft() {
    var old = new OldMesh(7, 4);
    List<LegacyPage> log = old.log(0, 10, _ -> true);
    old.store(log.subList(0, 9), _ -> true);
    old.seal(log.getLast());
    old.save(0, "draft-0", log.getLast().withSignature(log.getFirst().signature())::write);
    old.start(_ -> true);
    old.write(0, 11);
    old.write(0, 10);
    assertThat(old.read(5, 0, 1, 100, false)).isEqualTo(entries(1, 11));
  }

  @Test
  void aWipedAuthorWhoseLastPageIsOnNoDiskLeavesNoGap() {
    var old = new OldMesh(7, 4);
    List<LegacyPage> log = old.log(0, 10, _ -> true);
    old.store(log.subList(0, 9), node -> node != 0);
    old.seal(log.getLast());
    old.mesh.node(0).data().wipe();
    old.start(_ -> true);
    old.mesh.run(30_000);
    assertThat(old.mesh.node(0).core().writeObstacle()).contains("needs a new key");
    assertThat(old.read(5, 0, 1, 9, false)).isEqualTo(entries(1, 9));
  }

  @Test
  void aWipedAuthorFetchesItsLastPage() {
    var old = new OldMesh(7, 4);
    List<LegacyPage> log = old.log(0, 10, _ -> true);
    old.store(log);
    old.mesh.node(0).data().wipe();
    old.start(_ -> true);
    old.write(0, 11);
    old.write(0, 10);
    old.write(0, 2);
    assertThat(old.read(5, 0, 1, 100, false)).isEqualTo(entries(1, 11));
  }

  @Test
  void aKeyFromBeforeLastSealsGoesOnFromItsDisk() {
    var old = new OldMesh(7, 12);
    old.store(old.log(0, 10, _ -> true), _ -> true);
    old.beOfVersionSix();
    old.start(node -> node != 6);
    old.write(0, 11);
    old.write(1, 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneThatHadOnlyDraftedItsLastPageCountsAtOnceButAnOlderDiskDoesNot(boolean hasDraft) {
    var old = new OldMesh(7, 12);
    List<LegacyPage> log = old.log(0, 10, _ -> true);
    old.store(log.subList(0, 9), _ -> true);
    old.store(log, node -> node > 0);
    old.save(0, "draft-0", log.get(hasDraft ? 9 : 8)::write);
    old.beOfVersionSix();
    old.mergeHeads(_ -> true);

    old.start(node -> node < 6);
    old.mesh.run(30_000);

    // After a reboot a node needs five answers, of seats that have not gone back.
    assertThat(old.mesh.node(1).core().writeObstacle() == null).isEqualTo(hasDraft);
    old.start(node -> node == 6);
    old.write(0, 10);
    old.write(0, 11);
  }

  @Test
  void aLastPageThatOnlyItsAuthorHoldsIsStored() {
    var old = new OldMesh(7, 5);
    List<LegacyPage> log = old.log(0, 10, _ -> true);
    old.store(log.subList(0, 8), _ -> true);
    old.store(log, node -> node == 0);
    old.seal(log.getLast());
    old.start(_ -> true);
    old.awaitFinal(0, 10);
  }

  @Test
  void pagesBelowALostOneAreReadAndRepaired() {
    var old = new OldMesh(7, 6);
    var log = new ArrayList<>(old.log(0, 600, _ -> true));
    log.remove(299);
    old.store(log);
    old.mesh.node(1).data().wipe();
    old.start(node -> node != 0);
    old.awaitFinal(0, 600);
    assertThat(old.read(1, 0, 1, 299, false)).isEqualTo(entries(1, 299));
    assertThat(old.read(2, 0, 290, 20, false)).isInstanceOf(Reading.Unavailable.class);
    old.mesh.await(60_000, () -> old.mesh.node(1).data().firstMissing(0, 1) == 300);
  }

  @Test
  void aLostOldPageDoesNotStopItsAuthor() {
    var old = new OldMesh(7, 10);
    var log = new ArrayList<>(old.log(0, 600, _ -> true));
    log.remove(299);
    old.store(log);
    old.start(_ -> true);
    old.write(0, 601);
    old.write(0, 301);
  }

  @Test
  void norOneThatIsPutBackToBeforeTheUpgrade() {
    var old = new OldMesh(7, 10);
    var log = new ArrayList<>(old.log(0, 600, _ -> true));
    log.remove(299);
    old.store(log);
    TestNode author = old.mesh.node(0);
    author.kill();
    MemoryFolder.Content data = author.data().backup();
    MemoryFolder.Content besideKey = author.besideKey().backup();
    old.start(_ -> true);
    old.write(0, 601);
    old.awaitFinal(0, 601);

    author.cutPower();
    author.data().restore(data);
    author.besideKey().restore(besideKey);
    old.start(node -> node == 0);

    old.write(0, 602);
    old.write(0, 601);
    old.write(0, 301);
  }

  @Test
  void aPageFromBeforeTheWholeMeshWentBackProvesAFork() {
    var undone = new OldMesh(7, 11);
    undone.store(undone.log(0, 4, _ -> true));
    undone.start(_ -> true);
    undone.write(0, 5);
    Page kept = Objects.requireNonNull(new PageStore(undone.mesh.node(0).data()).get(0, 5)).page();

    var old = new OldMesh(7, 11);
    var log = new ArrayList<>(old.log(0, 4, _ -> true));
    log.add(old.after(0, log.getLast(), OldMesh.STOP_MILLIS + 1_000, List.of(OldMesh.verdict(99))));
    old.store(log);
    old.start(_ -> true);
    old.write(0, 6);
    var proof = new ForkProof(Page.of(log.getLast()).signed(), kept.signed(), null);
    TestNode node = old.mesh.node(1);

    assertThat(proof.holds(node.core().directory(), node.signatures())).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {11, 12})
  void aStolenKeyAndALyingHolderRewriteNothing(int seats) {
    var old = new OldMesh(seats, 7);
    List<LegacyPage> log = old.log(0, 400, _ -> true);
    old.store(log);
    var forged = new ArrayList<>(log.subList(0, 5));
    while (forged.size() < 410) {
      forged.add(
          old.after(
              0,
              forged.getLast(),
              forged.getLast().header().stampMillis() + 1,
              List.of(verdict(9_999))));
    }
    old.store(forged, node -> node <= 1);
    old.seal(forged.getLast());
    old.mesh.node(2).data().wipe();
    if (seats == 11) {
      // These do not start without the merged heads.
      old.mergeHeads(node -> node >= 2);
    }
    old.start(node -> node <= 2);
    old.mesh.run(15_000);
    assertThat(old.read(2, 0, 1, 1_000, false)).isInstanceOf(Reading.Unavailable.class);
    old.start(node -> node > 2);
    old.awaitFinal(0, 400);
    assertThat(old.read(2, 0, 1, 400, false)).isEqualTo(entries(1, 400));
    assertThat(old.read(1, 0, 1, 400, false)).isEqualTo(entries(1, 400));
  }

  @Test
  void aForkSpreadsFromOneDiskAndTheLogIsReadUpToIt() {
    var old = new OldMesh(7, 8);
    List<LegacyPage> log = old.log(0, 20, _ -> true);
    LegacyPage rival = old.after(0, log.get(18), STOP_MILLIS, List.of(verdict(9_999)));
    old.store(log);
    old.store(List.of(rival), node -> node > 3);
    old.saveForks(1, List.of(List.of(log.getLast(), rival)));
    old.start(node -> node != 0);
    old.awaitFinal(0, 19);
    assertThat(old.mesh.running()).allMatch(node -> node.core().status().forked().contains(0));
    assertThat(old.read(6, 0, 1, 19, false)).isEqualTo(entries(1, 19));
  }

  @Test
  void wipedSeatsDoNotSayThatALogEndsEarly() {
    var old = new OldMesh(7, 9);
    IntStream.range(0, 7).forEach(log -> old.store(old.log(log, 5, _ -> true)));
    IntStream.range(2, 7).forEach(node -> old.mesh.node(node).data().wipe());
    old.start(node -> node >= 2);
    old.mesh.run(30_000);
    assertThat(old.read(2, 0, 1, 10, false)).isInstanceOf(Reading.Unavailable.class);
  }

  @Test
  void theLastCopyOfAnAcknowledgedPageSpreads() {
    var old = new OldMesh(7, 13);
    List<LegacyPage> log = old.log(0, 10, _ -> true);
    old.store(old.log(2, 5, _ -> true));
    old.store(log.subList(0, 9), _ -> true);
    // Its fourth receipt was a liar's.
    old.store(log, node -> node <= 2);
    old.mesh.node(2).data().wipe();
    old.mergeHeads(node -> node == 1 || node > 2);
    old.start(node -> node >= 2);
    old.awaitFinal(0, 10);
    assertThat(old.read(4, 0, 1, 100, false)).isEqualTo(entries(1, 10));
  }

  @Test
  void anOldPageThatIsSignedAfterTheUpgradeIsNoEvidence() {
    var old = new OldMesh(7, 11);
    List<LegacyPage> log = old.log(0, 3, _ -> true);
    old.store(log);
    old.start(_ -> true);
    old.mesh.run(20_000);
    Page late = Page.of(old.after(0, log.getLast(), old.mesh.nowMillis(), List.of(verdict(4))));
    old.mesh.inject(0, 1, new GossipMessage.Relay(List.of(Item.of(late, null))));
    old.mesh.run(2_000);
    assertThat(old.mesh.node(1).core().decisions().support(verdict(3).prefix())).isZero();
    assertThat(old.mesh.node(1).core().decisions().support(verdict(4).prefix())).isZero();
  }
}
