package repmesh.core.trust;

import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;

/**
 * One reporter's record: the debt that closed minutes left, and how many of its claims in each open
 * minute were wrong and right. Open minutes are counted from the first, which is 0.
 */
final class Account {
  private static final int COUNTS = 2 * Minutes.OPEN;

  private final int[] counted = new int[COUNTS];

  /** Counts from before a restart. Replayed news counts the same claims, so the larger stands. */
  private final int[] restored = new int[COUNTS];

  private Debt closed;
  private @Nullable Debt current;

  Account(Debt closed) {
    this.closed = closed;
  }

  void add(int openMinute, boolean wrong, int claims) {
    counted[2 * openMinute + (wrong ? 0 : 1)] += claims;
    current = null;
  }

  Debt debt() {
    if (current == null) {
      current = debtAfter(Minutes.OPEN);
    }
    return current;
  }

  /** The debt once so many of the open minutes have closed. */
  Debt debtAfter(int minutes) {
    Debt debt = closed;
    for (int minute = 0; minute < Math.min(minutes, Minutes.OPEN); minute++) {
      debt = debt.after(count(2 * minute), count(2 * minute + 1));
    }
    return minutes > Minutes.OPEN ? debt.afterSilence(minutes - Minutes.OPEN) : debt;
  }

  /** Moves the open minutes on; or back, if the clock was wrong. */
  void shift(int minutes) {
    owe(debtAfter(minutes));
    shift(counted, minutes);
    shift(restored, minutes);
  }

  /** Replaces what closed minutes left. */
  void owe(Debt debt) {
    closed = debt;
    current = null;
  }

  static Account read(ByteReader in) {
    var account = new Account(Debt.read(in));
    for (int i = 0; i < COUNTS; i++) {
      account.restored[i] = in.integer();
    }
    return account;
  }

  void write(ByteWriter out) {
    closed.write(out);
    for (int i = 0; i < COUNTS; i++) {
      out.number(count(i));
    }
  }

  private int count(int index) {
    return Math.max(counted[index], restored[index]);
  }

  private static void shift(int[] counts, int minutes) {
    int[] before = counts.clone();
    for (int i = 0; i < COUNTS; i++) {
      long from = i + 2L * minutes;
      counts[i] = from >= 0 && from < COUNTS ? before[(int) from] : 0;
    }
  }
}
