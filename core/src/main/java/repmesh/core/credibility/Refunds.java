package repmesh.core.credibility;

import repmesh.core.evidence.Stance;

/**
 * What right verdicts that were confirmed late would have taken off a prompt debt, had they been
 * confirmed at once. Both they and the prompt errors come from the search of the logs.
 */
final class Refunds {
  private final Ledger without;
  private final Ledger with;

  /** After a day a prompt debt has faded. */
  Refunds(long nowMillis) {
    int firstMinute = Minutes.of(nowMillis - LateOutcome.DAY_MILLIS);
    without = Ledger.withoutWriteOffs(firstMinute);
    with = Ledger.withoutWriteOffs(firstMinute);
    for (int minute = firstMinute; minute <= Minutes.of(nowMillis); minute++) {
      without.meshRanIn(minute);
      with.meshRanIn(minute);
    }
  }

  void promptError(int seat, long stampMillis) {
    long score = Score.of(seat, Stance.ATTACK, Slots.of(stampMillis), true);
    without.add(score, ScoredClaims.UNSHARED, 1);
    with.add(score, ScoredClaims.UNSHARED, 1);
  }

  void lateRights(int seat, int slot, int count) {
    with.add(seat, slot, false, count);
  }

  void total(Seats seats) {
    without.total(seats);
    with.total(seats);
  }

  /** It never takes that debt below the errors that are not made good. */
  int of(int seat, int debt) {
    return Math.max(0, Math.min(debt, without.debt(seat)) - with.debt(seat));
  }
}
