package repmesh.node.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.junit.jupiter.api.Assertions.assertNotNull;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * How long a draft waits for its sync, under a node's load. The everyday suite leaves it out: run
 * {@code scripts/mvn -pl node -am test -Dtest=DiskBench -Dsurefire.failIfNoSpecifiedTests=false}.
 */
class DiskBench {
  private static final int SECONDS = 15;
  private static final int TICK_MILLIS = 10;
  private static final int TICKS_A_SECOND = 1000 / TICK_MILLIS;
  private static final int WITNESSED_LOGS = 75;

  @TempDir Path folder;
  private final List<Long> syncNanos = Collections.synchronizedList(new ArrayList<>());
  private final List<Long> tickNanos = Collections.synchronizedList(new ArrayList<>());

  @ParameterizedTest
  @CsvSource({
    "1, 3000, 60, 0, 0",
    "1, 3000, 60, 0, 512",
    "1, 3000, 60, 4096, 0",
    "1, 3000, 60, 4096, 512",
    "100, 100, 10, 64, 0",
    "100, 100, 10, 64, 512"
  })
  void load(int nodes, int logs, int newsPerTick, int checkpointKib, int zeroedKib)
      throws IOException, InterruptedException {
    Sizes real = Sizes.REAL;
    var sizes =
        new Sizes(
            real.journalBytes(),
            real.volumePages(),
            real.backlogBytes(),
            real.retryMillis(),
            zeroedKib << 10);
    var loads = new ArrayList<Load>();
    for (int i = 0; i < nodes; i++) {
      loads.add(new Load(folder.resolve("node-" + i), sizes, logs, newsPerTick, checkpointKib));
    }
    loads.forEach(Load::start);
    Thread.sleep(Duration.ofSeconds(SECONDS));
    loads.forEach(load -> load.core.close());
    loads.forEach(load -> load.disk.close());
    System.out.printf(
        "%d nodes, checkpoint %d KiB, zeroed %d KiB: sync %s; core's tick %s%n",
        nodes, checkpointKib, zeroedKib, spread(syncNanos), spread(tickNanos));
  }

  @Test
  void startWithTwelveMinutesOfNews() throws IOException {
    int logs = 3_000;
    int pages = 12 * 60 * 2;
    writeNews(logs, pages);
    long heapBefore = liveHeapBytes();
    long start = System.nanoTime();
    try (var disk = FileDisk.open(folder, Long.MAX_VALUE, Runnable::run)) {
      long opened = System.nanoTime();
      for (int i = 0; i < logs * pages; i++) {
        assertNotNull(disk.recent().get(i / pages, 1 + i % pages));
      }
      System.out.printf(
          "%d pages of news: open %.1f s, read all %.1f s, index %d MiB%n",
          logs * pages,
          (opened - start) / 1e9,
          (System.nanoTime() - opened) / 1e9,
          (liveHeapBytes() - heapBefore) >> 20);
    }
  }

  private void writeNews(int logs, int pages) throws IOException {
    try (var disk = FileDisk.open(folder, Long.MAX_VALUE, Runnable::run)) {
      for (int i = 0; i < logs * pages; i++) {
        disk.recent().put(i % logs, 1 + i / logs, new byte[200]);
      }
    }
  }

  private static long liveHeapBytes() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  private static String spread(List<Long> nanos) {
    long[] sorted = nanos.stream().mapToLong(Long::longValue).sorted().toArray();
    return "p50 %.2f, p99 %.2f, max %.1f ms"
        .formatted(
            sorted[sorted.length / 2] / 1e6,
            sorted[(int) (sorted.length * 0.99)] / 1e6,
            sorted[sorted.length - 1] / 1e6);
  }

  /** Each tick: news, two drafts, two pages and a sync. Each second: a checkpoint. */
  private final class Load {
    final ScheduledExecutorService core = Executors.newSingleThreadScheduledExecutor();
    final FileDisk disk;
    private final int logs;
    private final int newsPerTick;
    private final byte[] checkpoint;
    private long ticks;
    private long news;
    private long pages;

    Load(Path data, Sizes sizes, int logs, int newsPerTick, int checkpointKib) throws IOException {
      this.logs = logs;
      this.newsPerTick = newsPerTick;
      checkpoint = new byte[checkpointKib << 10];
      disk =
          FileDisk.openWithoutChores(
              data,
              660_000,
              core,
              sizes,
              new Drive(),
              () -> NANOSECONDS.toMillis(System.nanoTime()));
    }

    void start() {
      disk.startChores();
      int phase = ThreadLocalRandom.current().nextInt(1000);
      var _ = core.scheduleAtFixedRate(this::tick, phase, TICK_MILLIS, MILLISECONDS);
    }

    private void tick() {
      long start = System.nanoTime();
      for (int i = 0; i < newsPerTick; i++, news++) {
        disk.recent().put((int) (news % logs), 1 + news / logs, new byte[200]);
      }
      for (int i = 0; i < 2; i++, pages++) {
        int log = (int) (pages % WITNESSED_LOGS);
        disk.save("draft-" + log, new byte[1000]);
        disk.vault().put(log, 1 + pages / WITNESSED_LOGS, new byte[1000]);
      }
      if (++ticks % TICKS_A_SECOND == 0) {
        disk.save("checkpoint", checkpoint);
      }
      disk.sync(() -> syncNanos.add(System.nanoTime() - start));
      tickNanos.add(System.nanoTime() - start);
    }
  }
}
