package repmesh.node.store;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.node.http.Served.await;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HungDiskTest {
  private static final Sizes SIZES = new Sizes(1 << 20, 8, 256 << 10, 2, 100);

  @TempDir Path folder;
  private final CompletableFuture<Void> answer = new CompletableFuture<>();

  @AfterEach
  void endTheHang() {
    answer.completeExceptionally(new IllegalStateException("the test is over"));
  }

  @Test
  void aSyncThatHangsIsAFailureUntilItEnds() throws IOException {
    try (FileDisk disk = open()) {
      var synced = new AtomicBoolean();
      disk.save("a", new byte[1]);
      disk.sync(() -> synced.set(true));

      await("the disk has failed", () -> disk.failure() != null);
      assertThat(disk.failure()).contains("has hung");
      assertThat(synced).isFalse();

      answer.complete(null);
      await("the sync is done", synced::get);
      assertThat(disk.failure()).isNull();
    }
  }

  @Test
  void itHoldsUpNeitherTheCoreNorAStop() throws IOException {
    try (FileDisk disk = open()) {
      for (int page = 1; page <= 100; page++) {
        disk.vault().put(1, page, new byte[16 << 10]);
      }
      assertThat(disk.failure()).contains("restart the node");
    }
  }

  @Test
  void aCommitThatDiesOfABugIsAFailure() throws IOException {
    answer.completeExceptionally(new IllegalStateException("planted by the test"));
    try (FileDisk disk = open()) {
      disk.save("a", new byte[1]);
      disk.sync(() -> {});

      await("it says so", () -> String.valueOf(disk.failure()).contains("Restart the node"));
    }
  }

  private FileDisk open() throws IOException {
    var hanging =
        new Drive() {
          @Override
          void sync(Path path, FileChannel file) {
            answer.join();
          }
        };
    return FileDisk.openWithoutChores(folder, Runnable::run, SIZES, hanging);
  }
}
