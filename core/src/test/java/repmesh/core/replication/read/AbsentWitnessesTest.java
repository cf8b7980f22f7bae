package repmesh.core.replication.read;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.replication.read.Reads.entries;
import static repmesh.core.replication.read.Reads.readAt;
import static repmesh.core.replication.read.Reads.witnesses;
import static repmesh.core.replication.read.Reads.write;

import org.junit.jupiter.api.Test;
import repmesh.core.host.Timing;
import repmesh.core.membership.Quorums;
import repmesh.core.testing.TestMesh;
import repmesh.core.wire.MessageType;

class AbsentWitnessesTest {
  private static final int SEATS = 30;

  /**
   * Its last pages were not final yet when they failed, and are in no spool, as after a quarter of
   * an hour.
   */
  @Test
  void aLogThatHasBeenQuietGoesOnWithoutMostOfItsWitnesses() {
    TestMesh mesh = TestMesh.ready(SEATS, 1);
    mesh.filter((_, _, frame) -> MessageType.of(frame) != MessageType.CHECKPOINT);
    mesh.nodes().forEach(node -> node.data().setSpoolFull(true));
    write(mesh, 0, 1, 20);
    mesh.nodes().forEach(node -> node.data().setSpoolFull(false));
    witnesses(mesh, 0).stream()
        .limit(SEATS - Quorums.wide(SEATS))
        .forEach(seat -> mesh.node(seat).kill());
    mesh.run(Timing.PROMISE_MILLIS);
    mesh.filter((_, _, _) -> true);
    mesh.run(2 * Timing.PROMISE_MILLIS);
    assertThat(mesh.node(0).core().finalHead(0).number()).isZero();

    write(mesh, 0, 21, 22);

    mesh.node(0).kill();
    assertThat(readAt(mesh, _ -> true, 0, 22, false)).containsOnly(entries(1, 22));
  }
}
