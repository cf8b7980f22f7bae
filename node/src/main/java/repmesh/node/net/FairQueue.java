package repmesh.node.net;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Comparator;
import java.util.PriorityQueue;

/**
 * Says whose frame is next: the waiting peer that has had the least of the core's time (start-time
 * fair queueing). A flooder gets all the time that nobody else wants, and no more than they do.
 */
final class FairQueue {
  private record Place(int peer, long spentNanos) {}

  private final PriorityQueue<Place> line =
      new PriorityQueue<>(Comparator.comparingLong(Place::spentNanos));
  private final IntSet waiting = new IntOpenHashSet();
  private final Int2LongOpenHashMap spentNanos = new Int2LongOpenHashMap();

  /** What the last peer served had spent. Being idle earns no credit beyond it. */
  private long levelNanos;

  void add(int peer) {
    if (waiting.add(peer)) {
      line.add(new Place(peer, Math.max(levelNanos, spentNanos.get(peer))));
    }
  }

  boolean isEmpty() {
    return line.isEmpty();
  }

  /** Takes the next peer out of the line. Follow with {@link #charge}. */
  int next() {
    Place first = line.remove();
    waiting.remove(first.peer());
    levelNanos = first.spentNanos();
    return first.peer();
  }

  void charge(int peer, long nanos) {
    spentNanos.put(peer, levelNanos + nanos);
  }
}
