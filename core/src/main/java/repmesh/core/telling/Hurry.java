package repmesh.core.telling;

import java.util.ArrayList;
import java.util.List;
import repmesh.core.log.Entry;
import repmesh.core.log.Prefix;
import repmesh.core.pool.Demand;

/**
 * Decides when the next page is due. A verdict that may be among the last that its prefix needs
 * goes out at once, within a budget, so the worst that liars can do is to make the pace a fixed
 * one.
 */
final class Hurry {
  /** How many hurried pages may follow each other closely. */
  private static final int BURST_PAGES = 2;

  /**
   * Once an urgent verdict has had to wait for the budget, this many pages go at the budget's pace,
   * urgent or not. They would have been spent anyway, and waiting to see a prefix heat up is
   * slower.
   */
  private static final int STEADY_PAGES = 6;

  /** Looking at more verdicts than this would cost more than it could gain. */
  private static final int MOST_WATCHED = 1_000;

  private static final int LOOKS_PER_IDLE_GAP = 40;

  /**
   * Where idle pages come this often, only a verdict near the threshold hurries. A prefix that is
   * heating up gets there as soon without, and a notice has seconds to spare.
   */
  private static final long BRISK_MILLIS = 300;

  private final Demand demand;
  private final List<Waiting> waiting = new ArrayList<>();
  private Pace pace;
  private int nearHundredths;
  private int noiseHundredths;
  private boolean brisk;
  private boolean urgent;
  private long lookAtMillis;
  private long toldAtMillis = Long.MIN_VALUE / 2;
  private long spentUntilMillis;
  private long steadyUntilMillis;

  /** An accusation that is not told yet, and how its prefix stood when it was posted. */
  private record Waiting(Prefix prefix, int headroom, long sinceMillis) {}

  Hurry(Demand demand, int seats) {
    this.demand = demand;
    this.pace = Pace.of(seats);
    resize(seats);
  }

  void resize(int seats) {
    pace = Pace.of(seats);
    brisk = pace.idleMillis() <= BRISK_MILLIS;
    // In hundredths of a seat, a point of support is the number of seats.
    nearHundredths = 2 * seats + Entry.CERTAIN / 2;
    noiseHundredths = seats / 4 + Entry.CERTAIN;
  }

  void pace(Pace next) {
    pace = next;
  }

  void posted(Prefix prefix, long uptimeMillis) {
    int headroom = urgent ? Demand.BLOCKED : demand.headroom(prefix);
    if (headroom <= nearHundredths) {
      urgent = true;
    } else if (headroom != Demand.BLOCKED && waiting.size() < MOST_WATCHED) {
      waiting.add(new Waiting(prefix, headroom, uptimeMillis));
    }
  }

  /** The uptime at which a page is due, which may move as the pool hears more. */
  long dueMillis(long uptimeMillis, boolean hasWork, boolean hasUrgentWork) {
    long gap = uptimeMillis < steadyUntilMillis ? pace.hurryMillis() : pace.idleMillis();
    long usual = toldAtMillis + (hasWork ? gap : pace.heartbeatMillis());
    long earnedMillis = spentUntilMillis - (BURST_PAGES - 1) * pace.hurryMillis();
    long hurried = Math.max(toldAtMillis + pace.hurryMillis() / 4, earnedMillis);
    if (!urgent && uptimeMillis >= Math.max(lookAtMillis, hurried)) {
      lookAtMillis = uptimeMillis + Math.max(5, pace.idleMillis() / LOOKS_PER_IDLE_GAP);
      urgent = waiting.stream().anyMatch(one -> isHeatingUp(one, uptimeMillis));
    }
    if (!urgent && (brisk || !hasUrgentWork)) {
      return usual;
    }
    if (!brisk && uptimeMillis < earnedMillis) {
      steadyUntilMillis = uptimeMillis + STEADY_PAGES * pace.hurryMillis();
    }
    return Math.min(usual, hurried);
  }

  void told(long uptimeMillis) {
    // A page at the idle pace is free, so it never makes the next urgent one wait.
    if (uptimeMillis < toldAtMillis + pace.idleMillis()) {
      spentUntilMillis = Math.max(spentUntilMillis, uptimeMillis) + pace.hurryMillis();
    }
    toldAtMillis = uptimeMillis;
    urgent = false;
    waiting.clear();
  }

  /** What is seen lags by up to an idle gap, and this verdict would wait for another. */
  private boolean isHeatingUp(Waiting one, long uptimeMillis) {
    long headroom = demand.headroom(one.prefix());
    long gained = one.headroom() - headroom;
    return headroom <= nearHundredths
        || (!brisk
            && gained >= noiseHundredths
            && headroom * (uptimeMillis - one.sinceMillis()) <= gained * 2 * pace.idleMillis());
  }
}
