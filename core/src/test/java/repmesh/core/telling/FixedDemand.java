package repmesh.core.telling;

import java.util.List;
import repmesh.core.decision.Demand;
import repmesh.core.log.Notice;
import repmesh.core.log.Prefix;

/** Says the same of every prefix. */
final class FixedDemand implements Demand {
  boolean isCurrent = true;
  boolean isBehindItsPeers;
  long quietUntilMillis = NONE_QUIET;
  int headroom;

  FixedDemand(int seats) {
    headroom = 21 * seats;
  }

  @Override
  public boolean isCurrent() {
    return isCurrent;
  }

  @Override
  public boolean isBehindItsPeers() {
    return isBehindItsPeers;
  }

  @Override
  public long quietUntilMillis(Prefix prefix) {
    return quietUntilMillis;
  }

  @Override
  public int headroom(Prefix prefix) {
    return quietUntilMillis == NONE_QUIET ? headroom : BLOCKED;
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
