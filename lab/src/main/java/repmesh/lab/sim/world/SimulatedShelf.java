package repmesh.lab.sim.world;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.LongIterator;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Shelf;

/** Pages in memory. Its disk is told of each put, and decides what becomes of it. */
final class SimulatedShelf implements Shelf {
  interface Puts {
    void put(int reporter, long number, byte[] page);
  }

  private final Int2ObjectMap<Long2ObjectSortedMap<byte[]>> logs =
      new Int2ObjectLinkedOpenHashMap<>();
  private final Puts puts;

  SimulatedShelf(Puts puts) {
    this.puts = puts;
  }

  @Override
  public void put(int reporter, long number, byte[] page) {
    if (number < 1 || number >= 1L << 48) {
      throw new IllegalArgumentException("no shelf has a page " + number);
    }
    puts.put(reporter, number, page);
  }

  @Override
  public byte @Nullable [] get(int reporter, long number) {
    return log(reporter).get(number);
  }

  @Override
  public long highest(int reporter) {
    return log(reporter).isEmpty() ? 0 : log(reporter).lastLongKey();
  }

  @Override
  public long ceiling(int reporter, long from) {
    LongIterator numbers = log(reporter).keySet().iterator(from - 1);
    return numbers.hasNext() ? numbers.nextLong() : 0;
  }

  @Override
  public long firstMissing(int reporter, long from) {
    long missing = from;
    LongIterator numbers = log(reporter).keySet().iterator(from - 1);
    while (numbers.hasNext() && numbers.nextLong() == missing) {
      missing++;
    }
    return missing;
  }

  void set(int reporter, long number, byte @Nullable [] page) {
    if (page == null) {
      log(reporter).remove(number);
    } else {
      log(reporter).put(number, page);
    }
  }

  void lose(BooleanSupplier isLost) {
    logs.values().forEach(log -> log.values().removeIf(_ -> isLost.getAsBoolean()));
  }

  void copyFrom(SimulatedShelf other) {
    logs.clear();
    other.logs.forEach((reporter, log) -> log(reporter).putAll(log));
  }

  private Long2ObjectSortedMap<byte[]> log(int reporter) {
    return logs.computeIfAbsent(reporter, _ -> new Long2ObjectRBTreeMap<>());
  }
}
