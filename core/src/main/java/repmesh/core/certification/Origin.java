package repmesh.core.certification;

import static repmesh.core.host.Timing.NEVER;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;

/**
 * Which block an attack quorum belongs to. A renewal repeats the origin of its block.
 *
 * @param beganMillis the stamp of the verdict that completed the block's first quorum
 * @param liftedMillis the date of the last lift of the policy that ended a block of the prefix, or
 *     NEVER. A quorum that is no newer belongs to the block that it ended
 * @param renewedMillis the stamp of the verdict that completed this quorum, if it is a renewal or
 *     is claimed late. Or NEVER. It is not repeated
 */
public record Origin(long beganMillis, long liftedMillis, long renewedMillis) {
  /** As in the claims of earlier versions. Such a block begins with its first claim's turn. */
  public static final Origin UNSTATED = new Origin(NEVER, NEVER);

  public Origin(long beganMillis, long liftedMillis) {
    this(beganMillis, liftedMillis, NEVER);
  }

  boolean isStated() {
    return beganMillis != NEVER;
  }

  /** Reads the rest of the finding of a quorum of that time. */
  static Origin read(ByteReader in, long quorumMillis) {
    if (in.remaining() == 0) {
      return UNSTATED;
    }
    long zigzag = in.number();
    long beganMillis = quorumMillis + ((zigzag >>> 1) ^ -(zigzag & 1));
    ByteReader.require(beganMillis > NEVER, "a block begins after 1970");
    long liftedMillis = in.number();
    long renewedMillis = in.remaining() == 0 ? NEVER : quorumMillis + in.number();
    ByteReader.require(renewedMillis >= NEVER, "a block is renewed after 1970");
    return new Origin(beganMillis, liftedMillis, renewedMillis);
  }

  void write(ByteWriter out, long quorumMillis) {
    if (isStated()) {
      long apartMillis = beganMillis - quorumMillis;
      out.number((apartMillis << 1) ^ (apartMillis >> (Long.SIZE - 1)));
      out.number(liftedMillis);
      if (renewedMillis != NEVER) {
        out.number(renewedMillis - quorumMillis);
      }
    }
  }
}
