package repmesh.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileSpoolTest {
  @TempDir Path folder;

  @Test
  void recordsAreFoundByNumberAndReplayedOldestFirst() throws IOException {
    try (var spool = open(new Drive())) {
      spool.put(10, 1, 200, new byte[] {1});
      spool.put(9, 1, 63, new byte[] {2});
      spool.put(10, 1, 64, new byte[] {3});
      spool.flush();

      assertThat(List.of(62L, 63L, 64L, 199L, Long.MAX_VALUE).stream().map(n -> spool.floor(1, n)))
          .containsExactly(0L, 63L, 64L, 64L, 200L);
      assertThat(spool.get(2, 64)).isNull();
    }
    try (var spool = open(new Drive())) {
      assertThat(replay(spool)).containsExactly(2, 1, 3);
      assertThat(spool.get(1, 64)).containsExactly(3);

      spool.dropBefore(10);
      spool.flush();
      assertThat(spool.floor(1, 63)).isZero();
      assertThat(fileOf(9)).doesNotExist();
    }
  }

  @Test
  void aRottenRecordCostsNoOther() throws IOException {
    try (var spool = open(new Drive())) {
      spool.put(1, 1, 1, new byte[] {1});
      spool.put(1, 1, 2, new byte[] {2});
      spool.flush();
      byte[] bytes = Files.readAllBytes(fileOf(1));
      bytes[StoredRecord.HEADER_BYTES] ^= 8;
      Files.write(fileOf(1), bytes);

      assertThat(spool.get(1, 1)).isNull();
      assertThat(spool.floor(1, 1)).isZero();
    }
    try (var spool = open(new Drive())) {
      assertThat(replay(spool)).containsExactly(2);
    }
  }

  @Test
  void itGoesOnAfterAFullDiskAndAfterItsFolderIsDeleted() throws IOException {
    var drive = new FaultyDrive();
    try (var spool = open(drive)) {
      drive.full = true;
      spool.put(1, 1, 1, new byte[] {1});
      spool.flush();
      assertThat(spool.floor(1, 1)).isZero();

      drive.full = false;
      spool.put(1, 1, 2, new byte[] {2});
      spool.flush();
      Files.delete(fileOf(1));
      Files.delete(fileOf(1).resolveSibling(""));
      spool.put(1, 1, 3, new byte[] {3});
      spool.flush();

      assertThat(spool.get(1, 2)).isNull();
      assertThat(spool.get(1, 3)).containsExactly(3);
    }
  }

  @Test
  void itTakesNoMoreOfTheDiskThanItLeavesFree() throws IOException {
    var nearlyFull =
        new Drive() {
          @Override
          long freeBytes(Path path) {
            return 1_500;
          }
        };
    try (var spool = open(nearlyFull)) {
      for (int segment = 1; segment <= 3; segment++) {
        spool.put(segment, 1, segment, new byte[1_000]);
        spool.flush();
      }

      assertThat(fileOf(1)).doesNotExist();
      assertThat(spool.floor(1, 1)).isZero();
      assertThat(spool.get(1, 3)).isNotNull();
    }
  }

  @Test
  void aFloodThatOutgrowsTheDiskCostsTheGreediestLogItsPagesAndNoOther() throws IOException {
    var small =
        new Drive() {
          @Override
          long freeBytes(Path path) {
            return 500_000;
          }
        };
    try (var spool = open(small)) {
      for (int minute = 1; minute <= 12; minute++) {
        for (int page = 0; page < 20; page++) {
          spool.put(minute, 0, 100L * minute + page, new byte[5_000]);
          spool.flush();
        }
        spool.put(minute, 1, minute, new byte[100]);
        spool.flush();
      }

      assertThat(IntStream.rangeClosed(1, 12)).allMatch(minute -> spool.get(1, minute) != null);
      assertThat(spool.get(0, 1_200)).isNotNull();
      assertThat(spool.get(0, 1_219)).isNull();
    }
  }

  @Test
  void aFileThatHangsHoldsUpNeitherTheCoreNorNewRecords() throws IOException {
    try (var spool = open(new Drive())) {
      spool.put(1, 1, 1, new byte[] {1});
      spool.flush();
    }
    var mended = new Semaphore(0);
    var hung =
        new Drive() {
          @Override
          int read(FileChannel file, ByteBuffer bytes, long offset) throws IOException {
            mended.acquireUninterruptibly();
            return super.read(file, bytes, offset);
          }
        };
    try (var spool = open(hung)) {
      spool.start();
      Awaitility.await().until(mended::hasQueuedThreads);

      assertThat(spool.nextOfEarlierRuns()).isNull();
      assertThat(spool.get(1, 1)).isNull();
      spool.put(2, 1, 2, new byte[] {2});
      Awaitility.await().until(() -> spool.floor(1, 2) == 2);
    } finally {
      mended.release(1_000);
    }
  }

  private FileSpool open(Drive drive) throws IOException {
    StoreFolder store = StoreFolder.in(folder, drive);
    var reads = new WatchedReads(Sizes.READ_OVERDUE_MILLIS, Runnable::run);
    return new FileSpool(store, reads, new KernelPageCache(store));
  }

  private Path fileOf(long segment) throws IOException {
    return StoreFolder.in(folder, new Drive()).root().resolve("heard/" + segment + ".pages");
  }

  private static List<Integer> replay(FileSpool spool) {
    var firstBytes = new ArrayList<Integer>();
    spool.start();
    Awaitility.await()
        .until(() -> {
          for (byte[] record; (record = spool.nextOfEarlierRuns()) != null; ) {
            firstBytes.add((int) record[0]);
          }
          return !spool.hasMoreOfEarlierRuns();
        });
    return firstBytes;
  }
}
