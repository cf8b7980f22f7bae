package repmesh.mesh.credibility;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.TreeMap;
import repmesh.core.log.Prefix;
import repmesh.mesh.evidence.Stance;

/**
 * Confirmations that wait to go into opinions. Seats take turns, so a flood delays only itself. The
 * first to be heard on a prefix makes the find, so each batch goes by its stamps: then nodes come
 * to nearly the same opinions, whether they heard them live or in a refill.
 */
final class ConfirmationQueue {
  static final int MOST_PER_BATCH = 1 << 13;

  private static final long LEAST_WAIT_MILLIS = 300;
  private static final long MOST_WAIT_MILLIS = 30_000;

  /** Long enough for those with earlier stamps to arrive. */
  private static final long SORTING_MILLIS = 1_000;

  record Confirmation(int seat, Prefix prefix, Stance stance, long stampMillis) {}

  private record Waiting(Confirmation confirmation, long heardMillis, long dueMillis) {}

  private static final Comparator<Confirmation> BY_STAMP =
      Comparator.comparingLong(Confirmation::stampMillis)
          .thenComparingInt(Confirmation::seat)
          .thenComparing(Confirmation::prefix)
          .thenComparing(Confirmation::stance);

  /** Bounded by each seat's room in the {@link ConfirmationTable}, which expires no faster. */
  private final NavigableMap<Integer, PriorityQueue<Waiting>> bySeat = new TreeMap<>();

  private int firstTurn;

  /** One that comes late waits longer: the verdicts that it judges are probably late too. */
  void add(Confirmation confirmation, long nowMillis) {
    long ageMillis = Math.max(0, nowMillis - confirmation.stampMillis);
    long waitMillis =
        Math.clamp(
            Math.max(ageMillis / 2, SORTING_MILLIS - ageMillis),
            LEAST_WAIT_MILLIS,
            MOST_WAIT_MILLIS);
    enqueue(new Waiting(confirmation, nowMillis, nowMillis + waitMillis));
  }

  /** The evidence was whole when this one was heard, so it has no verdicts to wait for. */
  void addDue(Confirmation confirmation, long heardMillis) {
    enqueue(new Waiting(confirmation, heardMillis, heardMillis));
  }

  /** When the oldest of the seats' next ones was heard, or {@link Long#MAX_VALUE}. */
  long waitingSinceMillis() {
    return bySeat.values().stream()
        .mapToLong(queue -> queue.element().heardMillis)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Takes some that are due, in the order in which to hear them. */
  List<Confirmation> takeBatch(long nowMillis) {
    var turns = new ArrayDeque<>(bySeat.tailMap(firstTurn).values());
    turns.addAll(bySeat.headMap(firstTurn).values());
    var batch = new ArrayList<Confirmation>();
    while (!turns.isEmpty() && batch.size() < MOST_PER_BATCH) {
      PriorityQueue<Waiting> queue = turns.remove();
      if (queue.element().dueMillis <= nowMillis) {
        Confirmation next = queue.remove().confirmation;
        batch.add(next);
        firstTurn = next.seat + 1;
        if (queue.isEmpty()) {
          bySeat.remove(next.seat);
        } else {
          turns.add(queue);
        }
      }
    }
    batch.sort(BY_STAMP);
    return batch;
  }

  private void enqueue(Waiting waiting) {
    bySeat
        .computeIfAbsent(
            waiting.confirmation.seat,
            _ -> new PriorityQueue<>(Comparator.comparing(Waiting::confirmation, BY_STAMP)))
        .add(waiting);
  }
}
