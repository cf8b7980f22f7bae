package repmesh.core.credibility;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Counts right verdicts for {@link LateDebts}, which nets whole hours. Right verdicts are free to
 * copy, so those that a seat gives after it has lost half its weight count no faster than they
 * could repay old errors.
 */
final class PacedRights {
  static final int MOST_PER_MINUTE =
      Debt.MOST_REPAID_PER_MINUTE / Debt.ERROR * Debt.RIGHTS_PER_ERROR;

  private static final int HALVED = Debt.level(Debt.FREE + Debt.HALVING);

  private final RightVerdicts rights;
  private final CertifiedDebts certified;
  private final NavigableMap<Integer, Int2IntOpenHashMap> pacedByMinute = new TreeMap<>();

  PacedRights(RightVerdicts rights, CertifiedDebts certified) {
    this.rights = rights;
    this.certified = certified;
  }

  /** With a sign of -1, takes one back. */
  void add(int seat, int slot, int sign) {
    if (!hadFallen(seat, slot) || isWithinPace(seat, slot / Slots.PER_MINUTE, sign)) {
      rights.add(seat, slot, sign);
    }
  }

  void closeBefore(int minute) {
    pacedByMinute.headMap(minute).clear();
  }

  private boolean isWithinPace(int seat, int minute, int sign) {
    int before =
        pacedByMinute.computeIfAbsent(minute, _ -> new Int2IntOpenHashMap()).addTo(seat, sign);
    return Math.max(before, before + sign) <= MOST_PER_MINUTE;
  }

  private boolean hadFallen(int seat, int slot) {
    int account = Account.LATE.of(seat);
    return certified.levels().get(account) >= HALVED
        && certified.lastStatedBy(slot * Slots.MILLIS, account) >= HALVED;
  }
}
