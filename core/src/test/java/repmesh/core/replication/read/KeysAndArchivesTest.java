package repmesh.core.replication.read;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.replication.read.Reads.FINAL_MILLIS;
import static repmesh.core.replication.read.Reads.isRepaired;
import static repmesh.core.replication.read.Reads.wipe;
import static repmesh.core.replication.read.Reads.write;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import repmesh.core.log.PageStore;
import repmesh.core.log.StoredPage;
import repmesh.core.replication.Outcome;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/** What must outlive repair and archiving, besides the entries. */
class KeysAndArchivesTest {
  @Test
  void aHolderThatSaysRepairedHasTheRequestsKeys() {
    TestMesh mesh = TestMesh.ready(5, 1);

    write(mesh, 0, 1, 1);
    mesh.run(1_000);
    TestNode holder = mesh.node(4);
    var disk = new PageStore(holder.data());
    // As a holder stores a page that it has only heard.
    disk.put(new StoredPage(Objects.requireNonNull(disk.get(0, 1)).page(), List.of()));
    mesh.run(2 * FINAL_MILLIS);
    mesh.await(20_000, () -> isRepaired(holder));

    assertThat(disk.getWhole(0, 1)).as("the page with its keys").isNotNull();
  }

  @Test
  void itWaitsForNoKeysOfPagesThatEnoughOthersHaveArchived() {
    TestMesh mesh = TestMesh.ready(7, 1);
    write(mesh, 0, 1, 3);
    mesh.run(1_000);
    TestNode holder = mesh.node(6);
    var disk = new PageStore(holder.data());
    for (long page = 1; page <= 2; page++) {
      disk.put(new StoredPage(Objects.requireNonNull(disk.get(0, page)).page(), List.of()));
    }
    mesh.nodes().subList(0, 4).forEach(node -> node.data().archive(0, 1));
    mesh.nodes().subList(4, 6).forEach(TestNode::kill);
    mesh.run(2 * FINAL_MILLIS);

    mesh.await(20_000, () -> isRepaired(holder));
    assertThat(disk.getWhole(0, 2)).as("the next page with its keys").isNotNull();
  }

  @Test
  void itStopsWaitingForKeysWhenItWouldStopWaitingForPagesAndTakesThemIfTheyCome() {
    TestMesh mesh = TestMesh.ready(30, 1);
    List<TestNode> witnesses = Reads.witnesses(mesh, 0).stream().map(mesh::node).toList();
    write(mesh, 0, 1, 2);
    mesh.run(1_000);
    List<TestNode> silent = witnesses.subList(0, 4);
    silent.forEach(TestNode::kill);
    for (TestNode node : mesh.running()) {
      var disk = new PageStore(node.data());
      StoredPage first = disk.get(0, 1);
      if (first != null) {
        disk.put(new StoredPage(first.page(), List.of()));
      }
    }
    TestNode wiped = witnesses.getLast();
    wipe(wiped);

    mesh.await(60_000, () -> isRepaired(wiped));
    assertThat(wiped.core().status().repair().shortOfCopies()).contains(0);

    silent.getFirst().start();
    mesh.await(60_000, () -> new PageStore(wiped.data()).getWhole(0, 1) != null);
  }

  @Test
  void aRetryIsAnsweredThoughItsPageIsArchived() {
    TestMesh mesh = withTwentyPages();
    mesh.node(0).data().archive(0, 8);

    retryArchived(mesh, 1);
  }

  @Test
  void alsoFromANewDiskWhileAHolderIsDown() {
    TestMesh mesh = TestMesh.ready(7, 1);
    write(mesh, 0, 1, 20);
    mesh.run(900_000);
    mesh.nodes().forEach(node -> node.data().archive(0, 8));
    mesh.node(6).kill();
    Reads.wipe(mesh.node(0));
    mesh.await(30_000, () -> isRepaired(mesh.node(0)));

    retryArchived(mesh, 1);
  }

  @Test
  void archivedPagesAreNotMissedOnceEveryDiskHasBeenReplaced() {
    TestMesh mesh = withTwentyPages();
    mesh.nodes().forEach(node -> node.data().archive(0, 8));
    for (TestNode node : mesh.nodes()) {
      wipe(node);
      mesh.run(60_000);
    }

    assertThat(mesh.nodes())
        .extracting(node -> node.core().status().repair().shortOfCopies())
        .containsOnly(List.of());
  }

  @Test
  void retriesAreAnsweredAfterAPartialCutAndThreeNewDisks() {
    TestMesh mesh = TestMesh.ready(5, 2);
    mesh.filter((_, to, frame) -> to < 3 || MessageType.of(frame) != MessageType.STORE);
    write(mesh, 0, 1, 12);
    mesh.filter((_, _, _) -> true);
    for (int seat : List.of(1, 2, 0)) {
      mesh.awaitAll(60_000, Reads::isRepaired);
      wipe(mesh.node(seat));
    }
    mesh.awaitAll(60_000, Reads::isRepaired);

    write(mesh, 0, 1, 12);
  }

  @Test
  void soIsAReuseOfItsKeyAfterARestart() {
    TestMesh mesh = TestMesh.ready(3, 1);
    write(mesh, 0, 1, 80);
    mesh.run(FINAL_MILLIS);
    TestNode author = mesh.node(0);
    author.data().archive(0, 72);
    author.kill();
    author.start();
    mesh.awaitAll(30_000, Reads::isRepaired);

    retryArchived(mesh, 2);
    retryArchived(mesh, 70);
    List<Outcome> reuse = author.post("key-2", Reads.verdict(3));
    mesh.run(1_000);
    assertThat(reuse).containsExactly(new Outcome.KeyReused());
  }

  @Test
  void whatOnlyOneHolderHasArchivedIsFetchedFromAnother() {
    TestMesh mesh = withTwentyPages();
    // Or the refill of the evidence would bring the pages.
    mesh.run(900_000);
    mesh.nodes().forEach(node -> node.data().archive(0, 6));
    mesh.node(0).data().archive(0, 12);

    for (int seat : List.of(1, 2)) {
      wipe(mesh.node(seat));
      mesh.awaitAll(60_000, Reads::isRepaired);
      assertThat(Reads.synced(mesh.node(seat), 0)).containsSequence(Reads.verdicts(7, 20));
    }
  }

  private static void retryArchived(TestMesh mesh, int seq) {
    List<Outcome> outcome = mesh.node(0).post("key-" + seq, Reads.verdict(seq));
    mesh.await(5_000, () -> !outcome.isEmpty());
    assertThat(outcome).containsExactly(new Outcome.Acknowledged(seq, seq, true));
  }

  private static TestMesh withTwentyPages() {
    TestMesh mesh = TestMesh.ready(3, 1);
    write(mesh, 0, 1, 20);
    mesh.run(FINAL_MILLIS);
    return mesh;
  }
}
