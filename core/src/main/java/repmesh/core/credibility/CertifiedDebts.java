package repmesh.core.credibility;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntMaps;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import repmesh.core.host.Timing;

/**
 * The debts that the mesh has certified. Each is stated again in every minute, and an earlier
 * statement fades only over minutes that have a certificate, so an outage is no amnesty.
 *
 * <p>An account is numbered by {@link Account}, and a level is in eighths of an error.
 */
public final class CertifiedDebts {
  public static final long MINUTE_MILLIS = 60_000;

  /** No less than a seat can repay in a minute. */
  static final int FADE_PER_MINUTE = 5 * Debt.ERROR / Debt.LEVEL;

  /** A relief caps the debts of earlier slots. Within one nothing is ordered, and the debt wins. */
  static final long SLOT_MILLIS = Timing.PROMISE_MILLIS;

  /** By the time at which each slot begins. */
  private final NavigableMap<Long, Int2IntMap> bySlot = new TreeMap<>();

  private final NavigableSet<Long> minutes = new TreeSet<>();
  private long version;
  private Int2IntMap newest = new Int2IntOpenHashMap();
  private long newestVersion;

  /** A claim of that time is certified, with or without debts. */
  public void noteClaim(long turnMillis) {
    version += minutes.add(turnMillis / MINUTE_MILLIS) ? 1 : 0;
  }

  public void add(long turnMillis, int account, int level) {
    noteClaim(turnMillis);
    bySlot
        .computeIfAbsent(startOf(turnMillis, SLOT_MILLIS), _ -> new Int2IntOpenHashMap())
        .mergeInt(account, level, Math::max);
    version++;
  }

  /** What the statements of that time's minute come to by then; for a relief, those of its slot. */
  public int statedAt(long millis, int account) {
    long fromMillis = startOf(millis, Account.isRelief(account) ? SLOT_MILLIS : MINUTE_MILLIS);
    int level = 0;
    for (Int2IntMap stated : bySlot.subMap(fromMillis, true, millis, true).values()) {
      level = Math.max(capped(account, level, stated), stated.get(account));
    }
    return level;
  }

  /** By the newest slot that states the account, up to that time's. */
  int lastStatedBy(long millis, int account) {
    for (Int2IntMap stated : bySlot.headMap(millis, true).reversed().values()) {
      if (stated.containsKey(account)) {
        return stated.get(account);
      }
    }
    return 0;
  }

  /** The highest level that each account had in that time's minute. */
  Int2IntMap peaksAt(long millis) {
    Int2IntMap peaks = levelsAt(millis);
    long fromMillis = startOf(millis, MINUTE_MILLIS);
    bySlot
        .subMap(fromMillis, fromMillis + MINUTE_MILLIS)
        .values()
        .forEach(stated -> mergeDebts(stated, 0, Int2IntMaps.EMPTY_MAP, peaks));
    return peaks;
  }

  int newestMinute() {
    return minutes.isEmpty() ? 0 : minutes.last().intValue();
  }

  Int2IntMap newestPeaks() {
    return peaksAt(newestMinute() * MINUTE_MILLIS);
  }

  /** Faded, as of the end of that time's minute. */
  private Int2IntMap levelsAt(long millis) {
    var levels = new Int2IntOpenHashMap();
    var reliefs = new Int2IntOpenHashMap();
    int newer = 0;
    for (long minute : minutes.headSet(millis / MINUTE_MILLIS, true).descendingSet()) {
      // The newest minute is not over, so its statements may be yet to come.
      int faded = Math.max(0, newer++ - 1) * FADE_PER_MINUTE;
      if (faded >= Account.MAX_LEVEL) {
        break;
      }
      long fromMillis = minute * MINUTE_MILLIS;
      for (Int2IntMap stated :
          bySlot.subMap(fromMillis, fromMillis + MINUTE_MILLIS).reversed().values()) {
        mergeDebts(stated, faded, reliefs, levels);
        mergeReliefs(stated, reliefs);
      }
    }
    return levels;
  }

  /** The levels as of the newest minute. Not to be changed. */
  public Int2IntMap levels() {
    if (newestVersion != version) {
      newestVersion = version;
      newest = levelsAt(Long.MAX_VALUE);
    }
    return newest;
  }

  /** Adds a relief to the estimates, if earlier slots keep the account above the own level. */
  void relieve(int account, int own, Int2IntMap estimates, long nowMillis) {
    Int2IntMap inSlot = bySlot.getOrDefault(startOf(nowMillis, SLOT_MILLIS), Int2IntMaps.EMPTY_MAP);
    if (levels().get(account) > Math.max(own, inSlot.get(account))) {
      estimates.put(Account.reliefOf(account), Account.MAX_LEVEL - own);
    }
  }

  /** The last minute up to that time that has a certificate, as a later one has too. Or 0. */
  long finishedMinuteBy(long millis) {
    Long minute =
        minutes.isEmpty()
            ? null
            : minutes.floor(Math.min(millis / MINUTE_MILLIS, minutes.last() - 1));
    return minute == null ? 0 : minute;
  }

  /** The minutes from that one on that have a certificate, in order. */
  List<Integer> minutesFrom(long minute) {
    return minutes.tailSet(minute).stream().map(Long::intValue).toList();
  }

  /** Changes whenever the levels may have. */
  public long version() {
    return version;
  }

  /** Whether a level is lower here than both there and in the estimates, by more than it fades. */
  public boolean fallsShortOf(CertifiedDebts former, Int2IntMap estimates) {
    return former.levels().int2IntEntrySet().stream()
        .anyMatch(debt ->
            Math.min(debt.getIntValue(), estimates.get(debt.getIntKey()))
                > levels().get(debt.getIntKey()) + FADE_PER_MINUTE);
  }

  /** The other is not to be used again. */
  public void replaceWith(CertifiedDebts other) {
    dropBefore(Long.MAX_VALUE);
    minutes.addAll(other.minutes);
    bySlot.putAll(other.bySlot);
  }

  public void dropBefore(long millis) {
    minutes.headSet(millis / MINUTE_MILLIS).clear();
    bySlot.headMap(startOf(millis, MINUTE_MILLIS)).clear();
    version++;
  }

  private static void mergeDebts(
      Int2IntMap stated, int faded, Int2IntMap reliefs, Int2IntMap levels) {
    stated.forEach((int account, int unfaded) -> {
      int level = capped(account, unfaded - faded, reliefs);
      if (level > 0 && !Account.isRelief(account)) {
        levels.mergeInt(account, level, Math::max);
      }
    });
  }

  private static void mergeReliefs(Int2IntMap stated, Int2IntMap reliefs) {
    stated.forEach((int account, int level) -> {
      if (Account.isRelief(account)) {
        reliefs.mergeInt(account, level, Math::max);
      }
    });
  }

  private static int capped(int account, int level, Int2IntMap reliefs) {
    return Math.min(level, Account.MAX_LEVEL - reliefs.get(Account.reliefOf(account)));
  }

  private static long startOf(long millis, long periodMillis) {
    return millis - millis % periodMillis;
  }
}
