package repmesh.core.bytes;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** A SHA-256 digest. */
public record Hash(long a, long b, long c, long d) {
  public static final int BYTES = 4 * Long.BYTES;
  public static final Hash NONE = new Hash(0, 0, 0, 0);

  /**
   * To ask a provider for a digest takes longer than to hash a page, so an unused one is copied.
   */
  private static final class Blank {
    static final Blank SHA_256 = new Blank();

    private final MessageDigest digest;

    Blank() {
      try {
        digest = MessageDigest.getInstance("SHA-256", "SUN");
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException("every JDK has SHA-256", e);
      }
    }

    MessageDigest copy() {
      try {
        return (MessageDigest) digest.clone();
      } catch (CloneNotSupportedException e) {
        throw new IllegalStateException("the JDK's digests can be copied", e);
      }
    }
  }

  public static Hash of(byte[] bytes) {
    return ofDigest(digest().digest(bytes));
  }

  static Hash ofDigest(byte[] digest) {
    return new Hash(
        ByteReader.wordAt(digest, 0),
        ByteReader.wordAt(digest, Long.BYTES),
        ByteReader.wordAt(digest, 2 * Long.BYTES),
        ByteReader.wordAt(digest, 3 * Long.BYTES));
  }

  /** For bytes that come a piece at a time. */
  public static MessageDigest digest() {
    return Blank.SHA_256.copy();
  }

  public static Hash read(ByteReader in) {
    return new Hash(in.fixed64(), in.fixed64(), in.fixed64(), in.fixed64());
  }

  public void write(ByteWriter out) {
    out.fixed64(a);
    out.fixed64(b);
    out.fixed64(c);
    out.fixed64(d);
  }

  public byte[] toBytes() {
    var out = new ByteWriter(BYTES);
    write(out);
    return out.toBytes();
  }

  /** As the signed bytes of {@link #toBytes} compare. */
  public int compareBytes(Hash other) {
    int order = compareBytes(a, other.a);
    order = order != 0 ? order : compareBytes(b, other.b);
    order = order != 0 ? order : compareBytes(c, other.c);
    return order != 0 ? order : compareBytes(d, other.d);
  }

  private static int compareBytes(long one, long other) {
    long signs = 0x8080_8080_8080_8080L;
    return Long.compareUnsigned(one ^ signs, other ^ signs);
  }

  /** A record's own is slow until it is fully compiled. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Hash that && a == that.a && b == that.b && c == that.c && d == that.d;
  }

  @Override
  public int hashCode() {
    return 31 * (31 * (31 * Long.hashCode(a) + Long.hashCode(b)) + Long.hashCode(c))
        + Long.hashCode(d);
  }

  @Override
  public String toString() {
    return HexFormat.of().formatHex(ByteWriter.encode(this::write));
  }
}
