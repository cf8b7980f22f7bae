package repmesh.core.credibility;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import repmesh.core.evidence.Weights;
import repmesh.core.legacy.LegacyDebts;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;

/** Totals the ledgers of disk versions 6 to 8, for their conversion. */
public final class LegacyLedgers {
  private final Int2IntMap levels = new Int2IntOpenHashMap();

  private LegacyLedgers() {}

  /** The level of each account that has a debt. */
  public static SortedMap<Integer, Integer> levelsOf(
      LegacyDebts saved, Roster roster, Rules rules, IntPredicate hasForked) {
    var ledgers = new LegacyLedgers();
    Weights weights =
        DebtWeights.of(
            new CertifiedDebts(),
            roster,
            rules,
            hasForked,
            key -> roster.rows().get(key).retired());
    var seats = new Seats(roster, weights, ledgers.levels, hasForked);
    ledgers.total(Account.OUTCOMES, saved.verdicts(), seats);
    ledgers.total(Account.CONFIRMATIONS, saved.confirmations(), seats);
    for (int seat = 0; seat < saved.charges().size(); seat++) {
      ledgers.note(Account.OPINIONS.of(seat), saved.charges().get(seat));
    }
    return new TreeMap<>(ledgers.levels);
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
