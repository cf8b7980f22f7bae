package repmesh.core.credibility;

import static repmesh.core.host.Timing.NEVER;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.evidence.Weights;
import repmesh.core.legacy.LegacyDebts;
import repmesh.core.roster.Roster;

/** The debts that this node's disk had before an upgrade. They stand in for certified ones. */
public final class InheritedDebts {
  private final Int2IntMap levels = new Int2IntOpenHashMap();
  private final long savedMillis;

  public InheritedDebts(
      @Nullable LegacyDebts saved, Roster newest, Weights weights, IntPredicate hasForked) {
    savedMillis = saved == null ? NEVER : saved.minute() * Minutes.MILLIS;
    if (saved != null) {
      var seats = new Seats(newest, weights, levels, hasForked);
      total(Account.OUTCOMES, saved.verdicts(), seats);
      total(Account.CONFIRMATIONS, saved.confirmations(), seats);
      for (int seat = 0; seat < saved.charges().size(); seat++) {
        note(Account.OPINIONS.of(seat), saved.charges().get(seat));
      }
    }
  }

  /** The earlier version had counted and scored all up to this time. NEVER if there was none. */
  public long savedMillis() {
    return savedMillis;
  }

  /** In two minutes, since an estimate goes on only from one that has a later one. */
  public void stateIn(CertifiedDebts debts) {
    for (Int2IntMap.Entry debt : levels.int2IntEntrySet()) {
      debts.add(savedMillis - 2 * Minutes.MILLIS, debt.getIntKey(), debt.getIntValue());
      debts.add(savedMillis - Minutes.MILLIS, debt.getIntKey(), debt.getIntValue());
    }
  }

  private void total(Account account, List<LegacyDebts.LegacyAccount> saved, Seats seats) {
    int[] closed = new int[seats.rows()];
    var known = saved.stream().filter(it -> it.seat() < closed.length).toList();
    known.forEach(each -> closed[each.seat()] = each.closed());
    var ledger = new Ledger(0, closed);
    for (var each : known) {
      for (int minute = 0; minute < each.minutes().size(); minute++) {
        ledger.meshRanIn(minute);
        ledger.add(
            each.seat(), minute * Slots.PER_MINUTE, true, each.minutes().get(minute).wrong());
        ledger.add(
            each.seat(), minute * Slots.PER_MINUTE, false, each.minutes().get(minute).right());
      }
    }
    ledger.total(seats);
    for (int seat = 0; seat < closed.length; seat++) {
      note(account.of(seat), ledger.debt(seat));
    }
  }

  private void note(int account, int debt) {
    if (Debt.level(debt) > 0) {
      levels.put(account, Debt.level(debt));
    }
  }
}
