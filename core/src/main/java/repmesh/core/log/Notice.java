package repmesh.core.log;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;

/**
 * A node's word that it has seen a quorum. It is no evidence: it tells others where to look.
 *
 * @param attack whether the quorum accuses the prefix or clears it
 * @param second whether it backs another notice, and asks everyone who can to do the same
 * @param quorumMillis the quorum's time
 */
public record Notice(Prefix prefix, boolean attack, boolean second, long quorumMillis) {
  static Notice read(ByteReader in) {
    Prefix prefix = Prefix.read(in);
    int flags = in.upTo(3);
    return new Notice(prefix, (flags & 1) != 0, (flags & 2) != 0, in.number());
  }

  void write(ByteWriter out) {
    prefix.write(out);
    out.u8((attack ? 1 : 0) | (second ? 2 : 0));
    out.number(quorumMillis);
  }
}
