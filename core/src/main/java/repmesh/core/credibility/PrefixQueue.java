package repmesh.core.credibility;

import java.util.Iterator;
import java.util.function.ToLongFunction;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;

/**
 * Says when to judge each confirmed prefix: as a confirmation comes, and again and again for as
 * long as it is kept. That picks up verdicts that arrive after the confirmations which judge them.
 */
final class PrefixQueue {
  private static final int WORK_PER_MILLI = 1_200;
  private static final int REVIEW_WORK_PER_MILLI = 40;
  private static final int WORK_PER_PREFIX = 30;

  /** Few verdicts come late, so the more prefixes there are, the more seldom each is reviewed. */
  private static final long REVIEW_MILLIS_PER_PREFIX = 50;

  private static final long LEAST_REVIEW_MILLIS = 500;
  private static final long MOST_REVIEW_MILLIS = 10_000;

  /** Judging costs as much as there are claims, so a crowded prefix rests in between. */
  private static final int WORK_PER_MILLI_OF_REST = 4;

  private static final long MOST_REST_MILLIS = 1_000;

  private record Judged(long atMillis, long restsUntilMillis) {}

  /** Since when each prefix has waited, the longest first. */
  private final SaltedMap<Prefix, Long> waiting;

  /** The one that was judged longest ago comes first. */
  private final SaltedMap<Prefix, Judged> judged;

  private final WorkBudget budget = new WorkBudget(WORK_PER_MILLI);
  private final WorkBudget reviewBudget = new WorkBudget(REVIEW_WORK_PER_MILLI);

  PrefixQueue(Salt salt) {
    waiting = new SaltedMap<>(salt);
    judged = new SaltedMap<>(salt);
  }

  void add(Prefix prefix, long nowMillis) {
    if (!waiting.containsKey(prefix)) {
      waiting.put(prefix, nowMillis);
    }
  }

  /** When the prefix that has waited longest was added, or {@link Long#MAX_VALUE}. */
  long waitingSinceMillis() {
    return waiting.isEmpty() ? Long.MAX_VALUE : waiting.firstEntry().getValue();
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
        && nowMillis - judged.firstEntry().getValue().atMillis >= periodMillis) {
      work += judge(judged.firstKey(), nowMillis, judge);
    }
    reviewBudget.spend(work);

    work = 0;
    allowed = budget.forStep(nowMillis);
    for (Iterator<Prefix> queue = waiting.keySet().iterator();
        work < allowed && queue.hasNext(); ) {
      Prefix prefix = queue.next();
      Judged before = judged.get(prefix);
      if (before == null || nowMillis >= before.restsUntilMillis) {
        queue.remove();
        work += judge(prefix, nowMillis, judge);
      }
    }
    budget.spend(work);
    return work >= WorkBudget.PER_STEP;
  }

  private long judge(Prefix prefix, long nowMillis, ToLongFunction<Prefix> judge) {
    long work = judge.applyAsLong(prefix);
    if (work < 0) {
      judged.remove(prefix);
    } else {
      long restMillis = Math.min(MOST_REST_MILLIS, work / WORK_PER_MILLI_OF_REST);
      judged.putAndMoveToLast(prefix, new Judged(nowMillis, nowMillis + restMillis));
    }
    return WORK_PER_PREFIX + work;
  }
}
