package repmesh.node.category;

import static repmesh.node.crypto.NodeSalt.SALT;

import java.util.Arrays;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Prefix;

/**
 * For each prefix, the category that each of a few voters named last. A row has three bits a voter.
 * The table grows in shards up to a bound, and then a new row replaces one with few votes.
 */
final class CategoryVotes {
  private static final int BITS = 3;
  private static final int PER_WORD = Long.SIZE / BITS;
  static final int VOTERS = 2 * PER_WORD;

  /** The lowest bit of each vote. */
  private static final long LOW_BITS = Long.MAX_VALUE / 7;

  /** A row is a head, and two words of votes. A head is 44 bits of a hash, and the last minute. */
  private static final int WORDS = 3;

  private static final long MINUTES = (1 << 20) - 1;
  private static final int SHARDS = 64;

  /** A bucket has the heads of so many rows, which fill a cache line, and then their votes. */
  private static final int WAYS = 8;

  private static final int BUCKET = WAYS * WORDS;

  private final long[][] shards = new long[SHARDS][BUCKET];
  private final int mostShardWords;
  private final long keptMinutes;

  /** {@code mostRows} is a power of two, from 1,024 up. */
  CategoryVotes(int mostRows, long keptMinutes) {
    mostShardWords = mostRows / SHARDS * WORDS;
    this.keptMinutes = keptMinutes;
  }

  void put(Prefix prefix, int voter, Category category, long minute) {
    long hash = prefix.hash(SALT) & ~MINUTES;
    long[] shard = shards[shardOf(hash)];
    int row = find(shard, hash, minute);
    if (row < 0) {
      row = weakest(shard, hash, minute);
      while (isLive(shard, row, minute) && shard.length < mostShardWords) {
        shard = shards[shardOf(hash)] = doubled(shard, minute);
        row = weakest(shard, hash, minute);
      }
      Arrays.fill(shard, votesOf(row), votesOf(row) + 2, 0);
    }
    int word = votesOf(row) + voter / PER_WORD;
    int shift = voter % PER_WORD * BITS;
    shard[row] = hash | (minute & MINUTES);
    shard[word] = (shard[word] & ~(7L << shift)) | (category.ordinal() + 1L) << shift;
  }

  /** Adds each voter's weight to the sum of its category. */
  void tally(Prefix prefix, long minute, double[] weights, double[] sums) {
    long hash = prefix.hash(SALT) & ~MINUTES;
    long[] shard = shards[shardOf(hash)];
    int row = find(shard, hash, minute);
    for (int half = 0; row >= 0 && half < 2; half++) {
      long votes = shard[votesOf(row) + half];
      for (long left = cast(votes); left != 0; left &= left - 1) {
        int shift = Long.numberOfTrailingZeros(left);
        sums[(int) (votes >>> shift & 7) - 1] += weights[half * PER_WORD + shift / BITS];
      }
    }
  }

  private int find(long[] shard, long hash, long minute) {
    for (int way = 0, row = firstRow(shard, hash); way < WAYS; way++, row++) {
      if ((shard[row] & ~MINUTES) == hash && isLive(shard, row, minute)) {
        return row;
      }
    }
    return -1;
  }

  /** The first voter's word alone can be a block, so it outweighs any few others. */
  private int weakest(long[] shard, long hash, long minute) {
    int weakest = 0;
    int least = Integer.MAX_VALUE;
    for (int way = 0, row = firstRow(shard, hash); way < WAYS; way++, row++) {
      if (!isLive(shard, row, minute)) {
        return row;
      }
      int strength =
          Long.bitCount(cast(shard[votesOf(row)]))
              + Long.bitCount(cast(shard[votesOf(row) + 1]))
              + ((shard[votesOf(row)] & 7) != 0 ? 2 : 0);
      if (strength < least) {
        least = strength;
        weakest = row;
      }
    }
    return weakest;
  }

  private long[] doubled(long[] shard, long minute) {
    var next = new long[2 * shard.length];
    for (int row = 0; row < shard.length; row++) {
      if (row % BUCKET < WAYS && isLive(shard, row, minute)) {
        int to = weakest(next, shard[row], minute);
        next[to] = shard[row];
        System.arraycopy(shard, votesOf(row), next, votesOf(to), 2);
      }
    }
    return next;
  }

  private boolean isLive(long[] shard, int row, long minute) {
    return shard[row] != 0 && ((minute - shard[row]) & MINUTES) <= keptMinutes;
  }

  private static int votesOf(int row) {
    return row + WAYS + row % WAYS;
  }

  private static long cast(long votes) {
    return (votes | votes >>> 1 | votes >>> 2) & LOW_BITS;
  }

  private static int shardOf(long hash) {
    return (int) (hash >>> 58);
  }

  private static int firstRow(long[] shard, long hash) {
    return ((int) (hash >>> 20) & (shard.length / BUCKET - 1)) * BUCKET;
  }
}
