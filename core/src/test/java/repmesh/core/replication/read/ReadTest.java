package repmesh.core.replication.read;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.replication.read.Reads.FINAL_MILLIS;
import static repmesh.core.replication.read.Reads.entries;
import static repmesh.core.replication.read.Reads.read;
import static repmesh.core.replication.read.Reads.readAll;
import static repmesh.core.replication.read.Reads.readAt;
import static repmesh.core.replication.read.Reads.readLocal;
import static repmesh.core.replication.read.Reads.synced;
import static repmesh.core.replication.read.Reads.verdict;
import static repmesh.core.replication.read.Reads.verdicts;
import static repmesh.core.replication.read.Reads.wipe;
import static repmesh.core.replication.read.Reads.write;
import static repmesh.core.replication.read.Reads.writePage;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.membership.Quorums;
import repmesh.core.replication.Outcome;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

class ReadTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 7, 16, 40})
  void anEntryCanBeReadAsSoonAsItIsAcknowledged(int seats) {
    TestMesh mesh = TestMesh.ready(seats, 1);
    assertThat(readAll(mesh, 1, 0)).isEqualTo(entries(1, 0));
    for (int seq = 1; seq <= 3; seq++) {
      write(mesh, 0, seq, seq);
      long before = mesh.nowMillis();
      List<Reading> local = readAt(mesh, _ -> true, 0, 100, true);
      assertThat(Collections.frequency(local, entries(1, seq))).isGreaterThanOrEqualTo(3);
      assertThat(readAt(mesh, _ -> true, 0, 100, false)).containsOnly(entries(1, seq));
      assertThat(mesh.nowMillis() - before).isLessThan(500);
    }
  }

  /** With fewer than W seats to hear, a flood makes a node take itself for behind. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBareMajorityIsReadPastSilentHolders(boolean isFlooded) {
    TestMesh mesh = TestMesh.ready(16, 1);
    write(mesh, 1, 1, 3);
    mesh.run(FINAL_MILLIS);
    mesh.filter((_, to, frame) -> to != 0 || MessageType.of(frame) != MessageType.PROOF);
    mesh.node(0).data().wipe();
    IntStream.range(9, 16).forEach(seat -> mesh.node(seat).kill());
    if (isFlooded) {
      mesh.node(0).flood();
    }
    mesh.run(5_000);
    mesh.filter((from, _, frame) -> from > 3 || MessageType.of(frame) != MessageType.PROOF);

    List<List<Reading>> answers =
        IntStream.range(0, 8).mapToObj(_ -> mesh.node(0).read(1, 1, 3, false)).toList();
    mesh.run(16_000);

    assertThat(answers).containsOnly(List.of(entries(1, 3)));
  }

  @Test
  void anySpanIsReadAcrossPagesBatchesAndTheFinalHead() {
    TestMesh mesh = TestMesh.ready(5, 2);
    for (int page = 0; page < 300; page++) {
      writePage(mesh, 0, 3 * page + 1, 3 * page + 3);
    }
    var random = new SplittableRandom(2);
    for (int i = 0; i < 100; i++) {
      int from = random.nextInt(1, 950);
      int limit = random.nextInt(1, 950);
      assertThat(read(mesh, i % 5, 0, from, limit, random.nextBoolean()))
          .isEqualTo(entries(from, Math.min(900, from + limit - 1)));
    }
  }

  @Test
  void theEndOfABusyLogIsFound() {
    TestMesh mesh = TestMesh.ready(7, 3);
    mesh.delay(40);
    var posts = new ArrayList<List<Outcome>>();
    var answers = new TreeMap<Long, List<Reading>>();
    for (int seq = 1; seq <= 400; seq++) {
      posts.add(mesh.node(0).post(null, verdict(seq)));
      if (seq < 350) {
        answers.put(
            posts.stream().filter(it -> !it.isEmpty()).count(),
            mesh.node(seq % 7).read(0, 1, 1_000, false));
      }
      mesh.run(20);
    }
    answers.forEach((acknowledged, answer) ->
        assertThat(answer)
            .singleElement()
            .isInstanceOfSatisfying(
                Reading.Entries.class,
                it ->
                    assertThat(it.entries()).hasSizeGreaterThanOrEqualTo(acknowledged.intValue())));
  }

  @Test
  void aHolderThatHasLostBothFoldersNeverSaysThatALogEnds() {
    TestMesh mesh = TestMesh.ready(5, 7);
    write(mesh, 0, 1, 3);
    mesh.run(FINAL_MILLIS);
    mesh.cut(node -> node < 3);
    write(mesh, 0, 4, 4);
    mesh.node(2).kill();
    mesh.node(2).data().wipe();
    mesh.node(2).besideKey().wipe();
    mesh.cut(node -> node < 2);
    mesh.node(2).start();
    mesh.run(FINAL_MILLIS);
    assertThat(readAt(mesh, node -> node >= 2, 0, 100, false))
        .hasOnlyElementsOfType(Reading.Unavailable.class);

    mesh.heal();
    assertThat(readAt(mesh, _ -> true, 0, 100, false)).containsOnly(entries(1, 4));
  }

  @Test
  void theRestNeverSayThatALogEndsWhileAnIslandWritesOn() {
    TestMesh mesh = TestMesh.ready(40, 8);
    write(mesh, 0, 1, 3);
    mesh.run(FINAL_MILLIS);
    List<Integer> holders = Reads.likeliestHolders(mesh, 0, 23);
    Reads.writeOnTheSmallestIsland(mesh, holders, 4);
    mesh.run(FINAL_MILLIS);
    assertThat(readAt(mesh, node -> node > 0 && !holders.contains(node), 0, 100, false))
        .hasOnlyElementsOfType(Reading.Unavailable.class);

    mesh.heal();
    assertThat(readAt(mesh, _ -> true, 0, 100, false)).containsOnly(entries(1, 4));
  }

  @Test
  void aNodeThatIsCutOffGivesWhatIsFinalButNeverSaysThatALogEnds() {
    TestMesh mesh = TestMesh.ready(7, 4);
    write(mesh, 0, 1, 3);
    mesh.run(FINAL_MILLIS);
    mesh.cut(node -> node == 6);
    write(mesh, 0, 4, 4);
    assertThat(read(mesh, 6, 0, 1, 3, false)).isEqualTo(entries(1, 3));
    assertThat(readLocal(mesh, 6, 0)).isEqualTo(entries(1, 3));
    assertThat(readAll(mesh, 6, 0))
        .isInstanceOfSatisfying(
            Reading.Unavailable.class, it -> assertThat(it.reason()).contains("entry 4"));
    wipe(mesh.node(6));
    assertThat(readAll(mesh, 6, 0)).isInstanceOf(Reading.Unavailable.class);
    mesh.heal();
    assertThat(readAll(mesh, 6, 0)).isEqualTo(entries(1, 4));
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 17})
  void theFewestThatAcknowledgeReadWhatTheyHaveAcknowledged(int seats) {
    TestMesh mesh = TestMesh.ready(seats, 5);
    IntStream.range(Quorums.wide(seats), seats).forEach(node -> mesh.node(node).kill());
    write(mesh, 0, 1, 3);

    assertThat(readAt(mesh, _ -> true, 0, 100, true)).containsOnly(entries(1, 3));
    assertThat(readAt(mesh, _ -> true, 0, 100, false)).containsOnly(entries(1, 3));

    wipe(mesh.node(1));
    mesh.await(10_000, () -> synced(mesh.node(1), 0).equals(verdicts(1, 3)));
    assertThat(readLocal(mesh, 1, 0)).isEqualTo(entries(1, 3));
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 40})
  void aPowerCutOfAllHidesNothingThoughTheAuthorStaysDown(int seats) {
    TestMesh mesh = TestMesh.ready(seats, 6);
    write(mesh, 0, 1, 3);
    mesh.run(FINAL_MILLIS);
    write(mesh, 0, 4, 6);
    mesh.nodes().forEach(TestNode::cutPower);
    mesh.run(3_600_000);
    mesh.nodes().stream().skip(1).forEach(TestNode::start);
    assertThat(readAt(mesh, _ -> true, 0, 100, false)).containsOnly(entries(1, 6));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 6, 9})
  void aWitnessThatRestartsAloneShowsWhatWasAcknowledgedTenSecondsBefore(int seconds) {
    TestMesh mesh = TestMesh.ready(5, 10);
    mesh.run(seconds * 1_000L);
    write(mesh, 0, 1, 3);
    mesh.run(10_000);
    mesh.nodes().forEach(TestNode::cutPower);
    mesh.node(1).start();

    assertThat(readLocal(mesh, 1, 0)).isEqualTo(entries(1, 3));
  }
}
