package repmesh.node.store;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.node.http.Served.await;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HungDiskTest {
  private static final Sizes SIZES = new Sizes(1 << 20, 8, 256 << 10, 2, 100);
  private static final Sizes PATIENT = new Sizes(1 << 20, 8, 256 << 10, 2, 60_000);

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

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReadThatHangsIsAFailureUntilItEndsAndCostsNoPage(boolean isInAVolume) throws IOException {
    leaveAPageAndAValue(isInAVolume);
    try (FileDisk disk = openWithReadsThatHang()) {
      assertThat(disk.vault().get(1, 1)).isNull();
      assertThat(disk.vault().firstMissing(1, 1)).isPositive();
      assertThat(disk.failure()).contains("a read");
      assertThat(disk.mayHidePages()).isTrue();

      answer.complete(null);
      await("the disk is well", () -> disk.failure() == null);
      assertThat(disk.vault().get(1, 1)).containsExactly(7);
    }
  }

  @Test
  void theTimeThatOpeningAVolumeTakesMakesTheDiskSlow() throws IOException {
    leaveAPageAndAValue(true);
    try (FileDisk disk = openWithReadsThatHang()) {
      disk.vault().ceiling(1, 1);

      assertThat(disk.vault().isSlow()).isTrue();
      answer.complete(null);
    }
  }

  @Test
  void afterAValueCouldNotBeReadNothingIsSavedOverItAndAStopIsNotHeldUp() throws IOException {
    leaveAPageAndAValue(false);
    try (FileDisk disk = openWithReadsThatHang()) {
      assertThat(disk.load("a")).isNull();
      disk.save("a", new byte[] {9});
      assertThat(disk.failure()).contains("restart the node");
    }

    assertThat(DataFolder.readValue(folder, "a")).containsExactly(8);
  }

  @Test
  void aRenameThatHangsIsAFailureUntilItEndsAndCostsNoPage() throws Exception {
    try (FileDisk disk = FileDisk.openWithoutChores(folder, Runnable::run, PATIENT, new Drive())) {
      for (int page = 1; page <= PATIENT.volumePages(); page++) {
        disk.vault().put(1, page, new byte[] {7});
      }
    }
    var isRenaming = new CompletableFuture<Void>();
    var hanging =
        new Drive() {
          @Override
          void rename(Path from, Path to) throws IOException {
            isRenaming.complete(null);
            answer.join();
            super.rename(from, to);
          }
        };
    try (FileDisk disk = FileDisk.openWithoutChores(folder, Runnable::run, PATIENT, hanging)) {
      var chores =
          new FutureTask<>(() -> {
            disk.doChores(0);
            return true;
          });
      Thread.ofPlatform().daemon().start(chores);
      isRenaming.join();

      assertThat(CompletableFuture.supplyAsync(() -> disk.vault().highest(2)))
          .succeedsWithin(Duration.ofSeconds(20));
      assertThat(disk.failure()).contains("hangs");
      chores.get();

      answer.complete(null);
      await("the disk is well", () -> disk.failure() == null);
      assertThat(disk.vault().get(1, 1)).containsExactly(7);
      assertThat(disk.vault().firstMissing(1, 1)).isEqualTo(PATIENT.volumePages() + 1);
    }
  }

  private void leaveAPageAndAValue(boolean isInAVolume) throws IOException {
    try (FileDisk disk = FileDisk.openWithoutChores(folder, Runnable::run, PATIENT, new Drive())) {
      disk.vault().put(1, 1, new byte[] {7});
      disk.save("a", new byte[] {8});
    }
    if (isInAVolume) {
      try (var disk = FileDisk.openWithoutChores(folder, Runnable::run, PATIENT, new Drive())) {
        disk.doChores(0);
      }
    }
  }

  private FileDisk openWithReadsThatHang() throws IOException {
    var isOpen = new AtomicBoolean();
    var hanging =
        new Drive() {
          @Override
          int read(FileChannel file, ByteBuffer bytes, long offset) throws IOException {
            if (isOpen.get()) {
              answer.join();
            }
            return super.read(file, bytes, offset);
          }
        };
    FileDisk disk = FileDisk.openWithoutChores(folder, Runnable::run, PATIENT, hanging);
    isOpen.set(true);
    return disk;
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
