package repmesh.lab.check.judge;

import java.util.List;
import repmesh.lab.check.history.FaultKind;

/** Perhaps in force from {@code from} to {@code to}, and surely between the two sure times. */
record FaultSpan(
    FaultKind harm, List<Integer> nodes, long from, long sureFrom, long sureTo, long to) {
  static final long NEVER = Long.MAX_VALUE / 2;

  boolean touches(long start, long end) {
    return from <= end && start <= to;
  }

  boolean covers(long start, long end) {
    return sureFrom <= start && end <= sureTo;
  }

  @Override
  public String toString() {
    return "%s of %d from %d to %d ms".formatted(harm, nodes.size(), from, to);
  }
}
