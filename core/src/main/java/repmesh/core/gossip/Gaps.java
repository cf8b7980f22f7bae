package repmesh.core.gossip;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import repmesh.core.host.Every;
import repmesh.core.host.Self;
import repmesh.core.wire.Message.Position;

/**
 * Fills in the logs that have stood still here although more of them is claimed, from those who
 * keep them on disk. A log stays with a holder whose answers are full and prompt, and otherwise
 * goes on to another, less and less often.
 *
 * <p>Only a few requests are open at a time, and the next goes out when the node has worked through
 * an answer. So the node itself sets the pace. That is also how it makes up for being short of CPU:
 * it sheds the logs that it cannot keep up with, and follows each again once it is filled in.
 */
final class Gaps {
  /** A log with a younger page is alive here, and whoever has more of it has that in memory. */
  static final long STILL_MILLIS = 3_000;

  static final int MOST_OPEN_REQUESTS = 8;

  /** So many pages are in any peer's memory, if they are new. */
  private static final int NEAR_PAGES = 32;

  private static final long CLAIMANTS_TURN_MILLIS = 500;
  private static final long PATIENCE_MILLIS = 300;
  private static final long LONGEST_PATIENCE_MILLIS = 2_000;
  private static final int QUICK_TRIES = 3;

  /** A claim that is true will be made again. */
  private static final int MOST_FAILURES = 64;

  /** Bounds the requests that false claims cause, for all logs together. */
  private static final long REST_MILLIS_PER_GAP = 5;

  private static final long LONGEST_REST_MILLIS = 1_000;

  /** About what an answer has room for. */
  private static final int PAGES_PER_REQUEST = 256;

  private static final long USUAL_PAGE_MILLIS = 500;
  private static final long RANK_MILLIS = 15_000;

  private final Self self;
  private final Logs logs;
  private final Pulls pulls;
  private final IntPredicate isRelayed;
  private final Subscriptions subscriptions;
  private final HolderChoice holders;
  private final IntSet shed = new IntOpenHashSet();
  private final Int2ObjectMap<Gap> byLog = new Int2ObjectLinkedOpenHashMap<>();
  private final Int2ObjectMap<Request> open = new Int2ObjectLinkedOpenHashMap<>();
  private final Every review = new Every(50);

  /** The gaps to ask for next, the most pressing last. */
  private final List<Gap> due = new ArrayList<>();

  private long fullAnswerAtMillis = Long.MIN_VALUE / 2;

  /** Stops and starts the relaying of a log to this node. */
  interface Subscriptions {
    void setPaused(int log, boolean isPaused);
  }

  private static final class Gap {
    final int log;
    long claimed;
    int holder = HolderChoice.NOBODY;
    int lastHolder = HolderChoice.NOBODY;
    int failures;
    long dueMillis;

    /** The lower, the more pressing. */
    long rank;

    Gap(int log) {
      this.log = log;
    }
  }

  private record Request(IntList logs, long sentMillis) {}

  /** {@code isRelayed} tells the logs that others follow through this node. */
  Gaps(Self self, Logs logs, Pulls pulls, IntPredicate isRelayed, Subscriptions subscriptions) {
    this.self = self;
    this.logs = logs;
    this.pulls = pulls;
    this.isRelayed = isRelayed;
    this.subscriptions = subscriptions;
    this.holders = new HolderChoice(self);
  }

  /** The peer is asked too if the pages may be in its memory, or if the holders have failed. */
  void want(int peer, int log, long number) {
    if (number <= logs.reached(log)
        || !logs.isFollowed(log)
        || pulls.shuns(peer, log)
        || isShed(log)) {
      return;
    }
    Gap gap = byLog.get(log);
    if (gap == null) {
      gap = new Gap(log);
      gap.dueMillis = self.uptimeMillis() + (isNear(log, number) ? CLAIMANTS_TURN_MILLIS : 0);
      byLog.put(log, gap);
    }
    gap.claimed = Math.max(gap.claimed, number);
    if (isNear(log, gap.claimed) || !isStill(log) || gap.failures >= QUICK_TRIES) {
      pulls.want(peer, log, number);
    }
  }

  /** Stops following the log, until a holder has no more of it than this node. */
  void shed(int log) {
    if (shed.add(log)) {
      var gap = new Gap(log);
      gap.claimed = Long.MAX_VALUE;
      byLog.put(log, gap);
      subscriptions.setPaused(log, true);
      self.count("logs_shed");
    }
  }

  boolean isShed(int log) {
    return !shed.isEmpty() && shed.contains(log);
  }

  /** Whether it is more than the liars' sources could cause. */
  boolean areManyShed() {
    return 3 * shed.size() > self.roster().seatCount();
  }

  /** The log is live here. A claim of more was false, or will be made again. */
  void close(int log) {
    if (!byLog.isEmpty() && byLog.remove(log) != null && shed.remove(log)) {
      subscriptions.setPaused(log, false);
    }
  }

  /** The pages of an answer have been offered, and so many bytes of them were new. */
  void answered(int peer, int served, long takenBytes) {
    boolean isFull = takenBytes >= PullServer.MAX_ANSWER_BYTES / 2;
    fullAnswerAtMillis = isFull ? self.uptimeMillis() : fullAnswerAtMillis;
    Request request = open.remove(peer);
    if (request == null) {
      return;
    }
    int cutShort = Math.clamp(served, 1, request.logs().size()) - 1;
    for (int i = 0; i < request.logs().size(); i++) {
      Gap gap = byLog.get(request.logs().getInt(i));
      boolean hasMore = isFull && i >= cutShort;
      if (gap != null && isShed(gap.log) && !(hasMore && isStill(gap.log))) {
        close(gap.log);
      } else if (gap != null && hasMore) {
        gap.failures = 0;
        gap.dueMillis = 0;
        due.addFirst(gap);
      } else if (gap != null) {
        fail(gap);
      }
    }
    if (self.uptimeMillis() - request.sentMillis() > patienceMillis()) {
      passOver(peer);
    }
  }

  /** This node was held up for so long, which is not the fault of those whom it has asked. */
  void excuse(long millis) {
    if (millis > 0) {
      open.replaceAll((_, request) ->
          new Request(
              request.logs(), Math.min(self.uptimeMillis(), request.sentMillis() + millis)));
    }
  }

  /** Sends what there is room for. Only for when no news waits. */
  void flush() {
    if (byLog.isEmpty() && open.isEmpty()) {
      return;
    }
    // Never none, or a mesh that stays short of CPU would never get its evidence back.
    int most = self.spareTime().hasAny(self.uptimeMillis()) ? MOST_OPEN_REQUESTS : 1;
    if (review.isDue(self.uptimeMillis())) {
      expireRequests();
      if (open.size() < most) {
        listDue();
      }
    }
    while (open.size() < most && !due.isEmpty()) {
      Gap gap = due.removeLast();
      if (isDue(gap) && hasAFreeHolder(gap)) {
        ask(gap);
      }
    }
  }

  /** While full answers come in, the others most likely wait here to be read. */
  private void expireRequests() {
    long now = self.uptimeMillis();
    long patience =
        now - fullAnswerAtMillis < patienceMillis() ? LONGEST_PATIENCE_MILLIS : patienceMillis();
    for (int peer : open.keySet().toIntArray()) {
      if (now - open.get(peer).sentMillis() > patience) {
        for (int log : open.remove(peer).logs()) {
          Gap gap = byLog.get(log);
          if (gap != null) {
            fail(gap);
          }
        }
        passOver(peer);
      }
    }
  }

  /**
   * Logs that others wait for come first, and then those that are furthest behind: a log that is
   * caught up early is followed live from then on, at several times the cost for each page.
   */
  private void listDue() {
    byLog.values().stream().filter(this::isOver).toList().forEach(gap -> close(gap.log));
    due.clear();
    long horizon = logs.horizonMillis();
    for (Gap gap : byLog.values()) {
      if (isDue(gap)) {
        boolean isAwaited = gap.log == self.number() || isRelayed.test(gap.log);
        long lead = Math.max(0, logs.stampMillis(gap.log) - horizon) / RANK_MILLIS;
        gap.rank = (long) (gap.failures / QUICK_TRIES) << 32 | (isAwaited ? 0 : 1 + lead);
        due.add(gap);
      }
    }
    due.sort(Comparator.comparingLong(gap -> -gap.rank));
  }

  private boolean isOver(Gap gap) {
    return logs.reached(gap.log) >= gap.claimed
        || gap.failures >= (isShed(gap.log) ? QUICK_TRIES : MOST_FAILURES)
        || !logs.isFollowed(gap.log);
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean isDue(Gap gap) {
    return self.uptimeMillis() >= gap.dueMillis
        && logs.reached(gap.log) < gap.claimed
        && isStill(gap.log)
        && byLog.get(gap.log) == gap;
  }

  private boolean hasAFreeHolder(Gap gap) {
    if (gap.holder == HolderChoice.NOBODY) {
      gap.holder =
          gap.lastHolder == HolderChoice.NOBODY && gap.failures == 0
              ? holders.first(gap.log)
              : holders.after(gap.lastHolder, gap.log, gap.failures);
    }
    if (gap.holder == HolderChoice.NOBODY
        || pulls.shuns(gap.holder, gap.log)
        || (!open.containsKey(gap.holder) && pulls.isOverdue(gap.holder, patienceMillis()))) {
      fail(gap);
      return false;
    }
    return !open.containsKey(gap.holder) && !pulls.awaits(gap.holder);
  }

  /** Asks for that log, and for others that go to the same holder while the answer has room. */
  private void ask(Gap first) {
    int holder = first.holder;
    var asked = new IntArrayList();
    var positions = new ArrayList<Position>();
    long pages = 0;
    int next = due.size();
    for (Gap gap = first; gap != null && pages < PAGES_PER_REQUEST; ) {
      asked.add(gap.log);
      positions.add(new Position(gap.log, logs.reached(gap.log) + 1));
      pages += (self.nowMillis() - logs.stampMillis(gap.log)) / USUAL_PAGE_MILLIS;
      gap.dueMillis = Long.MAX_VALUE;
      next = pages < PAGES_PER_REQUEST ? lastDueAt(holder, next) : -1;
      gap = next < 0 ? null : due.get(next);
    }
    open.put(holder, new Request(asked, self.uptimeMillis()));
    pulls.ask(holder, positions);
    self.count("gap_requests");
  }

  /** The place in {@link #due} of the last such gap before {@code end}, or -1. */
  private int lastDueAt(int holder, int end) {
    int at = end - 1;
    while (at >= 0 && !(due.get(at).holder == holder && isDue(due.get(at)))) {
      at--;
    }
    return at;
  }

  private void fail(Gap gap) {
    long longest = Math.max(LONGEST_REST_MILLIS, REST_MILLIS_PER_GAP * byLog.size());
    int slowTries = ++gap.failures - QUICK_TRIES;
    gap.dueMillis =
        self.uptimeMillis()
            + (slowTries < 0 ? 0 : Math.min(longest, 25L << Math.min(slowTries, 16)));
    moveOn(gap);
  }

  /** A holder that is slow with one log would be slow with each of them in turn. */
  private void passOver(int peer) {
    byLog.values().stream().filter(gap -> gap.holder == peer).forEach(Gaps::moveOn);
  }

  private static void moveOn(Gap gap) {
    gap.lastHolder = gap.holder;
    gap.holder = HolderChoice.NOBODY;
  }

  private long patienceMillis() {
    return self.queueing().stretch(PATIENCE_MILLIS);
  }

  private boolean isNear(int log, long number) {
    return number - logs.reached(log) <= NEAR_PAGES;
  }

  private boolean isStill(int log) {
    return self.nowMillis() - logs.stampMillis(log) > STILL_MILLIS;
  }
}
