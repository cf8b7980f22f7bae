package repmesh.node.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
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
  @CsvSource({"1, 0", "1, 4096", "100, 64"})
  void load(int nodes, int checkpointKib) throws IOException, InterruptedException {
    var loads = new ArrayList<Load>();
    for (int i = 0; i < nodes; i++) {
      loads.add(new Load(folder.resolve("node-" + i), Sizes.REAL, checkpointKib));
    }
    loads.forEach(Load::start);
    Thread.sleep(Duration.ofSeconds(SECONDS));
    loads.forEach(load -> load.core.close());
    loads.forEach(load -> load.disk.close());
    System.out.printf(
        "%d nodes, checkpoint %d KiB: sync %s; core's tick %s%n",
        nodes, checkpointKib, spread(syncNanos), spread(tickNanos));
  }

  private static String spread(List<Long> nanos) {
    long[] sorted = nanos.stream().mapToLong(Long::longValue).sorted().toArray();
    return "p50 %.2f, p99 %.2f, max %.1f ms"
        .formatted(
            sorted[sorted.length / 2] / 1e6,
            sorted[(int) (sorted.length * 0.99)] / 1e6,
            sorted[sorted.length - 1] / 1e6);
  }

  /** Each tick: two drafts, two pages and a sync. Each second: a checkpoint. */
  private final class Load {
    final ScheduledExecutorService core = Executors.newSingleThreadScheduledExecutor();
    final FileDisk disk;
    private final byte[] checkpoint;
    private long ticks;
    private long pages;

    Load(Path data, Sizes sizes, int checkpointKib) throws IOException {
      checkpoint = new byte[checkpointKib << 10];
      disk = FileDisk.openWithoutChores(data, core, sizes, new Drive());
    }

    void start() {
      disk.startChores();
      int phase = ThreadLocalRandom.current().nextInt(1000);
      var _ = core.scheduleAtFixedRate(this::tick, phase, TICK_MILLIS, MILLISECONDS);
    }

    private void tick() {
      long start = System.nanoTime();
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
