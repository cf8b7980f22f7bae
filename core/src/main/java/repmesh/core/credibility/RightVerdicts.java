package repmesh.core.credibility;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * How many of each seat's verdicts quorums have promptly confirmed, by the time of their stamps.
 * Nobody searches the logs for those, so without this a late record could be all errors.
 *
 * <p>Each list of counts is by seat, and ends at the last seat that has had any.
 */
public final class RightVerdicts {
  private static final int OWN_HOURS = 3;
  private static final long HOURS_KEPT_MILLIS = 7 * LateOutcome.DAY_MILLIS;

  /** An outcome reaches a life back, and then counts for another. */
  private static final long DAYS_KEPT_MILLIS =
      2 * (LateOutcome.LIFE_MILLIS + LateOutcome.DAY_MILLIS);

  private final NavigableMap<Period, IntList> certified = new TreeMap<>();
  private final NavigableMap<Period, IntList> own = new TreeMap<>();

  /** How many more offers each changed hour is in. The first may last only a moment. */
  private final Map<Period, Integer> offersLeft = new TreeMap<>();

  private final Map<Period, IntList> offered = new TreeMap<>();

  // Of the last verdict that was added since an offer. Most come by the thousand.
  private int lastSlot = -1;
  private IntList lastCounts = IntList.of();

  public static int countOf(int seat, IntList counts) {
    return seat < counts.size() ? counts.getInt(seat) : 0;
  }

  public static boolean isKept(Period period, long nowMillis) {
    return nowMillis - period.day().fromMillis()
        < (period.isDay() ? DAYS_KEPT_MILLIS : HOURS_KEPT_MILLIS);
  }

  /** Not to be changed. */
  public IntList certifiedIn(Period period) {
    return certified.getOrDefault(period, IntList.of());
  }

  /** This node's own count, or the certified one if that is higher. */
  public int known(Period period, int seat) {
    return Math.max(
        countOf(seat, certifiedIn(period)), countOf(seat, own.getOrDefault(period, IntList.of())));
  }

  /** The own counts to claim. They change only once a minute, and lapse once they stand still. */
  public Map<Period, IntList> offered() {
    return offered;
  }

  public void certify(Period period, int seat, int count) {
    if (raise(certified, period, seat, count) && !period.isDay()) {
      int inDay = period.day().hours().mapToInt(hour -> countOf(seat, certifiedIn(hour))).sum();
      var _ = raise(certified, period.day(), seat, inDay);
    }
  }

  public void forget(Period period) {
    certified.remove(period);
  }

  /** With what this node has counted beyond the certificates. */
  int inDay(Period day, int seat) {
    int count = countOf(seat, certifiedIn(day));
    for (Period hour : own.keySet()) {
      count += hour.day().equals(day) ? known(hour, seat) - countOf(seat, certifiedIn(hour)) : 0;
    }
    return count;
  }

  /** The refill is about to be scored. */
  void recount() {
    lastSlot = -1;
    own.clear();
    offered.clear();
  }

  /** With a sign of -1, takes one back. */
  void add(int seat, int slot, int sign) {
    if (slot != lastSlot) {
      Period hour = Period.hourOf(slot * Slots.MILLIS);
      lastSlot = slot;
      lastCounts = own.computeIfAbsent(hour, _ -> new IntArrayList());
      offersLeft.put(hour, 2);
      if (own.size() > OWN_HOURS) {
        own.pollFirstEntry();
      }
    }
    lastCounts.size(Math.max(lastCounts.size(), seat + 1));
    lastCounts.set(seat, Math.max(0, lastCounts.getInt(seat) + sign));
  }

  /** The refill is scored. Certificates may cover part of it, so the count goes on from either. */
  void resume(long nowMillis) {
    own.putIfAbsent(Period.hourOf(nowMillis), new IntArrayList());
    for (Period hour : own.keySet()) {
      for (int seat = 0; seat < certifiedIn(hour).size(); seat++) {
        var _ = raise(own, hour, seat, known(hour, seat));
      }
    }
    offer();
  }

  void offer() {
    lastSlot = -1;
    offered.clear();
    offersLeft.keySet().retainAll(own.keySet());
    offersLeft.keySet().forEach(hour -> offered.put(hour, new IntArrayList(own.get(hour))));
    offersLeft.replaceAll((_, left) -> left - 1);
    offersLeft.values().removeIf(left -> left == 0);
  }

  private static boolean raise(Map<Period, IntList> all, Period period, int seat, int count) {
    if (count <= countOf(seat, all.getOrDefault(period, IntList.of()))) {
      return false;
    }
    set(all, period, seat, count);
    return true;
  }

  private static void set(Map<Period, IntList> all, Period period, int seat, int count) {
    IntList counts = all.computeIfAbsent(period, _ -> new IntArrayList());
    while (counts.size() <= seat) {
      counts.add(0);
    }
    counts.set(seat, count);
  }
}
