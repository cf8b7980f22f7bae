package repmesh.core.replication.read;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.replication.read.Reads.FINAL_MILLIS;
import static repmesh.core.replication.read.Reads.entries;
import static repmesh.core.replication.read.Reads.read;
import static repmesh.core.replication.read.Reads.wipe;
import static repmesh.core.replication.read.Reads.write;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.Head;
import repmesh.core.replication.finality.Checkpoint;
import repmesh.core.replication.finality.Checkpoints;
import repmesh.core.roster.Roster;
import repmesh.core.testing.MemoryFolder;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

class FinalHeadTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 7, 16, 40})
  void aHeadIsSoonFinalAndIsThenReadFromOneHolder(int seats) {
    TestMesh mesh = TestMesh.ready(seats, 1);
    write(mesh, 0, 1, 20);
    awaitFinal(mesh, 0, 20);

    var asked = new ArrayList<Integer>();
    for (TestNode reader : mesh.nodes()) {
      asked.clear();
      mesh.filter((from, to, frame) -> {
        MessageType type = MessageType.of(frame);
        if (from == reader.number()
            && (type == MessageType.ASK_PROOF || type == MessageType.ASK_MARK)) {
          asked.add(to);
        }
        return true;
      });
      assertThat(read(mesh, reader.number(), 0, 3, 10, false)).isEqualTo(entries(3, 12));
      assertThat(asked).hasSizeLessThanOrEqualTo(1);
    }
  }

  /**
   * The liars vote for nothing, pass nothing on, and in their turns show each node another list.
   */
  @ParameterizedTest
  @ValueSource(ints = {7, 16, 26})
  void twoFacedMakersAndDeadSeatsDelayNoHeadPastItsTime(int seats) {
    TestMesh mesh = TestMesh.ready(seats, 2);
    Roster roster = mesh.founders().roster();
    int firstLiar = seats - roster.liarsAtMost();
    int firstDead = firstLiar - Math.max(1, seats / 10);
    IntStream.range(firstDead, firstLiar).forEach(node -> mesh.node(node).kill());
    mesh.filter((from, _, _) -> from < firstLiar);
    var writtenMillis = new ArrayList<Long>();

    for (int seq = 1; seq <= 70; seq++) {
      write(mesh, 0, seq, seq);
      writtenMillis.add(mesh.nowMillis());
      long turn = mesh.nowMillis() / Checkpoints.TURN_MILLIS + 1;
      int maker = Checkpoints.makerOf(turn, roster);
      for (int to = 0; maker >= firstLiar && to < firstDead; to++) {
        var rows = List.of(new Checkpoint.Row(to, Head.NONE));
        mesh.inject(maker, to, Checkpoint.sign(mesh.node(maker).signatures(), turn, rows));
      }
      mesh.run(turn * Checkpoints.TURN_MILLIS - mesh.nowMillis());
      for (TestNode node : mesh.nodes().subList(0, firstDead)) {
        int settled = (int) node.core().finalHead(0).number();
        if (settled < seq) {

          assertThat(mesh.nowMillis() - writtenMillis.get(settled))
              .isLessThan(FINAL_MILLIS - Checkpoints.TURN_MILLIS);
        }
      }
    }
  }

  @Test
  void aCheckpointThatWasWithheldIsFetchedByItsHash() {
    TestMesh mesh = TestMesh.ready(7, 3);
    var asked = new TreeSet<Integer>();
    mesh.filter((from, to, frame) -> {
      if (from == 6 && MessageType.of(frame) == MessageType.ASK_CHECKPOINT) {
        asked.add(to);
      }
      return MessageType.of(frame) != MessageType.CHECKPOINT
          || (from != 6 && (to != 6 || asked.remove(from)));
    });
    write(mesh, 0, 1, 1);
    awaitFinal(mesh, 0, 1);
  }

  @Test
  void seatsEndorseNothingBeforeTheirMarksAreSynced() {
    TestMesh mesh = TestMesh.ready(7, 4);
    mesh.nodes().subList(4, 7).forEach(node -> node.takeForEachSync(60_000));
    mesh.node(0).post(null, Reads.verdict(1));
    mesh.run(2 * FINAL_MILLIS);
    assertThat(mesh.nodes()).allMatch(node -> node.core().finalHead(0).equals(Head.NONE));
  }

  @Test
  void anIdleMeshRewritesNoMarksAndTheyOutliveAWipe() {
    TestMesh mesh = TestMesh.ready(5, 5);
    write(mesh, 0, 1, 2);
    mesh.run(2 * FINAL_MILLIS);
    TestNode node = mesh.node(1);
    byte[] marks = node.besideKey().load("marks");
    mesh.run(60_000);
    assertThat(node.besideKey().load("marks")).isNotNull().isSameAs(marks);
    wipe(node);
    assertThat(node.core().finalHead(0).number()).isEqualTo(2);
  }

  @Test
  void aMachineThatIsPutBackLearnsTheHeadsOfIdleLogsAgain() {
    TestMesh mesh = TestMesh.ready(7, 6);
    TestNode node = mesh.node(1);
    MemoryFolder.Content old = node.besideKey().backup();
    write(mesh, 0, 1, 2);
    mesh.node(0).kill();
    mesh.run(2 * FINAL_MILLIS);
    node.cutPower();
    node.data().wipe();
    node.besideKey().restore(old);
    node.start();
    assertThat(node.core().finalHead(0)).isEqualTo(Head.NONE);
    awaitFinal(mesh, 0, 2);
  }

  @Test
  void whatABareMajorityWroteTurnsFinalOnceTheRestAreBack() {
    TestMesh mesh = TestMesh.ready(5, 7);
    List<TestNode> away = mesh.nodes().subList(3, 5);
    away.forEach(TestNode::kill);
    write(mesh, 0, 1, 1_200);
    away.forEach(TestNode::start);
    awaitFinal(mesh, 0, 1_200);
  }

  private static long awaitFinal(TestMesh mesh, int log, int page) {
    return mesh.awaitAll(FINAL_MILLIS, node -> node.core().finalHead(log).number() == page);
  }
}
