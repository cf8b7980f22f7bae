package repmesh.core.log;

import java.util.ArrayList;
import java.util.List;
import repmesh.core.bytes.BitReader;
import repmesh.core.bytes.BitWriter;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;

/**
 * Packs the items of news, which are most of what the mesh sends. Items of one kind and prefix
 * length form a group. A group is sorted, so each address is sent as the gap from the one before,
 * in a Rice code; confidences and ages take as many bits as their range in the group needs.
 *
 * <p>Items have one encoding, and no other is read: their order and each group's {@link Layout}
 * must be those that a writer would choose.
 */
final class ItemCode {
  /** Address bits beyond these are sent as they are. */
  private static final int SORTED_BITS = 56;

  private static final int SECOND_MILLIS = 1_000;

  /**
   * How the items of one group are written. Given this and their order, no bit is left to choice.
   */
  private record Layout(
      int shift, int leastConfidence, int confidenceBits, int ageBits, int ageUnitMillis) {
    static Layout of(List<News.Item> items) {
      Prefix last = items.getLast().prefix();
      long meanGap = (last.high() >>> (64 - sortedBitsOf(last))) / items.size();
      int leastConfidence = Integer.MAX_VALUE;
      int mostConfidence = 0;
      int oldestMillis = 0;
      int unit = SECOND_MILLIS;
      for (News.Item item : items) {
        leastConfidence = Math.min(leastConfidence, item.confidence());
        mostConfidence = Math.max(mostConfidence, item.confidence());
        oldestMillis = Math.max(oldestMillis, item.ageMillis());
        unit = item.ageMillis() % SECOND_MILLIS == 0 ? unit : 1;
      }
      return new Layout(
          Math.max(0, BitWriter.widthOf(meanGap * 3 / 4) - 1),
          leastConfidence,
          BitWriter.widthOf(mostConfidence - leastConfidence),
          BitWriter.widthOf(oldestMillis / unit),
          unit);
    }

    static Layout read(BitReader in) {
      return new Layout(
          (int) in.bits(6),
          (int) in.bits(7),
          (int) in.bits(3),
          (int) in.bits(5),
          in.bits(1) == 0 ? 1 : SECOND_MILLIS);
    }

    void write(BitWriter out) {
      out.bits(shift, 6);
      out.bits(leastConfidence, 7);
      out.bits(confidenceBits, 3);
      out.bits(ageBits, 5);
      out.bits(ageUnitMillis == 1 ? 0 : 1, 1);
    }
  }

  private ItemCode() {}

  static void write(List<News.Item> items, ByteWriter bytes) {
    var sorted = new ArrayList<>(items);
    sorted.sort(ItemCode::compare);
    bytes.number(sorted.size());
    var out = new BitWriter(bytes);
    for (int from = 0, to = 0; from < sorted.size(); from = to) {
      while (to < sorted.size() && group(sorted.get(to)) == group(sorted.get(from))) {
        to++;
      }
      out.bits(to - from, BitWriter.widthOf(sorted.size() - from));
      writeGroup(sorted.subList(from, to), out);
    }
    out.finish();
  }

  static List<News.Item> read(ByteReader bytes) {
    int count = bytes.upTo(Math.min(News.MAX_ITEMS, bytes.remaining() * Byte.SIZE));
    var items = new ArrayList<News.Item>(count);
    var in = new BitReader(bytes);
    while (items.size() < count) {
      int size = (int) in.bits(BitWriter.widthOf(count - items.size()));
      ByteReader.require(
          size >= 1 && size <= count - items.size(), "a group's size is out of range");
      List<News.Item> group = readGroup(in, size);
      ByteReader.require(
          items.isEmpty() || group(items.getLast()) < group(group.getFirst()),
          "groups are out of order");
      items.addAll(group);
    }
    in.finish();
    return items;
  }

  private static void writeGroup(List<News.Item> items, BitWriter out) {
    News.Item first = items.getFirst();
    int length = first.prefix().length();
    int sortedBits = sortedBitsOf(first.prefix());
    Layout layout = Layout.of(items);
    out.bits(first.kind().ordinal(), 2);
    out.bits(first.prefix().shape(), 8);
    layout.write(out);
    long before = 0;
    for (News.Item item : items) {
      Prefix prefix = item.prefix();
      long gap = (prefix.high() >>> (64 - sortedBits)) - before;
      before += gap;
      out.unary(gap >>> layout.shift);
      out.bits(gap, layout.shift);
      out.bits(prefix.high() >>> (64 - Math.min(length, 64)), Math.min(length, 64) - sortedBits);
      out.bits(prefix.low() >>> (128 - length), Math.max(0, length - 64));
      out.bits(item.confidence() - layout.leastConfidence, layout.confidenceBits);
      out.bits(item.ageMillis() / layout.ageUnitMillis, layout.ageBits);
    }
  }

  private static List<News.Item> readGroup(BitReader in, int size) {
    Kind kind = Kind.ALL.get((int) in.bits(2));
    Prefix shape = Prefix.ofShape((int) in.bits(8));
    int length = shape.length();
    int sortedBits = sortedBitsOf(shape);
    Layout layout = Layout.read(in);
    ByteReader.require(layout.shift <= sortedBits, "a gap is wider than an address");
    var items = new ArrayList<News.Item>(size);
    long address = 0;
    for (int i = 0; i < size; i++) {
      long steps = in.unary();
      long gap = steps << layout.shift | in.bits(layout.shift);
      address += gap;
      ByteReader.require(
          steps >>> (sortedBits - layout.shift) == 0 && address >>> sortedBits == 0,
          "an address is out of range");
      long high = address << (64 - sortedBits);
      long low = 0;
      if (length > sortedBits) {
        high |= in.bits(Math.min(length, 64) - sortedBits) << (64 - Math.min(length, 64));
        low = in.bits(Math.max(0, length - 64)) << (128 - length);
      }
      int confidence = layout.leastConfidence + (int) in.bits(layout.confidenceBits);
      long ageMillis = in.bits(layout.ageBits) * layout.ageUnitMillis;
      ByteReader.require(confidence <= Entry.CERTAIN, "confidence is 0 to 1");
      ByteReader.require(
          ageMillis == 0 || (kind == Kind.ATTACK && ageMillis <= Integer.MAX_VALUE),
          "only an accusation is told late");
      ByteReader.require(
          (ageMillis > 0) == (layout.ageBits > 0), "late items have a group of their own");
      var item = new News.Item(kind, shape.at(high, low), confidence, (int) ageMillis);
      ByteReader.require(
          gap > 0 || i == 0 || compare(items.getLast(), item) <= 0, "items are out of order");
      items.add(item);
    }
    ByteReader.require(layout.equals(Layout.of(items)), "not the one valid encoding");
    return items;
  }

  private static int sortedBitsOf(Prefix prefix) {
    return Math.min(prefix.length(), SORTED_BITS);
  }

  /** Only equal items tie, so the same items are always written the same. */
  private static int compare(News.Item one, News.Item other) {
    int order = Integer.compare(group(one), group(other));
    order = order != 0 ? order : one.prefix().compareTo(other.prefix());
    order = order != 0 ? order : Integer.compare(one.ageMillis(), other.ageMillis());
    return order != 0 ? order : Integer.compare(one.confidence(), other.confidence());
  }

  private static int group(News.Item item) {
    return (item.kind().ordinal() << 8 | item.prefix().shape()) << 1
        | (item.ageMillis() > 0 ? 1 : 0);
  }
}
