package repmesh.core.decision;

import java.util.BitSet;

/** Which logs may have acknowledged pages that no honest seat in reach holds. */
public interface HiddenPages {
  /** For a node that reaches every seat. */
  HiddenPages NONE = (_, _, _) -> new BitSet();

  /**
   * Those that may have one from between the first two stamps. It must not call the engine.
   *
   * @param backMillis when this node last came back, with no knowledge of what it had missed
   */
  BitSet logsBetween(long sinceMillis, long untilMillis, long backMillis);
}
