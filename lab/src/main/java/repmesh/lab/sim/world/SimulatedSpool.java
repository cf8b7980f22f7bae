package repmesh.lab.sim.world;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Spool;

/** The heard pages on a {@link SimulatedDisk}, which decides what it loses. */
final class SimulatedSpool implements Spool {
  private record Spooled(long segment, int reporter, long number, byte[] record) {}

  private final BooleanSupplier isFull;
  private final Consumer<Runnable> afterNextSync;
  private final Deque<Spooled> unsynced = new ArrayDeque<>();
  private final List<Spooled> all = new ArrayList<>();
  private final Deque<Spooled> earlier = new ArrayDeque<>();

  /** What this run has put or replayed, by reporter and number. */
  private final Map<Integer, NavigableMap<Long, Spooled>> known = new TreeMap<>();

  SimulatedSpool(BooleanSupplier isFull, Consumer<Runnable> afterNextSync) {
    this.afterNextSync = afterNextSync;
    this.isFull = isFull;
  }

  @Override
  public boolean put(long segment, int reporter, long number, byte[] record) {
    if (isFull.getAsBoolean()) {
      return false;
    }
    var spooled = new Spooled(segment, reporter, number, record);
    all.add(spooled);
    unsynced.add(spooled);
    afterNextSync.accept(() -> unsynced.remove(spooled));
    logOf(reporter).put(number, spooled);
    return true;
  }

  @Override
  public long floor(int reporter, long number) {
    return Objects.requireNonNullElse(logOf(reporter).floorKey(number), 0L);
  }

  @Override
  public byte @Nullable [] get(int reporter, long number) {
    Spooled spooled = logOf(reporter).get(number);
    return spooled == null ? null : spooled.record;
  }

  @Override
  public byte @Nullable [] nextOfEarlierRuns() {
    Spooled next = earlier.poll();
    if (next == null) {
      return null;
    }
    logOf(next.reporter).put(next.number, next);
    return next.record;
  }

  @Override
  public boolean hasMoreOfEarlierRuns() {
    return !earlier.isEmpty();
  }

  @Override
  public void dropBefore(long segment, long ifShortOfRoom) {
    all.removeIf(it -> it.segment < segment);
    earlier.removeIf(it -> it.segment < segment);
    known.values().forEach(log -> log.values().removeIf(it -> it.segment < segment));
  }

  /** The process is gone, and with it any of the records that no sync had covered. */
  void crash(BooleanSupplier isLost) {
    while (!unsynced.isEmpty()) {
      Spooled last = unsynced.removeLast();
      int at = all.lastIndexOf(last);
      if (isLost.getAsBoolean() && at >= 0) {
        all.remove(at);
      }
    }
    restart();
  }

  private void restart() {
    known.clear();
    earlier.clear();
    earlier.addAll(all);
  }

  void lose(BooleanSupplier isLost) {
    all.removeIf(it -> isLost.getAsBoolean() && forget(it));
    if (!earlier.isEmpty()) {
      earlier.clear();
      earlier.addAll(all);
    }
  }

  void lose(int reporter, long number) {
    Predicate<Spooled> isIt = it -> it.reporter == reporter && it.number == number;
    all.removeIf(isIt);
    earlier.removeIf(isIt);
    logOf(reporter).remove(number);
  }

  /** Takes each log's records up to some page, while both nodes are down. */
  void takeFrom(SimulatedSpool other, IntToLongFunction lastOf) {
    other.all.stream().filter(it -> it.number <= lastOf.applyAsLong(it.reporter)).forEach(all::add);
    restart();
  }

  /** Returns what puts the present records back while the node is down. */
  Runnable backUp() {
    List<Spooled> copy = List.copyOf(all);
    return () -> {
      all.clear();
      all.addAll(copy);
      restart();
    };
  }

  private boolean forget(Spooled lost) {
    logOf(lost.reporter).remove(lost.number);
    return true;
  }

  private NavigableMap<Long, Spooled> logOf(int reporter) {
    return known.computeIfAbsent(reporter, _ -> new TreeMap<>());
  }
}
