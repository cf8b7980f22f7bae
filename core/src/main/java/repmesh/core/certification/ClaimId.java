package repmesh.core.certification;

import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;

/** Names a claim. A claim's parents come before it in this order. */
public record ClaimId(long turnMillis, Hash hash) implements Comparable<ClaimId> {
  @Override
  public int compareTo(ClaimId other) {
    if (turnMillis != other.turnMillis) {
      return Long.compare(turnMillis, other.turnMillis);
    }
    return hash.compareBytes(other.hash);
  }

  /** A record's own is slow until it is fully compiled. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ClaimId that && turnMillis == that.turnMillis && hash.equals(that.hash);
  }

  @Override
  public int hashCode() {
    return 31 * Long.hashCode(turnMillis) + hash.hashCode();
  }

  static ClaimId read(ByteReader in) {
    return new ClaimId(in.number(), Hash.read(in));
  }

  void write(ByteWriter out) {
    out.number(turnMillis);
    hash.write(out);
  }
}
