package repmesh.core.evidence;

import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;

/** Records that wait for a tally, and since when. A record is in at most one queue, once. */
final class ReviewQueue {
  private static final int BATCH = 32;

  private final VerdictChains chains;
  private final IntArrayFIFOQueue records = new IntArrayFIFOQueue();
  private final LongArrayFIFOQueue times = new LongArrayFIFOQueue();

  /** The first records have moved here, so that they wait for memory together. */
  private final int[] batch = new int[BATCH];

  private int batchSize;
  private int next;

  ReviewQueue(VerdictChains chains) {
    this.chains = chains;
  }

  void add(int record, long nowMillis) {
    records.enqueue(record);
    times.enqueue(nowMillis);
  }

  int remove() {
    times.dequeueLong();
    if (next == batchSize) {
      next = 0;
      batchSize = Math.min(BATCH, records.size());
      for (int i = 0; i < batchSize; i++) {
        batch[i] = records.dequeueInt();
      }
      chains.touchNewest(batch, batchSize);
    }
    return batch[next++];
  }

  boolean isEmpty() {
    return times.isEmpty();
  }

  /** When the first was added, or {@link Long#MAX_VALUE}. */
  long sinceMillis() {
    return isEmpty() ? Long.MAX_VALUE : times.firstLong();
  }
}
