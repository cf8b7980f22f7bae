package repmesh.lab.sim.world;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Shelf;

/** Pages in memory. Its disk is told of each put, and decides what becomes of it. */
final class SimulatedShelf implements Shelf {
  interface Puts {
    void put(int reporter, long number, byte[] page);
  }

  private final Int2ObjectMap<SimulatedLog> logs = new Int2ObjectLinkedOpenHashMap<>();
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
    return log(reporter).highest();
  }

  @Override
  public long ceiling(int reporter, long from) {
    return log(reporter).ceiling(from);
  }

  @Override
  public long firstMissing(int reporter, long from) {
    return log(reporter).firstMissing(from);
  }

  void set(int reporter, long number, byte @Nullable [] page) {
    log(reporter).set(number, page);
  }

  void lose(BooleanSupplier isLost) {
    logs.values().forEach(log -> log.lose(isLost));
  }

  void copyFrom(SimulatedShelf other) {
    logs.clear();
    other.logs.forEach((reporter, log) -> logs.put(reporter, log.copy()));
  }

  SimulatedLog log(int reporter) {
    return logs.computeIfAbsent(reporter, _ -> new SimulatedLog());
  }
}
