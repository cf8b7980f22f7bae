package repmesh.node.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static repmesh.node.http.Served.await;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** On real files and the kernel's page cache. Each handover seems to take 30 ms. */
@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HungDiskOnFullCoresTest {
  private static final Sizes SIZES = new Sizes(1 << 20, 8, 4 << 20, 2, 60_000);
  private static final List<byte[]> PAGES = List.of(page(1), page(300_000), page(5_000), page(9));

  @TempDir Path folder;
  private final CompletableFuture<Void> answer = new CompletableFuture<>();
  private final AtomicInteger handovers = new AtomicInteger();
  private volatile boolean hangs;

  @AfterEach
  void endTheHang() {
    answer.complete(null);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whatIsInMemoryIsReadWithNoHandover(boolean isInAVolume) throws IOException {
    assumeTrue(new KernelPageCache(StoreFolder.in(folder, new Drive())).isUsable());
    try (FileDisk disk = openOnFullCores(isInAVolume)) {
      int before = handovers.get();

      for (int round = 0; round < 25; round++) {
        readAll(disk);
      }

      // The kernel may turn a call down at any time, as when something is mounted.
      assertThat(handovers.get() - before).isLessThan(10);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReadThatHangsStopsNobodyAndCostsNoPage(boolean isInAVolume) throws Exception {
    assumeFalse(Files.getFileStore(folder).type().equals("tmpfs"));
    try (FileDisk disk = openOnFullCores(isInAVolume)) {
      dropFromMemory();
      hangs = true;
      try {
        assertThat(CompletableFuture.supplyAsync(() -> disk.vault().get(1, 2) == null))
            .succeedsWithin(Duration.ofSeconds(20))
            .isEqualTo(true);
        assertThat(disk.failure()).contains("a read");
      } finally {
        answer.complete(null);
      }

      await("the disk is well", () -> disk.failure() == null);
      readAll(disk);
    }
  }

  private FileDisk openOnFullCores(boolean isInAVolume) throws IOException {
    try (FileDisk disk = FileDisk.openWithoutChores(folder, Runnable::run, SIZES, new Drive())) {
      for (int i = 0; i < PAGES.size(); i++) {
        disk.vault().put(1, i + 1, PAGES.get(i));
      }
    }
    var drive =
        new Drive() {
          @Override
          int read(FileChannel file, ByteBuffer bytes, long offset) throws IOException {
            if (hangs) {
              answer.join();
            }
            return super.read(file, bytes, offset);
          }
        };
    var reads = new WatchedReads(500, Runnable::run, this::handOver, () -> 30L * handovers.get());
    FileDisk disk = FileDisk.openWithoutChores(folder, Runnable::run, SIZES, drive, reads);
    if (isInAVolume) {
      disk.doChores(0);
    }
    for (int round = 0; round < 10; round++) {
      readAll(disk);
    }
    return disk;
  }

  /** Until the disk hangs no read may seem to, however slow the machine is. */
  private void handOver(Runnable read) {
    handovers.incrementAndGet();
    if (hangs && !answer.isDone()) {
      Thread.ofPlatform().daemon().start(read);
    } else {
      read.run();
    }
  }

  private void dropFromMemory() throws IOException, InterruptedException {
    try (var files = Files.walk(StoreFolder.in(folder, new Drive()).root())) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        var drop = new ProcessBuilder("dd", "if=" + file, "iflag=nocache", "count=0");
        assertThat(drop.start().waitFor()).isZero();
      }
    }
  }

  private static void readAll(FileDisk disk) {
    for (int i = 0; i < PAGES.size(); i++) {
      assertThat(disk.vault().get(1, i + 1)).isEqualTo(PAGES.get(i));
    }
  }

  private static byte[] page(int length) {
    var page = new byte[length];
    new SplittableRandom(length).nextBytes(page);
    return page;
  }
}
