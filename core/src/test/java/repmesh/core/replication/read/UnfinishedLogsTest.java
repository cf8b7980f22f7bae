package repmesh.core.replication.read;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.replication.read.Reads.FINAL_MILLIS;
import static repmesh.core.replication.read.Reads.entries;
import static repmesh.core.replication.read.Reads.readAt;
import static repmesh.core.replication.read.Reads.synced;
import static repmesh.core.replication.read.Reads.verdict;
import static repmesh.core.replication.read.Reads.verdicts;
import static repmesh.core.replication.read.Reads.write;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.ByteReader;
import repmesh.core.log.StoredPage;
import repmesh.core.migration.MemoryMigration;
import repmesh.core.migration.MergedHeads;
import repmesh.core.testing.MemoryFolder;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/** Logs whose last pages are not final when a mesh of 11 is upgraded. */
class UnfinishedLogsTest {
  private static final List<MessageType> WITH_PAGES =
      List.of(MessageType.REFILL, MessageType.PROOF, MessageType.PULLED);

  private final TestMesh mesh = TestMesh.ready(11, 1);

  @Test
  void noReadEndsBeforeItAndItsNumberIsNotUsedAgainEvenAfterAnotherRestart() {
    upgradeJustAfterABareMajorityHasMarkedAPage();
    for (int starts = 0; starts < 2; starts++) {
      assertThat(readAt(mesh, _ -> true, 0, 100, false)).doesNotContain(entries(1, 1));

      mesh.nodes().forEach(TestNode::cutPower);
      mesh.nodes().forEach(TestNode::start);
      mesh.run(2 * FINAL_MILLIS);
    }
    write(mesh, 0, 3, 3);
  }

  @Test
  void norWithoutItsAuthorAndTheSeatsThatHadIt() {
    upgradeJustAfterABareMajorityHasMarkedAPage();
    mesh.node(0).kill();
    mesh.filter((_, _, frame) -> !WITH_PAGES.contains(MessageType.of(frame)));
    mesh.heal();
    mesh.run(4 * FINAL_MILLIS);
    mesh.cut(seat -> seat >= 3 && seat < 6);
    mesh.filter((_, _, _) -> true);

    assertThat(readAt(mesh, seat -> seat >= 6, 0, 100, false)).doesNotContain(entries(1, 1));
  }

  @Test
  void onceItIsFinalSevenSeatsWriteAndReadToTheEnd() {
    upgradeJustAfterABareMajorityHasMarkedAPage();
    mesh.heal();
    mesh.run(FINAL_MILLIS);

    mesh.nodes().subList(2, 6).forEach(TestNode::kill);
    write(mesh, 0, 3, 3);

    assertThat(readAt(mesh, _ -> true, 0, 100, false)).containsOnly(entries(1, 3));
  }

  @Test
  void thePagesBeforeASplitStillTurnFinal() {
    write(mesh, 0, 1, 3);
    var one = new Thief(mesh, 0, 3);
    var other = new Thief(mesh, 0, 3);
    StoredPage first = one.forge();
    other.send(other.forge(), node -> node % 2 == 0);
    one.send(first, node -> node % 2 == 1);
    mesh.run(200);
    assertThat(mesh.node(1).core().finalHead(0).number()).isLessThan(3);
    mesh.filter((from, _, frame) -> from != 0 && MessageType.of(frame) != MessageType.CHECKPOINT);
    mesh.run(FINAL_MILLIS);
    mesh.nodes().forEach(TestNode::cutPower);
    migrate(Set.of(0));
    mesh.filter((_, _, _) -> true);
    mesh.nodes().subList(1, 11).forEach(TestNode::start);

    mesh.awaitAll(900_000, node -> node.core().finalHead(0).number() == 3);
    assertThat(readAt(mesh, _ -> true, 0, 3, false)).containsOnly(entries(1, 3));
  }

  /**
   * Six seats mark entry 2, which an earlier version took for enough. Its author and two liars are
   * put back to before it, so only seats 3 to 5 own up to it.
   */
  private void upgradeJustAfterABareMajorityHasMarkedAPage() {
    write(mesh, 0, 1, 1);
    mesh.run(2 * FINAL_MILLIS);
    List<Runnable> putBack = mesh.nodes().subList(0, 3).stream().map(Reads::snapshot).toList();
    mesh.cut(seat -> seat < 6);
    mesh.node(0).post("key-2", verdict(2));
    mesh.run(3_000);
    assertThat(mesh.nodes().subList(0, 6)).allMatch(it -> synced(it, 0).equals(verdicts(1, 2)));
    mesh.nodes().forEach(TestNode::cutPower);
    putBack.forEach(Runnable::run);
    migrate(Set.of());
    mesh.run(60_000);
    mesh.cut(seat -> seat >= 3 && seat < 6);
    mesh.nodes().forEach(TestNode::start);
    mesh.run(2 * FINAL_MILLIS);
  }

  private void migrate(Set<Integer> split) {
    mesh.nodes().forEach(UnfinishedLogsTest::giveAnEarlierFileOfMarks);
    MergedHeads heads = MemoryMigration.merge(mesh.nodes(), split);
    mesh.nodes().forEach(node -> new MemoryMigration(node).run(heads));
  }

  /** It has no tag. */
  private static void giveAnEarlierFileOfMarks(TestNode node) {
    MemoryFolder.Content folder = node.besideKey().backup();
    byte[] marks = Objects.requireNonNull(folder.values().get("marks"));
    var in = new ByteReader(marks);
    in.number();

    folder
        .values()
        .put("marks", Arrays.copyOfRange(marks, marks.length - in.remaining(), marks.length));
    node.besideKey().restore(folder);
  }
}
