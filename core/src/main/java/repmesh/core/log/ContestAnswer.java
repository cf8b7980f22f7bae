package repmesh.core.log;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;

/**
 * A seat's word that it has read the clears that contest a block, and that accusations of the
 * prefix are no longer held back. It is no evidence.
 */
public record ContestAnswer(Prefix prefix, Scope scope) {
  /** Whose accusations have all been told. */
  public enum Scope {
    /** The seat's own. It goes on telling them for as long as the answer holds. */
    OWN_LOG,
    /** Those in every log that the seat holds, unless that log has answered for itself. */
    HELD_LOGS
  }

  public static ContestAnswer read(ByteReader in) {
    return new ContestAnswer(Prefix.read(in), in.flag() ? Scope.HELD_LOGS : Scope.OWN_LOG);
  }

  public void write(ByteWriter out) {
    prefix.write(out);
    out.flag(scope == Scope.HELD_LOGS);
  }
}
