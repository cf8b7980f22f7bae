package repmesh.core.telling;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import repmesh.core.log.Prefix;
import repmesh.core.table.Salt;

/**
 * This reporter's live accusations that it has not told. Of those on one prefix it keeps the ones
 * that can ever be the highest alive: each later than another is less confident.
 *
 * <p>They lie in buckets by {@link Fingerprint}, three longs each: the two halves of the address,
 * and then stamp, family, length and confidence. A bucket ends at its first empty place.
 */
final class HeldBack {
  static final int BUCKETS = 4_096;

  /** Whoever can steer a sensor can fill one bucket, since fingerprints are public. */
  private static final int FULL_BUCKET = 256;

  private static final int WIDTH = 3;
  private static final int GROWTH = 4;
  private static final int CONFIDENCE_BITS = 7;
  private static final int SHAPE_BITS = 9;
  private static final int V6 = 1 << 8;
  private static final long[] EMPTY = {};

  record Accusation(Prefix prefix, int confidence, long stampMillis) {}

  private final long tellableMillis;
  private final Salt salt;
  private final long[][] buckets = new long[BUCKETS][];

  HeldBack(long tellableMillis, Salt salt) {
    this.tellableMillis = tellableMillis;
    this.salt = salt;
    Arrays.fill(buckets, EMPTY);
  }

  boolean hasRoomFor(Prefix prefix) {
    long[] bucket = buckets[indexOf(prefix)];
    return !isUsed(bucket, (FULL_BUCKET - 1) * WIDTH);
  }

  /** Accusations may come in any order. */
  void add(Accusation added) {
    Prefix prefix = added.prefix();
    long rest =
        (added.stampMillis() << SHAPE_BITS | shapeOf(prefix)) << CONFIDENCE_BITS
            | added.confidence();
    int index = indexOf(prefix);
    long[] bucket = buckets[index];
    int at = 0;
    while (isUsed(bucket, at)) {
      boolean same = names(bucket, at, prefix);
      if (same && covers(bucket[at + 2], rest)) {
        return;
      } else if ((same && covers(rest, bucket[at + 2]))
          || hasExpired(bucket[at + 2], added.stampMillis())) {
        removeAt(bucket, at);
      } else {
        at += WIDTH;
      }
    }
    if (at == bucket.length) {
      bucket = Arrays.copyOf(bucket, at + GROWTH * WIDTH);
      buckets[index] = bucket;
    }
    bucket[at] = prefix.high();
    bucket[at + 1] = prefix.low();
    bucket[at + 2] = rest;
  }

  List<Accusation> of(Prefix prefix) {
    List<Accusation> found = withFingerprint(Fingerprint.of(prefix));
    return found.isEmpty()
        ? found
        : found.stream().filter(one -> one.prefix().equals(prefix)).toList();
  }

  List<Accusation> withFingerprint(int fingerprint) {
    long[] bucket = buckets[indexOf(fingerprint)];
    List<Accusation> found = List.of();
    for (int at = 0; isUsed(bucket, at); at += WIDTH) {
      if (Fingerprint.of(bucket[at], bucket[at + 1], shapeIn(bucket[at + 2]) % V6) == fingerprint) {
        found = found.isEmpty() ? new ArrayList<>() : found;
        found.add(read(bucket, at));
      }
    }
    return found;
  }

  void remove(Prefix prefix) {
    long[] bucket = buckets[indexOf(prefix)];
    for (int at = bucket.length - WIDTH; at >= 0; at -= WIDTH) {
      if (names(bucket, at, prefix)) {
        removeAt(bucket, at);
      }
    }
  }

  /** Visits the live accusations in one of the {@link #BUCKETS}, and forgets the others. */
  void visit(int index, long nowMillis, Consumer<Accusation> visitor) {
    long[] bucket = buckets[index];
    int at = 0;
    while (isUsed(bucket, at)) {
      if (hasExpired(bucket[at + 2], nowMillis)) {
        removeAt(bucket, at);
      } else {
        visitor.accept(read(bucket, at));
        at += WIDTH;
      }
    }
    if (bucket.length > 2 * (at + GROWTH * WIDTH)) {
      buckets[index] = Arrays.copyOf(bucket, at);
    }
  }

  private int indexOf(Prefix prefix) {
    return indexOf(Fingerprint.of(prefix));
  }

  private int indexOf(int fingerprint) {
    return (int) salt.mix(fingerprint) & (BUCKETS - 1);
  }

  private boolean hasExpired(long rest, long nowMillis) {
    return stampIn(rest) + tellableMillis <= nowMillis;
  }

  private static boolean isUsed(long[] bucket, int at) {
    return at < bucket.length && bucket[at + 2] != 0;
  }

  private static boolean names(long[] bucket, int at, Prefix prefix) {
    return bucket[at] == prefix.high()
        && bucket[at + 1] == prefix.low()
        && shapeIn(bucket[at + 2]) == shapeOf(prefix);
  }

  private static void removeAt(long[] bucket, int at) {
    System.arraycopy(bucket, at + WIDTH, bucket, at, bucket.length - at - WIDTH);
    bucket[bucket.length - 1] = 0;
  }

  private static Accusation read(long[] bucket, int at) {
    long rest = bucket[at + 2];
    int shape = shapeIn(rest);
    return new Accusation(
        new Prefix(shape >= V6, bucket[at], bucket[at + 1], shape % V6),
        confidenceIn(rest),
        stampIn(rest));
  }

  private static boolean covers(long rest, long other) {
    return stampIn(rest) >= stampIn(other) && confidenceIn(rest) >= confidenceIn(other);
  }

  private static int shapeOf(Prefix prefix) {
    return prefix.length() + (prefix.v6() ? V6 : 0);
  }

  private static long stampIn(long rest) {
    return rest >>> (SHAPE_BITS + CONFIDENCE_BITS);
  }

  private static int shapeIn(long rest) {
    return (int) (rest >>> CONFIDENCE_BITS) & ((1 << SHAPE_BITS) - 1);
  }

  private static int confidenceIn(long rest) {
    return (int) rest & ((1 << CONFIDENCE_BITS) - 1);
  }
}
