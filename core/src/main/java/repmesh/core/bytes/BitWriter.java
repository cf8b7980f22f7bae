package repmesh.core.bytes;

/** Builds what {@link BitReader} reads. Each byte fills from its lowest bit. */
public final class BitWriter {
  private final ByteWriter out;
  private long pending;
  private int pendingBits;

  public BitWriter(ByteWriter out) {
    this.out = out;
  }

  /** The bits that it takes to write {@code value}, and any number below it. */
  public static int widthOf(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  /** Writes the low {@code width} bits of the value, for a width of 0 to 64. */
  public void bits(long value, int width) {
    if (width > Integer.SIZE) {
      bits(value, Integer.SIZE);
      bits(value >>> Integer.SIZE, width - Integer.SIZE);
      return;
    }
    pending |= (value & ((1L << width) - 1)) << pendingBits;
    for (pendingBits += width; pendingBits >= Byte.SIZE; pendingBits -= Byte.SIZE) {
      out.u8((int) pending);
      pending >>>= Byte.SIZE;
    }
  }

  /** Writes that many zeros, and a one. */
  public void unary(long count) {
    for (long left = count; left > 0; left -= Integer.SIZE) {
      bits(0, (int) Math.min(left, Integer.SIZE));
    }
    bits(1, 1);
  }

  /** Pads the last byte with zeros. */
  public void finish() {
    bits(0, -pendingBits & 7);
  }
}
