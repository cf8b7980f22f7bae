package repmesh.core.credibility;

import it.unimi.dsi.fastutil.ints.Int2IntArrayMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.stream.IntStream;

/** One seat's verdicts of one day that late outcomes have judged. */
final class SeatDay {
  /** Verdicts, and the sum of what their outcomes' dates make them weigh. */
  static final class Sum {
    int count;
    private double weight;

    double meanWeight() {
      return weight / count;
    }
  }

  final Sum wrong = new Sum();
  final Sum right = new Sum();
  final Int2IntMap wrongByHour = new Int2IntArrayMap();

  /** By the slots of their outcomes' dates. */
  private final Int2IntMap wrongByDate = new Int2IntOpenHashMap(0);

  final Int2IntMap rightBySlot = new Int2IntOpenHashMap(0);

  void count(LateOutcome outcome, JudgedVerdict verdict, double weight, int sign) {
    Sum sum = verdict.isWrong() ? wrong : right;
    sum.count += sign;
    sum.weight += sign * weight;
    long stampMillis = verdict.stampUnder(outcome);
    if (verdict.isWrong()) {
      add(wrongByHour, Period.hourOf(stampMillis).hour(), sign);
      add(wrongByDate, Slots.of(outcome.datedMillis()), sign);
    } else {
      add(rightBySlot, Slots.of(stampMillis), sign);
    }
  }

  boolean hasErrorsFoundSince(long millis) {
    return wrongByDate.keySet().intStream().anyMatch(slot -> slot >= Slots.of(millis));
  }

  /**
   * The right verdicts that count. Those after an error's outcome repay it only at the usual pace.
   */
  int usefulRights() {
    if (wrong.count == 0 || right.count <= PacedRights.MOST_PER_MINUTE) {
      return right.count;
    }
    int[] slots =
        IntStream.concat(rightBySlot.keySet().intStream(), wrongByDate.keySet().intStream())
            .distinct()
            .sorted()
            .toArray();
    var byMinute = new Int2IntOpenHashMap();
    int beyondPace = 0;
    int useless = 0;
    for (int i = slots.length - 1; i >= 0; i--) {
      if (wrongByDate.containsKey(slots[i])) {
        useless = Math.max(useless, beyondPace);
        beyondPace -= wrongByDate.get(slots[i]) * Debt.RIGHTS_PER_ERROR;
      }
      int rights = rightBySlot.get(slots[i]);
      int inMinute = byMinute.addTo(slots[i] / Slots.PER_MINUTE, rights) + rights;
      beyondPace += Math.clamp(inMinute - PacedRights.MOST_PER_MINUTE, 0, rights);
    }
    return right.count - useless;
  }

  private static void add(Int2IntMap counts, int key, int sign) {
    counts.mergeInt(key, sign, Integer::sum);
    counts.remove(key, 0);
  }
}
