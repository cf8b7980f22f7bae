package repmesh.core.bytes;

/** Reads untrusted bits. It takes a byte from its source only when it needs one. */
public final class BitReader {
  private final ByteReader in;
  private long pending;
  private int pendingBits;

  public BitReader(ByteReader in) {
    this.in = in;
  }

  /** Reads 0 to 64 bits. */
  public long bits(int width) {
    if (width > Integer.SIZE) {
      return bits(Integer.SIZE) | bits(width - Integer.SIZE) << Integer.SIZE;
    }
    for (; pendingBits < width; pendingBits += Byte.SIZE) {
      pending |= (long) in.u8() << pendingBits;
    }
    long value = pending & ((1L << width) - 1);
    pending >>>= width;
    pendingBits -= width;
    return value;
  }

  /** Counts the zeros before the next one. */
  public long unary() {
    long count = 0;
    for (; pending == 0; pendingBits = Byte.SIZE) {
      count += pendingBits;
      pending = in.u8();
    }
    int zeros = Long.numberOfTrailingZeros(pending);
    pending >>>= zeros + 1;
    pendingBits -= zeros + 1;
    return count + zeros;
  }
}
