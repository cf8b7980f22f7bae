package repmesh.core.credibility;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/** One reporter's claims of the open slots, and what is left when right ones make errors good. */
final class OpenClaims {
  private static final int RIGHT = Debt.ERROR / Debt.RIGHTS_PER_ERROR;

  /** Sorted. Each has a slot, and below it the slot from which what is left of them is owed. */
  private final LongArrayList errors = new LongArrayList(0);

  /** How many errors are like each of those. */
  private final IntArrayList counts = new IntArrayList(0);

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
      long key = (long) slot << Integer.SIZE | (slot - Math.max(0, lag));
      int at = Arrays.binarySearch(errors.elements(), 0, errors.size(), key);
      if (at < 0) {
        at = ~at;
        errors.add(at, key);
        counts.add(at, 0);
      }
      counts.set(at, counts.getInt(at) + claims);
      if (counts.getInt(at) == 0) {
        errors.removeLong(at);
        counts.removeInt(at);
      }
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
    for (int i = 0; i < errors.size(); i++) {
      int left = makeGood(i, used);
      if (left > 0) {
        lacking.addTo((int) errors.getLong(i), left);
      }
    }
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
    return counts.intStream().sum();
  }

  void closeBefore(int firstOpen) {
    isNetted = false;
    spentSlot = 0;
    int closed = 0;
    for (; closed < errors.size() && slotAt(closed) < firstOpen; closed++) {
      var _ = makeGood(closed, usedByClosed);
    }
    errors.removeElements(0, closed);
    counts.removeElements(0, closed);
    usedByClosed.keySet().removeIf((int slot) -> slot < firstOpen - Slots.NEAR);
  }

  private int slotAt(int index) {
    return (int) (errors.getLong(index) >> Integer.SIZE);
  }

  /** Takes the oldest right claims first, and returns how many more it would take. */
  private int makeGood(int index, Int2IntOpenHashMap taken) {
    int slot = slotAt(index);
    int needed = counts.getInt(index) * Debt.RIGHTS_PER_ERROR;
    spentSlot = Math.max(spentSlot, slot - Slots.NEAR);
    while (needed > 0 && spentSlot <= slot + Slots.NEAR) {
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
