package repmesh.core.credibility;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.BitSet;
import repmesh.core.evidence.EvidenceStore;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;

/**
 * Learns from confirmations too sparse to make a quorum on any one prefix. A confirmation brings
 * its prefix's {@link SparseClaims} up to date, and those the {@link Opinion} of each seat that
 * they concern. Neither keeps anything that depends on the order of hearing.
 */
final class Opinions {
  private static final int WORK_PER_MILLI = 400;
  private static final int WORK_PER_SEAT = 4;

  /** A seat waits so long for the rest of a batch of confirmations, which may make it good. */
  private static final long MOST_WAIT_MILLIS = 1_000;

  /** In a large mesh a quorum takes seconds to form, and then leaves single seats nothing. */
  private static final long PATIENCE_MILLIS_PER_LIAR = 4;

  /** The ledger of the errors that quorums have found. */
  interface Creditor {
    /** Takes right claims that single seats have confirmed, or with a negative count gives back. */
    void add(int seat, int slot, int count);

    /** Whether the seat may have a debt that no error of an open slot accounts for. */
    boolean hasOldDebt(int seat);
  }

  private final ConfirmationTable table;
  private final Creditor creditor;
  private final EvidenceStore evidence;
  private final Outcomes outcomes;
  private final PrefixQueue queue;

  /** They are kept for 25 minutes, and charged to the table's room for scores. */
  private final SaltedMap<Prefix, SparseClaims> byPrefix;

  private final UnscoredRights unscoredRights;

  private final Int2ObjectMap<Opinion> bySeat = new Int2ObjectOpenHashMap<>();

  /** Since when each seat's opinion has been out of date, the longest first. */
  private final Int2LongLinkedOpenHashMap outdated = new Int2LongLinkedOpenHashMap();

  /** The right claims that quorums found, and their errors leave over. */
  private final SlotCounts byQuorums = new SlotCounts();

  /** The seats whose debts or credits more right claims can change. */
  private final BitSet suspects = new BitSet();

  private final IntSortedSet ran = new IntAVLTreeSet();
  private final TrimmedCount trimmed = new TrimmedCount();
  private final WorkBudget budget = new WorkBudget(WORK_PER_MILLI);

  private Seats seats;
  private int closedMinute;
  private long keptFromMillis;
  private long nowMillis;
  private long unscoredVersion;
  private boolean hasChanged;

  Opinions(
      ConfirmationTable table,
      EvidenceStore evidence,
      Outcomes outcomes,
      Creditor creditor,
      Seats seats,
      Salt salt,
      long nowMillis) {
    this.table = table;
    this.evidence = evidence;
    this.outcomes = outcomes;
    this.creditor = creditor;
    this.seats = seats;
    this.nowMillis = nowMillis;
    queue = new PrefixQueue(salt, () -> PATIENCE_MILLIS_PER_LIAR * this.seats.liarsAtMost());
    byPrefix = new SaltedMap<>(salt);
    unscoredRights = new UnscoredRights(salt);
    closedMinute = lastClosedMinute();
  }

  /** Beside the room for scores. */
  long takenBytes() {
    return unscoredRights.takenBytes();
  }

  /** Only when a rough say has changed. */
  void weigh(Seats next) {
    seats = next;
    outdateAll();
  }

  void unsettle(long millis) {
    queue.unsettle(millis);
  }

  void confirmed(Prefix prefix, long heardMillis) {
    queue.add(prefix, heardMillis);
  }

  /** The same, of one seat. Without a say its word matters only once it has one again. */
  void confirmed(Prefix prefix, int seat, long heardMillis) {
    if (seat < seats.rows() && seats.roughSay(seat) == 0) {
      queue.addUnhurried(prefix, heardMillis);
    } else {
      queue.add(prefix, heardMillis);
    }
  }

  /** Nobody pays for its place in the queue any more, unless it has claims. */
  void expired(Prefix prefix) {
    unscoredRights.forget(prefix);
    if (!byPrefix.containsKey(prefix)) {
      queue.remove(prefix);
    }
  }

  /** A quorum has judged more of the prefix. */
  void rescored(Prefix prefix) {
    if (byPrefix.containsKey(prefix) || outcomes.on(prefix).verdicts.isAnyWrongSince(0)) {
      queue.addAtOnce(prefix, nowMillis);
    }
  }

  /** Takes a quorum's {@link Score} of a seat, whose right claims make good any errors. */
  void scored(long score, int sign) {
    int slot = Score.slot(score);
    int rights = sign * (Score.isWrong(score) ? -Debt.RIGHTS_PER_ERROR : 1);
    int count = byQuorums.add(slot, Score.seat(score), rights);
    // The fleet has as many as its best seat.
    if (count > byQuorums.get(slot, SparseClaims.FLEET)) {
      var _ = byQuorums.add(slot, SparseClaims.FLEET, 1);
    }
    if (suspects.get(Score.seat(score))
        || (rights < 0 && of(Score.seat(score)).hasQuorumErrors())) {
      outdated.putIfAbsent(Score.seat(score), nowMillis);
    }
  }

  /** The debt that was certified as of that minute, once the refill is scored. */
  void takeOver(int seat, int minute, int debt) {
    of(seat).takeOver(minute, debt);
    var _ = update(seat);
  }

  /** When the oldest confirmation that may still wait was heard, or {@link Long#MAX_VALUE}. */
  long waitingSinceMillis() {
    return Math.min(
        queue.waitingSinceMillis(),
        outdated.isEmpty() ? Long.MAX_VALUE : outdated.get(outdated.firstIntKey()));
  }

  void meshRanIn(int minute) {
    ran.add(minute);
    outdateAll();
  }

  /** Tells whether there is more to do now. */
  boolean step(long millis) {
    nowMillis = millis;
    if (lastClosedMinute() > closedMinute) {
      closedMinute = lastClosedMinute();
      outdateAll();
    }
    long sinceMillis = Math.min(nowMillis, queue.waitingSinceMillis());
    boolean hasMore = queue.step(nowMillis, prefix -> judge(prefix, sinceMillis));
    if (unscoredVersion != table.unscored().version()) {
      unscoredVersion = table.unscored().version();
      suspects.stream().forEach(seat -> outdated.putIfAbsent(seat, nowMillis));
    }
    long allowed = budget.forStep(nowMillis);
    long work = 0;
    while (work < allowed
        && !outdated.isEmpty()
        && (!hasMore || nowMillis - outdated.get(outdated.firstIntKey()) >= MOST_WAIT_MILLIS)) {
      work += WORK_PER_SEAT + update(outdated.firstIntKey());
    }
    budget.spend(work);
    return hasMore || work >= WorkBudget.PER_STEP;
  }

  /** Whether {@link #debt} may have changed since the last call. */
  boolean takeChange() {
    boolean result = hasChanged;
    hasChanged = false;
    return result;
  }

  /** Of a seat, or of {@link SparseClaims#FLEET}, which only raises an alert. */
  int debt(int seat) {
    Opinion opinion = bySeat.get(seat);
    return opinion == null ? 0 : opinion.debt();
  }

  /** How many right claims it has set against quorums' errors, from that slot on. */
  int creditsSince(int seat, int firstSlot) {
    return bySeat.containsKey(seat)
        ? of(seat).credits().int2IntEntrySet().stream()
            .mapToInt(it -> it.getIntKey() >= firstSlot ? it.getIntValue() : 0)
            .sum()
        : 0;
  }

  private long update(int seat) {
    outdated.remove(seat);
    int before = debt(seat);
    Int2IntMap credited = of(seat).credits();
    long work =
        of(seat).update(closedMinute, byQuorums, ran, seats, trimmed, creditor.hasOldDebt(seat));
    if (!of(seat).credits().equals(credited)) {
      credited.forEach((int slot, int count) -> creditor.add(seat, slot, -count));
      of(seat).credits().forEach((int slot, int count) -> creditor.add(seat, slot, count));
    }
    suspects.set(seat, of(seat).isSuspect());
    hasChanged |= debt(seat) != before;
    return work;
  }

  private long judge(Prefix prefix, long sinceMillis) {
    Confirmers current = table.of(prefix);
    SparseClaims before = byPrefix.get(prefix);
    if (before != null && current.count() == 0 && before.isAnyConfirmedSince(keptFromMillis)) {
      return 0;
    }
    var next =
        new SparseClaims(
            prefix, before, current, evidence, outcomes.on(prefix), seats, keptFromMillis);
    long work = next.work();
    boolean isNew = before == null || !next.isLike(before);
    if (isNew && !next.takesRoomOf(before, table.roomForScores())) {
      work +=
          unscoredRights.add(
              prefix, next, before, seats, nowMillis, seat -> outdateIfSuspect(seat, sinceMillis));
    } else if (isNew) {
      unscoredRights.forget(prefix);
      if (before != null) {
        byPrefix.remove(prefix);
        outdate(before, sinceMillis);
        before.replace();
      }
      for (int place = 0; place < next.size(); place++) {
        of(next.seatAt(place)).add(next, place);
      }
      for (int place = 0; place < next.errorCount(); place++) {
        of(next.seatOfError(place)).addError(next, place);
      }
      outdate(next, sinceMillis);
      if (!next.isEmpty()) {
        byPrefix.put(prefix, next);
      }
    }
    return current.count() == 0 && !byPrefix.containsKey(prefix) ? -1 : work;
  }

  private void outdate(SparseClaims claims, long sinceMillis) {
    for (int place = 0; place < claims.size(); place++) {
      int seat = claims.seatAt(place);
      if (claims.mayBe(place, true, seats)
          || (suspects.get(seat) && claims.mayBe(place, false, seats))) {
        outdated.putIfAbsent(seat, sinceMillis);
      }
    }
    for (int place = 0; place < claims.errorCount(); place++) {
      outdated.putIfAbsent(claims.seatOfError(place), sinceMillis);
    }
  }

  private void outdateIfSuspect(int seat, long sinceMillis) {
    if (suspects.get(seat)) {
      outdated.putIfAbsent(seat, sinceMillis);
    }
  }

  /** Claims are dropped only behind the opinions, since the horizon jumps after an outage. */
  private void outdateAll() {
    int firstMinute = closedMinute - Minutes.JUDGED;
    for (Int2ObjectMap.Entry<Opinion> each : bySeat.int2ObjectEntrySet()) {
      firstMinute = Math.min(firstMinute, each.getValue().firstMinute());
      outdated.putIfAbsent(each.getIntKey(), nowMillis);
    }
    keptFromMillis = firstMinute * Minutes.MILLIS;
    unscoredRights.dropBefore(firstMinute);
    ran.headSet(firstMinute).clear();
    byQuorums.dropBefore(firstMinute * Slots.PER_MINUTE);
  }

  /** The right claims of the minute after it, which can make its errors good, are closed too. */
  private int lastClosedMinute() {
    return Minutes.of(evidence.horizonMillis()) - 2;
  }

  private Opinion of(int seat) {
    Opinion opinion = bySeat.get(seat);
    if (opinion == null) {
      opinion = new Opinion(seat, closedMinute, table.unscored(), unscoredRights);
      bySeat.put(seat, opinion);
    }
    return opinion;
  }
}
