package repmesh.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** With a real node's sizes. On full cores each handover costs the core a turn of the scheduler. */
class RecentItemsTest {
  @TempDir Path folder;
  private final AtomicInteger handovers = new AtomicInteger();
  private FileDisk disk;

  @BeforeEach
  void open() throws IOException {
    var reads = new WatchedReads(3_000, Runnable::run, this::handOver, () -> 0);
    disk = FileDisk.openWithoutChores(folder, Runnable::run, Sizes.REAL, new Drive(), reads);
  }

  @AfterEach
  void close() {
    disk.close();
  }

  @Test
  void recentPagesAndDraftsAreReadWithNoHandover() {
    for (int number = 1; number <= 1_000; number++) {
      disk.vault().put(1, number, bytes(number, 1_000));
    }
    disk.save("draft", bytes(0, 1_000));
    disk.save("checkpoint", bytes(0, 8 << 20));
    sync();

    for (int number = 1; number <= 1_000; number++) {
      assertThat(disk.vault().get(1, number)).isEqualTo(bytes(number, 1_000));
    }

    assertThat(disk.load("draft")).isEqualTo(bytes(0, 1_000));
    assertThat(handovers).hasValue(0);
  }

  @Test
  void olderPagesLeaveMemoryAndComeFromTheFiles() {
    for (int number = 1; number <= 100; number++) {
      disk.vault().put(1, number, bytes(number, 100_000));
      sync();
    }

    for (int number = 1; number <= 100; number++) {
      assertThat(disk.vault().get(1, number)).isEqualTo(bytes(number, 100_000));
    }

    assertThat(handovers).hasValueBetween(50, 70);
  }

  @Test
  void whatIsReplacedIsNeverGivenAgain() {
    for (int length : new int[] {10, 20, 1 << 20, 30}) {
      disk.save("value", bytes(length, length));
      disk.vault().put(1, 1, bytes(length, length));
      assertThat(disk.load("value")).isEqualTo(bytes(length, length));
      sync();

      assertThat(disk.load("value")).isEqualTo(bytes(length, length));
      assertThat(disk.vault().get(1, 1)).isEqualTo(bytes(length, length));
    }
  }

  private void sync() {
    var done = new CompletableFuture<Void>();
    disk.syncWithin(0, () -> done.complete(null));
    assertThat(done).succeedsWithin(Duration.ofSeconds(60));
  }

  private void handOver(Runnable read) {
    handovers.incrementAndGet();
    read.run();
  }

  private static byte[] bytes(int seed, int length) {
    var bytes = new byte[length];
    new SplittableRandom(seed).nextBytes(bytes);
    return bytes;
  }
}
