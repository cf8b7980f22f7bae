package repmesh.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.log.PageStore;
import repmesh.core.log.StoredPage;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.route.Forward;
import repmesh.core.route.TaggedFrame;
import repmesh.core.testing.MemoryFolder;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/** What the tests of this package do to a mesh, and ask of it. */
final class Writes {
  private Writes() {}

  static Entry verdict(int number) {
    return new Entry(Kind.ATTACK, Prefix.v4(0x2d000000 + number, 32), Category.SCAN, 80);
  }

  static Entry[] verdicts(int from, int count) {
    return IntStream.range(from, from + count).mapToObj(Writes::verdict).toArray(Entry[]::new);
  }

  static Entry confirmation(int number) {
    return Entry.confirmation(verdict(number).prefix(), true);
  }

  static Outcome numbers(long first, long last) {
    return new Outcome.Acknowledged(first, last);
  }

  /** The one answer, which must come within 5 s. */
  static Outcome answer(TestMesh mesh, List<Outcome> outcome) {
    mesh.await(5_000, () -> !outcome.isEmpty());
    assertThat(outcome).hasSize(1);
    return outcome.getFirst();
  }

  static Outcome post(TestMesh mesh, int node, @Nullable String key, Entry... entries) {
    return answer(mesh, mesh.node(node).post(key, entries));
  }

  /** Posts one verdict under a key of its own, and demands that it gets that number. */
  static void write(TestMesh mesh, int node, int seq) {
    assertThat(post(mesh, node, "key-" + seq, verdict(seq))).isEqualTo(numbers(seq, seq));
  }

  static void awaitWritable(TestMesh mesh, int node) {
    mesh.await(20_000, () -> mesh.node(node).core().status().writable());
  }

  /** Why a post fails. */
  static String refusal(TestMesh mesh, int node) {
    Outcome outcome = post(mesh, node, null, verdict(0));
    assertThat(outcome).isInstanceOf(Outcome.NotDurable.class);
    return ((Outcome.NotDurable) outcome).reason();
  }

  /** The page that would outlive a power cut at the node. */
  static @Nullable StoredPage synced(TestNode node, int log, long page) {
    byte[] bytes = node.data().backup().pages().get(new MemoryFolder.Place(log, page));
    return bytes == null ? null : StoredPage.readHeld(new ByteReader(bytes));
  }

  static List<Integer> holders(TestMesh mesh, int log, long page) {
    return mesh.nodes().stream()
        .filter(node -> synced(node, log, page) != null)
        .map(TestNode::number)
        .toList();
  }

  static List<Entry> entriesAt(TestNode node, int log) {
    var entries = new ArrayList<Entry>();
    var pages = new PageStore(node.data());
    for (long page = 1; page <= node.data().highest(log); page++) {
      entries.addAll(Objects.requireNonNull(pages.get(log, page)).page().entries());
    }
    return entries;
  }

  /** Shows the filter each tagged frame too, as if it went straight from sender to addressee. */
  static void filterEndToEnd(TestMesh mesh, TestMesh.Filter filter) {
    mesh.filter((from, to, frame) -> {
      if (!is(MessageType.FORWARD, frame)) {
        return filter.passes(from, to, frame);
      }
      Forward forward = forwardIn(frame);
      List<TaggedFrame> passing =
          forward.frames().stream()
              .filter(it -> forward.isLastHop() || filter.passes(from, it.node(), it.frame()))
              .toList();
      if (passing.size() < forward.frames().size()) {
        mesh.inject(from, to, new Forward(false, passing));
      }
      return passing.size() == forward.frames().size();
    });
  }

  static Receipt receiptIn(byte[] frame) {
    var in = new ByteReader(frame);
    in.skip(1);
    return Receipt.read(in);
  }

  static Forward forwardIn(byte[] frame) {
    var in = new ByteReader(frame);
    in.skip(1);
    return Forward.read(in);
  }

  static boolean is(MessageType type, byte[] frame) {
    return MessageType.of(frame) == type;
  }

  /** Writing rests on no other message, and a large mesh is much quicker without them. */
  static boolean isNeededToWrite(byte[] frame) {
    return Stream.of(
            MessageType.PROBE,
            MessageType.ECHO,
            MessageType.RELAYED_PROBE,
            MessageType.RELAYED_ECHO,
            MessageType.FORWARD,
            MessageType.STORE,
            MessageType.RELAY,
            MessageType.ASK_RUN_KEYS,
            MessageType.ASK_RECEIPT,
            MessageType.RECEIPT,
            MessageType.ASK_FINAL,
            MessageType.CHECKPOINT,
            MessageType.ASK_END,
            MessageType.LOG_END)
        .anyMatch(type -> is(type, frame));
  }

  /** A copy of a machine's disks. */
  record Snapshot(TestNode node, MemoryFolder.Content data, MemoryFolder.Content besideKey) {
    static Snapshot of(TestNode node) {
      return new Snapshot(node, node.data().backup(), node.besideKey().backup());
    }

    void putBack() {
      node.cutPower();
      node.data().restore(data);
      node.besideKey().restore(besideKey);
    }
  }
}
