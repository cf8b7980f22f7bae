package repmesh.core.outcome;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import repmesh.core.credibility.LateScores;
import repmesh.core.host.Machine;
import repmesh.core.log.Head;
import repmesh.core.log.Page;
import repmesh.core.membership.Membership;
import repmesh.core.replication.read.StoredLogs;

/**
 * Scores a find only if its page is in its author's log, where a signature is not enough: a liar
 * can sign right verdicts once it knows the outcomes, and the thief of a former key wrong ones.
 *
 * <p>A right verdict under a new outcome is credited while it waits, so that a slow proof costs an
 * honest seat nothing. The first failure in a log takes that credit away.
 */
final class LineProofs {
  private static final int MOST_AT_ONCE = 64;
  private static final int MOST_WAITING = 1 << 16;
  private static final int MOST_AFTER_A_FAILURE = 1_024;
  private static final long FIRST_BACKOFF_MILLIS = 4_000;
  private static final long MOST_BACKOFF_MILLIS = 3_600_000;

  private record Waiting(Find find, Head page, boolean isCredited) {}

  private static final class Queue {
    final int log;
    final List<Waiting> waiting = new ArrayList<>();

    /** Those, and the one that is being proved. */
    final Set<Find> finds =
        new TreeSet<>(Comparator.comparing(Find::outcome).thenComparingLong(Find::code));

    /** 0 until a proof has failed. */
    long backoffMillis;

    long dueMillis;

    Queue(int log) {
      this.log = log;
    }
  }

  private final StoredLogs logs;
  private final LateScores scores;
  private final Membership membership;
  private final Machine machine;
  private final RivalChecks rivals;
  private final Map<Integer, Queue> byLog = new TreeMap<>();

  /** The logs that have finds waiting, and none being proved. */
  private final Deque<Queue> turns = new ArrayDeque<>();

  private int running;

  LineProofs(StoredLogs logs, LateScores scores, Membership membership, Machine machine) {
    this.logs = logs;
    this.scores = scores;
    this.membership = membership;
    this.machine = machine;
    rivals = new RivalChecks(logs, machine);
  }

  /** The page is genuine, and says what the finds do. */
  void score(List<Find> finds, Page page) {
    boolean isOnLine = !finds.isEmpty() && logs.holdsOnLine(page);
    finds.forEach(find -> score(find, page, isOnLine));
    if (!isOnLine
        && finds.stream().anyMatch(Find::isWrong)
        && !membership.directory().get(page.reporter()).retired()) {
      rivals.add(page);
    }
  }

  private void score(Find find, Page page, boolean isOnLine) {
    if ((find.isWrong() && !membership.directory().get(page.reporter()).retired()) || isOnLine) {
      add(find);
      return;
    }
    Queue queue = byLog.computeIfAbsent(page.reporter(), Queue::new);
    if ((queue.backoffMillis == 0 || queue.finds.size() < MOST_AFTER_A_FAILURE)
        && queue.finds.add(find)) {
      // A former key gets no credit, or to take that back could undo its seat's real verdict.
      boolean isCredited =
          queue.backoffMillis == 0
              && !scores.counts(find.outcome())
              && !membership.directory().get(page.reporter()).retired();
      queue.waiting.add(new Waiting(find, page.head(), isCredited));
      if (isCredited) {
        add(find);
      }
      if (queue.finds.size() == 1) {
        turns.add(queue);
      }
    }
  }

  boolean isFull() {
    return turns.stream().filter(it -> it.backoffMillis == 0).mapToInt(it -> it.finds.size()).sum()
        > MOST_WAITING;
  }

  /** By lot within a log, so that true pages cannot keep false ones from their turn. */
  void tick() {
    rivals.tick();
    for (int left = turns.size(); left > 0 && running < MOST_AT_ONCE; left--) {
      Queue queue = turns.remove();
      if (machine.clock().uptimeMillis() < queue.dueMillis) {
        turns.add(queue);
      } else {
        Waiting next = queue.waiting.remove(machine.random().nextInt(queue.waiting.size()));
        running++;
        logs.proveOnLine(queue.log, next.page, isProved -> answered(queue, next, isProved));
      }
    }
  }

  private void answered(Queue queue, Waiting asked, boolean isProved) {
    running--;
    queue.waiting.add(asked);
    if (isProved) {
      Predicate<Waiting> isOnThePage = it -> it.page.equals(asked.page);
      for (Waiting proved : queue.waiting.stream().filter(isOnThePage).toList()) {
        queue.finds.remove(proved.find);
        add(proved.find);
      }
      queue.waiting.removeIf(isOnThePage);
    } else {
      failed(queue);
    }
    if (!queue.waiting.isEmpty()) {
      turns.add(queue);
    }
  }

  private void failed(Queue queue) {
    queue.backoffMillis =
        Math.clamp(2 * queue.backoffMillis, FIRST_BACKOFF_MILLIS, MOST_BACKOFF_MILLIS);
    queue.dueMillis = machine.clock().uptimeMillis() + queue.backoffMillis;
    queue.waiting.stream()
        .filter(Waiting::isCredited)
        .forEach(it -> scores.remove(it.find.outcome(), it.find.verdict()));
    queue.waiting.replaceAll(it -> new Waiting(it.find, it.page, false));
    while (queue.waiting.size() > MOST_AFTER_A_FAILURE) {
      queue.finds.remove(queue.waiting.removeLast().find);
    }
  }

  private void add(Find find) {
    scores.add(find.outcome(), find.verdict(), membership.inForce());
  }
}
