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
 */
final class ItemCode {
  /** Address bits beyond these are sent as they are. */
  private static final int SORTED_BITS = 56;

  private static final int SECOND_MILLIS = 1_000;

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
      readGroup(in, size, items);
    }
    return items;
  }

  private static void writeGroup(List<News.Item> items, BitWriter out) {
    News.Item first = items.getFirst();
    int length = first.prefix().length();
    int sortedBits = Math.min(length, SORTED_BITS);
    int shift =
        Math.max(
            0,
            BitWriter.widthOf(
                    (items.getLast().prefix().high() >>> (64 - sortedBits)) / items.size() * 3 / 4)
                - 1);
    int leastConfidence = first.confidence();
    int mostConfidence = first.confidence();
    int oldestMillis = 0;
    int unit = SECOND_MILLIS;
    for (News.Item item : items) {
      leastConfidence = Math.min(leastConfidence, item.confidence());
      mostConfidence = Math.max(mostConfidence, item.confidence());
      oldestMillis = Math.max(oldestMillis, item.ageMillis());
      unit = item.ageMillis() % SECOND_MILLIS == 0 ? unit : 1;
    }
    int confidenceBits = BitWriter.widthOf(mostConfidence - leastConfidence);
    int ageBits = BitWriter.widthOf(oldestMillis / unit);
    out.bits(first.kind().ordinal(), 2);
    out.bits(first.prefix().shape(), 8);
    out.bits(shift, 6);
    out.bits(leastConfidence, 7);
    out.bits(confidenceBits, 3);
    out.bits(ageBits, 5);
    out.bits(unit == 1 ? 0 : 1, 1);
    long before = 0;
    for (News.Item item : items) {
      Prefix prefix = item.prefix();
      long gap = (prefix.high() >>> (64 - sortedBits)) - before;
      before += gap;
      out.unary(gap >>> shift);
      out.bits(gap, shift);
      out.bits(prefix.high() >>> (64 - Math.min(length, 64)), Math.min(length, 64) - sortedBits);
      out.bits(prefix.low() >>> (128 - length), Math.max(0, length - 64));
      out.bits(item.confidence() - leastConfidence, confidenceBits);
      out.bits(item.ageMillis() / unit, ageBits);
    }
  }

  private static void readGroup(BitReader in, int size, List<News.Item> items) {
    Kind kind = Kind.ALL.get((int) in.bits(2));
    Prefix shape = Prefix.ofShape((int) in.bits(8));
    int length = shape.length();
    int sortedBits = Math.min(length, SORTED_BITS);
    int shift = (int) in.bits(6);
    int leastConfidence = (int) in.bits(7);
    int confidenceBits = (int) in.bits(3);
    int ageBits = (int) in.bits(5);
    int unit = in.bits(1) == 0 ? 1 : SECOND_MILLIS;
    ByteReader.require(shift <= sortedBits, "a gap is wider than an address");
    long address = 0;
    for (int i = 0; i < size; i++) {
      long steps = in.unary();
      address += steps << shift | in.bits(shift);
      ByteReader.require(
          steps >>> (sortedBits - shift) == 0 && address >>> sortedBits == 0,
          "an address is out of range");
      long high =
          address << (64 - sortedBits)
              | in.bits(Math.min(length, 64) - sortedBits) << (64 - Math.min(length, 64));
      long low = in.bits(Math.max(0, length - 64)) << (128 - length);
      int confidence = leastConfidence + (int) in.bits(confidenceBits);
      long ageMillis = in.bits(ageBits) * unit;
      ByteReader.require(confidence <= Entry.CERTAIN, "confidence is 0 to 1");
      ByteReader.require(
          ageMillis == 0 || (kind == Kind.ATTACK && ageMillis <= Integer.MAX_VALUE),
          "only an accusation is told late");
      items.add(new News.Item(kind, shape.at(high, low), confidence, (int) ageMillis));
    }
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
