package repmesh.core.decision;

import java.util.List;
import repmesh.core.log.Entry;
import repmesh.core.log.Notice;
import repmesh.core.log.Prefix;

/** What the mesh needs to hear, as far as this node's own tally can tell. Each call is cheap. */
public interface Demand {
  /** The {@link #headroom} of a prefix that is blocked already. */
  int BLOCKED = Integer.MAX_VALUE;

  long ALL_QUIET = Long.MAX_VALUE;
  long NONE_QUIET = Long.MIN_VALUE;

  /** Whether this node has heard and weighed the news. Until then it cannot tell what is needed. */
  boolean isCurrent();

  /** Whether it is not current, but knows that enough of its peers are to decide for it. */
  boolean isBehindItsPeers();

  /**
   * The stamp up to which accusations of the prefix can change nothing for now, since it is blocked
   * and uncontested, here and at this node's peers.
   */
  long quietUntilMillis(Prefix prefix);

  /** How much more support would block the prefix, at the least, in hundredths of a seat. */
  int headroom(Prefix prefix);

  /** This node's own log has an entry that was in no news. It still counts here. */
  default void recalledUntold(Entry entry, long stampMillis) {}

  boolean hasNotices();

  /** Notices for this node's next page. */
  List<Notice> takeNotices(int max);
}
