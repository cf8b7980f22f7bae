package repmesh.core.credibility;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.PriorityQueue;
import repmesh.core.evidence.Stance;
import repmesh.core.log.entry.Prefix;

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

  record Confirmation(int seat, Prefix prefix, Stance stance, long stampMillis)
      implements Comparable<Confirmation> {
    @Override
    public int compareTo(Confirmation other) {
      int order = Long.compare(stampMillis, other.stampMillis);
      order = order != 0 ? order : Integer.compare(seat, other.seat);
      order = order != 0 ? order : prefix.compareTo(other.prefix);
      return order != 0 ? order : stance.compareTo(other.stance);
    }
  }

  private record Waiting(Confirmation confirmation, long heardMillis, long dueMillis)
      implements Comparable<Waiting> {
    @Override
    public int compareTo(Waiting other) {
      return confirmation.compareTo(other.confirmation);
    }
  }

  /** Bounded by the room in the {@link ConfirmationTable}. */
  private final List<PriorityQueue<Waiting>> bySeat = new ArrayList<>();

  // Of each seat's next one, or the highest long. Each batch goes through all seats.
  private final LongArrayList nextDueMillis = new LongArrayList();
  private final LongArrayList nextHeardMillis = new LongArrayList();

  private int firstTurn;
  private long size;

  long size() {
    return size;
  }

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
    return nextHeardMillis.longStream().min().orElse(Long.MAX_VALUE);
  }

  /** Takes some that are due, in the order in which to hear them. */
  List<Confirmation> takeBatch(long nowMillis) {
    var turns = new IntArrayList();
    for (int i = 0; i < bySeat.size(); i++) {
      int seat = (firstTurn + i) % bySeat.size();
      if (nextDueMillis.getLong(seat) <= nowMillis) {
        turns.add(seat);
      }
    }
    var batch = new ArrayList<Confirmation>();
    while (batch.size() < Math.min(turns.size(), MOST_PER_BATCH)) {
      int seat = turns.getInt(batch.size());
      batch.add(bySeat.get(seat).remove().confirmation);
      firstTurn = seat + 1;
      noteNext(seat);
      if (nextDueMillis.getLong(seat) <= nowMillis) {
        turns.add(seat);
      }
    }
    size -= batch.size();
    Collections.sort(batch);
    return batch;
  }

  private void enqueue(Waiting waiting) {
    int seat = waiting.confirmation.seat;
    while (bySeat.size() <= seat) {
      bySeat.add(new PriorityQueue<>(1));
      nextDueMillis.add(Long.MAX_VALUE);
      nextHeardMillis.add(Long.MAX_VALUE);
    }
    bySeat.get(seat).add(waiting);
    size++;
    noteNext(seat);
  }

  private void noteNext(int seat) {
    Waiting next = bySeat.get(seat).peek();
    nextDueMillis.set(seat, next == null ? Long.MAX_VALUE : next.dueMillis);
    nextHeardMillis.set(seat, next == null ? Long.MAX_VALUE : next.heardMillis);
  }
}
