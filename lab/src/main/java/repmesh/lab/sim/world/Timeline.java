package repmesh.lab.sim.world;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;

/** Simulated time. Events of one millisecond run in the order in which they were scheduled. */
public final class Timeline {
  private final Long2ObjectMap<Queue<Runnable>> due = new Long2ObjectOpenHashMap<>();
  private long nowMillis;
  private long events;
  private long digest;

  public long nowMillis() {
    return nowMillis;
  }

  public long events() {
    return events;
  }

  /** Differs between two runs that differ in anything that was {@link #record}ed. */
  public long digest() {
    return digest;
  }

  public void after(long delayMillis, Runnable event) {
    at(nowMillis + delayMillis, event);
  }

  public void every(long periodMillis, Runnable event) {
    after(
        periodMillis,
        () -> {
          event.run();
          every(periodMillis, event);
        });
  }

  public void runFor(long millis) {
    for (long end = nowMillis + millis; nowMillis < end; nowMillis++) {
      if (Thread.currentThread().isInterrupted()) {
        throw new CancellationException();
      }
      Queue<Runnable> batch = due.get(nowMillis);
      while (batch != null && !batch.isEmpty()) {
        events++;
        batch.remove().run();
      }
      due.remove(nowMillis);
    }
  }

  /** Runs until {@code done}, which is asked ten times a second, or returns false at the limit. */
  public boolean runUntil(BooleanSupplier done, long limitMillis) {
    long end = nowMillis + limitMillis;
    while (!done.getAsBoolean()) {
      if (nowMillis >= end) {
        return false;
      }
      runFor(100);
    }
    return true;
  }

  void at(long millis, Runnable event) {
    due.computeIfAbsent(Math.max(millis, nowMillis), _ -> new ArrayDeque<>(4)).add(event);
  }

  void record(long what) {
    digest = HashCommon.murmurHash3(digest + nowMillis) ^ what;
  }
}
