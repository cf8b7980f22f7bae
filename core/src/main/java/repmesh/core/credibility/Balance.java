package repmesh.core.credibility;

/** One reporter's debt as it goes from slot to slot. */
final class Balance {
  private static final int REPAID_PER_SLOT =
      Math.ceilDiv(Debt.MOST_REPAID_PER_MINUTE, Slots.PER_MINUTE);

  // What it gained beyond the free errors in each slot of the last minute, and was excused of that.
  private final int[] gained = new int[Slots.PER_MINUTE];
  private final int[] excused = new int[Slots.PER_MINUTE];

  private int slot;
  private int debt;
  private int repayable = Debt.MOST_REPAID_PER_MINUTE;

  // Shown only of a guest.
  private int dues = Debt.GUEST_DUES;
  private int payableDues = Debt.ERROR;

  Balance copy() {
    var copy = new Balance();
    System.arraycopy(gained, 0, copy.gained, 0, gained.length);
    System.arraycopy(excused, 0, copy.excused, 0, excused.length);
    copy.slot = slot;
    copy.debt = debt;
    copy.repayable = repayable;
    copy.dues = dues;
    copy.payableDues = payableDues;
    return copy;
  }

  int debt() {
    return debt;
  }

  int dues() {
    return dues;
  }

  /** In the last minute, excused or not. */
  int gain() {
    return sum(gained);
  }

  void fade() {
    debt = Debt.faded(debt);
  }

  /** Slots come in order. */
  void enter(int next, long owed, long spare) {
    for (int passed = Math.max(slot + 1, next - Slots.NEAR); passed <= next; passed++) {
      gained[placeOf(passed)] = 0;
      excused[placeOf(passed)] = 0;
      repayable = Math.min(Debt.MOST_REPAID_PER_MINUTE, repayable + REPAID_PER_SLOT);
      payableDues = Math.min(Debt.ERROR, payableDues + Math.ceilDiv(Debt.ERROR, Slots.PER_MINUTE));
    }
    slot = next;
    int repaid = (int) Math.min(spare, Math.min(debt, repayable));
    int paid = (int) Math.min(spare - repaid, Math.min(dues, payableDues));
    repayable -= repaid;
    payableDues -= paid;
    dues -= paid;
    debt -= repaid;
    int before = Math.max(debt, Debt.FREE);
    add(owed);
    gained[placeOf(slot)] = Math.max(0, debt - before);
  }

  /** Up to so much of the last minute's gain. So a mistake of the fleet repays no older lies. */
  void excuse(int sharedGain) {
    int left = sharedGain - sum(excused);
    for (int each = slot - Slots.NEAR; left > 0 && each <= slot; each++) {
      int part = Math.min(left, gained[placeOf(each)] - excused[placeOf(each)]);
      excused[placeOf(each)] += part;
      left -= part;
      debt = Math.max(debt - part, Math.min(debt, Debt.FREE));
    }
  }

  void add(long amount) {
    debt = Math.clamp(debt + amount, 0, Debt.MOST);
  }

  private static int placeOf(int slot) {
    return Math.floorMod(slot, Slots.PER_MINUTE);
  }

  private static int sum(int[] amounts) {
    int sum = 0;
    for (int amount : amounts) {
      sum += amount;
    }
    return sum;
  }
}
