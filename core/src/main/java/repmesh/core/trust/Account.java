package repmesh.core.trust;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;

/**
 * One reporter's record: the debt that closed minutes left, and how many of its claims in each open
 * minute were wrong and right. Open minutes are counted from the first, which is 0.
 */
final class Account {
  static final int COUNTS = 2 * Minutes.OPEN;

  private final int[] counted = new int[COUNTS];

  /**
   * Counts from before a restart, or from peers. Replayed news counts the same claims, so the
   * larger stands.
   */
  private final int[] restored = new int[COUNTS];

  /** For so many of the counts, the restored one stands even if the replay finds more. */
  private int adopted;

  /**
   * Of the counts that were restored, how many the replay did not find. Their confirmers lack the
   * say that they had, and may regain it.
   */
  private final int[] unfound = new int[COUNTS];

  /** This node's counts and its peers', as the last {@link #align} found them. */
  private record Comparison(int[] own, int[] theirs) {}

  private @Nullable Comparison compared;
  private Debt closed;

  Account(Debt closed) {
    this.closed = closed;
  }

  void add(int openMinute, boolean wrong, int claims) {
    counted[2 * openMinute + (wrong ? 0 : 1)] += claims;
  }

  /** Scores a claim that may be among those that were restored. */
  void addOld(int openMinute, boolean wrong) {
    int index = 2 * openMinute + (wrong ? 0 : 1);
    if (unfound[index] > 0) {
      unfound[index]--;
    } else {
      add(openMinute, wrong, 1);
    }
  }

  Debt closed() {
    return closed;
  }

  /** What an open minute's claims make of a debt. */
  Debt after(int openMinute, Debt before) {
    return before.after(count(2 * openMinute), count(2 * openMinute + 1));
  }

  /** The debt once so many of the open minutes have closed, each with its write-off. */
  Debt debtAfter(int minutes, WriteOff[] writeOffs) {
    Debt debt = closed;
    for (int minute = 0; minute < Math.min(minutes, Minutes.OPEN); minute++) {
      debt = writeOffs[minute].leaves(debt, after(minute, debt));
    }
    return minutes > Minutes.OPEN ? debt.afterSilence(minutes - Minutes.OPEN) : debt;
  }

  /** The wrong claims, or the right ones, of all open minutes. */
  int lately(boolean wrong) {
    int claims = 0;
    for (int minute = 0; minute < Minutes.OPEN; minute++) {
      claims += count(2 * minute + (wrong ? 0 : 1));
    }
    return claims;
  }

  /** Moves the open minutes on; or back, if the clock was wrong. */
  void shift(int minutes, WriteOff[] writeOffs) {
    owe(debtAfter(minutes, writeOffs));
    shift(counted, minutes);
    shift(restored, minutes);
    shift(unfound, minutes);
    adopted = Math.clamp(adopted - 2L * minutes, 0, adopted);
    compared = null;
  }

  /** Replaces what closed minutes left. */
  void owe(Debt debt) {
    closed = debt;
  }

  /** Takes the peers' counts. Only in the minute under way may this node know better than they. */
  void adopt(int[] counts) {
    System.arraycopy(counts, 0, restored, 0, COUNTS);
    adopted = COUNTS - 2;
    compared = null;
  }

  /**
   * Takes the peers' count wherever neither it nor this node's has moved since the last call. Any
   * other difference may be news that one side has yet to hear.
   */
  void align(int[] theirs) {
    for (int i = 0; compared != null && i < COUNTS - 2; i++) {
      if (counted[i] == compared.own[i] && theirs[i] == compared.theirs[i]) {
        counted[i] = theirs[i];
      }
    }
    compared = new Comparison(counted.clone(), theirs);
  }

  /** The replay is over, so whatever a new confirmation leads to is new. */
  void endReplay() {
    Arrays.setAll(unfound, i -> Math.max(0, unfound[i] + count(i) - counted[i]));
    Arrays.setAll(counted, this::count);
    Arrays.fill(restored, 0);
    adopted = 0;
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

  int count(int index) {
    return index < adopted ? restored[index] : Math.max(counted[index], restored[index]);
  }

  private static void shift(int[] counts, int minutes) {
    int[] before = counts.clone();
    for (int i = 0; i < COUNTS; i++) {
      long from = i + 2L * minutes;
      counts[i] = from >= 0 && from < COUNTS ? before[(int) from] : 0;
    }
  }
}
