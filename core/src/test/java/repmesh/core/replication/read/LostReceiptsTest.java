package repmesh.core.replication.read;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.replication.read.Reads.FINAL_MILLIS;
import static repmesh.core.replication.read.Reads.entries;
import static repmesh.core.replication.read.Reads.readAt;
import static repmesh.core.replication.read.Reads.write;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import repmesh.core.log.Head;
import repmesh.core.roster.Rules;
import repmesh.core.testing.MemoryFolder;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

class LostReceiptsTest {
  @Test
  void aHolderThatHasLostItsListOfReceiptsEndsNoLogInAnyLife() {
    TestMesh mesh = TestMesh.ready(5, 1);
    write(mesh, 0, 1, 2);
    mesh.run(FINAL_MILLIS);
    mesh.nodes().subList(3, 5).forEach(TestNode::kill);
    write(mesh, 0, 3, 3);
    mesh.running().forEach(TestNode::kill);
    TestNode holder = mesh.node(2);
    holder.data().wipe();
    MemoryFolder.Content files = holder.besideKey().backup();
    assertThat(files.values().remove("kept")).isNotNull();
    holder.besideKey().restore(files);
    mesh.nodes().subList(3, 5).forEach(TestNode::start);

    for (int life = 0; life < 2; life++) {
      holder.start();
      mesh.run(2 * FINAL_MILLIS);
      assertThat(readAt(mesh, _ -> true, 0, 100, false))
          .hasOnlyElementsOfType(Reading.Unavailable.class);
      holder.kill();
    }
    assertThat(holder.warnings()).anyMatch(it -> it.contains("list of kept pages"));
  }

  @Test
  void seatsThatAllCameWithoutTheirFoldersReadEachOthersLogsOnceRecovered() {
    var mesh = new TestMesh(4, 2, Rules.DEFAULT);
    mesh.nodes().forEach(TestNode::kill);
    mesh.nodes().forEach(node -> node.besideKey().wipe());
    mesh.nodes().forEach(TestNode::start);
    mesh.run(5_000);
    assertThat(mesh.nodes()).allMatch(node -> node.core().attestDisk());

    write(mesh, 0, 1, 2);

    assertThat(readAt(mesh, _ -> true, 0, 100, false)).containsOnly(entries(1, 2));
  }

  @Test
  void norDoesOneThatHasFoundItselfToBeAnOldCopy() {
    TestMesh mesh = TestMesh.ready(5, 3);
    TestNode holder = mesh.node(2);
    write(mesh, 0, 1, 2);
    mesh.run(FINAL_MILLIS);
    Runnable putBack = Reads.snapshot(holder);
    write(mesh, 2, 1, 1);
    mesh.run(1_000);
    mesh.nodes().subList(3, 5).forEach(TestNode::kill);
    write(mesh, 0, 3, 3);
    mesh.running().forEach(TestNode::cutPower);
    putBack.run();
    mesh.nodes().subList(2, 5).forEach(TestNode::start);
    mesh.run(2 * FINAL_MILLIS);

    assertThat(readAt(mesh, _ -> true, 0, 100, false))
        .hasOnlyElementsOfType(Reading.Unavailable.class);
    mesh.node(1).start();
    mesh.run(2 * FINAL_MILLIS);
    assertThat(readAt(mesh, _ -> true, 0, 100, false)).containsOnly(entries(1, 3));
  }

  @Test
  void seatsThatAllLoseTheirMarksLearnThemAgainFromTheirDisks() {
    TestMesh mesh = TestMesh.ready(7, 5);
    write(mesh, 0, 1, 2);
    mesh.run(FINAL_MILLIS);
    write(mesh, 1, 1, 1);
    mesh.nodes().forEach(TestNode::cutPower);
    mesh.nodes().forEach(LostReceiptsTest::startWithoutMarks);
    mesh.awaitAll(30_000, node -> node.core().unreadyReason() == null);
    write(mesh, 0, 3, 3);

    mesh.awaitAll(2 * FINAL_MILLIS, node -> node.core().finalHead(0).number() == 3);
    assertThat(readAt(mesh, _ -> true, 0, 100, false)).containsOnly(entries(1, 3));
  }

  /** W - f seats, with the liars among them, need not include any that endorsed a final head. */
  @Test
  void aSeatThatHasLostItsMarksLearnsNoneFromSoFewAfterASecondStartEither() {
    TestMesh mesh = TestMesh.ready(11, 6);
    write(mesh, 0, 1, 2);
    mesh.run(FINAL_MILLIS);
    mesh.nodes().subList(6, 11).forEach(TestNode::kill);
    mesh.run(FINAL_MILLIS);
    startWithoutMarks(mesh.node(6));
    var remembered = new ArrayList<Boolean>();
    mesh.filter((from, _, frame) -> {
      if (MessageType.of(frame) != MessageType.MARK) {
        return true;
      }
      MarkReport report = MarkReport.read(Reads.body(frame));
      if (from == 1 && report.id() == 1) {
        remembered.add(report.remembers());
      }
      return false;
    });
    TestNode node = mesh.node(1);
    node.kill();
    startWithoutMarks(node);

    for (int life = 0; life < 2; life++) {
      mesh.run(2 * FINAL_MILLIS);
      mesh.inject(2, 1, new AskMark(1, 0, Head.NONE));
      mesh.run(100);
      node.kill();
      node.start();
    }

    assertThat(remembered).containsExactly(false, false);
  }

  private static void startWithoutMarks(TestNode node) {
    MemoryFolder.Content files = node.besideKey().backup();
    assertThat(files.values().remove("marks")).isNotNull();
    node.besideKey().restore(files);
    node.start();
  }
}
