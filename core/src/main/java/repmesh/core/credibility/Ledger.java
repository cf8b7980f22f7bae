package repmesh.core.credibility;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import repmesh.core.evidence.Stance;
import repmesh.core.roster.Reporter;

/**
 * Every reporter's debt for one kind of claim: what the closed slots left, and the claims of the
 * open ones. After each slot the {@link SharedDebt} is written off. If it stayed, it would hide
 * liars for hours, and would sink the last few seats to repay it.
 */
final class Ledger {
  /** A guest's record is only shown, so it is not certified. */
  record GuestDebt(int errors, int dues) {
    static final GuestDebt NEW = new GuestDebt(0, Debt.GUEST_DUES);
  }

  private static final class Slot {
    final Int2IntMap corrections = new Int2IntOpenHashMap(0);

    /** Debts fade once in each minute in which the mesh runs. */
    boolean fades;

    int sharedGain;
    int sharedDebt;
  }

  private final Int2ObjectSortedMap<Slot> open = new Int2ObjectRBTreeMap<>();
  private final Int2ObjectMap<OpenClaims> claims = new Int2ObjectOpenHashMap<>();

  private final SlotCounts rights = new SlotCounts();
  private final Int2IntOpenHashMap openRights = new Int2IntOpenHashMap();

  /** The reporters whose right claims have changed since the last total. */
  private final BitSet withNewRights = new BitSet();

  /** The seats that have a correction in an open slot. */
  private final BitSet corrected = new BitSet();

  /** The slot of the last right claim, which is open. Most come by the thousand. */
  private int lastSlot = -1;

  private boolean writesOff = true;
  private int firstOpen;

  /** Of guests, and of the seats that owe anything. */
  private Int2ObjectMap<Balance> closed = new Int2ObjectOpenHashMap<>();

  private Int2ObjectMap<Balance> balances = closed;
  private boolean hasChanged = true;

  Ledger(int firstOpenMinute, int[] debts) {
    firstOpen = firstOpenMinute * Slots.PER_MINUTE;
    for (int seat = 0; seat < debts.length; seat++) {
      if (debts[seat] > 0) {
        closed.computeIfAbsent(seat, _ -> new Balance()).add(debts[seat]);
      }
    }
  }

  static Ledger withoutWriteOffs(int firstOpenMinute) {
    var ledger = new Ledger(firstOpenMinute, new int[0]);
    ledger.writesOff = false;
    return ledger;
  }

  /** Scores claims, or with a negative number takes them back. A closed slot stays as it is. */
  void add(long score, int lag, int count) {
    int slot = Score.slot(score);
    if (slot < firstOpen) {
      return;
    }
    hasChanged = true;
    if (Score.isWrong(score)) {
      // What is shared can change for as long as an error is within a minute.
      IntStream.rangeClosed(slot, slot + Slots.NEAR).forEach(this::change);
    } else {
      if (slot != lastSlot) {
        change(slot);
        lastSlot = slot;
      }
      var _ = rights.add(slot, Score.seat(score), count);
      openRights.addTo(Score.seat(score), count);
      withNewRights.set(Score.seat(score));
    }
    if (Score.isWrong(score) || count < 0 || Reporter.isGuest(Score.seat(score))) {
      claimsOf(Score.seat(score)).add(score, lag, count);
    }
  }

  void add(int seat, int slot, boolean isWrong, int count) {
    add(Score.of(seat, Stance.ATTACK, slot, isWrong), ScoredClaims.UNSHARED, count);
  }

  void meshRanIn(int minute) {
    if (minute * Slots.PER_MINUTE >= firstOpen) {
      change(minute * Slots.PER_MINUTE).fades = true;
    }
  }

  /** Adds to a debt, or takes from it, at the end of a minute. */
  void correct(int seat, int minute, int amount) {
    if (amount != 0) {
      change(minute * Slots.PER_MINUTE + Slots.NEAR).corrections.put(seat, amount);
      corrected.set(seat);
    }
  }

  void closeBefore(int minute, Seats seats) {
    if (minute * Slots.PER_MINUTE > firstOpen) {
      hasChanged = true;
      firstOpen = minute * Slots.PER_MINUTE;
      closed = after(open.headMap(firstOpen), seats);
      closed
          .keySet()
          .removeIf((int it) ->
              !Reporter.isGuest(it) && closed.get(it).debt() + closed.get(it).gain() == 0);
      open.headMap(firstOpen).keySet().forEach((int slot) -> rights.takeFrom(openRights, slot));
      open.headMap(firstOpen).clear();
      corrected.clear();
      open.values()
          .forEach(slot -> slot.corrections.keySet().forEach((IntConsumer) corrected::set));
      claims.values().forEach(each -> each.closeBefore(firstOpen));
      rights.dropBefore(firstOpen - Slots.NEAR);
    }
  }

  /** Whether {@link #total} would find anything new. */
  boolean hasChanged() {
    return hasChanged;
  }

  /** Works out every debt anew. The methods below answer as of the last call. */
  void total(Seats seats) {
    balances = after(open, seats);
    hasChanged = false;
  }

  int debt(int seat) {
    return balances.containsKey(seat) ? balances.get(seat).debt() : 0;
  }

  /** Whether closed slots or a correction may have left it any. This needs no total. */
  boolean hasOldDebt(int seat) {
    return closed.containsKey(seat) || corrected.get(seat);
  }

  /** The part of a debt that no open error can account for. */
  int closedDebt(int seat) {
    long newer = open.keySet().intStream().mapToLong(claimsOf(seat)::owedIn).sum();
    return Math.clamp(debt(seat) - newer, 0, Debt.MOST);
  }

  GuestDebt guestDebt(int guest) {
    Balance balance = balances.get(guest);
    return balance == null ? GuestDebt.NEW : new GuestDebt(balance.debt(), balance.dues());
  }

  int writtenOff() {
    var fleet = new Int2IntOpenHashMap();
    int sum = 0;
    for (int number : open.keySet()) {
      int told = IntStream.range(number - Slots.NEAR, number).map(fleet::get).sum();
      fleet.put(number, Math.max(0, open.get(number).sharedGain - told));
      sum += fleet.get(number) + open.get(number).sharedDebt;
    }
    return sum;
  }

  /** The wrong claims, or the right ones, of all open slots. */
  int lately(int seat, boolean areWrong) {
    return areWrong ? claimsOf(seat).errors() : openRights.get(seat);
  }

  private Slot change(int slot) {
    hasChanged = true;
    return open.computeIfAbsent(slot, _ -> new Slot());
  }

  private OpenClaims claimsOf(int seat) {
    return claims.computeIfAbsent(seat, _ -> new OpenClaims(slot -> rights.get(slot, seat)));
  }

  private Int2ObjectMap<Balance> after(Int2ObjectSortedMap<Slot> slots, Seats seats) {
    Int2ObjectMap<Balance> all = new Int2ObjectOpenHashMap<>();
    closed.forEach((seat, balance) -> all.put((int) seat, balance.copy()));
    IntConsumer include = seat -> all.computeIfAbsent(seat, _ -> new Balance());
    claims.forEach((seat, own) -> {
      if (withNewRights.get(seat)) {
        own.gainedRights();
      }
      if (own.hasErrorsLeft() || Reporter.isGuest(seat)) {
        include.accept(seat);
      }
    });
    withNewRights.clear();
    slots.values().forEach(slot -> slot.corrections.keySet().forEach(include));
    int[] debtors = all.keySet().toIntArray();
    Balance[] owing = Arrays.stream(debtors).mapToObj(all::get).toArray(Balance[]::new);
    OpenClaims[] own = Arrays.stream(debtors).mapToObj(this::claimsOf).toArray(OpenClaims[]::new);
    Arrays.stream(own).forEach(OpenClaims::net);
    for (int number : slots.keySet()) {
      Slot slot = slots.get(number);
      for (int i = 0; i < debtors.length; i++) {
        if (slot.fades) {
          owing[i].fade();
        }
        owing[i].enter(number, own[i].owedIn(number), own[i].spareIn(number));
      }
      if (writesOff) {
        writeOff(slot, all, seats.shared());
      }
      slot.corrections.forEach((int seat, int amount) -> all.get(seat).add(amount));
    }
    return all;
  }

  private static void writeOff(Slot slot, Int2ObjectMap<Balance> all, SharedDebt shared) {
    slot.sharedGain = shared.among(all.keySet(), seat -> Debt.FREE + all.get(seat).gain());
    if (slot.sharedGain > 0) {
      all.values().forEach(balance -> balance.excuse(slot.sharedGain));
    }
    slot.sharedDebt =
        shared.among(all.keySet(), seat -> shared.holdsPlace(seat) ? 0 : all.get(seat).debt());
    if (slot.sharedDebt > 0) {
      all.forEach((seat, balance) -> balance.add(shared.holdsPlace(seat) ? 0 : -slot.sharedDebt));
    }
  }
}
