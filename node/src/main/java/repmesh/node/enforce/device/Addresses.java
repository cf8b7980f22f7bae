package repmesh.node.enforce.device;

import java.nio.ByteBuffer;
import java.util.Arrays;
import repmesh.core.log.entry.Prefix;

/** Prefixes as devices see them. */
final class Addresses {
  private Addresses() {}

  /** The first address, in network order: 4 bytes or 16. */
  static byte[] bytes(Prefix prefix) {
    byte[] all = ByteBuffer.allocate(16).putLong(prefix.high()).putLong(prefix.low()).array();
    return prefix.v6() ? all : Arrays.copyOf(all, 4);
  }

  /** The prefix around an address of 4 bytes or 16. */
  static Prefix prefix(ByteBuffer address, int length) {
    boolean v6 = address.remaining() == 16;
    ByteBuffer all = ByteBuffer.allocate(16).put(address);
    return new Prefix(
        v6, all.getLong(0) & ones(length), all.getLong(8) & ones(length - 64), length);
  }

  /** The first address, as text. */
  static String text(Prefix prefix) {
    String whole = prefix.toString();
    return whole.substring(0, whole.indexOf('/'));
  }

  static boolean isSingle(Prefix prefix) {
    return prefix.length() == (prefix.v6() ? 128 : 32);
  }

  static Prefix netmask(boolean v6, int length) {
    return new Prefix(v6, ones(length), ones(length - 64), length);
  }

  private static long ones(int bits) {
    return bits <= 0 ? 0 : -1L << (64 - Math.min(bits, 64));
  }
}
