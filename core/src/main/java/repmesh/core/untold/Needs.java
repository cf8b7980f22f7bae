package repmesh.core.untold;

import java.util.List;
import repmesh.core.log.News;
import repmesh.core.log.Prefix;

/** Which accusations the mesh needs to hear, as far as this node's own evidence can tell. */
public interface Needs {
  /** Whether the node is keeping up, so that what it has not heard has not been told. */
  boolean isCurrent();

  /** Whether it also knows by now which prefixes are wanted. */
  boolean hasWeighedTheNews();

  /** Up to when each seat has told what it had reason to, or has been spoken for. */
  void setAnsweredUntil(long[] ascendingMillis);

  /** Whether a reporter would tell its accusations of the prefix now. */
  boolean isWanted(Prefix prefix);

  /** Whether it is not blocked, and its told support is more than liars can give. */
  boolean isNear(Prefix prefix);

  /** Whether the prefix is blocked and uncontested, so that accusations only lengthen its hold. */
  boolean isBlocked(Prefix prefix);

  /** False if the seat is known to have said as much, or if a quorum is newer than this. */
  boolean wouldAdd(Prefix prefix, int seat, int confidence, long stampMillis);

  /** Takes accusations of a seat that came through another's log. They may be known already. */
  void count(int seat, long stampMillis, List<News.Item> items);
}
