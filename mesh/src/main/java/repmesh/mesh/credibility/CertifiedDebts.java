package repmesh.mesh.credibility;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The debts that the mesh has certified. Each is stated again in every minute, and an earlier
 * statement fades only over minutes that have a certificate, so an outage is no amnesty.
 *
 * <p>An account and a level are whatever {@link Credibility} makes them.
 */
public final class CertifiedDebts {
  public static final long MINUTE_MILLIS = 60_000;

  /** No less than a seat can repay in a minute. */
  static final int FADE_PER_MINUTE = 5;

  private final NavigableMap<Long, Int2IntMap> byMinute = new TreeMap<>();
  private long version;

  /** A claim of that time is certified, with or without debts. */
  public void noteClaim(long turnMillis) {
    minuteOf(turnMillis);
  }

  public void add(long turnMillis, int account, int level) {
    minuteOf(turnMillis).mergeInt(account, level, Math::max);
    version++;
  }

  /** The highest level that was certified in the minute of that time. */
  public int statedAt(long millis, int account) {
    Int2IntMap stated = byMinute.get(millis / MINUTE_MILLIS);
    return stated == null ? 0 : stated.get(account);
  }

  /** The faded level of each account that has one, as of the end of that time's minute. */
  public Int2IntMap levelsAt(long millis) {
    var levels = new Int2IntOpenHashMap();
    int newer = 0;
    for (Int2IntMap stated :
        byMinute.headMap(millis / MINUTE_MILLIS, true).descendingMap().values()) {
      // The newest minute is not over, so its statements may be yet to come.
      int faded = Math.max(0, newer++ - 1) * FADE_PER_MINUTE;
      for (Int2IntMap.Entry debt : stated.int2IntEntrySet()) {
        if (debt.getIntValue() > faded) {
          levels.mergeInt(debt.getIntKey(), debt.getIntValue() - faded, Math::max);
        }
      }
    }
    return levels;
  }

  /** Changes whenever the levels may have. */
  public long version() {
    return version;
  }

  public void dropBefore(long millis) {
    byMinute.headMap(millis / MINUTE_MILLIS).clear();
    version++;
  }

  private Int2IntMap minuteOf(long millis) {
    return byMinute.computeIfAbsent(
        millis / MINUTE_MILLIS,
        _ -> {
          version++;
          return new Int2IntOpenHashMap();
        });
  }
}
