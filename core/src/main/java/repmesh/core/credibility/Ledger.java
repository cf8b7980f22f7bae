package repmesh.core.credibility;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import repmesh.core.roster.Reporter;

/**
 * Every reporter's debt for one kind of claim: what the closed minutes left, and the claims of each
 * open minute. After each minute the {@link SharedDebt} is written off. If it stayed, it would hide
 * liars for hours, and would sink the last few seats to repay it.
 */
final class Ledger {
  private static final class Minute {
    final Int2IntMap wrong = new Int2IntOpenHashMap(0);
    final Int2IntMap right = new Int2IntOpenHashMap(0);
    final Int2IntMap corrections = new Int2IntOpenHashMap(0);

    /** Debts fade only while the mesh runs. */
    boolean hasRun;

    /** Comes off what each debt gained, so that a mistake of the fleet repays no older lies. */
    int sharedGain;

    /** Then comes off every debt. */
    int sharedDebt;

    int balance(int seat, int before) {
      return Debt.after(hasRun ? Debt.faded(before) : before, wrong.get(seat), right.get(seat));
    }

    int lessSharedGain(int before, int balance) {
      return balance - Math.min(sharedGain, gain(before, balance));
    }

    int left(int seat, int before, int balance) {
      long debt = Math.max(0, lessSharedGain(before, balance) - sharedDebt);
      return Math.clamp(debt + corrections.get(seat), 0, Debt.MOST);
    }
  }

  /** A guest's record is only shown, so it is not certified. */
  record GuestDebt(int errors, int dues) {
    static final GuestDebt NEW = new GuestDebt(0, Debt.GUEST_DUES);

    private GuestDebt after(Minute minute, int guest) {
      int balance = minute.balance(guest, errors);
      return new GuestDebt(
          minute.left(guest, errors, balance),
          dues - Math.clamp(-balance, 0, Math.min(dues, Debt.ERROR)));
    }
  }

  private final NavigableMap<Integer, Minute> open = new TreeMap<>();
  private final Map<Integer, GuestDebt> closedGuests = new TreeMap<>();
  private final boolean writesOff;
  private int firstOpen;
  private int[] closed;
  private int[] debts;
  private boolean hasChanged = true;

  Ledger(int firstOpen, int[] closed) {
    this(firstOpen, closed, true);
  }

  private Ledger(int firstOpen, int[] closed, boolean writesOff) {
    this.writesOff = writesOff;
    this.firstOpen = firstOpen;
    this.closed = closed;
    this.debts = closed;
  }

  /** For errors that liars can make up, against so many seats that they would seem shared. */
  static Ledger withoutWriteOffs(int firstOpen) {
    return new Ledger(firstOpen, new int[0], false);
  }

  /** Scores claims, or with a negative number takes them back. A closed minute stays as it is. */
  void add(int seat, int minute, boolean isWrong, int claims) {
    if (minute >= firstOpen) {
      Minute counts = change(minute);
      (isWrong ? counts.wrong : counts.right).mergeInt(seat, claims, Integer::sum);
      if (Reporter.isGuest(seat)) {
        closedGuests.putIfAbsent(seat, GuestDebt.NEW);
      }
    }
  }

  void meshRanIn(int minute) {
    if (minute >= firstOpen) {
      change(minute).hasRun = true;
    }
  }

  /** Adds to a debt, or takes from it, at the end of a minute. */
  void correct(int seat, int minute, int amount) {
    if (amount != 0) {
      change(minute).corrections.put(seat, amount);
    }
  }

  void closeBefore(int minute, Seats seats) {
    firstOpen = Math.max(firstOpen, minute);
    while (!open.isEmpty() && open.firstKey() < firstOpen) {
      Minute oldest = open.pollFirstEntry().getValue();
      closed = after(oldest, closed, seats);
      closedGuests.replaceAll((guest, debt) -> debt.after(oldest, guest));
    }
  }

  /** Whether {@link #total} would find anything new. */
  boolean hasChanged() {
    return hasChanged;
  }

  /** Works out every debt anew. The methods below answer as of the last call. */
  void total(Seats seats) {
    debts = closed;
    open.values().forEach(minute -> debts = after(minute, debts, seats));
    hasChanged = false;
  }

  int debt(int seat) {
    return seat < debts.length ? debts[seat] : 0;
  }

  GuestDebt guestDebt(int guest) {
    GuestDebt debt = closedGuests.getOrDefault(guest, GuestDebt.NEW);
    for (Minute minute : open.values()) {
      debt = debt.after(minute, guest);
    }
    return debt;
  }

  int writtenOff() {
    return open.values().stream().mapToInt(minute -> minute.sharedGain + minute.sharedDebt).sum();
  }

  /** The wrong claims, or the right ones, of all open minutes. */
  int lately(int seat, boolean areWrong) {
    int claims = 0;
    for (Minute minute : open.values()) {
      claims += (areWrong ? minute.wrong : minute.right).get(seat);
    }
    return claims;
  }

  private Minute change(int minute) {
    hasChanged = true;
    return open.computeIfAbsent(minute, _ -> new Minute());
  }

  private int[] after(Minute minute, int[] earlier, Seats seats) {
    int[] before = Arrays.copyOf(earlier, seats.rows());
    int[] after = new int[before.length];
    Arrays.setAll(after, seat -> minute.balance(seat, before[seat]));
    if (writesOff) {
      minute.sharedGain = seats.shared().in(seat -> Debt.FREE + gain(before[seat], after[seat]));
      minute.sharedDebt =
          seats.shared().in(seat -> minute.lessSharedGain(before[seat], after[seat]));
    }
    Arrays.setAll(after, seat -> minute.left(seat, before[seat], after[seat]));
    return after;
  }

  /** What a debt has gained, beyond the errors that are free. */
  private static int gain(int before, int after) {
    return Math.max(0, after - Math.max(before, Debt.FREE));
  }
}
