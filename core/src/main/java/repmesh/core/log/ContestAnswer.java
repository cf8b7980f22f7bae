package repmesh.core.log;

import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.roster.Reporter;

/**
 * A seat's word that it has read the clears that contest a block, and that accusations of the
 * prefix are no longer held back. It is no evidence.
 *
 * @param spokenFor the logs that it witnesses and has told for, since they had not answered it. A
 *     log that has must be heard itself. Null stands for all
 * @param lacked those that it cannot speak for, since it lacks pages of theirs
 */
public record ContestAnswer(
    Prefix prefix, Scope scope, @Nullable List<Integer> spokenFor, List<Integer> lacked) {
  /** In each list. */
  public static final int MOST_LOGS = 256;

  private static final int NAMES_LOGS = 2;
  private static final int LOGS_PER_ITEM = 4;

  /** Whose accusations have all been told. */
  public enum Scope {
    /** The seat's own. It goes on telling them for as long as the answer holds. */
    OWN_LOG,
    /** Those in every log that the seat holds, unless that log has answered for itself. */
    HELD_LOGS
  }

  public ContestAnswer(Prefix prefix, Scope scope) {
    this(prefix, scope, null, List.of());
  }

  /** What it counts as against its author's allowance. */
  public int size() {
    return spokenFor == null
        ? 1
        : 1 + Math.ceilDiv(spokenFor.size() + lacked.size(), LOGS_PER_ITEM);
  }

  public static ContestAnswer read(ByteReader in) {
    Prefix prefix = Prefix.read(in);
    int code = in.upTo(NAMES_LOGS);
    return code == NAMES_LOGS
        ? new ContestAnswer(
            prefix,
            Scope.HELD_LOGS,
            in.list(MOST_LOGS, Reporter::readNumber),
            in.list(MOST_LOGS, Reporter::readNumber))
        : new ContestAnswer(prefix, code == 0 ? Scope.OWN_LOG : Scope.HELD_LOGS);
  }

  public void write(ByteWriter out) {
    prefix.write(out);
    if (spokenFor == null) {
      out.flag(scope == Scope.HELD_LOGS);
    } else {
      out.number(NAMES_LOGS);
      out.list(spokenFor, (log, to) -> to.number(log));
      out.list(lacked, (log, to) -> to.number(log));
    }
  }
}
