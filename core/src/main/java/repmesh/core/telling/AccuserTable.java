package repmesh.core.telling;

import java.util.Arrays;
import java.util.BitSet;
import repmesh.core.bytes.BitWriter;
import repmesh.core.table.Salt;

/**
 * Which members of a cell have accused a fingerprint within some span, in four bytes for each
 * accusation. It may name a member in error, or a little too long. It never leaves one out.
 *
 * <p>A bucket is its size and then its entries. An entry is some bits of the salted fingerprint,
 * the member, and the low byte of the tick at which it expires.
 */
final class AccuserTable {
  /** Each tick sweeps one such part of the buckets, so no entry lasts until its byte recurs. */
  private static final int TICKS_PER_SPAN = 64;

  private static final int TICK_BITS = 8;
  private static final int TICK_MASK = (1 << TICK_BITS) - 1;
  private static final int GROWTH = 8;
  private static final int[] EMPTY = {0};

  private final long spanMillis;
  private final long tickMillis;
  private final int tagShift;
  private final Salt salt;
  private final int[][] buckets;
  private final int[] entriesOf;
  private long tick;

  AccuserTable(int members, long spanMillis, int bucketsPerMember, Salt salt) {
    this.spanMillis = spanMillis;
    this.tickMillis = Math.max(1, Math.ceilDiv(spanMillis, TICKS_PER_SPAN));
    this.tagShift = TICK_BITS + BitWriter.widthOf(members);
    this.salt = salt;
    this.buckets =
        new int[Math.max(TICKS_PER_SPAN, Integer.highestOneBit(members * bucketsPerMember))][];
    this.entriesOf = new int[members];
    Arrays.fill(buckets, EMPTY);
  }

  void add(int member, int fingerprint, long ageMillis, long nowMillis) {
    advanceTo(nowMillis);
    if (ageMillis >= spanMillis) {
      return;
    }
    long hash = salt.mix(fingerprint);
    int key = tagOf(hash) << tagShift | member << TICK_BITS;
    int entry =
        key | ((int) Math.ceilDiv(nowMillis - ageMillis + spanMillis, tickMillis) & TICK_MASK);
    int[] bucket = buckets[indexOf(hash)];
    for (int at = 1; at <= bucket[0]; at++) {
      if ((bucket[at] & ~TICK_MASK) == key) {
        bucket[at] = ticksLeft(bucket[at]) > ticksLeft(entry) ? bucket[at] : entry;
        return;
      }
    }
    if (bucket[0] + 1 == bucket.length && removeExpired(bucket) == 0) {
      bucket = Arrays.copyOf(bucket, bucket.length + GROWTH + bucket.length / GROWTH);
      buckets[indexOf(hash)] = bucket;
    }
    bucket[++bucket[0]] = entry;
    entriesOf[member]++;
  }

  BitSet accusers(int fingerprint, long nowMillis) {
    advanceTo(nowMillis);
    long hash = salt.mix(fingerprint);
    int[] bucket = buckets[indexOf(hash)];
    var accusers = new BitSet(entriesOf.length);
    for (int at = 1; at <= bucket[0]; at++) {
      if (bucket[at] >>> tagShift == tagOf(hash) && ticksLeft(bucket[at]) > 0) {
        accusers.set(memberIn(bucket[at]));
      }
    }
    return accusers;
  }

  /** With those that have expired but still take up room. */
  int entriesOf(int member) {
    return entriesOf[member];
  }

  private void advanceTo(long nowMillis) {
    long target = nowMillis / tickMillis;
    if (target - tick > TICKS_PER_SPAN) {
      Arrays.fill(buckets, EMPTY);
      Arrays.fill(entriesOf, 0);
      tick = target;
    }
    while (tick < target) {
      tick++;
      int part = buckets.length / TICKS_PER_SPAN;
      int first = (int) (tick % TICKS_PER_SPAN) * part;
      for (int index = first; index < first + part; index++) {
        int[] bucket = buckets[index];
        if (removeExpired(bucket) > 0 && bucket.length > 2 * (bucket[0] + GROWTH)) {
          buckets[index] = Arrays.copyOf(bucket, bucket[0] + GROWTH);
        }
      }
    }
  }

  private int removeExpired(int[] bucket) {
    int kept = 0;
    for (int at = 1; at <= bucket[0]; at++) {
      if (ticksLeft(bucket[at]) > 0) {
        bucket[++kept] = bucket[at];
      } else {
        entriesOf[memberIn(bucket[at])]--;
      }
    }
    int removed = bucket[0] - kept;
    bucket[0] = kept;
    return removed;
  }

  private int ticksLeft(int entry) {
    return (byte) (entry - tick);
  }

  private int memberIn(int entry) {
    return (entry & ((1 << tagShift) - 1)) >>> TICK_BITS;
  }

  private int tagOf(long hash) {
    return (int) (hash >>> Integer.SIZE) >>> tagShift;
  }

  private int indexOf(long hash) {
    return (int) hash & (buckets.length - 1);
  }
}
