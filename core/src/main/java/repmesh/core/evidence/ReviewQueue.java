package repmesh.core.evidence;

import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;

/** Records that wait for a tally, and since when. A record is in at most one queue, once. */
final class ReviewQueue {
  private final IntArrayFIFOQueue records = new IntArrayFIFOQueue();
  private final LongArrayFIFOQueue times = new LongArrayFIFOQueue();

  void add(int record, long nowMillis) {
    records.enqueue(record);
    times.enqueue(nowMillis);
  }

  int remove() {
    times.dequeueLong();
    return records.dequeueInt();
  }

  boolean isEmpty() {
    return times.isEmpty();
  }

  /** When the first was added, or {@link Long#MAX_VALUE}. */
  long sinceMillis() {
    return isEmpty() ? Long.MAX_VALUE : times.firstLong();
  }
}
