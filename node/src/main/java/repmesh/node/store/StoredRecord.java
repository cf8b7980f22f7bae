package repmesh.node.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import repmesh.core.legacy.LegacyValues;

/**
 * One record of a file, and its encoding. A record starts with the store's mark, which no peer ever
 * sees, so a page cannot pose as a record when a reader looks for the next one after damage.
 */
record StoredRecord(RecordLabel label, byte[] content) {
  static final int HEADER_BYTES = 28;

  /** Records start at multiples of this. */
  static final int ALIGNMENT = 8;

  /** Stops a damaged length from costing much memory. */
  static final int MAX_BYTES = 64 << 20;

  private static final long MAX_PAGE_NUMBER = (1L << 48) - 1;
  private static final int CHECKSUM_AT = 8;
  private static final int LENGTH_AT = 12;

  /** An upgrade changes a store's mark to this, and rewrites no record. Its own inverse. */
  static long otherMark(long mark) {
    return mark ^ 0x5555_5555_5555_5554L;
  }

  static long align(long offset) {
    return (offset + ALIGNMENT - 1) & -ALIGNMENT;
  }

  /** Padding included. */
  int size() {
    return (int) align((long) HEADER_BYTES + label.nameBytes().length + content.length);
  }

  byte[] encode(long mark, long offset) {
    var out = ByteBuffer.allocate(size());
    pieces(mark, offset).forEach(out::put);
    return out.array();
  }

  /** The header, the content itself, which may be too large to copy, and the padding. */
  List<byte[]> pieces(long mark, long offset) {
    byte[] name = label.nameBytes();
    int length = HEADER_BYTES + name.length + content.length;
    var header = ByteBuffer.allocate(HEADER_BYTES + name.length);
    header.putLong(mark).putInt(0).putInt(length).putInt(label.reporter());
    header.putLong(label.isPage() ? label.number() : name.length).put(name);
    CRC32C sum = sumOf(header, offset);
    sum.update(content);
    header.putInt(CHECKSUM_AT, (int) sum.getValue());
    return List.of(header.array(), content, new byte[(int) align(length) - length]);
  }

  /** The length of the record that seems to start at {@code at}, or 0 if none does. */
  static int length(ByteBuffer bytes, int at, long mark) {
    if (bytes.limit() - at < HEADER_BYTES
        || (bytes.getLong(at) != mark && bytes.getLong(at) != otherMark(mark))) {
      return 0;
    }
    int length = bytes.getInt(at + LENGTH_AT);
    return length >= HEADER_BYTES && length <= MAX_BYTES ? length : 0;
  }

  /** Decodes exactly one record, found at {@code offset} of its file. Null if it is damaged. */
  static @Nullable StoredRecord decode(ByteBuffer bytes, long offset, long mark) {
    StoredRecord item = decode(bytes, offset);
    return item == null || bytes.getLong(0) == mark ? item : item.asLegacy();
  }

  /** As the core knows a record from before the upgrade: a page by a first byte of 0. */
  private StoredRecord asLegacy() {
    return label.isPage()
        ? new StoredRecord(label, ByteBuffer.allocate(1 + content.length).put(1, content).array())
        : new StoredRecord(RecordLabel.value(LegacyValues.PREFIX + label.name()), content);
  }

  private static @Nullable StoredRecord decode(ByteBuffer bytes, long offset) {
    if (bytes.getInt(CHECKSUM_AT) != (int) sumOf(bytes, offset).getValue()) {
      return null;
    }
    bytes.position(LENGTH_AT + Integer.BYTES);
    int reporter = bytes.getInt();
    long number = bytes.getLong();
    if (reporter >= 0) {
      return number < 1 || number > MAX_PAGE_NUMBER
          ? null
          : new StoredRecord(RecordLabel.page(reporter, number), take(bytes, bytes.remaining()));
    }
    if (number < 0 || number > bytes.remaining()) {
      return null;
    }
    var name = new String(take(bytes, (int) number), UTF_8);
    return new StoredRecord(RecordLabel.value(name), take(bytes, bytes.remaining()));
  }

  private static byte[] take(ByteBuffer bytes, int count) {
    var taken = new byte[count];
    bytes.get(taken);
    return taken;
  }

  /** Covers the offset too, so that a write that landed in the wrong place is no record. */
  private static CRC32C sumOf(ByteBuffer record, long offset) {
    var crc = new CRC32C();
    crc.update(ByteBuffer.allocate(Long.BYTES).putLong(0, offset));
    crc.update(record.slice(LENGTH_AT, record.limit() - LENGTH_AT));
    return crc;
  }
}
