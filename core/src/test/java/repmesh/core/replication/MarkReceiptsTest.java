package repmesh.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.replication.finality.SavedMark;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/** At 40 seats a log's holders are no majority, so other seats must give their marks. */
class MarkReceiptsTest {
  private final TestMesh mesh = TestMesh.ready(40, 1);

  @Test
  void mostSeatsHaveSyncedTheMarkAfterOneRoundAndOnlyTheHoldersACopy() {
    Writes.write(mesh, 0, 1);

    assertThat(mesh.node(0).core().status().counts()).doesNotContainKey("pages_resent");
    int witnesses = mesh.node(0).core().directory().cells().count();
    mesh.nodes().forEach(TestNode::cutPower);
    mesh.nodes().forEach(TestNode::start);
    assertThat(mesh.nodes()).filteredOn(it -> it.core().hasBegun(0)).hasSizeGreaterThan(20);
    assertThat(Writes.holders(mesh, 0, 1)).hasSizeLessThanOrEqualTo(witnesses + 1);
  }

  @Test
  void seatsThatGossipDoesNotReachAreSentACopy() {
    var writing =
        List.of(
            MessageType.STORE, MessageType.ASK_RECEIPT, MessageType.RECEIPT, MessageType.FORWARD);
    mesh.filter((_, _, frame) -> writing.contains(MessageType.of(frame)));

    Writes.write(mesh, 0, 1);

    assertThat(Writes.holders(mesh, 0, 1)).hasSizeGreaterThan(20);
  }

  @Test
  void onlyTheFirstPagesOfAnOutageTakeASecondRound() {
    IntStream.range(24, 40).forEach(seat -> mesh.node(seat).kill());
    IntStream.rangeClosed(1, 3).forEach(this::writeAndRest);
    Long resent = mesh.node(0).core().status().counts().get("pages_resent");

    IntStream.rangeClosed(4, 10).forEach(this::writeAndRest);

    assertThat(mesh.node(0).core().status().counts().get("pages_resent")).isEqualTo(resent);
  }

  @Test
  void aRelayedPageTakesNoQuestionAndIsStillMarkedByMost() {
    IntStream.rangeClosed(1, 3).forEach(this::writeAndRest);
    var questions = new ArrayList<Integer>();
    Writes.filterEndToEnd(
        mesh,
        (_, to, frame) -> MessageType.of(frame) != MessageType.ASK_RECEIPT || questions.add(to));

    IntStream.rangeClosed(4, 50).forEach(seq -> Writes.write(mesh, 0, seq));

    assertThat(questions).isEmpty();
    assertThat(mesh.node(0).core().status().counts()).doesNotContainKey("pages_resent");
    mesh.nodes().forEach(TestNode::cutPower);
    assertThat(mesh.nodes()).filteredOn(it -> savedMark(it) == 50).hasSizeGreaterThan(20);
  }

  @Test
  void seatsThatRestartAreAskedAgainAtOnce() {
    IntStream.rangeClosed(1, 3).forEach(this::writeAndRest);
    mesh.nodes().stream().skip(1).forEach(TestNode::kill);
    mesh.nodes().stream().skip(1).forEach(TestNode::start);
    mesh.run(5_000);

    Writes.write(mesh, 0, 4);

    assertThat(mesh.node(0).core().status().counts()).doesNotContainKey("pages_resent");
  }

  private static long savedMark(TestNode node) {
    var marks = new TreeMap<Integer, SavedMark>();
    var _ = new KeptPages(node.besideKey().sideRecord("kept"), marks::put);
    return marks.getOrDefault(0, SavedMark.NONE).head().number();
  }

  private void writeAndRest(int seq) {
    Writes.write(mesh, 0, seq);
    mesh.run(500);
  }
}
