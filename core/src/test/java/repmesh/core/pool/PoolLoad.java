package repmesh.core.pool;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.trust.Weights;

/**
 * A microbenchmark, not a test: one pool under simulated time, with 150 verdicts a second from each
 * seat and a weight that keeps changing.
 *
 * <p>Arguments: seats, seconds, and {@code zipf} (2 million prefixes), {@code hot} (one) or {@code
 * cross} (400,000 a minute, each with a quorum).
 */
final class PoolLoad {
  private static final int PAGE_ITEMS = 75;
  private static final int TICKS_PER_PAGE = 10;

  private final SplittableRandom random = new SplittableRandom(1);
  private final int seats;
  private final String shape;
  private final Pool pool;
  private long nowMillis = TestNode.START_MILLIS;
  private long verdicts;

  private PoolLoad(int seats, String shape) {
    this.seats = seats;
    this.shape = shape;
    pool = new Pool(Rules.DEFAULT, TestNode.roster(seats), 0, random, (_, _, _) -> {});
  }

  static void main(String[] args) {
    new PoolLoad(Integer.parseInt(args[0]), args[2]).run(Integer.parseInt(args[1]));
  }

  private void run(int seconds) {
    int[] weights = TestNode.fullWeights(seats);
    pool.reweigh(new Weights(weights), nowMillis);
    pool.open(nowMillis);
    var tickNanos = new long[seconds * 20];
    long countNanos = 0;
    for (int tick = 0; tick < tickNanos.length; tick++) {
      nowMillis += TestNode.TICK_MILLIS;
      for (int seat = tick % TICKS_PER_PAGE; seat < seats; seat += TICKS_PER_PAGE) {
        News news = page(seat, tick / TICKS_PER_PAGE);
        long start = cpuNanos();
        pool.count(seat, nowMillis, news, nowMillis);
        countNanos += cpuNanos() - start;
      }
      long start = cpuNanos();
      if (tick % TICKS_PER_PAGE == 0) {
        weights[random.nextInt(seats)] = Weights.FULL - random.nextInt(500);
        pool.reweigh(new Weights(weights), nowMillis);
      }
      pool.tick(nowMillis);
      tickNanos[tick] = cpuNanos() - start;
      var own = new News(List.of(), pool.takeNotices(News.MAX_ITEMS));
      pool.count(0, nowMillis, own, nowMillis);
    }
    report(countNanos, tickNanos, seconds);
  }

  /** Leaves out garbage collection, and the time that other processes take. */
  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private News page(int seat, int page) {
    var items = new ArrayList<News.Item>();
    for (int index : prefixes(seat, page).toArray()) {
      items.add(new News.Item(Kind.ATTACK, Prefix.v4(index << 8, 24), random.nextInt(70, 101)));
    }
    verdicts += items.size();
    return new News(items, List.of());
  }

  private IntStream prefixes(int seat, int page) {
    return switch (shape) {
      case "hot" -> IntStream.generate(() -> 1).limit(PAGE_ITEMS);
      case "cross" ->
          IntStream.range(page * 3_333, (page + 1) * 3_333).filter(n -> (n + seat) % 3 == 0);
      default ->
          IntStream.generate(() -> (int) Math.pow(2e6, random.nextDouble())).limit(PAGE_ITEMS);
    };
  }

  private void report(long countNanos, long[] tickNanos, int seconds) {
    Arrays.sort(tickNanos);
    for (int part = 1; part < Pool.SNAPSHOT_PARTS; part++) {
      pool.snapshot(part);
    }
    long start = cpuNanos();
    int snapshotBytes = pool.snapshot(0).length;
    long snapshotNanos = cpuNanos() - start;
    System.gc();
    System.out.printf(
        "count %d ns a verdict; tick p50 %.2f p99 %.2f max %.1f ms; %.3f cores; heap %d MiB;"
            + " %d blocks; a snapshot part %d bytes in %.1f ms%n",
        countNanos / verdicts,
        tickNanos[tickNanos.length / 2] / 1e6,
        tickNanos[tickNanos.length * 99 / 100] / 1e6,
        tickNanos[tickNanos.length - 1] / 1e6,
        (countNanos + Arrays.stream(tickNanos).sum()) / 1e9 / seconds,
        (Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory()) >> 20,
        pool.blocks(nowMillis).size(),
        snapshotBytes,
        snapshotNanos / 1e6);
  }
}
