package repmesh.core.bytes;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads untrusted bytes. It fails only with {@link MalformedException}. */
public final class ByteReader {
  /** Leaves room to add a few numbers up without overflow. */
  public static final long MAX_NUMBER = (1L << 56) - 1;

  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final byte[] bytes;
  private final int end;
  private int at;

  public ByteReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  private ByteReader(byte[] bytes, int at, int end) {
    this.bytes = bytes;
    this.at = at;
    this.end = end;
  }

  /** Reads one value that must take up all of {@code bytes}. */
  public static <T> T decode(byte[] bytes, Function<ByteReader, T> read) {
    var in = new ByteReader(bytes);
    T value = read.apply(in);
    require(in.remaining() == 0, "bytes left over");
    return value;
  }

  public static void require(boolean condition, String problem) {
    if (!condition) {
      throw new MalformedException(problem);
    }
  }

  public int remaining() {
    return end - at;
  }

  public int u8() {
    require(at < end, "cut short");
    return bytes[at++] & 0xff;
  }

  public boolean flag() {
    return upTo(1) == 1;
  }

  public long number() {
    long value = 0;
    for (int shift = 0; shift < 56; shift += 7) {
      int next = u8();
      value |= (long) (next & 0x7f) << shift;
      if (next < 0x80) {
        require(next > 0 || shift == 0, "a number is padded");
        return value;
      }
    }
    throw new MalformedException("number too long");
  }

  public int upTo(int max) {
    long value = number();
    require(value <= max, "number out of range");
    return (int) value;
  }

  public int integer() {
    return upTo(Integer.MAX_VALUE);
  }

  public <T> T oneOf(List<T> values) {
    return values.get(upTo(values.size() - 1));
  }

  public long fixed64() {
    require(remaining() >= Long.BYTES, "cut short");
    at += Long.BYTES;
    return (long) LONGS.get(bytes, at - Long.BYTES);
  }

  /** The byte that comes after so many. */
  public int peek(int skipped) {
    require(skipped < remaining(), "cut short");
    return bytes[at + skipped] & 0xff;
  }

  /** What {@link #fixed64} would read. */
  public long peek64() {
    require(remaining() >= Long.BYTES, "cut short");
    return (long) LONGS.get(bytes, at);
  }

  /** So many bytes, from 1 to 8, as the highest of a long. */
  public long leftAligned(int length) {
    skip(length);
    int from = at - length;
    long word =
        from + Long.BYTES <= bytes.length
            ? wordAt(bytes, from)
            : wordAt(Arrays.copyOfRange(bytes, from, from + Long.BYTES), 0);
    return word & (-1L << (Long.SIZE - Byte.SIZE * length));
  }

  static long wordAt(byte[] bytes, int at) {
    return (long) LONGS.get(bytes, at);
  }

  boolean restEquals(byte[] other) {
    return Arrays.equals(bytes, at, end, other, 0, other.length);
  }

  /** Unsalted. Its high bits are the best mixed. */
  long hashOfRest() {
    long hash = 0;
    int next = at;
    for (; next + Long.BYTES <= end; next += Long.BYTES) {
      hash = mix(hash, wordAt(bytes, next));
    }
    for (; next < end; next++) {
      hash = mix(hash, bytes[next]);
    }
    return hash;
  }

  private static long mix(long hash, long word) {
    return (Long.rotateLeft(hash, 29) + word) * 0x9E37_79B9_7F4A_7C15L;
  }

  public byte[] raw(int length) {
    require(length <= remaining(), "cut short");
    at += length;
    return Arrays.copyOfRange(bytes, at - length, at);
  }

  public void copyTo(byte[] target, int from, int length) {
    skip(length);
    System.arraycopy(bytes, at - length, target, from, length);
  }

  public void skip(int length) {
    require(length <= remaining(), "cut short");
    at += length;
  }

  public byte[] bytes() {
    return raw(integer());
  }

  /** As {@link #bytes}, but to be read in place. */
  public ByteReader section() {
    int length = integer();
    require(length <= remaining(), "cut short");
    at += length;
    return new ByteReader(bytes, at - length, at);
  }

  /** What {@code skip} passes over, to be read in place. */
  public ByteReader passed(Consumer<ByteReader> skip) {
    int from = at;
    skip.accept(this);
    return new ByteReader(bytes, from, at);
  }

  /** ASCII only, so that what is read is written back the same. */
  public String text() {
    byte[] text = raw(upTo(255));
    for (byte character : text) {
      require(character >= 0, "text is ASCII");
    }
    return new String(text, StandardCharsets.US_ASCII);
  }

  public <T> List<T> list(int maxItems, Function<ByteReader, T> read) {
    int count = upTo(Math.min(maxItems, remaining()));
    var items = new ArrayList<T>(count);
    for (int i = 0; i < count; i++) {
      items.add(read.apply(this));
    }
    return items;
  }

  public <T> @Nullable T optional(Function<ByteReader, T> read) {
    return flag() ? read.apply(this) : null;
  }
}
