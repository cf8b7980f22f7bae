package repmesh.core.telling;

import java.util.ArrayList;
import java.util.List;
import repmesh.core.decision.Demand;
import repmesh.core.log.Entry;
import repmesh.core.log.Prefix;
import repmesh.core.roster.Profile;

/**
 * Decides when the next page is due. A verdict that may be among the last that its prefix needs
 * waits only for this reporter's <i>patience</i>, which is nothing while pages are rare and grows
 * as they outrun the budget. It never passes the budget's gap, so the worst that liars can do is to
 * make the pace a fixed one.
 */
final class Hurry {
  private static final long NEVER = Long.MAX_VALUE;

  /** Patience is a whole gap once the budget is spent this far ahead. */
  private static final long CREDIT_MILLIS = 6_000;

  /** With all its credit, a reporter suspects this many verdicts behind each one that it hears. */
  private static final int MOST_UNTOLD_PER_GAINED = 50;

  /** A verdict this close to the threshold is urgent even if its prefix has been still. */
  private static final long NEAR_POINTS = 2;

  /** Looking at more verdicts than this would cost more than it could gain. */
  private static final int MOST_WATCHED = 1_000;

  private static final int LOOKS_PER_GAP = 16;

  /** A notice has seconds to spare. */
  private static final long NOTICE_MILLIS = 250;

  private final Demand demand;
  private final Profile profile;
  private final List<Waiting> waiting = new ArrayList<>();
  private Pace pace;
  private int seats;
  private long urgentAtMillis = NEVER;
  private long urgedAtMillis = NEVER;
  private long lookAtMillis;
  private long toldAtMillis = Long.MIN_VALUE / 2;
  private long spentUntilMillis;

  /** An accusation that is not told yet, and how its prefix stood when it was posted. */
  private record Waiting(Prefix prefix, int headroom, long sinceMillis) {}

  Hurry(Demand demand, Profile profile, int seats) {
    this.profile = profile;
    this.demand = demand;
    this.seats = seats;
    this.pace = Pace.of(profile.loadOf(seats));
  }

  void resize(int seats) {
    this.seats = seats;
    pace = Pace.of(profile.loadOf(seats));
  }

  void queueing(long millis) {
    pace = Pace.of(profile.loadOf(seats)).slowedBy(millis);
  }

  void posted(Prefix prefix, long uptimeMillis) {
    int headroom = demand.headroom(prefix);
    if (headroom == Demand.BLOCKED) {
      return;
    }
    var one = new Waiting(prefix, headroom, uptimeMillis);
    long dueMillis = dueMillis(one, headroom, uptimeMillis);
    if (waiting.size() < MOST_WATCHED || (dueMillis != NEVER && urgentAtMillis == NEVER)) {
      waiting.add(one);
    }
    urgentAtMillis = Math.min(urgentAtMillis, dueMillis);
  }

  /** Something is urgent, whatever becomes of its prefix while it waits. */
  void urge(long uptimeMillis) {
    urgedAtMillis = Math.min(urgedAtMillis, uptimeMillis + patienceMillis(uptimeMillis));
    urgentAtMillis = Math.min(urgentAtMillis, urgedAtMillis);
  }

  /** The uptime at which a page is due, which may move as the node hears more. */
  long dueMillis(long uptimeMillis, boolean hasWork, boolean hasNotices) {
    long earliestMillis = toldAtMillis + pace.leastMillis();
    if (uptimeMillis >= Math.max(earliestMillis, Math.min(lookAtMillis, urgentAtMillis))) {
      look(uptimeMillis);
    }
    long gap = hasWork ? pace.idleMillis() : pace.heartbeatMillis();
    if (hasNotices) {
      gap = Math.min(gap, Math.max(NOTICE_MILLIS, pace.hurryMillis()));
    }
    return Math.min(toldAtMillis + gap, Math.max(earliestMillis, urgentAtMillis));
  }

  void told(long uptimeMillis) {
    spentUntilMillis = Math.max(spentUntilMillis, uptimeMillis) + pace.hurryMillis();
    toldAtMillis = uptimeMillis;
    urgentAtMillis = NEVER;
    urgedAtMillis = NEVER;
    waiting.clear();
  }

  /** A verdict stops being urgent once others' have blocked its prefix. */
  private void look(long uptimeMillis) {
    lookAtMillis = uptimeMillis + Math.max(5, pace.hurryMillis() / LOOKS_PER_GAP);
    urgentAtMillis = urgedAtMillis;
    for (int i = 0; i < waiting.size() && urgentAtMillis > uptimeMillis; i++) {
      Waiting one = waiting.get(i);
      urgentAtMillis =
          Math.min(urgentAtMillis, dueMillis(one, demand.headroom(one.prefix()), uptimeMillis));
    }
  }

  /**
   * What a prefix has gained while the verdict waited is the tip of what others have yet to tell.
   * The less credit is left, the better the reason has to be.
   */
  private long dueMillis(Waiting one, long headroom, long uptimeMillis) {
    long owedMillis = owedMillis(uptimeMillis);
    long gained = Math.max(0, one.headroom() - headroom);
    long untold =
        gained * CREDIT_MILLIS / (2 * owedMillis + CREDIT_MILLIS / MOST_UNTOLD_PER_GAINED);
    // In hundredths of a seat, a point of support is the number of seats.
    long near = NEAR_POINTS * seats + Entry.CERTAIN / 2;
    return headroom != Demand.BLOCKED && headroom <= near + untold
        ? one.sinceMillis() + patienceMillis(uptimeMillis)
        : NEVER;
  }

  private long patienceMillis(long uptimeMillis) {
    return pace.hurryMillis() * owedMillis(uptimeMillis) / CREDIT_MILLIS;
  }

  private long owedMillis(long uptimeMillis) {
    return Math.clamp(spentUntilMillis - uptimeMillis, 0, CREDIT_MILLIS);
  }
}
