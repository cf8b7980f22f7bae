package repmesh.core.telling;

import java.util.List;
import repmesh.core.decision.Demand;
import repmesh.core.log.Notice;
import repmesh.core.log.Prefix;

/** Says the same of every prefix. */
final class FixedDemand implements Demand {
  boolean sated;
  int headroom;

  FixedDemand(int seats) {
    headroom = 21 * seats;
  }

  @Override
  public boolean isSated(Prefix prefix) {
    return sated;
  }

  @Override
  public int headroom(Prefix prefix) {
    return sated ? BLOCKED : headroom;
  }

  @Override
  public boolean hasNotices() {
    return false;
  }

  @Override
  public List<Notice> takeNotices(int max) {
    return List.of();
  }
}
