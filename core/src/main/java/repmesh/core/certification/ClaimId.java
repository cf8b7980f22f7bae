package repmesh.core.certification;

import java.util.Arrays;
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
    return hash.equals(other.hash) ? 0 : Arrays.compare(hash.toBytes(), other.hash.toBytes());
  }

  static ClaimId read(ByteReader in) {
    return new ClaimId(in.number(), Hash.read(in));
  }

  void write(ByteWriter out) {
    out.number(turnMillis);
    hash.write(out);
  }
}
