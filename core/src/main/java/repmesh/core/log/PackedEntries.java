package repmesh.core.log;

import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;

/** The entries of a page in one array. A node hears too many to make two objects of each. */
public final class PackedEntries extends AbstractList<Entry> implements RandomAccess {
  private static final Kind[] KINDS = Kind.values();
  private static final Category[] CATEGORIES = Category.values();

  /** A sort is a kind and a category. */
  private static final int SORTS = KINDS.length * CATEGORIES.length;

  /** The address, and a word with a byte each for the sort, the confidence and the shape. */
  private static final int WORDS = 3;

  private static final int WIDEST_V4 = 16;
  private static final int NARROWEST_V4 = 32;

  private final long[] words;

  private PackedEntries(int size) {
    words = new long[size * WORDS];
  }

  public static PackedEntries of(List<Entry> entries) {
    return entries instanceof PackedEntries packed
        ? packed
        : decode(Page.encode(entries), entries.size());
  }

  static void write(Entry entry, ByteWriter out) {
    out.u8(sortOf(entry));
    out.u8(entry.confidence());
    entry.prefix().write(out);
  }

  static Entry read(ByteReader in) {
    int sort = in.u8();
    int confidence = in.u8();
    ByteReader.require(sort < SORTS, "the category is unknown");
    return new Entry(
        KINDS[sort % KINDS.length], Prefix.read(in), CATEGORIES[sort / KINDS.length], confidence);
  }

  /** Accepts just what {@code read} does, and leaves all but valid IPv4 entries to it. */
  public static PackedEntries decode(byte[] content, int count) {
    ByteReader.require(count <= content.length, "cut short");
    var entries = new PackedEntries(count);
    var in = new ByteReader(content);
    for (int i = 0; i < count; i++) {
      int bytes = in.remaining() >= Long.BYTES ? entries.setV4(i, in.peek64()) : 0;
      if (bytes > 0) {
        in.skip(bytes);
      } else {
        entries.setAny(i, read(in));
      }
    }
    return entries;
  }

  @Override
  public int size() {
    return words.length / WORDS;
  }

  @Override
  public Entry get(int index) {
    return new Entry(
        kind(index), prefix(index), CATEGORIES[field(index, 2) / KINDS.length], confidence(index));
  }

  public Kind kind(int index) {
    return KINDS[field(index, 2) % KINDS.length];
  }

  public Prefix prefix(int index) {
    return Prefix.ofShape(shape(index), high(index), low(index));
  }

  public long high(int index) {
    return words[index * WORDS];
  }

  public long low(int index) {
    return words[index * WORDS + 1];
  }

  /** See {@link Prefix#shape}. */
  public int shape(int index) {
    return field(index, 0);
  }

  public int confidence(int index) {
    return field(index, 1);
  }

  public long totalConfidence() {
    long total = 0;
    for (int i = 0; i < size(); i++) {
      total += confidence(i);
    }
    return total;
  }

  private int field(int index, int place) {
    return (int) (words[index * WORDS + 2] >>> (place * Byte.SIZE)) & 0xff;
  }

  /** Returns the length of the valid IPv4 entry with which the bytes begin, or 0. */
  private int setV4(int index, long bytes) {
    int fields = (int) (bytes >>> 40);
    int length = fields & 0xff;
    int addressBytes = Math.ceilDiv(length, Byte.SIZE);
    long high = (bytes << 24) & ~(-1L >>> (addressBytes * Byte.SIZE));
    if (length < WIDEST_V4
        || length > NARROWEST_V4
        || high << length != 0
        || fields >>> 16 >= SORTS
        || (fields >>> 8 & 0xff) > Entry.CERTAIN) {
      return 0;
    }
    words[index * WORDS] = high;
    words[index * WORDS + 2] = fields;
    return 3 + addressBytes;
  }

  private void setAny(int index, Entry entry) {
    Prefix prefix = entry.prefix();
    words[index * WORDS] = prefix.high();
    words[index * WORDS + 1] = prefix.low();
    words[index * WORDS + 2] =
        (long) sortOf(entry) << 16 | (long) entry.confidence() << 8 | prefix.shape();
  }

  private static int sortOf(Entry entry) {
    return entry.category().ordinal() * KINDS.length + entry.kind().ordinal();
  }
}
