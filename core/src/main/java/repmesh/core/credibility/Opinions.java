package repmesh.core.credibility;

import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.Objects;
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
  private static final int WORK_PER_MILLI = 2_400;
  private static final int WORK_PER_SEAT = 4;

  /** A seat waits so long for the rest of a batch of confirmations, which may make it good. */
  private static final long MOST_WAIT_MILLIS = 1_000;

  private final ConfirmationTable table;
  private final EvidenceStore evidence;
  private final Outcomes outcomes;
  private final PrefixQueue queue;

  /** No more than the table has had in 25 minutes, with no more claims than they had verdicts. */
  private final SaltedMap<Prefix, SparseClaims> byPrefix;

  private final Int2ObjectMap<Opinion> bySeat = new Int2ObjectOpenHashMap<>();

  /** Since when each seat's opinion has been out of date, the longest first. */
  private final Int2LongLinkedOpenHashMap outdated = new Int2LongLinkedOpenHashMap();

  private final IntSortedSet ran = new IntAVLTreeSet();
  private final TrimmedCount trimmed = new TrimmedCount();
  private final WorkBudget budget = new WorkBudget(WORK_PER_MILLI);

  private Seats seats;
  private int closedMinute;
  private long keptFromMillis;
  private long nowMillis;
  private boolean hasChanged;

  Opinions(
      ConfirmationTable table,
      EvidenceStore evidence,
      Outcomes outcomes,
      Seats seats,
      Salt salt,
      long nowMillis) {
    this.table = table;
    this.evidence = evidence;
    this.outcomes = outcomes;
    this.seats = seats;
    this.nowMillis = nowMillis;
    queue = new PrefixQueue(salt);
    byPrefix = new SaltedMap<>(salt);
    closedMinute = lastClosedMinute();
  }

  void weigh(Seats next) {
    if (!next.hasTheSaysOf(seats)) {
      outdateAll();
    }
    seats = next;
  }

  void confirmed(Prefix prefix, long heardMillis) {
    queue.add(prefix, heardMillis);
  }

  /** A quorum has judged more of the prefix. */
  void rescored(Prefix prefix) {
    if (byPrefix.containsKey(prefix)) {
      queue.add(prefix, nowMillis);
    }
  }

  /** Takes a quorum's {@link Score} of a seat, whose right claims make good any errors. */
  void scored(long score, int sign) {
    Opinion opinion = of(Score.seat(score));
    int rights = sign * (Score.isWrong(score) ? -Debt.RIGHTS_PER_ERROR : 1);
    of(SparseClaims.FLEET)
        .raiseByQuorum(Score.slot(score), opinion.addByQuorum(Score.slot(score), rights));
    if (opinion.isSuspect()) {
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

  private long update(int seat) {
    outdated.remove(seat);
    int before = debt(seat);
    long work = of(seat).update(closedMinute, ran, seats, trimmed);
    hasChanged |= debt(seat) != before;
    return work;
  }

  private long judge(Prefix prefix, long sinceMillis) {
    Confirmers current = table.of(prefix);
    SparseClaims claims = Objects.requireNonNullElseGet(byPrefix.get(prefix), SparseClaims::new);
    long work =
        claims.update(
            prefix,
            current,
            evidence,
            outcomes.scoredOn(prefix),
            seats,
            keptFromMillis,
            (seat, isNew, mayBeWrong) -> {
              if (isNew) {
                of(seat).add(claims);
              }
              if (mayBeWrong || of(seat).isSuspect()) {
                outdated.putIfAbsent(seat, sinceMillis);
              }
            });
    if (claims.isEmpty()) {
      byPrefix.remove(prefix);
    } else {
      byPrefix.put(prefix, claims);
    }
    return claims.isEmpty() && current.count() == 0 ? -1 : work;
  }

  /** Claims are dropped only behind the opinions, since the horizon jumps after an outage. */
  private void outdateAll() {
    int firstMinute = closedMinute - Minutes.JUDGED;
    for (Int2ObjectMap.Entry<Opinion> each : bySeat.int2ObjectEntrySet()) {
      firstMinute = Math.min(firstMinute, each.getValue().firstMinute());
      outdated.putIfAbsent(each.getIntKey(), nowMillis);
    }
    keptFromMillis = firstMinute * Minutes.MILLIS;
    ran.headSet(firstMinute).clear();
  }

  /** The right claims of the minute after it, which can make its errors good, are closed too. */
  private int lastClosedMinute() {
    return Minutes.of(evidence.horizonMillis()) - 2;
  }

  private Opinion of(int seat) {
    Opinion opinion = bySeat.get(seat);
    if (opinion == null) {
      opinion = new Opinion(seat, closedMinute);
      bySeat.put(seat, opinion);
    }
    return opinion;
  }
}
