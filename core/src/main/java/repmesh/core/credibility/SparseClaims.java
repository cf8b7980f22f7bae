package repmesh.core.credibility;

import static repmesh.core.host.Timing.NEVER;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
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
 * Counts a debtor's claims that only single seats have confirmed, for the ledger that caps {@link
 * Opinions}. Each pass reads the whole table anew, so the order of hearing does not matter.
 *
 * <p>A right claim is counted for one of its confirmers, and the f confirmers with the most claims
 * around its time are left out. What remains is no more than honest seats have confirmed. The same
 * goes for the {@link AllegedErrors}.
 */
final class SparseClaims {
  private static final int WORK_PER_MILLI = 200;
  private static final int WORK_PER_PREFIX = 20;

  /** Of one debtor in a pass. To count fewer only leaves the cap higher. */
  private static final int MOST_CLAIMS = 1 << 16;

  private static final int DEBTORS_PER_PASS = 64;

  /** Among fewer claims than this for each liar, the f confirmers that are left out have most. */
  private static final int CLAIMS_PER_LIAR = 40;

  /** The same at every node. To know it lets a liar gain nothing, since any choice is sound. */
  private static final Salt CHOICE = new Salt(0);

  /** A debtor's last verdict before the confirmation that it is counted for. */
  private record Claim(long rank, int confirmer, long stampMillis) {}

  /**
   * What a pass has found of a debtor.
   *
   * @param rights each is a slot and a confirmer
   * @param confirmed how many of those each seat has confirmed, whoever they are counted for
   */
  private record Count(LongArrayList rights, Int2IntOpenHashMap confirmed, AllegedErrors errors) {
    Count() {
      this(new LongArrayList(), new Int2IntOpenHashMap(), new AllegedErrors());
    }

    /** One who confirms much is seldom chosen, or liars could take every claim out with them. */
    long rank(Prefix prefix, int confirmer) {
      return (CHOICE.mix(prefix.hash(CHOICE), confirmer) >>> Integer.SIZE)
          * (1 + confirmed.get(confirmer));
    }
  }

  private final ConfirmationTable table;
  private final EvidenceStore evidence;
  private final Outcomes outcomes;
  private final Allegations allegations;
  private final Ledger ledger;
  private final WorkBudget budget = new WorkBudget(WORK_PER_MILLI);

  // What the ledger has been given, and what it has been told to leave out, by seat and slot.
  private final Map<Integer, Int2IntMap> bookedRights = new TreeMap<>();
  private final Map<Integer, Int2IntMap> errorsLeftOut = new TreeMap<>();

  /** The debtors of the pass under way. */
  private final NavigableMap<Integer, Count> counting = new TreeMap<>();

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

  SparseClaims(
      ConfirmationTable table,
      EvidenceStore evidence,
      Outcomes outcomes,
      Allegations allegations,
      Ledger ledger) {
    this.allegations = allegations;
    this.table = table;
    this.evidence = evidence;
    this.outcomes = outcomes;
    this.ledger = ledger;
  }

  void confirmed() {
    isOutdated = true;
  }

  /** And for those whose errors are left out, since other seats may yet allege them too. */
  void countFor(BitSet seats) {
    errorsLeftOut.keySet().forEach(seats::set);
    hasNewDebtor |= seats.stream().anyMatch(seat -> !debtors.get(seat));
    debtors = seats;
  }

  /**
   * The cap holds that seat's charge down, so errors that are left out must not wait their turn.
   */
  void capBinds(int seat) {
    roundDueMillis = errorsLeftOut.containsKey(seat) ? 0 : roundDueMillis;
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
        Map.Entry<Integer, Count> debtor = counting.pollFirstEntry();
        book(debtor.getKey(), debtor.getValue(), seats.liarsAtMost());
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
    waiting.stream().limit(DEBTORS_PER_PASS).forEach(it -> counting.put(it, new Count()));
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
    allegations.forEachErrorOn(prefix, score -> countError(score, confirmers, seats));
    var bySeat = new TreeMap<Integer, Claim>();
    evidence.forEachVerdict(
        prefix,
        (reporter, stance, _, stampMillis) -> {
          int seat = seats.seatOf(reporter);
          work++;
          Count count = counting.get(seat);
          if (count != null) {
            work += confirmers.count();
            confirmers.forEach((confirmer, outcome, confirmedMillis) -> {
              if (outcome == stance
                  && confirmer != seat
                  && seats.counts(confirmer)
                  && stampMillis <= confirmedMillis
                  && confirmedMillis < stampMillis + Minutes.JUDGED_MILLIS) {
                long rank = count.rank(prefix, confirmer);
                bySeat.merge(seat, new Claim(rank, confirmer, stampMillis), SparseClaims::chosen);
              }
            });
          }
        });
    bySeat.forEach((seat, claim) -> {
      Count count = counting.get(seat);
      if (count != null && count.rights.size() < MOST_CLAIMS) {
        count.rights.add((long) Slots.of(claim.stampMillis) << Integer.SIZE | claim.confirmer);
        confirmers.forEach((confirmer, _, _) -> count.confirmed.addTo(confirmer, 1));
      }
    });
  }

  private void countError(long score, Confirmers confirmers, Seats seats) {
    Count count = counting.get(Score.seat(score));
    if (count == null) {
      return;
    }
    work += confirmers.count();
    var alleging = new IntArrayList();
    confirmers.forEach((confirmer, outcome, confirmedMillis) -> {
      if (!Score.takes(score, outcome)
          && seats.counts(confirmer)
          && Score.slot(score) <= Slots.of(confirmedMillis + Outcomes.SLACK_MILLIS)) {
        alleging.add(confirmer);
      }
    });
    count.errors.add(Score.slot(score), alleging.toIntArray());
  }

  /** The last verdict, so that one confirmation does not count again as earlier ones expire. */
  private static Claim chosen(Claim one, Claim other) {
    return (one.rank == other.rank ? one.stampMillis > other.stampMillis : one.rank < other.rank)
        ? one
        : other;
  }

  /** By slot: the share of its claims that is left of those around it, of a minute or more. */
  private Int2IntMap trimmed(long[] claims, int liarsAtMost) {
    Arrays.sort(claims);
    work += 1 + 2L * claims.length;
    var bySlot = new Int2IntOpenHashMap();
    Arrays.stream(claims).forEach(claim -> bySlot.addTo(slotOf(claim), 1));
    var byConfirmer = new Int2IntOpenHashMap();
    long wanted = (long) CLAIMS_PER_LIAR * liarsAtMost * bySlot.size() / Math.max(1, claims.length);
    long half = Math.max(Slots.PER_MINUTE, wanted) / 2;
    int from = 0;
    int to = 0;
    for (int slot : bySlot.keySet().intStream().sorted().toArray()) {
      while (to < claims.length && slotOf(claims[to]) <= slot + half) {
        byConfirmer.addTo((int) claims[to++], 1);
      }
      while (slotOf(claims[from]) <= slot - half) {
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

  private void book(int seat, Count count, int liarsAtMost) {
    work += count.errors.pairs();
    replace(bookedRights, seat, trimmed(count.rights.toLongArray(), liarsAtMost))
        .forEach((int slot, int change) -> ledger.add(seat, slot, false, change));
    replace(errorsLeftOut, seat, count.errors.leftOut(liarsAtMost))
        .forEach((int slot, int change) -> ledger.add(seat, slot, true, -change));
  }

  /** Returns what has changed. */
  private static Int2IntMap replace(Map<Integer, Int2IntMap> bySeat, int seat, Int2IntMap bySlot) {
    var changes = new Int2IntOpenHashMap(bySlot);
    Int2IntMap before = bySlot.isEmpty() ? bySeat.remove(seat) : bySeat.put(seat, bySlot);
    if (before != null) {
      before.forEach((int slot, int count) -> changes.addTo(slot, -count));
    }
    changes.values().removeIf((int change) -> change == 0);
    return changes;
  }

  private static int slotOf(long claim) {
    return (int) (claim >>> Integer.SIZE);
  }
}
