package repmesh.node.api;

import java.util.EnumSet;
import java.util.Set;
import repmesh.core.decision.state.State;

/** The lists that are kept apart from the pooled blocks, which clients compare between nodes. */
enum UnpooledList {
  LOCAL,
  EARLY,
  PAUSED,
  LIMITED,
  DENIED;

  static Set<UnpooledList> asked(boolean withLocal) {
    return withLocal ? EnumSet.allOf(UnpooledList.class) : EnumSet.of(DENIED);
  }

  boolean isShown(long rows) {
    return rows > 0 || this == LOCAL;
  }

  State state() {
    return switch (this) {
      case LOCAL -> State.LOCAL;
      case EARLY -> State.EARLY;
      case PAUSED -> State.PAUSED;
      case LIMITED -> State.LIMIT;
      case DENIED -> State.DENIED;
    };
  }
}
