package repmesh.core.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.bytes.MalformedException;

class ExcerptTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void anyChoiceOfEntriesIsProvedAndComesBackAsItWasSent() {
    for (int count = 1; count <= 300; count++) {
      List<Entry> entries = entries(count);
      var offsets = new BitSet();
      random.ints(1 + random.nextInt(count), 0, count).forEach(offsets::set);

      News sent = News.NONE.carrying(List.of(Excerpt.of(page(entries), offsets)));
      byte[] bytes = ByteWriter.encode(sent::write);
      Excerpt read = News.decode(bytes).excerpts().getFirst();

      assertThat(read.matchesItsHeader()).isTrue();
      assertThat(read.items())
          .isEqualTo(offsets.stream().mapToObj(entries::get).map(News.Item::of).toList());
      assertThat(Allowance.itemsIn(sent.size(), bytes.length)).isEqualTo(sent.size());
    }
  }

  @Test
  void theRootIsThatOfRfc6962OverLeavesOfEightEntries() {
    for (int count = 0; count <= 70; count++) {
      List<Entry> entries = entries(count);
      var leaves = new ArrayList<byte[]>();
      for (int from = 0; from < count; from += 8) {
        List<Entry> leaf = entries.subList(from, Math.min(count, from + 8));
        leaves.add(ByteWriter.encode(out -> leaf.forEach(entry -> entry.write(out))));
      }
      leaves.add(new byte[] {(byte) count, 0});

      assertThat(page(entries).header().entriesHash()).isEqualTo(plainRoot(leaves));
    }
  }

  @Test
  void noChangeToAnExcerptProvesAnEntryThatWasNotLogged() {
    List<Entry> entries = entries(100);
    Excerpt genuine = Excerpt.of(page(entries), offsets(3, 50, 99));
    byte[] bytes = ByteWriter.encode(News.NONE.carrying(List.of(genuine))::write);
    List<News.Item> logged = entries.stream().map(News.Item::of).toList();
    int refused = 0;
    for (int bit = 0; bit < bytes.length * 8; bit++) {
      byte[] changed = bytes.clone();
      changed[bit / 8] ^= (byte) (1 << bit % 8);
      try {
        for (Excerpt excerpt : News.decode(changed).excerpts()) {
          if (excerpt.matchesItsHeader()) {
            assertThat(logged).containsAll(excerpt.items());
          } else {
            refused++;
          }
        }
      } catch (MalformedException _) {
        refused++;
      }
    }
    assertThat(refused).isGreaterThan(bytes.length * 4);
  }

  @Test
  void everyByteOfABodyIsUnderItsRoot() {
    var request = new Body.Request(RequestKey.of("a"), 2, 5);
    byte[] body = ByteWriter.encode(new Body(entries(20), List.of(request))::write);
    for (int bit = 0; bit < body.length * 8; bit++) {
      byte[] changed = body.clone();
      changed[bit / 8] ^= (byte) (1 << bit % 8);
      assertThat(EntryTree.hashOf(changed)).isNotEqualTo(EntryTree.hashOf(body));
    }
  }

  @Test
  void onlyAccusationsArePassedOn() {
    Entry confirmation = Entry.confirmation(Prefix.parse("198.51.100.0/24"), false);
    News news = News.NONE.carrying(List.of(Excerpt.of(page(List.of(confirmation)), offsets(0))));

    assertThatThrownBy(() -> News.decode(ByteWriter.encode(news::write)))
        .isInstanceOf(MalformedException.class);
  }

  private static BitSet offsets(int... each) {
    var offsets = new BitSet();
    IntStream.of(each).forEach(offsets::set);
    return offsets;
  }

  private static Hash plainRoot(List<byte[]> leaves) {
    var out = new ByteWriter();
    out.flag(leaves.size() > 1);
    if (leaves.size() == 1) {
      out.raw(leaves.getFirst());
    } else {
      int half = 1;
      while (half * 2 < leaves.size()) {
        half *= 2;
      }
      plainRoot(leaves.subList(0, half)).write(out);
      plainRoot(leaves.subList(half, leaves.size())).write(out);
    }
    return Hash.of(out.toBytes());
  }

  private List<Entry> entries(int count) {
    return IntStream.range(0, count)
        .mapToObj(i ->
            i % 3 == 0
                ? new Prefix(true, random.nextLong(), random.nextLong(), 128)
                : Prefix.v4(random.nextInt() << 8, 24))
        .map(prefix -> new Entry(Kind.ATTACK, prefix, Category.SCAN, random.nextInt(101)))
        .toList();
  }

  private static Page page(List<Entry> entries) {
    byte[] body = ByteWriter.encode(new Body(entries, List.of())::write);
    var header =
        new Header(
            1, 1, 0, 5, 9, 5, 1, entries.size(), Hash.NONE, EntryTree.hashOf(body), Hash.NONE);
    return new Page(header, new byte[0], body, new byte[64]);
  }
}
