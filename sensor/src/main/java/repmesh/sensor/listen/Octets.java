package repmesh.sensor.listen;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.read.AddressParser;

/** Reads in network order. Running out of bytes is always a {@link BufferUnderflowException}. */
final class Octets {
  private Octets() {}

  static int u8(ByteBuffer in) {
    return Byte.toUnsignedInt(in.get());
  }

  static int u16(ByteBuffer in) {
    return Short.toUnsignedInt(in.getShort());
  }

  static long u32(ByteBuffer in) {
    return Integer.toUnsignedLong(in.getInt());
  }

  /** Of up to 8 bytes. */
  static long unsigned(ByteBuffer in, int length) {
    if (length == Integer.BYTES) {
      return u32(in);
    }
    if (length == Long.BYTES) {
      return in.getLong();
    }
    long value = 0;
    for (int i = 0; i < length; i++) {
      value = value << 8 | u8(in);
    }
    return value;
  }

  static Prefix v4(ByteBuffer in) {
    return Prefix.v4(in.getInt(), 32);
  }

  static Prefix v6(ByteBuffer in) {
    return AddressParser.ofV6(in.getLong(), in.getLong());
  }

  static void skip(ByteBuffer in, long length) {
    if (length < 0 || length > in.remaining()) {
      throw new BufferUnderflowException();
    }
    in.position(in.position() + (int) length);
  }

  static ByteBuffer take(ByteBuffer in, long length) {
    int start = in.position();
    skip(in, length);
    return in.slice(start, (int) length);
  }
}
