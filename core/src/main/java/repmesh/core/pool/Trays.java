package repmesh.core.pool;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Entry;
import repmesh.core.log.Prefix;

/**
 * Lets cold verdicts wait for up to a second, sorted by drawer. A verdict filed by itself costs
 * mostly the wait for memory far from the last, and a drawer's worth together cost a fraction.
 *
 * <p>The order of arrival is nothing to a tally, so waiting is safe. It delays no block either: a
 * prefix with no dossier is under the floor, and less than a point of it ever waits.
 */
final class Trays {
  /** With so many ticks to a round, none waits for much over a second. */
  private static final int TICKS_PER_ROUND = 20;

  /** More would push the first out of the processor's cache before it is filed. */
  private static final int FILED_TOGETHER = 256;

  private final Cabinet cabinet;
  private final Scales scales;
  private final Intake intake;
  private final @Nullable Tray[] trays;
  private final int capacity;
  private final List<Prefix> prefixes = new ArrayList<>();
  private int next;

  Trays(Cabinet cabinet, Scales scales, Intake intake, int capacity) {
    this.cabinet = cabinet;
    this.scales = scales;
    this.intake = intake;
    this.capacity = capacity;
    this.trays = new Tray[cabinet.drawerCount()];
  }

  /** Keeps the verdict for later, or says that it must be filed now. */
  boolean hold(Prefix prefix, long mark, long nowMillis) {
    long key = cabinet.keyOf(prefix);
    int most = Math.min(scales.seats().count() / 100, Tray.MOST_COUNTED) - 1;
    if (most <= 0 || !Tray.fits(prefix) || !cabinet.isOnlyInCellar(key)) {
      return false;
    }
    Tray tray = trays[cabinet.indexOf(key)];
    if (tray == null) {
      tray = new Tray(capacity);
      trays[cabinet.indexOf(key)] = tray;
    }
    if (tray.count(key) >= most) {
      fetch(prefix, nowMillis);
      return false;
    }
    tray.add(prefix, key, mark);
    if (tray.isFull()) {
      empty(tray, nowMillis);
    }
    return true;
  }

  /** Files what waits of one prefix. No more of it will wait for a while. */
  void fetch(Prefix prefix, long nowMillis) {
    long key = cabinet.keyOf(prefix);
    Tray tray = trays[cabinet.indexOf(key)];
    if (tray != null && isWaiting(tray.count(key))) {
      tray.takeGroup(key, (waiting, mark) -> intake.verdict(waiting, mark, nowMillis));
    }
  }

  /** In hundredths: what waits of the prefix is no more. */
  int bound(Prefix prefix) {
    long key = cabinet.keyOf(prefix);
    Tray tray = trays[cabinet.indexOf(key)];
    return tray != null && isWaiting(tray.count(key)) ? tray.count(key) * Entry.CERTAIN : 0;
  }

  void tick(long nowMillis) {
    for (int left = Math.ceilDiv(trays.length, TICKS_PER_ROUND); left > 0; left--) {
      empty(trays[next], nowMillis);
      next = (next + 1) % trays.length;
    }
  }

  void emptyAll(long nowMillis) {
    for (Tray tray : trays) {
      empty(tray, nowMillis);
    }
  }

  private void empty(@Nullable Tray tray, long nowMillis) {
    if (tray == null) {
      return;
    }
    for (int from = 0; from < tray.size(); from += FILED_TOGETHER) {
      prefixes.clear();
      for (int i = from; i < Math.min(tray.size(), from + FILED_TOGETHER); i++) {
        prefixes.add(tray.prefix(i));
      }
      cabinet.prefetch(prefixes);
      for (int i = 0; i < prefixes.size(); i++) {
        intake.verdict(prefixes.get(i), tray.mark(from + i), nowMillis);
      }
    }
    tray.clear();
  }

  private static boolean isWaiting(int count) {
    return count > 0 && count < Tray.MOST_COUNTED;
  }
}
