package repmesh.core.shelf;

import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;

/** Searches page numbers that may have gaps. */
final class Bisection {
  private Bisection() {}

  /**
   * The lowest number from {@code low} to {@code high} that is held and passes, or 0. Once a page
   * passes, all later ones must.
   */
  static long first(long low, long high, LongUnaryOperator ceiling, LongPredicate passes) {
    long found = 0;
    // What is sought is most often at the start, so the steps begin small and double.
    for (long step = 0; low <= high; step = step * 2 + 1) {
      long middle = low + Math.min(step, (high - low) / 2);
      long held = ceiling.applyAsLong(middle);
      if (held == 0 || held > high) {
        high = middle - 1;
      } else if (passes.test(held)) {
        found = held;
        high = middle - 1;
      } else {
        low = held + 1;
      }
      step = Math.min(step, high);
    }
    return found;
  }
}
