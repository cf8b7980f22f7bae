package repmesh.core.decision;

import java.util.List;
import repmesh.core.log.Notice;
import repmesh.core.log.Prefix;

/** What the mesh needs to hear, as far as this node's own pool can tell. Each call is cheap. */
public interface Demand {
  /** The {@link #headroom} of a prefix that is blocked already. */
  int BLOCKED = Integer.MAX_VALUE;

  /**
   * Whether the prefix is blocked and uncontested, with so much support that it would stay blocked
   * without the liars'. More accusations then change nothing.
   */
  boolean isSated(Prefix prefix);

  /** How much more support would block the prefix, at the least, in hundredths of a seat. */
  int headroom(Prefix prefix);

  boolean hasNotices();

  /** Notices for this node's next page. */
  List<Notice> takeNotices(int max);
}
