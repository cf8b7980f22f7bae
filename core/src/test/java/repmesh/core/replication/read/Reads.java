package repmesh.core.replication.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import repmesh.core.bytes.ByteReader;
import repmesh.core.log.StoredPage;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.core.roster.Cells;
import repmesh.core.testing.MemoryFolder;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;

/**
 * What the tests of this package do to a mesh, and ask of it. Entry n of a true log is verdict n.
 */
final class Reads {
  /** Promised for every head. */
  static final long FINAL_MILLIS = 15_000;

  private Reads() {}

  static Entry verdict(int number) {
    return new Entry(Kind.ATTACK, Prefix.v4(0x2d000000 + number, 32), Category.SCAN, 80);
  }

  static List<Entry> verdicts(int first, int last) {
    return IntStream.rangeClosed(first, last).mapToObj(Reads::verdict).toList();
  }

  static Reading entries(int first, int last) {
    return new Reading.Entries(first, verdicts(first, last));
  }

  /** Has those entries acknowledged, as one page. */
  static void writePage(TestMesh mesh, int node, int first, int last) {
    // A seat's later key would take the same idempotency key for a retry.
    boolean isFirstKey = mesh.node(node).core().directory().get(node).seat() == node;
    String key = "key-" + first + (isFirstKey ? "" : "-of-" + node);
    List<Outcome> outcome = mesh.node(node).post(key, verdicts(first, last).toArray(Entry[]::new));
    mesh.await(5_000, () -> !outcome.isEmpty());
    assertThat(outcome).containsExactly(new Outcome.Acknowledged(first, last));
  }

  /** The same, with a page for each. */
  static void write(TestMesh mesh, int node, int first, int last) {
    IntStream.rangeClosed(first, last).forEach(seq -> writePage(mesh, node, seq, seq));
  }

  /** Seat 0 gets no acknowledgement without the last of those seats, and gets one with it. */
  static void writeOnTheSmallestIsland(TestMesh mesh, List<Integer> others, int seq) {
    mesh.cut(node -> node == 0 || others.subList(0, others.size() - 1).contains(node));
    List<Outcome> outcome = mesh.node(0).post("key-" + seq, verdict(seq));
    mesh.await(5_000, () -> !outcome.isEmpty());
    assertThat(outcome).singleElement().isInstanceOf(Outcome.NotDurable.class);
    mesh.cut(node -> node == 0 || others.contains(node));
    write(mesh, 0, seq, seq);
  }

  /** So many seats besides the author, with all its witnesses. */
  static List<Integer> likeliestHolders(TestMesh mesh, int log, int count) {
    return Stream.concat(witnesses(mesh, log).stream(), mesh.nodes().stream().map(TestNode::number))
        .filter(seat -> seat != log)
        .distinct()
        .limit(count)
        .toList();
  }

  static Reading read(TestMesh mesh, int node, int log, int from, int limit, boolean local) {
    List<Reading> answer = mesh.node(node).read(log, from, limit, local);
    mesh.await(16_000, () -> !answer.isEmpty());
    assertThat(answer).hasSize(1);
    return answer.getFirst();
  }

  static Reading readAll(TestMesh mesh, int node, int log) {
    return read(mesh, node, log, 1, 10_000, false);
  }

  static Reading readLocal(TestMesh mesh, int node, int log) {
    return read(mesh, node, log, 1, 10_000, true);
  }

  /** Reads from the first entry at all of those nodes at once. */
  static List<Reading> readAt(
      TestMesh mesh, IntPredicate nodes, int log, int limit, boolean local) {
    List<List<Reading>> answers =
        mesh.running().stream()
            .filter(node -> nodes.test(node.number()))
            .map(node -> node.read(log, 1, limit, local))
            .toList();
    mesh.await(16_000, () -> answers.stream().noneMatch(List::isEmpty));
    assertThat(answers).isNotEmpty();
    return answers.stream().map(List::getFirst).toList();
  }

  static boolean isRepaired(TestNode node) {
    return node.core().status().repair().repaired();
  }

  static List<Integer> witnesses(TestMesh mesh, int log) {
    Cells cells = mesh.running().getFirst().core().directory().cells();
    return IntStream.range(0, cells.count())
        .mapToObj(cell -> cells.witness(cell, log))
        .filter(seat -> seat != log)
        .toList();
  }

  /** The entries of a log that would outlive a power cut at the node. */
  static List<Entry> synced(TestNode node, int log) {
    return node
        .data()
        .backup()
        .pages()
        .subMap(new MemoryFolder.Place(log, 0), new MemoryFolder.Place(log + 1L, 0))
        .values()
        .stream()
        .flatMap(bytes -> StoredPage.readHeld(new ByteReader(bytes)).page().entries().stream())
        .toList();
  }

  /** Copies both folders, and returns what puts them back while the node is down. */
  static Runnable snapshot(TestNode node) {
    MemoryFolder.Content data = node.data().backup();
    MemoryFolder.Content besideKey = node.besideKey().backup();
    return () -> {
      node.data().restore(data);
      node.besideKey().restore(besideKey);
    };
  }

  static void wipe(TestNode node) {
    node.kill();
    node.data().wipe();
    node.start();
  }

  static ByteReader body(byte[] frame) {
    var in = new ByteReader(frame);
    in.skip(1);
    return in;
  }
}
