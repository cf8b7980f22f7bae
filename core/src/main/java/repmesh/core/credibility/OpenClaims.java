package repmesh.core.credibility;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;

/** One reporter's claims of the open slots, and what is left when right ones make errors good. */
final class OpenClaims {
  private static final int RIGHT = Debt.ERROR / Debt.RIGHTS_PER_ERROR;

  /** Errors that are alike. What is left of them is owed from {@code owedSlot} on. */
  private record Errors(int slot, int owedSlot) {
    static final Comparator<Errors> ORDER =
        Comparator.comparingInt(Errors::slot).thenComparingInt(Errors::owedSlot);
  }

  private final NavigableMap<Errors, Integer> wrong = new TreeMap<>(Errors.ORDER);

  // By slot, and in right claims.
  private final IntUnaryOperator right;
  private final Int2IntOpenHashMap usedByClosed = new Int2IntOpenHashMap(0);
  private final Int2IntOpenHashMap used = new Int2IntOpenHashMap(0);
  private final Int2IntOpenHashMap lacking = new Int2IntOpenHashMap(0);

  /** Whether every error is made good, as it stays while only right claims are added. */
  private boolean isMadeGood = true;

  /** Whether nothing has changed since {@link #net}. */
  private boolean isNetted;

  /** While errors are made good, oldest first: no slot before this has a right claim left. */
  private int spentSlot;

  OpenClaims(IntUnaryOperator rightBySlot) {
    right = rightBySlot;
  }

  /** Takes errors, and is told of right claims that are taken back. */
  void add(long score, int lag, int claims) {
    isMadeGood = false;
    isNetted = false;
    int slot = Score.slot(score);
    if (Score.isWrong(score)) {
      var errors = new Errors(slot, slot - Math.max(0, lag));
      wrong.merge(errors, claims, Integer::sum);
      wrong.remove(errors, 0);
    }
  }

  void gainedRights() {
    isNetted = false;
  }

  boolean hasErrorsLeft() {
    return !isMadeGood && net();
  }

  /** Tells whether any error is left. The next two methods answer as of the last call. */
  boolean net() {
    if (isNetted) {
      return !isMadeGood;
    }
    isNetted = true;
    lacking.clear();
    used.clear();
    used.putAll(usedByClosed);
    spentSlot = 0;
    wrong.forEach((errors, count) -> {
      int left = makeGood(errors, count, used);
      if (left > 0) {
        lacking.addTo(errors.owedSlot, left);
      }
    });
    isMadeGood = lacking.isEmpty();
    return !isMadeGood;
  }

  /** As a debt. */
  long owedIn(int slot) {
    return (long) lacking.get(slot) * RIGHT;
  }

  /** What the right claims that no error needed could repay. */
  long spareIn(int slot) {
    return (long) Math.max(0, right.applyAsInt(slot) - used.get(slot)) * RIGHT;
  }

  int errors() {
    return wrong.values().stream().mapToInt(count -> count).sum();
  }

  void closeBefore(int firstOpen) {
    isNetted = false;
    spentSlot = 0;
    while (!wrong.isEmpty() && wrong.firstKey().slot < firstOpen) {
      Map.Entry<Errors, Integer> oldest = wrong.pollFirstEntry();
      var _ = makeGood(oldest.getKey(), oldest.getValue(), usedByClosed);
    }
    usedByClosed.keySet().removeIf((int slot) -> slot < firstOpen - Slots.NEAR);
  }

  /** Takes the oldest right claims first, and returns how many more it would take. */
  private int makeGood(Errors errors, int count, Int2IntOpenHashMap taken) {
    int needed = count * Debt.RIGHTS_PER_ERROR;
    spentSlot = Math.max(spentSlot, errors.slot - Slots.NEAR);
    while (needed > 0 && spentSlot <= errors.slot + Slots.NEAR) {
      int share = Math.min(needed, right.applyAsInt(spentSlot) - taken.get(spentSlot));
      if (share > 0) {
        taken.addTo(spentSlot, share);
        needed -= share;
      }
      spentSlot += needed > 0 ? 1 : 0;
    }
    return needed;
  }
}
