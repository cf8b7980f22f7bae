package repmesh.core.credibility;

import static repmesh.core.host.Timing.NEVER;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntMaps;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Map;
import java.util.TreeMap;
import repmesh.core.roster.Reporter;

/**
 * The debts that follow from {@link LateScores}: the rule for prompt outcomes, with a day in place
 * of each minute. A verdict belongs to the day of its own stamp, and only what is left of a day's
 * errors fades. So it does not matter which were confirmed first, or how long apart.
 */
final class LateDebts {
  private static final double HALF_LIFE_MILLIS = 7.0 * LateOutcome.DAY_MILLIS;

  /** By then an outcome has been searched for, and its debts certified. */
  private static final long SEARCH_MILLIS = LateOutcome.DAY_MILLIS / 4;

  private final RightVerdicts prompt;
  private final Map<Period, Int2ObjectMap<SeatDay>> days = new TreeMap<>();

  /** What each seat that holds a place owed last, as it weighed at {@link #baseMillis}. */
  private final Map<Integer, Double> held = new TreeMap<>();

  private long baseMillis = NEVER;
  private boolean hasChanged;
  private long totalledMillis;
  private int writtenOff;
  private Int2IntMap levels = Int2IntMaps.EMPTY_MAP;

  LateDebts(RightVerdicts prompt) {
    this.prompt = prompt;
  }

  /** With a sign of -1, takes it back. */
  void count(LateOutcome outcome, JudgedVerdict verdict, int sign) {
    if (days.isEmpty()) {
      baseMillis = outcome.datedMillis();
      held.clear();
    }
    Period hour = Period.hourOf(verdict.stampUnder(outcome));
    var bySeat = days.computeIfAbsent(hour.day(), _ -> new Int2ObjectOpenHashMap<>());
    SeatDay day = bySeat.computeIfAbsent(verdict.seat(), _ -> new SeatDay());
    day.count(outcome, verdict, weightOf(outcome.datedMillis()), sign);
    if (day.wrong.count + day.right.count == 0) {
      bySeat.remove(verdict.seat());
      days.remove(hour.day(), Map.of());
    }
    hasChanged = true;
  }

  /** The levels of the seats that owe more than is free, at most a second old. */
  Int2IntMap levels(Seats seats, Int2IntMap certified, long nowMillis) {
    if (days.isEmpty()) {
      levels = Int2IntMaps.EMPTY_MAP;
    } else if (nowMillis - totalledMillis >= (hasChanged ? 1_000 : Minutes.MILLIS)) {
      hasChanged = false;
      totalledMillis = nowMillis;
      levels = total(seats, certified, nowMillis);
    }
    return levels;
  }

  boolean hasRights(int seat) {
    return days.values().stream()
        .anyMatch(bySeat -> bySeat.containsKey(seat) && bySeat.get(seat).right.count > 0);
  }

  /** Less as many of each hour as quorums confirmed at once, which may be the same verdicts. */
  void addRights(int seat, Refunds refunds) {
    for (Int2ObjectMap<SeatDay> bySeat : days.values()) {
      Int2IntMap bySlot =
          bySeat.containsKey(seat) ? bySeat.get(seat).rightBySlot : Int2IntMaps.EMPTY_MAP;
      var byHour = new Int2IntOpenHashMap();
      bySlot.forEach(
          (int slot, int count) -> byHour.addTo(Period.hourOf(slot * Slots.MILLIS).hour(), count));
      bySlot.forEach((int slot, int count) -> {
        Period hour = Period.hourOf(slot * Slots.MILLIS);
        long all = byHour.get(hour.hour());
        refunds.lateRights(
            seat, slot, (int) (count * Math.max(0, all - prompt.known(hour, seat)) / all));
      });
    }
  }

  double writtenOffErrors() {
    return days.isEmpty() ? 0 : (double) writtenOff / Debt.ERROR;
  }

  private Int2IntMap total(Seats seats, Int2IntMap certified, long nowMillis) {
    Ledger ledger = fill(new Ledger(0, new int[0]), true, seats, nowMillis);
    Ledger recent = fill(new Ledger(0, new int[0]), false, seats, nowMillis);
    Ledger unexcused = fill(Ledger.withoutWriteOffs(0), true, seats, nowMillis);
    writtenOff = ledger.writtenOff();
    held.keySet().removeIf(seat -> !seats.shared().holdsPlace(seat));
    var next = new Int2IntOpenHashMap();
    for (Reporter key : seats.listed()) {
      int seat = key.seat();
      int stated = Debt.under(certified.get(Account.LATE.of(seat)));
      // An old day's attacks can lapse before its mistakes, so it no longer raises a debt.
      double debt = Math.min(ledger.debt(seat), Math.max(recent.debt(seat), stated));
      if (seats.shared().holdsPlace(seat)) {
        // Others' errors that are found after its fall excuse none of its own.
        double before = held.getOrDefault(seat, stated * weightOf(nowMillis)) / weightOf(nowMillis);
        debt = Math.max(debt, Math.min(before, unexcused.debt(seat)));
        held.put(seat, debt * weightOf(nowMillis));
      }
      next.put(seat, Debt.level((int) Math.round(debt)));
    }
    next.values().removeIf((int level) -> level == 0);
    return next;
  }

  /** A day's errors less what its right verdicts make good, before any fading. */
  double owed(Period period, int seat, SeatDay day, long nowMillis) {
    int late = day.usefulRights();
    int right = late + promptRights(period, seat, day, late, nowMillis);
    return day.wrong.count - (double) right / Debt.RIGHTS_PER_ERROR;
  }

  /** How much of an error under that outcome has yet to fade. */
  static double left(LateOutcome outcome, long nowMillis) {
    return StrictMath.pow(2, (outcome.datedMillis() - nowMillis) / HALF_LIFE_MILLIS);
  }

  private Ledger fill(Ledger ledger, boolean withOldDays, Seats seats, long nowMillis) {
    double kept = 1 / weightOf(nowMillis);
    days.forEach((period, bySeat) ->
        bySeat.forEach((seat, day) -> {
          double owed = owed(period, seat, day, nowMillis);
          double claims =
              owed > 0
                  ? owed * day.wrong.meanWeight()
                  : -owed * Debt.RIGHTS_PER_ERROR * day.right.meanWeight();
          if (owed != 0 && (withOldDays || !isOld(period, day, nowMillis))) {
            ledger.add(seat, period.hour(), owed > 0, (int) Math.round(claims * kept));
          }
        }));
    ledger.total(seats);
    return ledger;
  }

  /**
   * Those that count beside the late ones, which may be the same verdicts. They repay nothing
   * older, and no error of an hour that would have cost the seat weight had all been confirmed
   * promptly. So a good day buys no burst of lies.
   */
  private int promptRights(Period period, int seat, SeatDay day, int late, long nowMillis) {
    int spare = prompt.inDay(period, seat) - late;
    int lacking = day.wrong.count * Debt.RIGHTS_PER_ERROR - late;
    if (spare <= 0 || lacking <= 0) {
      return 0;
    }
    int ordinary = 0;
    for (Int2IntMap.Entry wrong : day.wrongByHour.int2IntEntrySet()) {
      var hour = new Period(wrong.getIntKey(), false);
      if (!RightVerdicts.isKept(hour, nowMillis)
          || Debt.after(0, wrong.getIntValue(), prompt.known(hour, seat)) <= Debt.FREE) {
        ordinary += wrong.getIntValue();
      }
    }
    return Math.min(Math.min(spare, lacking), ordinary * Debt.RIGHTS_PER_ERROR);
  }

  private static boolean isOld(Period period, SeatDay day, long nowMillis) {
    return nowMillis - period.fromMillis() > LateOutcome.LIFE_MILLIS
        && !day.hasErrorsFoundSince(nowMillis - SEARCH_MILLIS);
  }

  private double weightOf(long millis) {
    return StrictMath.pow(2, (millis - baseMillis) / HALF_LIFE_MILLIS);
  }
}
