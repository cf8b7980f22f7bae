package repmesh.node.config;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.legacy.LegacyKeyFiles;
import repmesh.core.roster.Key;

/**
 * A value of any length beside a key, replaced with one sync by shadow paging. The first sector is
 * a {@link SideFile} that says where the value is, and a new value goes where the old one is not.
 *
 * <p>Until the sync has ended the header names both, so a torn write leaves the old value. Then it
 * names only the new one, so damage reads as no value, and never as an earlier one. That last
 * header is not synced: only a reboot loses it, and after a reboot no value is taken for current.
 */
public final class ShadowFile implements SideStorage {
  /**
   * Version 9 finds its own beginning and then too many extents, so it stops before it writes. Any
   * other beginning it would take for a last seal, and write over.
   */
  private static final byte[] MAGIC = "repmesh-store-v9>v10".getBytes(StandardCharsets.US_ASCII);

  private static final byte[] MAGIC_9 = "repmesh-store-v9".getBytes(StandardCharsets.US_ASCII);

  private static final int BLOCK_BYTES = 4_096;

  private record Extent(int offset, int length, long checksum) {
    static final Extent EMPTY = new Extent(0, 0, 0);

    static Extent read(ByteReader in) {
      return new Extent(in.upTo(1 << 29), in.upTo(1 << 29), in.number());
    }

    void write(ByteWriter out) {
      out.number(offset);
      out.number(length);
      out.number(checksum);
    }

    int end() {
      return offset + length;
    }
  }

  private final SideFile header;

  /** Makes the tail's value of a last seal that an earlier version left in its place. */
  private final UnaryOperator<byte[]> ofLastSeal;

  private @Nullable Extent current;

  /** Of the current value, or null if that is to be summed again. */
  private @Nullable CRC32C running;

  private ShadowFile(SideFile header, UnaryOperator<byte[]> ofLastSeal) {
    this.ofLastSeal = ofLastSeal;
    this.header = header;
  }

  /** The file that is made with the key, empty. */
  public static ShadowFile ofTail(Path keyFile, Key id) {
    return new ShadowFile(
        SideFile.ofLastSeal(keyFile, id),
        seal -> LegacyKeyFiles.encode(seal, SideFile.ofKeptPages(keyFile, id).read()));
  }

  public static ShadowFile of(Path keyFile, Key id, String suffix) {
    return new ShadowFile(new SideFile(keyFile, id + "." + suffix, true), UnaryOperator.identity());
  }

  /** Whether that value of a {@link SideFile} is the start of a file of this kind. */
  private static boolean isHeader(byte @Nullable [] value) {
    return beginsWith(value, MAGIC_9);
  }

  /** Atomically and durably, by a whole new file of this version. Null deletes it. */
  public void replace(byte @Nullable [] value) {
    if (value == null) {
      header.delete();
    } else {
      Extent extent =
          value.length == 0 ? Extent.EMPTY : new Extent(BLOCK_BYTES, value.length, checksum(value));
      header.replace(encodeHeader(List.of(extent)), BLOCK_BYTES, value);
    }
  }

  /** Keeps the value, in a file that earlier versions refuse. */
  public void raiseVersion() {
    if (isOfAnEarlierVersion()) {
      replace(read());
    }
  }

  public boolean isOfAnEarlierVersion() {
    return !beginsWith(header.read(), MAGIC) && read() != null;
  }

  @Override
  public byte @Nullable [] read() {
    current = null;
    running = null;
    byte[] legacy = legacyValue();
    if (legacy != null) {
      return legacy;
    }
    List<Extent> extents = extents();
    try {
      byte[] bytes = extents.isEmpty() ? new byte[0] : Files.readAllBytes(header.path());
      for (Extent extent : extents) {
        if (extent.end() <= bytes.length) {
          byte[] value = Arrays.copyOfRange(bytes, extent.offset, extent.end());
          if (checksum(value) == extent.checksum) {
            current = extent;
            return value;
          }
        }
      }
      return null;
    } catch (IOException e) {
      throw TextFile.failure("read", header.path(), e);
    }
  }

  @Override
  public FileChannel open() {
    var _ = read();
    return header.open();
  }

  @Override
  public FileChannel save(FileChannel channel, byte[] value) throws IOException {
    Extent old = current;
    int offset =
        old == null || old.length == 0 || BLOCK_BYTES + value.length <= old.offset
            ? BLOCK_BYTES
            : Math.ceilDiv(old.end(), BLOCK_BYTES) * BLOCK_BYTES;
    return write(channel, new Extent(offset, 0, 0), new CRC32C(), value);
  }

  /** The value grows where it is, so the old one is whole until the header names only the new. */
  @Override
  public FileChannel append(FileChannel channel, byte[] more) throws IOException {
    Extent old = current;
    if (old == null || old.length == 0) {
      return save(channel, more);
    }
    CRC32C sum = running;
    if (sum == null) {
      sum = new CRC32C();
      sum.update(Files.readAllBytes(header.path()), old.offset, old.length);
      if (sum.getValue() != old.checksum) {
        throw new IOException("it is damaged");
      }
    }
    return write(channel, old, sum, more);
  }

  private FileChannel write(FileChannel channel, Extent before, CRC32C sum, byte[] more)
      throws IOException {
    running = null;
    sum.update(more);
    int length = before.length + more.length;
    Extent next = length == 0 ? Extent.EMPTY : new Extent(before.offset, length, sum.getValue());
    for (ByteBuffer bytes = ByteBuffer.wrap(more); bytes.hasRemaining(); ) {
      channel.write(bytes, (long) before.end() + bytes.position());
    }
    writeHeader(channel, current == null ? List.of(next) : List.of(next, current));
    channel.force(false);
    Extent old = current;
    current = next;
    try {
      writeHeader(channel, List.of(next));
    } catch (IOException e) {
      // The write is tried again, and must not be added twice.
      current = before.length > 0 ? old : next;
      throw e;
    }
    running = sum;
    return channel;
  }

  @Override
  public String toString() {
    return header.toString();
  }

  private byte @Nullable [] legacyValue() {
    byte[] value = header.read();
    return value == null || value.length == 0 || isHeader(value) ? null : ofLastSeal.apply(value);
  }

  /** Newest first. */
  private List<Extent> extents() {
    byte[] value = header.read();
    if (value == null) {
      return List.of();
    }
    if (value.length == 0) {
      return List.of(Extent.EMPTY);
    }
    var in = new ByteReader(value);
    in.skip((beginsWith(value, MAGIC) ? MAGIC : MAGIC_9).length);
    return in.list(2, Extent::read);
  }

  private static boolean beginsWith(byte @Nullable [] value, byte[] magic) {
    return value != null && Arrays.equals(Arrays.copyOf(value, magic.length), magic);
  }

  private static void writeHeader(FileChannel channel, List<Extent> extents) throws IOException {
    SideFile.writeUnsynced(channel, encodeHeader(extents));
  }

  private static byte[] encodeHeader(List<Extent> extents) {
    var out = new ByteWriter();
    out.raw(MAGIC);
    out.list(extents, Extent::write);
    return out.toBytes();
  }

  private static long checksum(byte[] value) {
    var crc = new CRC32C();
    crc.update(value);
    return crc.getValue();
  }
}
