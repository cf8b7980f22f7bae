package repmesh.core.bytes;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Builds what {@link ByteReader} reads. */
public final class ByteWriter {
  private byte[] buffer;
  private int size;

  public ByteWriter() {
    this(256);
  }

  public ByteWriter(int expectedBytes) {
    buffer = new byte[expectedBytes];
  }

  public void u8(int value) {
    room(1);
    buffer[size++] = (byte) value;
  }

  public void flag(boolean value) {
    u8(value ? 1 : 0);
  }

  /** Writes a number that is not negative, seven bits to a byte, lowest first. */
  public void number(long value) {
    if (value < 0) {
      throw new IllegalArgumentException("negative number " + value);
    }
    long rest = value;
    for (; rest >= 0x80; rest >>>= 7) {
      u8((int) rest | 0x80);
    }
    u8((int) rest);
  }

  public void fixed64(long value) {
    room(Long.BYTES);
    ByteReader.LONGS.set(buffer, size, value);
    size += Long.BYTES;
  }

  /** Writes bytes whose length the reader knows. */
  public void raw(byte[] bytes) {
    room(bytes.length);
    System.arraycopy(bytes, 0, buffer, size, bytes.length);
    size += bytes.length;
  }

  public void bytes(byte[] bytes) {
    number(bytes.length);
    raw(bytes);
  }

  public void text(String text) {
    bytes(text.getBytes(StandardCharsets.UTF_8));
  }

  public <T> void list(Collection<T> items, BiConsumer<T, ByteWriter> write) {
    number(items.size());
    if (!items.isEmpty()) {
      items.forEach(item -> write.accept(item, this));
    }
  }

  public <T> void optional(@Nullable T item, BiConsumer<T, ByteWriter> write) {
    flag(item != null);
    if (item != null) {
      write.accept(item, this);
    }
  }

  public int size() {
    return size;
  }

  public byte[] toBytes() {
    // A full buffer is never written to again.
    return size == buffer.length ? buffer : Arrays.copyOf(buffer, size);
  }

  /** Empties it, and keeps its room for the next use. */
  public ByteWriter cleared() {
    buffer = size == buffer.length ? new byte[size + 1] : buffer;
    size = 0;
    return this;
  }

  public void copyTo(int from, byte[] target, int at, int length) {
    System.arraycopy(buffer, from, target, at, length);
  }

  /** Of all that was written. */
  public Hash hash(MessageDigest digest) {
    digest.update(buffer, 0, size);
    return Hash.ofDigest(digest.digest());
  }

  public static byte[] encode(Consumer<ByteWriter> write) {
    var out = new ByteWriter();
    write.accept(out);
    return out.toBytes();
  }

  private void room(int more) {
    if (size + more > buffer.length) {
      grow(size + more);
    }
  }

  private void grow(int leastBytes) {
    buffer = Arrays.copyOf(buffer, Math.max(leastBytes, buffer.length * 2));
  }
}
