package repmesh.core.decision;

import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.Salt;

/**
 * A set for millions of prefixes. It keeps no object for any, and grows a small part at a time, so
 * neither the collector nor a rehash stalls the node.
 */
final class PackedPrefixSet extends AbstractSet<Prefix> {
  private static final int SHARDS = 512;

  /** Shards fill at one pace, so they begin at so many sizes, or all would grow at once. */
  private static final int FIRST_SIZES = 32;

  private static final int PAGE_BITS = 9;
  private static final int PAGE_MASK = (1 << PAGE_BITS) - 1;

  /** An entry's address and shape. */
  private static final int WORDS = 3;

  private final Salt salt;

  /** Open addressing. A slot has the upper half of the hash, and its entry's place plus one. */
  private final long[][] shards = new long[SHARDS][];

  private final int[] shardSizes = new int[SHARDS];

  /** The entries, with no holes. */
  private final List<long[]> pages = new ArrayList<>();

  private int size;

  PackedPrefixSet(Salt salt) {
    this.salt = salt;
    // It is too small for any key, so it is never written.
    Arrays.fill(shards, new long[1]);
  }

  PackedPrefixSet copy() {
    var copy = new PackedPrefixSet(salt);
    Arrays.setAll(copy.shards, shard -> shards[shard].clone());
    Arrays.setAll(copy.shardSizes, shard -> shardSizes[shard]);
    pages.forEach(page -> copy.pages.add(page.clone()));
    copy.size = size;
    return copy;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public boolean contains(@Nullable Object other) {
    if (!(other instanceof Prefix prefix)) {
      return false;
    }
    long hash = hash(prefix);
    return shards[shardOf(hash)][find(prefix, hash)] != 0;
  }

  @Override
  public boolean add(Prefix prefix) {
    long hash = hash(prefix);
    int shard = shardOf(hash);
    if (shards[shard][find(prefix, hash)] != 0) {
      return false;
    }
    if (++shardSizes[shard] * 4L > shards[shard].length * 3L) {
      grow(shard);
    }
    if (size >>> PAGE_BITS == pages.size()) {
      pages.add(new long[WORDS << PAGE_BITS]);
    }
    write(size, prefix);
    insert(shards[shard], slotOf(hash, size++));
    return true;
  }

  @Override
  public boolean remove(@Nullable Object other) {
    if (!(other instanceof Prefix prefix) || !contains(prefix)) {
      return false;
    }
    long hash = hash(prefix);
    long[] slots = shards[shardOf(hash)];
    int hole = find(prefix, hash);
    int place = placeOf(slots[hole]);
    slots[hole] = 0;
    shardSizes[shardOf(hash)]--;
    for (int at = next(hole, slots); slots[at] != 0; at = next(at, slots)) {
      long slot = slots[at];
      slots[at] = 0;
      insert(slots, slot);
    }
    if (place != --size) {
      Prefix last = read(size);
      long lastHash = hash(last);
      shards[shardOf(lastHash)][find(last, lastHash)] = slotOf(lastHash, place);
      write(place, last);
    }
    if ((size >>> PAGE_BITS) + 1 < pages.size()) {
      pages.removeLast();
    }
    return true;
  }

  /** The set must not change meanwhile. */
  @Override
  public Iterator<Prefix> iterator() {
    return IntStream.range(0, size).mapToObj(this::read).iterator();
  }

  /** The slot of that prefix in its shard, or else an empty one. */
  private int find(Prefix prefix, long hash) {
    long[] slots = shards[shardOf(hash)];
    int at = home(hash, slots);
    while (slots[at] != 0
        && ((slots[at] ^ hash) >>> Integer.SIZE != 0 || !isAt(placeOf(slots[at]), prefix))) {
      at = next(at, slots);
    }
    return at;
  }

  private boolean isAt(int place, Prefix prefix) {
    long[] page = pages.get(place >>> PAGE_BITS);
    int at = (place & PAGE_MASK) * WORDS;
    return page[at] == prefix.high()
        && page[at + 1] == prefix.low()
        && page[at + 2] == prefix.shape();
  }

  private Prefix read(int place) {
    long[] page = pages.get(place >>> PAGE_BITS);
    int at = (place & PAGE_MASK) * WORDS;
    return Prefix.ofShape((int) page[at + 2], page[at], page[at + 1]);
  }

  private void write(int place, Prefix prefix) {
    long[] page = pages.get(place >>> PAGE_BITS);
    int at = (place & PAGE_MASK) * WORDS;
    page[at] = prefix.high();
    page[at + 1] = prefix.low();
    page[at + 2] = prefix.shape();
  }

  private void grow(int shard) {
    long[] old = shards[shard];
    shards[shard] = new long[Math.max(2 * old.length, FIRST_SIZES + shard % FIRST_SIZES)];
    for (long slot : old) {
      if (slot != 0) {
        insert(shards[shard], slot);
      }
    }
  }

  private long hash(Prefix prefix) {
    return salt.mix(prefix.hash(salt));
  }

  private static void insert(long[] slots, long slot) {
    int at = home(slot, slots);
    while (slots[at] != 0) {
      at = next(at, slots);
    }
    slots[at] = slot;
  }

  private static long slotOf(long hash, int place) {
    return ((hash >>> Integer.SIZE) << Integer.SIZE) | (place + 1);
  }

  private static int placeOf(long slot) {
    return (int) slot - 1;
  }

  private static int home(long hashOrSlot, long[] slots) {
    return (int) (((hashOrSlot >>> Integer.SIZE) * slots.length) >>> Integer.SIZE);
  }

  private static int next(int at, long[] slots) {
    return at + 1 == slots.length ? 0 : at + 1;
  }

  private static int shardOf(long hash) {
    return (int) hash & (SHARDS - 1);
  }
}
