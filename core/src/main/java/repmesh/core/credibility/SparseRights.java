package repmesh.core.credibility;

import static repmesh.core.host.Timing.NEVER;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import repmesh.core.evidence.EvidenceStore;
import repmesh.core.evidence.Stance;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.Salt;

/**
 * Counts a debtor's right claims that only single seats have confirmed, for the ledger that caps
 * {@link Opinions}. Each pass reads the whole table anew, so the order of hearing does not matter.
 *
 * <p>A claim is counted for one of its confirmers, and the f confirmers with the most claims within
 * a minute are left out. What remains is no more than honest seats have confirmed.
 */
final class SparseRights {
  private static final int WORK_PER_MILLI = 200;
  private static final int WORK_PER_PREFIX = 20;

  /** Of one debtor in a pass. To count fewer only leaves the cap higher. */
  private static final int MOST_CLAIMS = 1 << 16;

  private static final int DEBTORS_PER_PASS = 64;

  /** The same at every node. To know it lets a liar gain nothing, since any choice is sound. */
  private static final Salt CHOICE = new Salt(0);

  /** A debtor's last verdict before the confirmation that it is counted for. */
  private record Claim(long rank, int confirmer, long stampMillis) {}

  private final ConfirmationTable table;
  private final EvidenceStore evidence;
  private final Outcomes outcomes;
  private final Ledger ledger;
  private final WorkBudget budget = new WorkBudget(WORK_PER_MILLI);

  /** What the ledger has been given, by seat and slot. */
  private final Map<Integer, Int2IntMap> booked = new TreeMap<>();

  /** The debtors of the pass under way. Each claim is a slot and a confirmer. */
  private final NavigableMap<Integer, LongArrayList> counting = new TreeMap<>();

  /** Debtors that the passes of this round have yet to take. */
  private final BitSet waiting = new BitSet();

  private @Nullable Prefix next;
  private BitSet debtors = new BitSet();
  private boolean isOutdated;
  private boolean hasNewDebtor;
  private long newestDebtorMillis;
  private long roundDueMillis;
  private long rounds;
  private long work;

  SparseRights(ConfirmationTable table, EvidenceStore evidence, Outcomes outcomes, Ledger ledger) {
    this.table = table;
    this.evidence = evidence;
    this.outcomes = outcomes;
    this.ledger = ledger;
  }

  void confirmed() {
    isOutdated = true;
  }

  void countFor(BitSet seats) {
    hasNewDebtor |= seats.stream().anyMatch(seat -> !debtors.get(seat));
    debtors = seats;
  }

  long rounds() {
    return rounds;
  }

  boolean isCounting() {
    return !counting.isEmpty() || !waiting.isEmpty();
  }

  /** Tells whether there is more to do now. An urgent pass does not wait for its budget. */
  boolean step(Seats seats, boolean isUrgent, long nowMillis) {
    if (!isCounting() && (hasNewDebtor || (isOutdated && nowMillis >= roundDueMillis))) {
      beginRound(nowMillis);
    }
    long allowed = isUrgent ? WorkBudget.PER_STEP : budget.forStep(nowMillis);
    for (work = 0; work < allowed && isCounting(); ) {
      Prefix prefix = next;
      if (counting.isEmpty()) {
        beginPass();
      } else if (prefix != null) {
        count(prefix, seats);
        next = table.after(prefix);
      } else {
        Map.Entry<Integer, LongArrayList> debtor = counting.pollFirstEntry();
        book(debtor.getKey(), trimmed(debtor.getValue().toLongArray(), seats.liarsAtMost()));
      }
    }
    budget.spend(isUrgent ? 0 : work);
    return work >= WorkBudget.PER_STEP;
  }

  /**
   * A busy table is always outdated, and a liar stays a debtor. So rounds come further apart the
   * longer the newest debtor has been one.
   */
  private void beginRound(long nowMillis) {
    newestDebtorMillis = hasNewDebtor ? nowMillis : newestDebtorMillis;
    roundDueMillis = nowMillis + Math.min(Slots.MILLIS, (nowMillis - newestDebtorMillis) / 4);
    rounds++;
    hasNewDebtor = false;
    isOutdated = false;
    waiting.or(debtors);
  }

  private void beginPass() {
    waiting.stream().limit(DEBTORS_PER_PASS).forEach(it -> counting.put(it, new LongArrayList()));
    counting.keySet().forEach(waiting::clear);
    next = table.first();
  }

  private void count(Prefix prefix, Seats seats) {
    Confirmers confirmers = table.of(prefix);
    work += WORK_PER_PREFIX + confirmers.count();
    if (outcomes.scoredOn(prefix).scores().length > 0
        || confirmers.quorumMillis(Stance.ATTACK, seats) != NEVER
        || confirmers.quorumMillis(Stance.CLEAR, seats) != NEVER) {
      return;
    }
    var bySeat = new TreeMap<Integer, Claim>();
    evidence.forEachVerdict(
        prefix,
        (reporter, stance, _, stampMillis) -> {
          int seat = seats.seatOf(reporter);
          work++;
          if (counting.containsKey(seat)) {
            work += confirmers.count();
            confirmers.forEach((confirmer, outcome, confirmedMillis) -> {
              if (outcome == stance
                  && confirmer != seat
                  && seats.counts(confirmer)
                  && stampMillis <= confirmedMillis
                  && confirmedMillis < stampMillis + Minutes.JUDGED_MILLIS) {
                long rank = CHOICE.mix(prefix.hash(CHOICE), confirmer);
                bySeat.merge(seat, new Claim(rank, confirmer, stampMillis), SparseRights::chosen);
              }
            });
          }
        });
    bySeat.forEach((seat, claim) -> {
      LongArrayList claims = counting.get(seat);
      if (claims != null && claims.size() < MOST_CLAIMS) {
        claims.add((long) Slots.of(claim.stampMillis) << Integer.SIZE | claim.confirmer);
      }
    });
  }

  /** The last verdict, so that one confirmation does not count again as earlier ones expire. */
  private static Claim chosen(Claim one, Claim other) {
    return (one.rank == other.rank ? one.stampMillis > other.stampMillis : one.rank < other.rank)
        ? one
        : other;
  }

  /** By slot: the share of its claims that is left of the minute around it. */
  private Int2IntMap trimmed(long[] claims, int liarsAtMost) {
    Arrays.sort(claims);
    work += 1 + 2L * claims.length;
    var bySlot = new Int2IntOpenHashMap();
    Arrays.stream(claims).forEach(claim -> bySlot.addTo(slotOf(claim), 1));
    var byConfirmer = new Int2IntOpenHashMap();
    int from = 0;
    int to = 0;
    for (int slot : bySlot.keySet().intStream().sorted().toArray()) {
      while (to < claims.length && slotOf(claims[to]) <= slot + Slots.PER_MINUTE / 2) {
        byConfirmer.addTo((int) claims[to++], 1);
      }
      while (slotOf(claims[from]) <= slot - Slots.PER_MINUTE / 2) {
        byConfirmer.addTo((int) claims[from++], -1);
      }
      work += byConfirmer.size();
      long kept =
          byConfirmer
              .values()
              .intStream()
              .sorted()
              .limit(Math.max(0, byConfirmer.size() - liarsAtMost))
              .sum();
      bySlot.put(slot, (int) (bySlot.get(slot) * kept / (to - from)));
    }
    return bySlot;
  }

  private void book(int seat, Int2IntMap bySlot) {
    var changes = new Int2IntOpenHashMap(bySlot);
    Int2IntMap before = booked.put(seat, bySlot);
    if (before != null) {
      before.forEach((int slot, int count) -> changes.addTo(slot, -count));
    }
    changes.values().removeIf((int change) -> change == 0);
    changes.forEach((int slot, int change) -> ledger.add(seat, slot, false, change));
  }

  private static int slotOf(long claim) {
    return (int) (claim >>> Integer.SIZE);
  }
}
