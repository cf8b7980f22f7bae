package repmesh.core.replication.finality;

import java.util.BitSet;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;

/**
 * A seat's word that the heads of a checkpoint are on its synced lines, and not behind its final
 * heads.
 *
 * @param except the rows of which it does not say so
 */
public record HeadEndorsement(long turn, Hash checkpoint, BitSet except) {
  static HeadEndorsement read(ByteReader in, int maxRows) {
    long turn = in.number();
    Hash checkpoint = Hash.read(in);
    var except = new BitSet();
    if (in.flag()) {
      in.list(maxRows / Short.SIZE, it -> it.upTo(maxRows)).forEach(except::set);
    } else {
      except = BitSet.valueOf(in.raw(in.upTo(maxRows / Byte.SIZE + 1)));
    }
    return new HeadEndorsement(turn, checkpoint, except);
  }

  /** The exceptions go as a list or as a bitmap, whichever is shorter. */
  public void write(ByteWriter out) {
    out.number(turn);
    checkpoint.write(out);
    boolean isSparse = except.cardinality() * Short.SIZE < except.length();
    out.flag(isSparse);
    if (isSparse) {
      out.list(except.stream().boxed().toList(), (row, to) -> to.number(row));
    } else {
      out.bytes(except.toByteArray());
    }
  }
}
