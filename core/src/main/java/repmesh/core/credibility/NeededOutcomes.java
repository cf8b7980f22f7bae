package repmesh.core.credibility;

import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * Says which quorums must be kept so that no late debt changes when the rest lapse. A seat's day
 * needs its errors if they are not all made good, and the right verdicts that count against those
 * that are kept. Errors beyond twice the most that a seat can owe change nothing, which bounds it.
 */
final class NeededOutcomes {
  private static final double ENOUGH_ERRORS = 2.0 * Debt.MOST / Debt.ERROR;

  /** Visits the verdicts that a quorum has judged late, each with the part that it is under. */
  interface Judged {
    void forEach(BiConsumer<LateOutcome, JudgedVerdict> visitor);
  }

  private record Day(Period period, int seat) {}

  /** What is still to be kept of one seat's day. */
  private static final class Wanted {
    final SeatDay all = new SeatDay();
    double errors;
    long rights;
  }

  private final NavigableMap<Day, Wanted> days =
      new TreeMap<>(Comparator.comparing(Day::period).reversed().thenComparingInt(Day::seat));
  private final BitSet needed = new BitSet();
  private final List<Judged> quorums;

  private NeededOutcomes(List<Judged> quorums) {
    this.quorums = quorums;
  }

  /**
   * Their places in the list.
   *
   * @param newestKept so many are kept in any case
   */
  static BitSet among(List<Judged> newestFirst, int newestKept, LateDebts debts, long nowMillis) {
    var all = new NeededOutcomes(newestFirst);
    all.needed.set(0, Math.min(newestKept, newestFirst.size()));
    all.wantErrors(debts, nowMillis);
    all.keep(true);
    // A quorum that is kept for one seat's right verdict can bring another's error with it.
    for (int before = -1; before < all.needed.cardinality(); all.keep(false)) {
      before = all.needed.cardinality();
    }
    return all.needed;
  }

  private void wantErrors(LateDebts debts, long nowMillis) {
    for (Judged quorum : quorums) {
      quorum.forEach((part, verdict) ->
          of(part, verdict).all.count(part, verdict, LateDebts.left(part, nowMillis), 1));
    }
    var owedLater = new Int2DoubleOpenHashMap();
    days.forEach((day, wanted) -> {
      double owed = debts.owed(day.period, day.seat, wanted.all, nowMillis);
      if (owed > 0) {
        double left = wanted.all.wrong.meanWeight();
        double lacking = ENOUGH_ERRORS - owedLater.addTo(day.seat, owed * left);
        wanted.errors = lacking > 0 ? wanted.all.wrong.count - owed + lacking / left : 0;
      }
    });
  }

  private void keep(boolean forErrors) {
    IntStream.range(0, quorums.size())
        .forEach(place -> {
          boolean wasKept = !forErrors && needed.get(place);
          quorums
              .get(place)
              .forEach((part, verdict) -> {
                Wanted wanted = of(part, verdict);
                if (verdict.isWrong() == forErrors
                    && (forErrors ? wanted.errors : wanted.rights) > 0) {
                  needed.set(place);
                }
              });
          if (needed.get(place) && !wasKept) {
            quorums.get(place).forEach(this::noteKept);
          }
        });
  }

  private void noteKept(LateOutcome part, JudgedVerdict verdict) {
    Wanted wanted = of(part, verdict);
    wanted.errors -= verdict.isWrong() ? 1 : 0;
    wanted.rights += verdict.isWrong() ? Debt.RIGHTS_PER_ERROR : -1;
  }

  private Wanted of(LateOutcome part, JudgedVerdict verdict) {
    return days.computeIfAbsent(
        new Day(Period.hourOf(verdict.stampUnder(part)).day(), verdict.seat()), _ -> new Wanted());
  }
}
