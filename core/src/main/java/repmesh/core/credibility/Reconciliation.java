package repmesh.core.credibility;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import repmesh.core.host.Timing;

/**
 * Holds one ledger to the certified debts once a refill is scored. The refill alone is not enough:
 * it lacks verdicts from before the horizon that were judged after it, it takes a repeat of such a
 * verdict for a new one, and it weighs old confirmations by today's say. So a debt may differ from
 * that of the last settled minute only by what has been confirmed since that minute began.
 */
final class Reconciliation {
  private final Account account;
  private final Ledger ledger;

  /** The same, without the new claims. */
  private final Ledger settled;

  private final long settledMillis;
  private final Int2IntMap newRight = new Int2IntOpenHashMap();

  /** Opens a ledger with the debts that were certified at the horizon. */
  Reconciliation(Account account, CertifiedDebts certified, long horizonMillis, int rows) {
    this.account = account;
    // The mesh has scored all up to its progress, which is at least so far ahead of the horizon.
    settledMillis =
        certified.finishedMinuteBy(horizonMillis + Minutes.JUDGED_MILLIS) * Minutes.MILLIS;
    int firstOpen = Minutes.firstOpen(horizonMillis);
    // A minute's level is its highest, so the lower of two is the nearer to that between them.
    Int2IntMap before = certified.peaksAt(firstOpen * Minutes.MILLIS - 1);
    Int2IntMap after = certified.peaksAt(firstOpen * Minutes.MILLIS);
    int[] closed = new int[rows];
    Arrays.setAll(
        closed,
        seat -> Debt.under(Math.min(before.get(account.of(seat)), after.get(account.of(seat)))));
    ledger = new Ledger(firstOpen, closed);
    settled = new Ledger(firstOpen, closed);
    certified.minutesFrom(firstOpen).forEach(settled::meshRanIn);
  }

  /** What was confirmed before this time is in the certified debts. */
  private long settledUntilMillis() {
    return settledMillis - Timing.PROMISE_MILLIS;
  }

  Ledger ledger() {
    return ledger;
  }

  ScoredClaims.Scorer scorer(long confirmedMillis) {
    return (score, lag, sign) -> {
      ledger.add(score, lag, sign);
      if (confirmedMillis < settledUntilMillis()) {
        settled.add(score, lag, sign);
      } else if (!Score.isWrong(score)) {
        newRight.mergeInt(Score.seat(score), sign, Integer::sum);
      }
    };
  }

  void finish(CertifiedDebts certified, Seats seats, long nowMillis) {
    ledger.total(seats);
    settled.total(seats);
    Int2IntMap settledLevels = certified.peaksAt(settledMillis);
    Int2IntMap newestLevels = certified.newestPeaks();
    long mostRepaid =
        (long) certified.minutesFrom(Minutes.of(settledMillis)).size()
            * Debt.MOST_REPAID_PER_MINUTE;
    for (int seat = 0; seat < seats.rows(); seat++) {
      int then = settledLevels.get(account.of(seat));
      int now = newestLevels.get(account.of(seat));
      int debt = ledger.debt(seat);
      int change = debt - settled.debt(seat);
      int most = Math.max(Debt.atMost(then) + change, Debt.atMost(now) + Math.min(0, change));
      // While it is being repaid a level is rounded down, or each restart would undo some fading.
      most += Math.clamp(change, -Debt.ERROR, 0);

      // A rise that the refill explains may have been a peak, which the rest of its minute undid.
      int lasting = Math.max(then, now - ledger.lately(seat, true) * (Debt.ERROR / Debt.LEVEL));
      long repaid =
          Math.min(mostRepaid, (long) newRight.get(seat) * Debt.ERROR / Debt.RIGHTS_PER_ERROR);
      int least = (int) Math.min(Debt.under(now), Debt.under(lasting) - repaid);
      ledger.correct(seat, Minutes.of(nowMillis), Math.max(least, Math.min(debt, most)) - debt);
    }
  }
}
