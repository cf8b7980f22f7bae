package repmesh.core.evidence;

import repmesh.core.log.Prefix;
import repmesh.core.table.Salt;

/**
 * A prefix as a {@link Shard} writes it, and its salted hash. It is mutable, so that going through
 * millions of rows allocates nothing.
 */
final class PrefixKey {
  static final int SHAPE_BITS = 8;

  private static final int FIRST_V6_SHAPE = 33;

  private final Salt salt;
  private int shape;
  private long high;
  private long low;

  PrefixKey(Salt salt) {
    this.salt = salt;
  }

  PrefixKey set(Prefix prefix) {
    shape = prefix.length() + (prefix.v6() ? FIRST_V6_SHAPE : 0);
    high = prefix.high();
    low = prefix.low();
    return this;
  }

  /** Becomes the prefix of that shape whose address is written there. */
  PrefixKey read(int newShape, BitVector bits, int at) {
    int length = addressBits(newShape);
    shape = newShape;
    high = readWord(bits, at, length);
    low = readWord(bits, at + Long.SIZE, length - Long.SIZE);
    return this;
  }

  /** Whether its address is written there. */
  boolean isAt(BitVector bits, int at) {
    int length = addressBits(shape);
    return high == readWord(bits, at, length)
        && low == readWord(bits, at + Long.SIZE, length - Long.SIZE);
  }

  void writeAddress(BitVector bits) {
    writeWord(bits, high, addressBits(shape));
    writeWord(bits, low, addressBits(shape) - Long.SIZE);
  }

  /** The family and the length. */
  int shape() {
    return shape;
  }

  /** The low half chooses a shard, and the high half a bucket. */
  long hash() {
    return addressBits(shape) <= Long.SIZE - SHAPE_BITS
        ? salt.mix(high | shape)
        : salt.mix(salt.mix(high, low) + shape);
  }

  Prefix toPrefix() {
    return new Prefix(shape >= FIRST_V6_SHAPE, high, low, addressBits(shape));
  }

  static int addressBits(int shape) {
    return shape >= FIRST_V6_SHAPE ? shape - FIRST_V6_SHAPE : shape;
  }

  private static long readWord(BitVector bits, int at, int length) {
    return length <= 0 ? 0 : bits.peek(at) << (Long.SIZE - Math.min(length, Long.SIZE));
  }

  private static void writeWord(BitVector bits, long word, int length) {
    if (length > 0) {
      int width = Math.min(length, Long.SIZE);
      bits.append(word >>> (Long.SIZE - width), width);
    }
  }
}
