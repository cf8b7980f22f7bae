package repmesh.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileSegmentLogTest {
  @TempDir Path folder;

  @Test
  void segmentsReplayInOrderAndAreDroppedWhole() throws IOException {
    try (var log = open()) {
      log.append(10, new byte[] {1});
      log.append(9, new byte[] {2});
      log.append(10, new byte[] {3});
    }
    assertThat(replay()).containsExactly(2, 1, 3);
    try (var log = open()) {
      log.dropBefore(10);
    }
    assertThat(replay()).containsExactly(1, 3);
  }

  @Test
  void aTornRecordCostsNoOther() throws IOException {
    try (var log = open()) {
      log.append(1, new byte[] {1});
      log.append(1, new byte[100]);
    }
    try (var file =
        FileChannel.open(store().root().resolve("claims/1.segment"), StandardOpenOption.WRITE)) {
      file.truncate(file.size() - 21);
    }
    try (var log = open()) {
      log.append(1, new byte[] {3});
    }
    assertThat(replay()).containsExactly(1, 3);
  }

  @Test
  void nothingIsDroppedUntilWhatRestatesItIsWritten() throws IOException {
    try (var log = open()) {
      log.append(1, new byte[] {1});
    }
    var drive = new FaultyDrive();
    drive.full = true;
    try (var log = new FileSegmentLog(StoreFolder.in(folder, drive))) {
      log.append(2, new byte[] {2});
      log.dropBefore(2);
    }

    assertThat(replay()).containsExactly(1);
  }

  @Test
  void aFailedWriteIsReportedUntilARetryWorks() throws IOException {
    var drive = new FaultyDrive();
    try (var log = new FileSegmentLog(StoreFolder.in(folder, drive))) {
      drive.full = true;
      log.append(1, new byte[] {1});
      log.commit();
      Awaitility.await().until(() -> log.failure() != null);

      drive.full = false;
      log.retry();

      Awaitility.await().until(() -> log.failure() == null);
      assertThat(replay()).containsExactly(1);
    }
  }

  @Test
  void recordsShareOneSyncWhichComesBeforeThatOfALaterValue() throws IOException {
    var synced = new CopyOnWriteArrayList<String>();
    var drive =
        new Drive() {
          @Override
          void sync(Path path, FileChannel file) {
            String name = path.getFileName().toString();
            LockSupport.parkNanos(name.endsWith(".segment") ? 50_000_000 : 0);
            synced.add(name);
          }
        };
    try (var disk = FileDisk.openWithoutChores(folder, Runnable::run, Sizes.REAL, drive)) {
      synced.clear();
      for (byte record = 0; record < 3; record++) {
        disk.segments().append(1, new byte[] {record});
        if (record == 2) {
          disk.segments().commit();
        }
        var done = new CompletableFuture<Boolean>();
        disk.save("value", new byte[] {record});
        disk.sync(() -> done.complete(true));
        assertThat(done.join()).isTrue();
      }
    }

    assertThat(synced).containsExactly("1.journal", "1.journal", "1.segment", "1.journal");
    assertThat(replay()).containsExactly(0, 1, 2);
  }

  private List<Integer> replay() throws IOException {
    var found = new ArrayList<Integer>();
    try (var log = open()) {
      log.replay(record -> found.add((int) record[0]));
    }
    return found;
  }

  private FileSegmentLog open() throws IOException {
    return new FileSegmentLog(store());
  }

  private StoreFolder store() throws IOException {
    return StoreFolder.in(folder, new Drive());
  }
}
