package repmesh.core.decision;

import it.unimi.dsi.fastutil.objects.ObjectRBTreeSet;
import org.jspecify.annotations.Nullable;

/** Items in the order in which they are due. Each is in the queue at most once. */
final class TimerQueue<T extends TimerQueue.Timer> {
  /** The time of something that is not going to happen. */
  static final long NOT_DUE = Long.MAX_VALUE;

  /** An item's place in the queue. */
  static class Timer {
    private long dueMillis = NOT_DUE;
    private long turn;
  }

  private final ObjectRBTreeSet<T> items = new ObjectRBTreeSet<>(TimerQueue::compare);
  private long turns;

  /** {@link #NOT_DUE} takes the item out. */
  void schedule(T item, long dueMillis) {
    Timer timer = item;
    if (timer.dueMillis != dueMillis) {
      if (timer.dueMillis != NOT_DUE) {
        items.remove(item);
      }
      timer.dueMillis = dueMillis;
      timer.turn = turns++;
      if (dueMillis != NOT_DUE) {
        items.add(item);
      }
    }
  }

  /** Makes the item due by then at the latest. */
  void hasten(T item, long dueMillis) {
    Timer timer = item;
    schedule(item, Math.min(timer.dueMillis, dueMillis));
  }

  long firstDueMillis() {
    Timer first = items.isEmpty() ? null : items.first();
    return first == null ? NOT_DUE : first.dueMillis;
  }

  /** The item that has been due for longest. It stays so until it is scheduled again. */
  @Nullable T due(long nowMillis) {
    return firstDueMillis() <= nowMillis ? items.first() : null;
  }

  private static int compare(Timer one, Timer other) {
    int byTime = Long.compare(one.dueMillis, other.dueMillis);
    return byTime != 0 ? byTime : Long.compare(one.turn, other.turn);
  }
}
