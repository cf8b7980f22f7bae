package repmesh.core.replication.read;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.replication.read.Reads.FINAL_MILLIS;
import static repmesh.core.replication.read.Reads.entries;
import static repmesh.core.replication.read.Reads.readAll;
import static repmesh.core.replication.read.Reads.synced;
import static repmesh.core.replication.read.Reads.verdict;
import static repmesh.core.replication.read.Reads.verdicts;
import static repmesh.core.replication.read.Reads.write;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import repmesh.core.log.Head;
import repmesh.core.replication.Outcome;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/**
 * A bare majority acknowledges entry 3. Its last seat has missed entry 2, so its mark stays at 1.
 */
class ReceiptsBeyondAGapTest {
  @Test
  void aSeatThatFillsItsGapWhileItIsCutOffHelpsNoLiarToEndAReadEarly() {
    TestMesh mesh = acknowledgedBeyondAGap(7);
    Head second = mesh.node(4).core().lastPage(0).head();
    mesh.node(0).kill();
    mesh.run(12_000);
    mesh.filter((from, to, frame) -> {
      boolean isLiedTo = to == 2 && from > 3 && MessageType.of(frame) == MessageType.ASK_MARK;
      if (isLiedTo) {
        long id = AskMark.read(Reads.body(frame)).id();
        mesh.inject(to, from, new MarkReport(id, second, Head.NONE, 2, 0, false));
      }
      return !isLiedTo;
    });
    mesh.run(10_000);
    mesh.node(1).kill();
    mesh.heal();

    assertThat(readAll(mesh, 4, 0)).isEqualTo(entries(1, 3));
  }

  @Test
  void aThiefDoesNotDisplaceThePageThoughThatSeatRestarts() {
    assertThatTheTruePageStays(node -> {
      node.cutPower();
      node.start();
    });
  }

  @Test
  void norIfItIsWiped() {
    assertThatTheTruePageStays(Reads::wipe);
  }

  @Test
  void aSeatGivesOnlySoManyUntilItsMarkHasCaughtUp() {
    TestMesh mesh = acknowledgedBeyondAGap(5);
    write(mesh, 0, 4, 502);
    List<Outcome> outcome = mesh.node(0).post("key-503", verdict(503));
    mesh.run(5_000);
    assertThat(outcome).singleElement().isInstanceOf(Outcome.NotDurable.class);

    mesh.filter((_, _, _) -> true);
    mesh.run(10_000);
    write(mesh, 0, 503, 504);
  }

  private static void assertThatTheTruePageStays(Consumer<TestNode> fault) {
    TestMesh mesh = acknowledgedBeyondAGap(7);
    var thief = new Thief(mesh, 0, 2);
    mesh.cut(seat -> seat == 1 || seat == 2);
    fault.accept(mesh.node(3));
    mesh.run(3_000);
    thief.send(thief.forge(), seat -> seat >= 3);
    mesh.run(FINAL_MILLIS);
    mesh.heal();
    mesh.run(2 * FINAL_MILLIS);

    assertThat(synced(mesh.node(1), 0)).isEqualTo(verdicts(1, 3));
    assertThat(readAll(mesh, 4, 0)).isNotEqualTo(thief.reading());
  }

  private static TestMesh acknowledgedBeyondAGap(int seats) {
    var mesh = TestMesh.ready(seats, 1);
    int last = seats / 2;
    write(mesh, 0, 1, 1);
    mesh.run(FINAL_MILLIS);
    mesh.filter((_, to, _) -> to != last);
    write(mesh, 0, 2, 2);
    mesh.run(100);
    mesh.cut(seat -> seat <= last);
    mesh.filter((_, to, frame) -> to != last || MessageType.of(frame) == MessageType.STORE);
    write(mesh, 0, 3, 3);
    assertThat(synced(mesh.node(last), 0)).containsExactly(verdict(1), verdict(3));
    return mesh;
  }
}
