package repmesh.core.table;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A map from reporters' numbers, in their order. A seat's value takes one load to find. */
public final class ByReporter<T> {
  /** Seats are numbered below this. */
  static final int SEATS = 1 << 16;

  private final Int2ObjectMap<T> guests = new Int2ObjectRBTreeMap<>();
  private @Nullable Object[] seats = {};
  private int size;

  /** Keeps the compiler from dropping what is only read to have it in the cache. */
  @SuppressWarnings("unused")
  private long loaded;

  @SuppressWarnings("unchecked")
  public @Nullable T get(int reporter) {
    return reporter < seats.length ? (T) seats[reporter] : guests.get(reporter);
  }

  public T getOrDefault(int reporter, T otherwise) {
    T value = get(reporter);
    return value == null ? otherwise : value;
  }

  public T computeIfAbsent(int reporter, IntFunction<T> make) {
    T value = get(reporter);
    if (value == null) {
      value = make.apply(reporter);
      put(reporter, value);
    }
    return value;
  }

  public void put(int reporter, T value) {
    size += get(reporter) == null ? 1 : 0;
    if (reporter >= SEATS) {
      guests.put(reporter, value);
      return;
    }
    if (reporter >= seats.length) {
      seats = Arrays.copyOf(seats, lengthFor(reporter));
    }
    seats[reporter] = value;
  }

  public void remove(int reporter) {
    size -= get(reporter) == null ? 0 : 1;
    if (reporter < seats.length) {
      seats[reporter] = null;
    } else {
      guests.remove(reporter);
    }
  }

  public int size() {
    return size;
  }

  public IntStream reporters() {
    return IntStream.concat(
        IntStream.range(0, seats.length).filter(seat -> seats[seat] != null),
        guests.keySet().intStream());
  }

  /** A copy. */
  public List<T> values() {
    var values = new ArrayList<T>(size);
    for (int seat = 0; seat < seats.length; seat++) {
      T value = get(seat);
      if (value != null) {
        values.add(value);
      }
    }
    values.addAll(guests.values());
    return values;
  }

  /**
   * Brings those reporters' values into the cache, as far as {@code read} goes into them. Misses in
   * so short a loop overlap, and amid each reporter's other work they would come one by one.
   */
  public void loadAhead(IntList reporters, ToLongFunction<T> read) {
    long sum = 0;
    for (int i = 0; i < reporters.size(); i++) {
      T value = get(reporters.getInt(i));
      sum += value == null ? 0 : read.applyAsLong(value);
    }
    loaded = sum;
  }

  static int lengthFor(int seat) {
    return Math.min(SEATS, seat + seat / 4 + 1);
  }
}
