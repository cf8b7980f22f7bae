package repmesh.core.evidence;

import static repmesh.core.host.Timing.NEVER;

import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.BitSet;
import repmesh.core.host.Timing;

/**
 * Decides when a record is tallied. A tally leaves it a <b>slack</b>: how much support must be
 * added before it can have news. Each verdict takes from that the most that it could add. A watched
 * record also has a timer, and a <b>margin</b> by which weights may fall before then.
 *
 * <p>The life that came nearest to a quorum may be over, so that new verdicts cannot add to it. It
 * then has a <b>late slack</b> of its own, from which only late verdicts and weights take.
 *
 * <p>A record is <b>heavy</b> if its confidences would make a quorum at full weight. Only those few
 * are looked at for one when weights rise.
 *
 * <p>Repeats use up slack and add nothing. So a record is tallied at once only so often. Beyond
 * that it shares one budget with all such records, and waits for at most a second.
 */
final class Alerts {
  static final long MOST_DEFERRED_MILLIS = 1_000;

  // In a record. The margin is the upper half of the flags.
  private static final int FLAGS = PrefixTable.TAG;
  private static final int SLACK = SortedVerdicts.END;

  /** The low bits of the time of the timer, if it is {@link #TIMED}. */
  private static final int TIMER = SLACK + 1;

  /**
   * A token bucket: the low bits of the period until which its prompt tallies are spent. The upper
   * half is the late slack, or 0 if there is none.
   */
  private static final int SPENT_UNTIL = TIMER + 1;

  private static final int ALERT_AFTER = SPENT_UNTIL + 1;

  private static final int QUEUED = 1 << PrefixTable.TAG_BITS;
  private static final int WATCHED = QUEUED << 1;
  private static final int TIMED = QUEUED << 2;
  private static final int HEAVY = QUEUED << 3;
  private static final long OFF = Long.MAX_VALUE;

  /** Slack is in units of so much of a tally, to fit an int. */
  private static final int UNIT = 256;

  /** A hundredth of a vote, so that a margin or a late slack fits a char. */
  private static final int COARSE_UNIT = Weights.FULL;

  /** A verdict that is older when it is filed is late. */
  private static final long LATE_MILLIS = Timing.PROMISE_MILLIS / 2;

  private static final long PROMPT_TALLY_EVERY_MILLIS = 8_192;
  private static final int PROMPT_TALLY_BURST = 12;

  /** Work is counted in verdicts read. This is about a tenth of a core. */
  private static final long DEFERRED_WORK_PER_MILLI = 10_000;

  private static final long DEFERRED_BURST_MILLIS = 250;
  private static final int WORK_PER_REVIEW = 80;
  private static final int WORK_PER_HEAVY = 4;
  private static final int RECORD_BITS = 30;

  private final PrefixTable table;
  private final BlockPool records;
  private final SortedVerdicts verdicts;
  private final Tally tally;
  private final ReviewQueue prompt;
  private final ReviewQueue deferred;

  /** The low bits of a time, and a record. They are compared by their difference, so may wrap. */
  private final LongHeapPriorityQueue timers =
      new LongHeapPriorityQueue((one, other) -> Long.signum(one - other));

  /** It may also name records that have been freed. */
  private final BitSet heavy = new BitSet();

  // The walk over those, and the next: how far tallies may have risen, and since when.
  private long rise;
  private long nextRise;
  private long riseMillis = Long.MAX_VALUE;
  private long nextRiseMillis = Long.MAX_VALUE;
  private int nextHeavy;

  private Weights weights;
  private long nowMillis = NEVER;
  private long lateBeforeMillis = NEVER;
  private long deferredBudget;
  private long work;
  private int watches;

  Alerts(PrefixTable table, SortedVerdicts verdicts, Tally tally, Weights weights) {
    this.table = table;
    this.records = table.records();
    this.verdicts = verdicts;
    this.tally = tally;
    this.weights = weights;
    prompt = new ReviewQueue();
    deferred = new ReviewQueue();
  }

  Weights weights() {
    return weights;
  }

  /** Every record must then be {@link #reweighed}. */
  void weigh(Weights next) {
    weights = next;
  }

  /** Only grows. It includes the tallies that others ask for. */
  long work() {
    return tally.verdictsRead() + work;
  }

  int watches() {
    return watches;
  }

  /** When the longest wait for a tally began, or {@link Long#MAX_VALUE}. */
  long waitingSinceMillis() {
    return Math.min(
        Math.min(riseMillis, nextRiseMillis),
        Math.min(prompt.sinceMillis(), deferred.sinceMillis()));
  }

  /** Whether no tally or watch needs the record. */
  boolean isIdle(int record) {
    return !has(record, QUEUED | WATCHED);
  }

  boolean asksForAny(int record) {
    return records.getLong(record, ALERT_AFTER) == NEVER;
  }

  /** The record is new, or its verdicts have all expired. They have at most that confidence. */
  void open(int record, long confidence) {
    long slack = weights.leastBar() - confidence * Weights.FULL;
    records.putLong(record, ALERT_AFTER, NEVER);
    records.putInt(record, SLACK, units(slack));
    setUpperHalf(record, SPENT_UNTIL, 0);
  }

  /** The record is at that place. This is the hottest path, and mostly finds nothing to do. */
  void filed(int record, int[] slab, int at, int support, long stampMillis) {
    if (stampMillis < lateBeforeMillis) {
      takeLateSlack(record, support);
    }
    int left = Math.max(0, slab[at + SLACK] - (support + UNIT - 1) / UNIT);
    slab[at + SLACK] = left;
    long most = (long) slab[at + SortedVerdicts.CONFIDENCE] * Weights.FULL;
    boolean isNewlyHeavy = (slab[at + FLAGS] & HEAVY) == 0 && most >= weights.findBar();
    if ((left == 0 || isNewlyHeavy) && (becomesHeavy(record) || mayBeNews(record))) {
      slab[at + SLACK] = 0;
      request(record);
    }
  }

  /** No tally has risen by more than so much. The heavy records are seen to. */
  void raised(long by) {
    if (by > 0) {
      nextRise = Math.min(Weights.ANY_TALLY, nextRise + by);
      nextRiseMillis = Math.min(nextRiseMillis, nowMillis);
    }
  }

  void alertAfter(int record, long quorumMillis) {
    records.putLong(record, ALERT_AFTER, Math.max(quorumMillis, NEVER));
    records.putInt(record, SLACK, 0);
    request(record);
  }

  /** No tally has risen or fallen by more than so much. Reviews the record if that may matter. */
  void reweighed(int record, long risen, long fall, EvidenceStore.Listener listener) {
    boolean isDue =
        (risen == Weights.ANY_TALLY || (risen > 0 && !has(record, HEAVY)))
            && takeSlack(record, risen)
            && mayBeNews(record);
    if (fall > 0 && has(record, TIMED)) {
      long margin = upperHalf(record, FLAGS) - Math.ceilDiv(fall, COARSE_UNIT);
      setUpperHalf(record, FLAGS, margin);
      if (margin < 0) {
        set(record, TIMED, false);
        isDue = true;
      }
    }
    if (isDue) {
      review(record, listener);
    }
  }

  void advanceTo(long nextMillis) {
    long gained =
        Math.clamp(nextMillis - nowMillis, 0, DEFERRED_BURST_MILLIS) * DEFERRED_WORK_PER_MILLI;
    deferredBudget =
        Math.min(deferredBudget + gained, DEFERRED_BURST_MILLIS * DEFERRED_WORK_PER_MILLI);
    nowMillis = nextMillis;
    lateBeforeMillis = Math.max(lateBeforeMillis, nowMillis - LATE_MILLIS);
  }

  /** Tallies until {@link #work} has come so far, and tells whether more is due now. */
  boolean step(long untilWork, EvidenceStore.Listener listener) {
    while (isTimerDue() && work() < untilWork) {
      fire(timers.dequeueLong());
    }
    // A quarter is kept for what is deferred, so that neither queue can starve the other.
    long reserved = (untilWork - work()) / 4;
    while (!prompt.isEmpty() && work() < untilWork - reserved) {
      reviewNext(prompt, listener);
    }
    for (long until = Math.max(untilWork, work() + reserved); isDeferredDue() && work() < until; ) {
      long before = work();
      reviewNext(deferred, listener);
      deferredBudget = Math.max(0, deferredBudget - (work() - before));
    }
    walkHeavy(Math.max(untilWork, work() + reserved), listener);
    return isTimerDue() || !prompt.isEmpty() || isDeferredDue() || rise > 0 || nextRise > 0;
  }

  private void walkHeavy(long untilWork, EvidenceStore.Listener listener) {
    if (rise == 0) {
      rise = nextRise;
      riseMillis = nextRiseMillis;
      nextRise = 0;
      nextRiseMillis = Long.MAX_VALUE;
    }
    while (rise > 0 && work() < untilWork) {
      work += WORK_PER_HEAVY;
      int record = heavy.nextSetBit(nextHeavy);
      nextHeavy = record + 1;
      if (record < 0) {
        rise = 0;
        riseMillis = Long.MAX_VALUE;
      } else if (!records.exists(record) || !has(record, HEAVY)) {
        heavy.clear(record);
      } else if (takeSlack(record, rise) && mayBeNews(record)) {
        review(record, listener);
      }
    }
  }

  private boolean becomesHeavy(int record) {
    if (has(record, HEAVY) || mostOf(record) < weights.findBar()) {
      return false;
    }
    set(record, HEAVY, true);
    heavy.set(record);
    return true;
  }

  /** No life of its verdicts comes to more, under any weights. */
  private long mostOf(int record) {
    return (long) verdicts.confidence(record) * Weights.FULL;
  }

  private boolean isDeferredDue() {
    return !deferred.isEmpty()
        && (deferredBudget > 0 || nowMillis - deferred.sinceMillis() >= MOST_DEFERRED_MILLIS);
  }

  private boolean isTimerDue() {
    return !timers.isEmpty() && timers.firstLong() - ((nowMillis + 1) << RECORD_BITS) < 0;
  }

  private void fire(long timer) {
    work += WORK_PER_HEAVY;
    int record = (int) timer & ((1 << RECORD_BITS) - 1);
    if (records.exists(record)
        && has(record, TIMED)
        && records.getInt(record, TIMER) == (int) (timer >>> RECORD_BITS)) {
      set(record, TIMED, false);
      request(record);
    }
  }

  private boolean mayBeNews(int record) {
    return mostOf(record) >= weights.leastBar()
        && verdicts.count(record) > weights.mostWithoutNews();
  }

  /** Tells whether it is all gone. */
  private boolean takeSlack(int record, long risen) {
    takeLateSlack(record, risen);
    int left = Math.max(0, records.getInt(record, SLACK) - units(risen));
    records.putInt(record, SLACK, left);
    return left == 0;
  }

  /** When it is all gone, so is the slack. */
  private void takeLateSlack(int record, long amount) {
    if (upperHalf(record, SPENT_UNTIL) > 0) {
      long left = upperHalf(record, SPENT_UNTIL) - Math.ceilDiv(amount, COARSE_UNIT);
      setUpperHalf(record, SPENT_UNTIL, left);
      if (left <= 0) {
        records.putInt(record, SLACK, 0);
      }
    }
  }

  private void request(int record) {
    if (has(record, QUEUED)) {
      return;
    }
    set(record, QUEUED, true);
    int period = (int) (nowMillis / PROMPT_TALLY_EVERY_MILLIS);
    int bucket = records.getInt(record, SPENT_UNTIL);
    int ahead = (char) (bucket - period);
    int spent = (char) bucket != 0 && ahead <= PROMPT_TALLY_BURST ? ahead : 0;
    if (spent < PROMPT_TALLY_BURST) {
      records.putInt(record, SPENT_UNTIL, bucket + (char) (period + spent + 1) - (char) bucket);
      prompt.add(record, nowMillis);
    } else {
      deferred.add(record, nowMillis);
    }
  }

  private void reviewNext(ReviewQueue queue, EvidenceStore.Listener listener) {
    int record = queue.remove();
    set(record, QUEUED, false);
    review(record, listener);
  }

  /** The listener may call back, so it is told last. */
  private void review(int record, EvidenceStore.Listener listener) {
    work += WORK_PER_REVIEW;
    Stance stance = table.stance(record);
    boolean wasWatched = has(record, WATCHED);
    long slack = Long.MAX_VALUE;
    long most = mostOf(record);
    long slackLeft = has(record, HEAVY) ? (long) records.getInt(record, SLACK) * UNIT : 0;
    // Its slack is set anew here, so no pass over the other records need have seen it.
    set(record, HEAVY, false);
    boolean isHeavy = becomesHeavy(record);
    if (stance == Stance.ATTACK && !has(record, TIMED)) {
      set(record, WATCHED, false);
      slack = weights.watchBar() - most;
      if (slack <= 0 && verdicts.count(record) >= Weights.WATCH_SITES) {
        Tally.Live live = tally.live(record, nowMillis, weights, 2 * weights.watchBar());
        most = live.verdicts() == verdicts.count(record) ? live.sum() : most;
        slack = reviewWatch(record, live);
      }
    }
    long afterMillis = records.getLong(record, ALERT_AFTER);
    long quorumMillis = NEVER;
    long bar = weights.findBar();
    if (!isHeavy || afterMillis == OFF || most < bar / 2) {
      slack = isHeavy && afterMillis != OFF ? Math.min(slack, bar - most) : slack;
      setUpperHalf(record, SPENT_UNTIL, 0);
    } else if (slackLeft > 0) {
      // Only its watch was due.
      slack = Math.min(slack, slackLeft);
    } else {
      setUpperHalf(record, SPENT_UNTIL, 0);
      Tally.Quorum quorum = tally.quorum(record, afterMillis + 1, weights, bar);
      quorumMillis = quorum.millis();
      if (quorumMillis == NEVER) {
        slack = Math.min(slack, slackBelow(bar, quorum.peak(), record));
      } else {
        records.putLong(record, ALERT_AFTER, OFF);
      }
    }
    records.putInt(record, SLACK, units(slack));
    if (wasWatched != has(record, WATCHED)) {
      watches += wasWatched ? -1 : 1;
      listener.watched(table.prefix(record), !wasWatched);
    }
    if (quorumMillis != NEVER) {
      listener.quorum(table.prefix(record), stance, quorumMillis);
    }
  }

  /** After a tally that found no quorum. It sets the late slack, and returns the other. */
  private long slackBelow(long bar, long peak, int record) {
    long recentPeak = tally.mostWith(lateBeforeMillis, weights);
    if (recentPeak < peak) {
      setUpperHalf(record, SPENT_UNTIL, Math.max(1, (bar - peak) / COARSE_UNIT));
    }
    return bar - Math.min(peak, recentPeak);
  }

  /** Returns how much must be added for a watch to begin. */
  private long reviewWatch(int record, Tally.Live live) {
    long bar = weights.watchBar();
    if (live.sum() < bar || live.sites() < Weights.WATCH_SITES) {
      return bar - live.sum();
    }
    long margin = (live.sum() - bar) / 4;
    long dueMillis =
        Math.min(live.sitesUntilMillis(), tally.lastsUntilMillis(bar + margin, nowMillis));
    set(record, WATCHED | TIMED, true);
    setUpperHalf(record, FLAGS, margin / COARSE_UNIT);
    // A time to come that is still in the record is still in the queue.
    if (records.getInt(record, TIMER) != (int) dueMillis || (int) dueMillis == 0) {
      records.putInt(record, TIMER, (int) dueMillis);
      timers.enqueue(dueMillis << RECORD_BITS | record);
    }
    return Long.MAX_VALUE;
  }

  private int upperHalf(int record, int at) {
    return records.getInt(record, at) >>> Character.SIZE;
  }

  private void setUpperHalf(int record, int at, long value) {
    int units = Math.clamp(value, 0, Character.MAX_VALUE);
    records.putInt(record, at, units << Character.SIZE | (char) records.getInt(record, at));
  }

  private boolean has(int record, int anyOf) {
    return (records.getInt(record, FLAGS) & anyOf) != 0;
  }

  private void set(int record, int flags, boolean isOn) {
    int before = records.getInt(record, FLAGS);
    records.putInt(record, FLAGS, isOn ? before | flags : before & ~flags);
  }

  /** Rounds up: if some amounts reach another, so do their units. */
  private static int units(long tally) {
    return (int) ((Math.clamp(tally, 0, (long) Integer.MAX_VALUE * UNIT) + UNIT - 1) / UNIT);
  }
}
