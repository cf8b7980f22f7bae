package repmesh.core.replication.read;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.replication.read.Reads.FINAL_MILLIS;
import static repmesh.core.replication.read.Reads.entries;
import static repmesh.core.replication.read.Reads.readAll;
import static repmesh.core.replication.read.Reads.readAt;
import static repmesh.core.replication.read.Reads.synced;
import static repmesh.core.replication.read.Reads.verdict;
import static repmesh.core.replication.read.Reads.verdicts;
import static repmesh.core.replication.read.Reads.write;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.host.Timing;
import repmesh.core.membership.Quorums;
import repmesh.core.replication.Outcome;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/** Entry 3 needs the receipt of a seat that has missed entry 2, so that its mark stays at 1. */
class ReceiptsBeyondAGapTest {
  @ParameterizedTest
  @ValueSource(ints = {5, 7})
  void aCopyBeyondAGapAcknowledgesNothingUntilTheMarkHasReachedIt(int seats) {
    TestMesh mesh = copiedBeyondAGap(seats);

    mesh.filter((_, _, _) -> true);
    mesh.run(Timing.SPREAD_MILLIS);
    write(mesh, 0, 3, 4);

    assertThat(readAt(mesh, seat -> seat < Quorums.wide(seats), 0, 4, false))
        .containsOnly(entries(1, 4));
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

  private static void assertThatTheTruePageStays(Consumer<TestNode> fault) {
    TestMesh mesh = copiedBeyondAGap(7);
    var thief = new Thief(mesh, 0, 2);
    mesh.cut(seat -> seat >= 1 && seat <= 3);
    fault.accept(mesh.node(4));
    mesh.run(3_000);
    thief.send(thief.forge(), seat -> seat >= 4);
    mesh.run(FINAL_MILLIS);
    mesh.heal();
    mesh.run(2 * FINAL_MILLIS);

    assertThat(synced(mesh.node(1), 0)).isEqualTo(verdicts(1, 3));
    assertThat(readAll(mesh, 5, 0)).isNotEqualTo(thief.reading());
  }

  private static TestMesh copiedBeyondAGap(int seats) {
    var mesh = TestMesh.ready(seats, 1);
    int last = Quorums.wide(seats) - 1;
    write(mesh, 0, 1, 1);
    mesh.run(FINAL_MILLIS);
    mesh.filter((_, to, _) -> to != last);
    write(mesh, 0, 2, 2);
    mesh.run(100);
    mesh.cut(seat -> seat <= last);
    mesh.filter((_, to, frame) -> to != last || MessageType.of(frame) == MessageType.STORE);

    List<Outcome> outcome = mesh.node(0).post("key-3", verdict(3));
    mesh.run(5_000);

    assertThat(synced(mesh.node(last), 0)).containsExactly(verdict(1), verdict(3));
    assertThat(outcome).singleElement().isInstanceOf(Outcome.NotDurable.class);
    return mesh;
  }
}
