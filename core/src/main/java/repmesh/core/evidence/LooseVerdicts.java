package repmesh.core.evidence;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * The verdicts of prefixes that have too few to be worth a record. Each takes a slot with its whole
 * key, in a quarter of the memory of a record and its chunk.
 */
final class LooseVerdicts {
  interface Taker {
    void verdict(int vote, long stampMillis);
  }

  interface KeyTaker {
    void key(long high, long low, int tag, long hash);
  }

  /** Small tables grow without a long pause. */
  static final int SHARDS = 2_048;

  /** A table hands its pages on to the next that is rebuilt, so growth leaves no garbage. */
  private static final int PAGE_BITS = 11;

  private static final int PAGE_WORDS = 1 << PAGE_BITS;

  // In a slot. The last word is 0 in an empty one, and has no vote once its verdict is removed.
  private static final int HIGH = 0;
  private static final int LOW = 1;
  private static final int REST = 2;
  private static final int WORDS = 3;

  // The last word has the vote, the low bits of the stamp, and the tag.
  private static final int TAG_BITS = 9;
  private static final int STAMP_BITS = 28;
  private static final long TAG_MASK = (1L << TAG_BITS) - 1;
  private static final long STAMP_MASK = (1L << STAMP_BITS) - 1;

  private static final double REBUILT_LOAD = 0.7;
  private static final double MOST_LOAD = 0.85;

  /** Open addressing. No stamp is before the base, or three days after it. */
  private static final class Shard {
    final long[][] pages;

    /** In words. */
    final int length;

    final long baseMillis;
    int usedSlots;

    Shard(int length, long baseMillis, Deque<long[]> sparePages) {
      this.length = length;
      this.baseMillis = baseMillis;
      pages = new long[Math.ceilDiv(length, PAGE_WORDS)][];
      for (int i = 0; i < pages.length; i++) {
        int words = Math.min(PAGE_WORDS, length - i * PAGE_WORDS);
        pages[i] = words < PAGE_WORDS || sparePages.isEmpty() ? new long[words] : sparePages.pop();
        Arrays.fill(pages[i], 0);
      }
    }

    long get(int at) {
      return pages[at >>> PAGE_BITS][at & (PAGE_WORDS - 1)];
    }

    void set(int at, long word) {
      pages[at >>> PAGE_BITS][at & (PAGE_WORDS - 1)] = word;
    }

    int home(long hash) {
      return (int) (((hash >>> Integer.SIZE) * (length / WORDS)) >>> Integer.SIZE) * WORDS;
    }

    int next(int at) {
      return at + WORDS == length ? 0 : at + WORDS;
    }

    int tag(int at) {
      return (int) (get(at + REST) & TAG_MASK);
    }

    int vote(int at) {
      return (int) (get(at + REST) >>> (TAG_BITS + STAMP_BITS));
    }

    long stampMillis(int at) {
      return baseMillis + (((get(at + REST) >>> TAG_BITS) - baseMillis) & STAMP_MASK);
    }

    boolean isOf(int at, long high, long low, int tag) {
      return get(at + HIGH) == high && get(at + LOW) == low && tag(at) == tag && vote(at) != 0;
    }

    void insert(long high, long low, long rest, long hash) {
      int at = home(hash);
      while (get(at + REST) != 0) {
        at = next(at);
      }
      set(at + HIGH, high);
      set(at + LOW, low);
      set(at + REST, rest);
      usedSlots++;
    }
  }

  private final PrefixTable table;
  private final Retention retention;
  private final Deque<long[]> sparePages = new ArrayDeque<>();
  private final Shard empty = new Shard(WORDS, 0, sparePages);
  private final Shard[] shards = new Shard[SHARDS];
  private long takenBytes;

  LooseVerdicts(PrefixTable table, Retention retention) {
    this.table = table;
    this.retention = retention;
    Arrays.fill(shards, empty);
  }

  long takenBytes() {
    return takenBytes;
  }

  boolean isEmpty() {
    return takenBytes == 0;
  }

  /** Reads what {@link #count} will, so that the misses of a batch overlap. */
  long touch(long hash) {
    Shard shard = shards[shardOf(hash)];
    return shard.get(shard.home(hash) + REST);
  }

  int count(long high, long low, int tag, long hash) {
    Shard shard = shards[shardOf(hash)];
    int count = 0;
    for (int at = shard.home(hash); shard.get(at + REST) != 0; at = shard.next(at)) {
      if (shard.isOf(at, high, low, tag) && counts(shard, at)) {
        count++;
      }
    }
    return count;
  }

  /** False if the stamp is days away from those that are here, which leaves it to a record. */
  boolean add(long high, long low, int tag, long hash, int vote, long stampMillis) {
    int index = shardOf(hash);
    Shard shard = shards[index];
    long baseMillis = shard == empty ? stampMillis - STAMP_MASK / 2 : shard.baseMillis;
    if ((stampMillis - baseMillis) >>> STAMP_BITS != 0) {
      return false;
    }
    // Shards fill at one pace, so each has its own limit, or all would grow at once.
    double mostLoad = MOST_LOAD - (MOST_LOAD - REBUILT_LOAD) * index / (3 * SHARDS);
    if ((shard.usedSlots + 1) * WORDS > shard.length * mostLoad) {
      shard = rebuild(index, countedIn(shard) + 1, baseMillis);
    }
    long rest = ((long) vote << STAMP_BITS | (stampMillis & STAMP_MASK)) << TAG_BITS | tag;
    shard.insert(high, low, rest, hash);
    return true;
  }

  /** The taker may call any method meanwhile. */
  void forEach(long high, long low, int tag, long hash, Taker taker) {
    Shard shard = shards[shardOf(hash)];
    var found = new LongArrayList(0);
    for (int at = shard.home(hash); shard.get(at + REST) != 0; at = shard.next(at)) {
      if (shard.isOf(at, high, low, tag) && counts(shard, at)) {
        found.add(shard.vote(at));
        found.add(shard.stampMillis(at));
      }
    }
    for (int i = 0; i < found.size(); i += 2) {
      taker.verdict((int) found.getLong(i), found.getLong(i + 1));
    }
  }

  /** Hands over the key's verdicts. */
  void remove(long high, long low, int tag, long hash, Taker taker) {
    Shard shard = shards[shardOf(hash)];
    for (int at = shard.home(hash); shard.get(at + REST) != 0; at = shard.next(at)) {
      if (shard.isOf(at, high, low, tag) && counts(shard, at)) {
        taker.verdict(shard.vote(at), shard.stampMillis(at));
        shard.set(at + REST, tag);
      }
    }
  }

  /**
   * Names the keys of a shard that have over so many verdicts, which the taker must remove. Returns
   * how many slots it read.
   */
  int forEachKeyOver(int index, int most, KeyTaker taker) {
    Shard shard = shards[index];
    for (int at = 0; at < shard.length; at += WORDS) {
      if (counts(shard, at)) {
        long high = shard.get(at + HIGH);
        long low = shard.get(at + LOW);
        long hash = table.hash(high, low, shard.tag(at));
        if (count(high, low, shard.tag(at), hash) > most) {
          taker.key(high, low, shard.tag(at), hash);
        }
      }
    }
    return shard.length / WORDS;
  }

  /** Shrinks a shard if that frees a sixteenth of it. Returns how many slots it read. */
  int trim(int index) {
    Shard shard = shards[index];
    int counted = countedIn(shard);
    if (counted == 0) {
      replace(index, empty);
    } else if (wordsFor(counted) < shard.length - shard.length / 16) {
      rebuild(index, counted, shard.baseMillis);
    }
    return shard.length / WORDS;
  }

  private Shard rebuild(int index, int verdicts, long baseMillis) {
    Shard old = shards[index];
    var next =
        new Shard(wordsFor(verdicts), Math.max(baseMillis, retention.horizonMillis()), sparePages);
    for (int at = 0; at < old.length; at += WORDS) {
      if (counts(old, at)) {
        long high = old.get(at + HIGH);
        long low = old.get(at + LOW);
        next.insert(high, low, old.get(at + REST), table.hash(high, low, old.tag(at)));
      }
    }
    replace(index, next);
    return next;
  }

  private void replace(int index, Shard next) {
    takenBytes += bytesOf(next) - bytesOf(shards[index]);
    sparePages.clear();
    for (long[] page : shards[index].pages) {
      if (page.length == PAGE_WORDS) {
        sparePages.push(page);
      }
    }
    shards[index] = next;
  }

  private long bytesOf(Shard shard) {
    return shard == empty ? 0 : (long) shard.length * Long.BYTES;
  }

  private int countedIn(Shard shard) {
    int counted = 0;
    for (int at = 0; at < shard.length; at += WORDS) {
      counted += counts(shard, at) ? 1 : 0;
    }
    return counted;
  }

  private boolean counts(Shard shard, int at) {
    int vote = shard.vote(at);
    long stampMillis = shard.stampMillis(at);
    return vote != 0
        && stampMillis >= retention.horizonMillis()
        && retention.keeps(VerdictBuffer.reporterOf(vote), stampMillis);
  }

  private static int wordsFor(int verdicts) {
    return ((int) (verdicts / REBUILT_LOAD) + 1) * WORDS;
  }

  private static int shardOf(long hash) {
    return (int) hash & (SHARDS - 1);
  }
}
