package repmesh.core.decision;

import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Iterator;
import java.util.NoSuchElementException;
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

  /** Open addressing. An empty slot has no tag. */
  private static final class Shard {
    final long[] addresses;
    final char[] tags;
    int size;

    Shard(int slots) {
      this(new long[2 * slots], new char[slots], 0);
    }

    Shard(long[] addresses, char[] tags, int size) {
      this.addresses = addresses;
      this.tags = tags;
      this.size = size;
    }

    /** The slot of that key, or else the empty one where it belongs. */
    int find(long high, long low, char tag, long hash) {
      int at = (int) (((hash >>> Integer.SIZE) * tags.length) >>> Integer.SIZE);
      while (tags[at] != 0 && (tags[at] != tag || high(at) != high || low(at) != low)) {
        at = next(at);
      }
      return at;
    }

    void put(long high, long low, char tag, long hash) {
      int at = find(high, low, tag, hash);
      addresses[2 * at] = high;
      addresses[2 * at + 1] = low;
      tags[at] = tag;
      size++;
    }

    void clear(int at) {
      tags[at] = 0;
      size--;
    }

    long high(int at) {
      return addresses[2 * at];
    }

    long low(int at) {
      return addresses[2 * at + 1];
    }

    int next(int at) {
      return at + 1 == tags.length ? 0 : at + 1;
    }
  }

  private final Salt salt;
  private final Shard[] shards = new Shard[SHARDS];
  private int size;

  PackedPrefixSet(Salt salt) {
    this.salt = salt;
    // It is too small for any key, so it is never written.
    Arrays.fill(shards, new Shard(1));
  }

  PackedPrefixSet copy() {
    var copy = new PackedPrefixSet(salt);
    for (int i = 0; i < SHARDS; i++) {
      Shard shard = shards[i];
      if (shard.size > 0) {
        copy.shards[i] = new Shard(shard.addresses.clone(), shard.tags.clone(), shard.size);
      }
    }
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
    long hash = hash(prefix.high(), prefix.low(), prefix.shape());
    Shard shard = shards[shardOf(hash)];
    return shard.tags[shard.find(prefix.high(), prefix.low(), tagOf(prefix, hash), hash)] != 0;
  }

  @Override
  public boolean add(Prefix prefix) {
    if (contains(prefix)) {
      return false;
    }
    long hash = hash(prefix.high(), prefix.low(), prefix.shape());
    int index = shardOf(hash);
    if ((shards[index].size + 1) * 4L > shards[index].tags.length * 3L) {
      grow(index);
    }
    shards[index].put(prefix.high(), prefix.low(), tagOf(prefix, hash), hash);
    size++;
    return true;
  }

  @Override
  public boolean remove(@Nullable Object other) {
    if (!(other instanceof Prefix prefix) || !contains(prefix)) {
      return false;
    }
    long hash = hash(prefix.high(), prefix.low(), prefix.shape());
    Shard shard = shards[shardOf(hash)];
    int hole = shard.find(prefix.high(), prefix.low(), tagOf(prefix, hash), hash);
    shard.clear(hole);
    for (int at = shard.next(hole); shard.tags[at] != 0; at = shard.next(at)) {
      move(shard, at, shard);
    }
    size--;
    return true;
  }

  /** The set must not change meanwhile. */
  @Override
  public Iterator<Prefix> iterator() {
    return new Iterator<>() {
      private int left = size;
      private int index;
      private int at = -1;

      @Override
      public boolean hasNext() {
        return left > 0;
      }

      @Override
      public Prefix next() {
        if (left == 0) {
          throw new NoSuchElementException();
        }
        left--;
        do {
          if (++at == shards[index].tags.length) {
            at = 0;
            index++;
          }
        } while (shards[index].tags[at] == 0);
        Shard shard = shards[index];
        return Prefix.ofShape(shapeOf(shard.tags[at]), shard.high(at), shard.low(at));
      }
    };
  }

  private void grow(int index) {
    Shard old = shards[index];
    shards[index] = new Shard(Math.max(2 * old.tags.length, FIRST_SIZES + index % FIRST_SIZES));
    for (int at = 0; at < old.tags.length; at++) {
      if (old.tags[at] != 0) {
        move(old, at, shards[index]);
      }
    }
  }

  private void move(Shard from, int at, Shard to) {
    char tag = from.tags[at];
    from.clear(at);
    to.put(from.high(at), from.low(at), tag, hash(from.high(at), from.low(at), shapeOf(tag)));
  }

  private long hash(long high, long low, int shape) {
    return salt.mix(high + salt.mix(low) * (2 * shape + 1));
  }

  /** With some bits of the hash, so that a search seldom loads another key's address. */
  private static char tagOf(Prefix prefix, long hash) {
    return (char) ((hash >>> Byte.SIZE & 0xff00) | (prefix.shape() + 1));
  }

  private static int shapeOf(char tag) {
    return (tag & 0xff) - 1;
  }

  private static int shardOf(long hash) {
    return (int) hash & (SHARDS - 1);
  }
}
