package repmesh.core.replication.read;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.replication.read.Reads.FINAL_MILLIS;
import static repmesh.core.replication.read.Reads.entries;
import static repmesh.core.replication.read.Reads.isRepaired;
import static repmesh.core.replication.read.Reads.read;
import static repmesh.core.replication.read.Reads.readAll;
import static repmesh.core.replication.read.Reads.readAt;
import static repmesh.core.replication.read.Reads.synced;
import static repmesh.core.replication.read.Reads.verdicts;
import static repmesh.core.replication.read.Reads.wipe;
import static repmesh.core.replication.read.Reads.witnesses;
import static repmesh.core.replication.read.Reads.write;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.PageStore;
import repmesh.core.log.StoredPage;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.core.roster.Roster;
import repmesh.core.testing.MemoryFolder;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

class RepairTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 7})
  void aWipedNodeSaysRepairedOnlyWithItsOwnLogAndThoseItWitnessesSynced(int seats) {
    TestMesh mesh = TestMesh.ready(seats, 1);
    write(mesh, 0, 1, 200);
    write(mesh, 1, 1, 5);
    TestNode node = mesh.node(1);
    node.takeForEachSync(300);
    wipe(node);
    mesh.await(20_000, () -> isRepaired(node));
    assertThat(synced(node, 0)).isEqualTo(verdicts(1, 200));
    assertThat(synced(node, 1)).isEqualTo(verdicts(1, 5));
    assertThat(node.core().status().repair().shortOfCopies()).isEmpty();
  }

  @Test
  void alsoIfNoHolderHasItsPageWithTheRequestsKeys() {
    TestMesh mesh = TestMesh.ready(5, 1);
    var _ = mesh.node(0).post("key", Reads.verdict(1));
    mesh.run(FINAL_MILLIS);
    write(mesh, 0, 2, 3);
    mesh.run(FINAL_MILLIS);
    for (TestNode holder : mesh.nodes()) {
      var disk = new PageStore(holder.data());
      disk.put(new StoredPage(Objects.requireNonNull(disk.get(0, 1)).page(), List.of()));
    }
    wipe(mesh.node(0));
    mesh.await(60_000, () -> isRepaired(mesh.node(0)));
    assertThat(synced(mesh.node(0), 0)).isEqualTo(verdicts(1, 3));
  }

  @Test
  void aBusyMeshStaysRepairedAndFetchesNothing() {
    TestMesh mesh = TestMesh.ready(7, 2);
    mesh.awaitAll(20_000, Reads::isRepaired);
    for (int seq = 1; seq <= 300; seq++) {
      write(mesh, 0, seq, seq);
      assertThat(mesh.nodes()).allMatch(Reads::isRepaired);
    }
    assertThat(mesh.nodes())
        .noneMatch(it -> it.core().status().counts().containsKey("pages_repaired"));
  }

  @Test
  void aStandInRefillsItsStretchThoughTheAuthorIsGone() {
    TestMesh mesh = TestMesh.ready(40, 3);
    write(mesh, 0, 1, 3);
    List<Integer> witnesses = witnesses(mesh, 0);
    witnesses.subList(0, 9).forEach(node -> mesh.node(node).kill());
    write(mesh, 0, 4, 6);
    mesh.node(0).kill();
    TestNode standIn =
        mesh.running().stream()
            .filter(it -> !witnesses.contains(it.number()) && !synced(it, 0).isEmpty())
            .findFirst()
            .orElseThrow();
    List<Entry> kept = synced(standIn, 0);
    wipe(standIn);
    mesh.await(30_000, () -> isRepaired(standIn));
    assertThat(synced(standIn, 0)).containsAll(kept);
  }

  @Test
  void aWitnessFetchesWhatADeadAuthorWroteLongAgoWhileItWasAway() {
    TestMesh mesh = TestMesh.ready(5, 4);
    write(mesh, 0, 1, 2);
    mesh.node(4).kill();
    write(mesh, 0, 3, 9);
    mesh.node(0).kill();
    mesh.run(900_000);
    mesh.node(4).start();
    mesh.await(20_000, () -> isRepaired(mesh.node(4)));
    assertThat(synced(mesh.node(4), 0)).isEqualTo(verdicts(1, 9));
  }

  @Test
  void holdersThatAnswerSlowlyAreNotAllAskedForTheSamePages() {
    TestMesh mesh = TestMesh.ready(7, 5);
    write(mesh, 0, 1, 9);
    mesh.run(FINAL_MILLIS);
    mesh.delay(450);
    var asked = new ArrayList<Integer>();
    mesh.filter((from, to, frame) ->
        from != 1 || MessageType.of(frame) != MessageType.ASK_PROOF || asked.add(to));

    for (int page = 1; page <= 8; page++) {
      asked.clear();
      lose(mesh.node(1), page);
      mesh.await(5_000, () -> synced(mesh.node(1), 0).size() == 9);
    }

    assertThat(asked).hasSize(1);
  }

  @Test
  void missedPagesThatGossipBringsAreSyncedBeforeANodeSaysRepaired() {
    TestMesh mesh = TestMesh.ready(5, 4);
    write(mesh, 0, 1, 2);
    mesh.run(FINAL_MILLIS);
    TestNode node = mesh.node(4);
    node.kill();
    write(mesh, 0, 3, 4);
    node.takeForEachSync(8_000);
    List.of(1, 2, 3).forEach(seat -> mesh.node(seat).pause(1_600));

    node.start();

    mesh.await(60_000, () -> isRepaired(node));
    assertThat(synced(node, 0)).isEqualTo(verdicts(1, 4));
  }

  @Test
  void aRottenPageIsFetchedAgain() {
    TestMesh mesh = TestMesh.ready(5, 5);
    write(mesh, 0, 1, 9);
    mesh.run(FINAL_MILLIS);
    lose(mesh.node(1), 4);
    assertThat(isRepaired(mesh.node(1))).isFalse();
    mesh.await(3_000, () -> isRepaired(mesh.node(1)));
    assertThat(synced(mesh.node(1), 0)).isEqualTo(verdicts(1, 9));
  }

  @Test
  void thePagesAfterAGapAreNotFetchedAgain() {
    TestMesh mesh = TestMesh.ready(5, 5);
    write(mesh, 0, 1, 200);
    mesh.run(FINAL_MILLIS);
    var bytes = new AtomicLong();
    mesh.filter((_, to, frame) -> {
      bytes.addAndGet(to == 1 && MessageType.of(frame) == MessageType.PROOF ? frame.length : 0);
      return true;
    });
    int pageBytes = Objects.requireNonNull(mesh.node(1).data().get(0, 4)).length;

    lose(mesh.node(1), 4);
    mesh.await(3_000, () -> isRepaired(mesh.node(1)));

    assertThat(synced(mesh.node(1), 0)).isEqualTo(verdicts(1, 200));
    assertThat(bytes.get()).isBetween((long) pageBytes, 20L * pageBytes);
  }

  @Test
  void pagesThatNobodyGivesAreNamedAndKeepNoLaterOnesOut() {
    TestMesh mesh = TestMesh.ready(5, 6);
    write(mesh, 0, 1, 9);
    mesh.run(FINAL_MILLIS);
    mesh.node(0).kill();
    mesh.running().forEach(node -> lose(node, 1));
    TestNode node = mesh.node(1);
    wipe(node);
    mesh.run(60_000);
    assertThat(node.core().status().repair()).isEqualTo(new RepairStatus(false, 1, List.of(0)));
    assertThat(synced(node, 0)).isEqualTo(verdicts(2, 9));
    assertThat(readAll(mesh, 1, 0)).isInstanceOf(Reading.Unavailable.class);

    mesh.node(0).start();
    mesh.await(30_000, () -> node.core().status().repair().shortOfCopies().isEmpty());
    assertThat(synced(node, 0)).isEqualTo(verdicts(1, 9));
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 7})
  void noNodeSaysRepairedWhileTheLastCopyIsOutOfReachAndEarlierPagesAreFetchedAndRead(int seats) {
    TestMesh mesh = TestMesh.ready(seats, 9);
    write(mesh, 0, 1, 20);
    mesh.run(FINAL_MILLIS);
    mesh.filter((_, _, frame) -> MessageType.of(frame) != MessageType.CHECKPOINT);
    write(mesh, 0, 21, 40);
    mesh.run(2_000);
    mesh.cut(node -> node == 1);
    List<TestNode> rest = mesh.nodes().stream().filter(it -> it.number() != 1).toList();
    rest.forEach(node -> IntStream.rangeClosed(21, 32).forEach(page -> lose(node, page)));
    wipe(mesh.node(0));
    mesh.filter((_, _, _) -> true);
    mesh.run(70_000);
    assertThat(rest)
        .extracting(node -> node.core().status().repair())
        .containsOnly(new RepairStatus(false, 1, List.of(0)));
    assertThat(synced(mesh.node(0), 0)).containsAll(verdicts(1, 20));

    rest.forEach(TestNode::kill);
    mesh.node(0).data().wipe();
    rest.forEach(TestNode::start);
    assertThat(readAt(mesh, node -> node != 1, 0, 20, false)).containsOnly(entries(1, 20));

    mesh.heal();
    mesh.awaitAll(60_000, Reads::isRepaired);
    assertThat(mesh.nodes()).allMatch(node -> synced(node, 0).equals(verdicts(1, 40)));
  }

  @Test
  void pagesBeforeAGapUnderTheFinalHeadAreReadAndFetched() {
    TestMesh mesh = TestMesh.ready(7, 13);
    write(mesh, 0, 1, 20);
    mesh.run(FINAL_MILLIS);
    mesh.cut(node -> node > 4);
    write(mesh, 0, 21, 40);
    mesh.run(FINAL_MILLIS);
    mesh.cut(node -> node == 1);
    List.of(0, 2, 3, 4).forEach(node -> wipe(mesh.node(node)));
    assertThat(mesh.node(2).core().finalHead(0).number()).isEqualTo(40);

    assertThat(readAt(mesh, node -> node != 1, 0, 20, false)).containsOnly(entries(1, 20));
    mesh.awaitAll(30_000, node -> synced(node, 0).containsAll(verdicts(1, 20)));
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 86})
  void allPagesBeforeOneThatEveryDiskHasLostAreReadAtAnyNode(int seats) {
    TestMesh mesh = TestMesh.ready(seats, 13);
    write(mesh, 0, 1, 9);
    mesh.awaitAll(FINAL_MILLIS, node -> node.core().finalHead(0).number() == 9);
    mesh.run(2_000);
    mesh.nodes().forEach(node -> lose(node, 8));

    assertThat(readAt(mesh, node -> node % 6 == 0, 0, 7, false)).containsOnly(entries(1, 7));
  }

  @Test
  void pagesThatALiarMayHaveMadeUpAreNotWaitedForThoughItStaysSilent() {
    TestMesh mesh = TestMesh.ready(7, 10);
    write(mesh, 0, 1, 9);
    mesh.run(FINAL_MILLIS);
    mesh.node(0).kill();
    mesh.running().forEach(node -> lose(node, 1));
    mesh.awaitAll(
        60_000,
        node -> node.core().status().repair().equals(new RepairStatus(true, 0, List.of(0))));
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 21})
  void pagesThatAllOthersHaveArchivedAreNotShortOfCopiesAndSeldomSought(int seats) {
    TestMesh mesh = TestMesh.ready(seats, 11);
    write(mesh, 0, 1, 20);
    mesh.run(FINAL_MILLIS);
    witnesses(mesh, 0).forEach(node -> mesh.node(node).data().archive(0, 8));
    // One holder's word is not enough.
    mesh.node(witnesses(mesh, 0).getFirst()).data().archive(0, 12);
    TestNode node = mesh.node(0);
    wipe(node);
    mesh.await(20_000, () -> isRepaired(node));
    long checksBefore = spotChecks(node);
    var questions = new ArrayList<byte[]>();
    mesh.filter((_, _, frame) -> {
      if (MessageType.of(frame) == MessageType.ASK_PROOF) {
        questions.add(frame);
      }
      return true;
    });
    mesh.run(30_000);
    assertThat(node.core().status().repair()).isEqualTo(new RepairStatus(true, 0, List.of()));
    assertThat(synced(node, 0)).isEqualTo(verdicts(9, 20));
    assertThat((long) questions.size()).isEqualTo(spotChecks(node) - checksBefore);
  }

  /** A seat's new key takes over its logs, and the next seat of the order a retired seat's. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whereAllWitnessesMayLieALogOutlivesItsAuthorAndKeepers(boolean seatsStay) {
    TestMesh mesh = TestMesh.ready(seatsStay ? 84 : 89, 12);
    write(mesh, 0, 1, 3);
    mesh.awaitAll(FINAL_MILLIS, node -> node.core().finalHead(0).number() == 3);
    List<Integer> witnesses = witnesses(mesh, 0);
    Roster next = mesh.founders().roster();
    for (TestNode node : mesh.nodes()) {
      if (!witnesses.contains(node.number()) && !synced(node, 0).isEmpty()) {
        node.kill();
        String name = "sensor-" + node.number();
        next =
            seatsStay
                ? next.rotate(name, TestMesh.applicant(next.rows().size()).key())
                : next.retire(name);
      }
    }

    mesh.running().getFirst().core().enrol(TestMesh.sign(next), _ -> {});
    for (int key = mesh.nodes().size(); key < next.rows().size(); key++) {
      mesh.add(key, TestMesh.sign(next), null).start();
    }
    mesh.run(5_000);
    mesh.awaitAll(30_000, Reads::isRepaired);

    assertThat(mesh.running())
        .filteredOn(it -> !witnesses.contains(it.number()) && synced(it, 0).equals(verdicts(1, 3)))
        .hasSizeBetween(5, 60);
  }

  /** As for a page of an earlier version, which had other keepers: no list says what was held. */
  @Test
  void aKeeperThatLosesBothItsFoldersFetchesItsLogsAgainThoughTheirAuthorsAreDead() {
    TestMesh mesh = TestMesh.ready(84, 12);
    write(mesh, 0, 1, 3);
    mesh.awaitAll(FINAL_MILLIS, node -> node.core().finalHead(0).number() == 3);
    mesh.node(0).kill();
    List<Integer> witnesses = witnesses(mesh, 0);
    List<TestNode> keepers =
        mesh.running().stream()
            .filter(it -> !witnesses.contains(it.number()) && !synced(it, 0).isEmpty())
            .toList();

    for (TestNode keeper : keepers) {
      keeper.kill();
      keeper.besideKey().wipe();
      keeper.data().wipe();
      keeper.start();
    }

    assertThat(keepers).isNotEmpty();
    mesh.await(30_000, () -> keepers.stream().allMatch(it -> synced(it, 0).equals(verdicts(1, 3))));
  }

  @Test
  void aProofIsPutTogetherFromHoldersThatEachHaveAPart() {
    TestMesh mesh = TestMesh.ready(5, 7);
    write(mesh, 0, 1, 9);
    mesh.run(FINAL_MILLIS);
    for (TestNode node : mesh.nodes()) {
      IntStream.rangeClosed(1, 9)
          .filter(page -> (page - 1) / 3 != node.number())
          .forEach(page -> lose(node, page));
    }
    assertThat(readAll(mesh, 4, 0)).isEqualTo(entries(1, 9));
    mesh.awaitAll(10_000, node -> synced(node, 0).equals(verdicts(1, 9)));
  }

  @Test
  void archivedPagesAreNotFetchedAgain() {
    TestMesh mesh = TestMesh.ready(5, 8);
    write(mesh, 0, 1, 9);
    TestNode node = mesh.node(1);
    node.kill();
    node.data().archive(0, 4);
    node.start();
    mesh.run(2 * FINAL_MILLIS);
    assertThat(node.core().status().repair()).isEqualTo(new RepairStatus(true, 0, List.of()));
    assertThat(synced(node, 0)).isEqualTo(verdicts(5, 9));
    assertThat(readAll(mesh, 1, 0)).isEqualTo(entries(1, 9));
    assertThat(read(mesh, 1, 0, 5, 100, true)).isEqualTo(entries(5, 9));
  }

  private static long spotChecks(TestNode node) {
    return node.core().status().counts().getOrDefault("spot_checks", 0L);
  }

  private static void lose(TestNode node, int page) {
    MemoryFolder.Content content = node.data().backup();
    content.pages().remove(new MemoryFolder.Place(0, page));
    content.spooled().removeIf(it -> it.place().equals(new MemoryFolder.Place(0, page)));
    node.data().restore(content);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void aCheckpointFromBeforeAStartDoesNotHideThePagesAfterIt(int seconds) {
    TestMesh mesh = TestMesh.ready(5, 9);
    write(mesh, 0, 1, 2);
    mesh.run(FINAL_MILLIS + seconds * 1_000L);
    mesh.node(4).kill();
    write(mesh, 0, 3, 4);
    mesh.node(4).start();

    mesh.await(20_000, () -> isRepaired(mesh.node(4)));

    assertThat(synced(mesh.node(4), 0)).isEqualTo(verdicts(1, 4));
  }

  @Test
  void repairFetchesOnlyAFewMegabytesWhileItsDiskStalls() {
    TestMesh mesh = TestMesh.ready(3, 13);
    var entries = new Entry[5_000];
    Arrays.fill(
        entries, new Entry(Kind.ATTACK, Prefix.parse("2001:db8::1/128"), Category.SCAN, 10));
    for (int page = 0; page < 50; page++) {
      List<Outcome> outcome = mesh.node(0).post(null, entries);
      mesh.await(5_000, () -> !outcome.isEmpty());
      assertThat(outcome).singleElement().isInstanceOf(Outcome.Acknowledged.class);
      mesh.run(1_000);
    }
    // Until then gossip would bring them too.
    mesh.run(900_000);
    TestNode node = mesh.node(1);
    wipe(node);
    node.takeForEachSync(8_000);

    mesh.await(60_000, () -> node.data().highest(0) > 0);
    mesh.run(7_000);
    assertThat(
            IntStream.rangeClosed(1, 50).filter(page -> node.data().get(0, page) != null).count())
        .isLessThan(40);
    mesh.await(60_000, () -> node.data().firstMissing(0, 1) == 51);
  }

  @Test
  void oneArchiveDoesNotExcusePagesThatASilentHolderHas() {
    TestMesh mesh = TestMesh.ready(3, 14);
    write(mesh, 0, 1, 20);
    mesh.run(FINAL_MILLIS);
    mesh.node(0).data().archive(0, 8);
    mesh.node(2).kill();
    wipe(mesh.node(1));
    mesh.run(30_000);
    assertThat(isRepaired(mesh.node(1))).isFalse();

    mesh.node(2).start();
    mesh.awaitAll(30_000, Reads::isRepaired);
    assertThat(synced(mesh.node(1), 0)).isEqualTo(verdicts(1, 20));
  }
}
