package repmesh.core.log;

import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.roster.Reporter;

/**
 * A seat's word that it has read the clears that contest a block, and that accusations of the
 * prefix are no longer held back. It is no evidence.
 *
 * @param lacked the logs that it witnesses and cannot speak for, since it lacks pages of theirs
 */
public record ContestAnswer(Prefix prefix, Scope scope, List<Integer> lacked) {
  public static final int MOST_LACKED = 256;

  private static final int HAS_LACKED = 2;

  /** Whose accusations have all been told. */
  public enum Scope {
    /** The seat's own. It goes on telling them for as long as the answer holds. */
    OWN_LOG,
    /** Those in every log that the seat holds, unless that log has answered for itself. */
    HELD_LOGS
  }

  public ContestAnswer(Prefix prefix, Scope scope) {
    this(prefix, scope, List.of());
  }

  /** What it counts as against its author's allowance. */
  public int size() {
    return 1 + lacked.size();
  }

  public static ContestAnswer read(ByteReader in) {
    Prefix prefix = Prefix.read(in);
    int code = in.upTo(HAS_LACKED);
    List<Integer> lacked =
        code == HAS_LACKED ? in.list(MOST_LACKED, Reporter::readNumber) : List.of();
    ByteReader.require(code != HAS_LACKED || !lacked.isEmpty(), "no lacked log follows");
    return new ContestAnswer(prefix, code == 0 ? Scope.OWN_LOG : Scope.HELD_LOGS, lacked);
  }

  public void write(ByteWriter out) {
    prefix.write(out);
    if (lacked.isEmpty()) {
      out.flag(scope == Scope.HELD_LOGS);
    } else {
      out.number(HAS_LACKED);
      out.list(lacked, (log, to) -> to.number(log));
    }
  }
}
