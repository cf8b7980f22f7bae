package repmesh.core.host;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import repmesh.core.roster.Reporter;

/**
 * Bounds the work that one peer can cause, and all together, counted in bytes. Each peer has a
 * token bucket. One that has used half of it gets no large answers, and one that has used it all is
 * not heard.
 *
 * <p>The buckets refill from one budget, by max-min fairness: a modest peer gets back all that it
 * has used, and the greedy ones share the rest.
 *
 * <p>The guests of a seat share a bucket, so that a liar gains little by having many. But each is
 * sure of its own part of it.
 */
final class PeerRateLimiter {
  private static final long TOTAL_BYTES_PER_MILLI = 16_000;
  private static final long MOST_BYTES_PER_MILLI = 8_000;

  /** What an author needs of its witness in the largest mesh, however many others are greedy. */
  private static final long LEAST_BYTES_PER_MILLI = 64;

  private static final long TOTAL_BURST_BYTES = 256 << 20;
  private static final long MOST_BURST_BYTES = 32 << 20;
  private static final long LEAST_BURST_BYTES = 4 << 20;
  private static final long REFILL_MILLIS = 50;
  private static final long PENALTY_MILLIS = 4_000;

  /** What a seat gets however greedy all others, and all their guests, are. */
  static long sureBytesPerMilli(int seats) {
    return Math.max(LEAST_BYTES_PER_MILLI, TOTAL_BYTES_PER_MILLI / (2L * seats));
  }

  private static final class Bucket {
    long usedBytes;

    /** What was used when a large answer was last allowed. The burst may have shrunk since. */
    long allowedAtBytes;

    /** Returns whether nothing is used any more. */
    boolean giveBack(long bytes) {
      usedBytes = Math.max(0, usedBytes - bytes);
      allowedAtBytes = Math.min(allowedAtBytes, usedBytes);
      return usedBytes == 0;
    }
  }

  private final Clock clock;

  /** By seat, or by the first number of a seat's guests. */
  private final Int2ObjectMap<Bucket> buckets = new Int2ObjectOpenHashMap<>();

  /** What each guest has used by itself, counted as if all of its sponsor's guests did the same. */
  private final Int2ObjectMap<Bucket> guests = new Int2ObjectOpenHashMap<>();

  private final Int2LongMap penalizedUntilMillis = new Int2LongOpenHashMap();
  private long burstBytes = MOST_BURST_BYTES;
  private long refilledMillis;

  PeerRateLimiter(Clock clock) {
    this.clock = clock;
  }

  void charge(int peer, long bytes) {
    refill();
    bucketOf(peer).usedBytes += bytes;
    if (Reporter.isGuest(peer)) {
      ownBucketOf(peer).usedBytes += bytes * Reporter.GUESTS_PER_SEAT;
    }
  }

  void refund(int peer, long bytes) {
    bucketOf(peer).giveBack(bytes);
    if (Reporter.isGuest(peer)) {
      ownBucketOf(peer).giveBack(bytes * Reporter.GUESTS_PER_SEAT);
    }
  }

  boolean mayBeHeard(int peer) {
    refill();
    Bucket bucket = bucketOf(peer);
    return !isPenalized(peer)
        && (bucket.usedBytes < Math.max(burstBytes, bucket.allowedAtBytes + burstBytes / 2)
            || isModestGuest(peer, burstBytes));
  }

  boolean mayBeServed(int peer) {
    refill();
    if (isPenalized(peer)) {
      return false;
    }
    Bucket bucket = bucketOf(peer);
    if (bucket.usedBytes >= burstBytes / 2) {
      return isModestGuest(peer, burstBytes / 2);
    }
    bucket.allowedAtBytes = bucket.usedBytes;
    return true;
  }

  void penalize(int peer) {
    penalizedUntilMillis.put(peer, clock.uptimeMillis() + PENALTY_MILLIS);
  }

  private boolean isPenalized(int peer) {
    return refilledMillis < penalizedUntilMillis.get(peer);
  }

  private boolean isModestGuest(int peer, long limitBytes) {
    return Reporter.isGuest(peer) && ownBucketOf(peer).usedBytes < limitBytes;
  }

  private void refill() {
    long millis = clock.uptimeMillis() - refilledMillis;
    if (millis < REFILL_MILLIS) {
      return;
    }
    refilledMillis += millis;
    long share =
        Math.clamp(
            fairShare(TOTAL_BYTES_PER_MILLI * millis),
            LEAST_BYTES_PER_MILLI * millis,
            MOST_BYTES_PER_MILLI * millis);
    buckets.values().removeIf(bucket -> bucket.giveBack(share));
    guests.values().removeIf(bucket -> bucket.giveBack(share));
    burstBytes =
        Math.clamp(
            TOTAL_BURST_BYTES / Math.max(1, buckets.size()), LEAST_BURST_BYTES, MOST_BURST_BYTES);
  }

  /** The most that any one peer may get back, if all together get no more than the budget. */
  private long fairShare(long budgetBytes) {
    if (buckets.values().stream().mapToLong(bucket -> bucket.usedBytes).sum() <= budgetBytes) {
      return budgetBytes;
    }
    long[] used =
        buckets.values().stream().mapToLong(bucket -> bucket.usedBytes).sorted().toArray();
    long left = budgetBytes;
    for (int i = 0; i < used.length; i++) {
      long share = left / (used.length - i);
      if (used[i] > share) {
        return share;
      }
      left -= used[i];
    }
    return budgetBytes;
  }

  private Bucket bucketOf(int peer) {
    int payer =
        Reporter.isGuest(peer)
            ? peer - (peer - Reporter.FIRST_GUEST) % Reporter.GUESTS_PER_SEAT
            : peer;
    return buckets.computeIfAbsent(payer, _ -> new Bucket());
  }

  private Bucket ownBucketOf(int guest) {
    return guests.computeIfAbsent(guest, _ -> new Bucket());
  }
}
