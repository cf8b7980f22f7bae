package repmesh.core.credibility;

import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;

/**
 * Says when to judge each confirmed prefix: as a confirmation comes, and again until it has
 * settled. That picks up verdicts that arrive after the confirmations which judge them.
 */
final class PrefixQueue {
  private static final int WORK_PER_MILLI = 1_200;
  private static final int REVIEW_WORK_PER_MILLI = 20;
  private static final int WORK_PER_PREFIX = 30;

  /** Few verdicts come late, so the more prefixes there are, the more seldom each is reviewed. */
  private static final long REVIEW_MILLIS_PER_PREFIX = 50;

  private static final long LEAST_REVIEW_MILLIS = 500;
  private static final long MOST_REVIEW_MILLIS = 10_000;

  /** Judging costs as much as there are claims, so a crowded prefix rests in between. */
  private static final int WORK_PER_MILLI_OF_REST = 1;

  private static final long MOST_REST_MILLIS = 3_000;

  /** Confirmations that have paused for so long are taken to have ended. */
  private static final long PAUSE_MILLIS = 250;

  private static final class Waiting {
    long sinceMillis;
    long lastMillis;
    long restsUntilMillis;

    /** When it was first added by something that is worth prompt work. */
    long hurriedMillis = Long.MAX_VALUE;
  }

  /** By then every verdict has come that a confirmation can judge, unless its page is late. */
  private static final long SETTLED_MILLIS = Outcomes.SLACK_MILLIS + Timing.PROMISE_MILLIS;

  /** A settled prefix is still judged so often, to forget it in the end. */
  private static final long SETTLED_REVIEW_MILLIS = 4 * Minutes.MILLIS;

  private static final class Judged {
    long confirmedMillis;
    long atMillis;
    long reviewedMillis;
    long restsUntilMillis;
  }

  /** The one that has waited longest comes first. */
  private final SaltedMap<Prefix, Waiting> waiting;

  /** The one that was judged longest ago comes first. */
  private final SaltedMap<Prefix, Judged> judged;

  private final WorkBudget budget = new WorkBudget(WORK_PER_MILLI);
  private final WorkBudget reviewBudget = new WorkBudget(REVIEW_WORK_PER_MILLI);

  private final LongSupplier patienceMillis;

  private long unsettledMillis;

  /** No prefix is due before then. */
  private long dueMillis;

  /**
   * @param patienceMillis how long a prefix waits while its confirmations keep coming
   */
  PrefixQueue(Salt salt, LongSupplier patienceMillis) {
    this.patienceMillis = patienceMillis;
    waiting = new SaltedMap<>(salt);
    judged = new SaltedMap<>(salt);
  }

  void add(Prefix prefix, long nowMillis) {
    Waiting wait = waitOf(prefix, nowMillis);
    wait.lastMillis = nowMillis;
    wait.hurriedMillis = Math.min(wait.hurriedMillis, nowMillis);
    dueMillis = Math.min(dueMillis, dueMillisOf(wait));
  }

  /** For what changes no debt now. It waits for as long as any prefix may rest. */
  void addUnhurried(Prefix prefix, long nowMillis) {
    dueMillis = Math.min(dueMillis, dueMillisOf(waitOf(prefix, nowMillis)));
  }

  private Waiting waitOf(Prefix prefix, long nowMillis) {
    Waiting wait = waiting.get(prefix);
    if (wait == null) {
      Judged before = judged.get(prefix);
      wait = new Waiting();
      wait.sinceMillis = nowMillis;
      wait.restsUntilMillis = before == null ? 0 : before.restsUntilMillis;
      waiting.put(prefix, wait);
    }
    return wait;
  }

  /** Without rest or patience. */
  void addAtOnce(Prefix prefix, long nowMillis) {
    add(prefix, nowMillis);
    Waiting wait = Objects.requireNonNull(waiting.get(prefix));
    wait.lastMillis = 0;
    wait.restsUntilMillis = 0;
    dueMillis = 0;
  }

  void remove(Prefix prefix) {
    waiting.remove(prefix);
    judged.remove(prefix);
  }

  /** A page has come late, or the says have changed, which may concern any prefix. */
  void unsettle(long nowMillis) {
    unsettledMillis = nowMillis;
  }

  /** When the prefix that has waited longest was added, or {@link Long#MAX_VALUE}. */
  long waitingSinceMillis() {
    return waiting.isEmpty() ? Long.MAX_VALUE : waiting.firstEntry().getValue().sinceMillis;
  }

  /**
   * Tells whether there is more to do now.
   *
   * @param judge returns the work that it did, or -1 if the prefix can be forgotten
   */
  boolean step(long nowMillis, ToLongFunction<Prefix> judge) {
    long periodMillis =
        Math.clamp(
            REVIEW_MILLIS_PER_PREFIX * judged.size(), LEAST_REVIEW_MILLIS, MOST_REVIEW_MILLIS);
    long work = 0;
    long allowed = reviewBudget.forStep(nowMillis);
    while (work < allowed
        && !judged.isEmpty()
        && nowMillis - judged.firstEntry().getValue().reviewedMillis >= periodMillis) {
      Prefix prefix = judged.firstKey();
      Judged last = Objects.requireNonNull(judged.getAndMoveToLast(prefix));
      last.reviewedMillis = nowMillis;
      boolean isSettled =
          last.atMillis > Math.max(unsettledMillis, last.confirmedMillis + SETTLED_MILLIS)
              && nowMillis - last.atMillis < SETTLED_REVIEW_MILLIS;
      work += isSettled ? 1 : judge(prefix, last.confirmedMillis, nowMillis, judge);
    }
    reviewBudget.spend(work);

    work = 0;
    allowed = budget.forStep(nowMillis);
    if (nowMillis >= dueMillis) {
      dueMillis = Long.MAX_VALUE;
      for (var queue = waiting.entrySet().iterator(); queue.hasNext(); ) {
        Map.Entry<Prefix, Waiting> next = queue.next();
        Prefix prefix = next.getKey();
        if (work >= allowed) {
          dueMillis = 0;
          break;
        } else if (nowMillis < dueMillisOf(next.getValue())) {
          dueMillis = Math.min(dueMillis, dueMillisOf(next.getValue()));
        } else {
          queue.remove();
          work += judge(prefix, nowMillis, nowMillis, judge);
        }
      }
    }
    budget.spend(work);
    return work >= WorkBudget.PER_STEP;
  }

  private long dueMillisOf(Waiting wait) {
    if (wait.hurriedMillis == Long.MAX_VALUE) {
      return wait.sinceMillis + MOST_REST_MILLIS;
    }
    return Math.max(
        wait.restsUntilMillis,
        Math.min(wait.lastMillis + PAUSE_MILLIS, wait.hurriedMillis + patienceMillis.getAsLong()));
  }

  private long judge(
      Prefix prefix, long confirmedMillis, long nowMillis, ToLongFunction<Prefix> judge) {
    long work = judge.applyAsLong(prefix);
    if (work < 0) {
      judged.remove(prefix);
    } else {
      var last = new Judged();
      last.confirmedMillis = confirmedMillis;
      last.atMillis = nowMillis;
      last.reviewedMillis = nowMillis;
      last.restsUntilMillis = nowMillis + Math.min(MOST_REST_MILLIS, work / WORK_PER_MILLI_OF_REST);
      judged.putAndMoveToLast(prefix, last);
    }
    return WORK_PER_PREFIX + work;
  }
}
