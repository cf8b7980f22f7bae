package repmesh.core.table;

import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A salted hash map for a million keys, in the order of insertion. Its entries lie in that order,
 * and its index has only numbers. So a search waits for memory once, growing reads no key, and the
 * collector sees few cards change. It must not change while it is iterated.
 */
public final class CompactMap<K extends Salted, V> extends AbstractMap<K, V> {
  private static final int LEAST_ENTRIES = 16;

  private final Salt salt;

  /** Linear probing, at most two thirds full. A slot has a hash, and its entry's place plus 1. */
  private long[] index = new long[slotsFor(LEAST_ENTRIES)];

  /** Each key, and then its value. A removed one leaves nulls. */
  private @Nullable Object[] entries = new Object[2 * LEAST_ENTRIES];

  private int first;
  private int end;
  private int size;

  public CompactMap(Salt salt) {
    this.salt = salt;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public boolean containsKey(Object key) {
    return get(key) != null;
  }

  @Override
  public @Nullable V get(Object key) {
    int slot = size > 0 && key instanceof Salted salted ? find(salted, hashOf(salted)) : -1;
    return slot < 0 ? null : valueAt(placeIn(index[slot]));
  }

  @Override
  public V getOrDefault(Object key, V otherwise) {
    V value = get(key);
    return value != null ? value : otherwise;
  }

  /** A key that is here keeps its place. */
  @Override
  public @Nullable V put(K key, V value) {
    if (2 * end == entries.length) {
      rebuild();
    }
    int hash = hashOf(key);
    int slot = find(key, hash);
    int place = slot < 0 ? end++ : placeIn(index[slot]);
    V before = slot < 0 ? null : valueAt(place);
    if (slot < 0) {
      index[~slot] = (long) hash << Integer.SIZE | (place + 1);
      entries[2 * place] = key;
      size++;
    }
    entries[2 * place + 1] = Objects.requireNonNull(value);
    return before;
  }

  public void putLast(K key, V value) {
    remove(key);
    put(key, value);
  }

  @Override
  public @Nullable V remove(Object key) {
    int slot = size > 0 && key instanceof Salted salted ? find(salted, hashOf(salted)) : -1;
    if (slot < 0) {
      return null;
    }
    int place = placeIn(index[slot]);
    V before = valueAt(place);
    entries[2 * place] = null;
    entries[2 * place + 1] = null;
    size--;
    vacate(slot);
    while (first < end && entries[2 * first] == null) {
      first++;
    }
    if (entries.length > 8 * Math.max(size, LEAST_ENTRIES)) {
      rebuild();
    }
    return before;
  }

  @Override
  public void clear() {
    index = new long[slotsFor(LEAST_ENTRIES)];
    entries = new Object[2 * LEAST_ENTRIES];
    first = 0;
    end = 0;
    size = 0;
  }

  public K firstKey() {
    if (size == 0) {
      throw new NoSuchElementException();
    }
    return keyAt(first);
  }

  /** So many of the newest keys at most, the newest first. */
  public List<K> lastKeys(int count) {
    var last = new ArrayList<K>();
    for (int place = end - 1; place >= first && last.size() < count; place--) {
      if (entries[2 * place] != null) {
        last.add(keyAt(place));
      }
    }
    return last;
  }

  /** The keys as they are now. It copies the arrays, and visits no key. */
  public Set<K> keySnapshot() {
    var copy = new CompactMap<K, V>(salt);
    copy.index = index.clone();
    copy.entries = entries.clone();
    copy.first = first;
    copy.end = end;
    copy.size = size;
    return copy.keySet();
  }

  @Override
  public Set<Entry<K, V>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public int size() {
        return size;
      }

      @Override
      public Iterator<Entry<K, V>> iterator() {
        return new Iterator<>() {
          private int place = first;

          @Override
          public boolean hasNext() {
            while (place < end && entries[2 * place] == null) {
              place++;
            }
            return place < end;
          }

          @Override
          public Entry<K, V> next() {
            if (!hasNext()) {
              throw new NoSuchElementException();
            }
            return Map.entry(keyAt(place), valueAt(place++));
          }
        };
      }
    };
  }

  /** The key's slot, or the complement of the free one where it belongs. */
  private int find(Salted key, int hash) {
    for (int slot = homeOf(hash, index); ; slot = after(slot, index)) {
      long taken = index[slot];
      if (taken == 0) {
        return ~slot;
      }
      if (hashIn(taken) == hash && key.equals(entries[2 * placeIn(taken)])) {
        return slot;
      }
    }
  }

  /** Moves back each later slot that could no longer be reached. */
  private void vacate(int slot) {
    int free = slot;
    for (int next = after(free, index); index[next] != 0; next = after(next, index)) {
      if (steps(homeOf(hashIn(index[next]), index), next) >= steps(free, next)) {
        index[free] = index[next];
        free = next;
      }
    }
    index[free] = 0;
  }

  /** Closes the holes, and leaves room for half as many again. */
  private void rebuild() {
    int room = Math.max(LEAST_ENTRIES, size + size / 2);
    var packed = new @Nullable Object[2 * room];
    int[] moved = new int[end - first];
    int count = 0;
    for (int place = first; place < end; place++) {
      if (entries[2 * place] != null) {
        packed[2 * count] = entries[2 * place];
        packed[2 * count + 1] = entries[2 * place + 1];
        moved[place - first] = ++count;
      }
    }
    long[] slots = new long[slotsFor(room)];
    for (long taken : index) {
      if (taken != 0) {
        int slot = homeOf(hashIn(taken), slots);
        while (slots[slot] != 0) {
          slot = after(slot, slots);
        }
        slots[slot] = (long) hashIn(taken) << Integer.SIZE | moved[placeIn(taken) - first];
      }
    }
    index = slots;
    entries = packed;
    first = 0;
    end = count;
  }

  private static int slotsFor(int room) {
    return room + room / 2;
  }

  /** It takes any number of slots. With powers of two, a key would cost up to 72 bytes for 30. */
  private static int homeOf(int hash, long[] slots) {
    return (int) ((Integer.toUnsignedLong(hash) * slots.length) >>> Integer.SIZE);
  }

  private static int after(int slot, long[] slots) {
    return slot + 1 == slots.length ? 0 : slot + 1;
  }

  private int steps(int from, int to) {
    return to >= from ? to - from : to - from + index.length;
  }

  private int hashOf(Salted key) {
    return (int) key.hash(salt);
  }

  private static int hashIn(long slot) {
    return (int) (slot >>> Integer.SIZE);
  }

  private static int placeIn(long slot) {
    return (int) slot - 1;
  }

  @SuppressWarnings("unchecked")
  private K keyAt(int place) {
    return (K) Objects.requireNonNull(entries[2 * place]);
  }

  @SuppressWarnings("unchecked")
  private V valueAt(int place) {
    return (V) Objects.requireNonNull(entries[2 * place + 1]);
  }
}
