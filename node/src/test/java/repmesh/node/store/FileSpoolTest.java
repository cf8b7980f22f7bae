package repmesh.node.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import repmesh.core.host.Spool;
import repmesh.core.roster.RunKey;

class FileSpoolTest {
  @TempDir Path folder;

  @Test
  void recordsAreFoundByNumberAndReplayedOldestFirst() throws IOException {
    try (var spool = open(new Drive())) {
      spool.put(10, 1, 200, new byte[] {1});
      spool.put(9, 1, 63, new byte[] {2});
      spool.put(10, 1, 64, new byte[] {3});
      flush(spool);

      assertThat(List.of(62L, 63L, 64L, 199L, Long.MAX_VALUE).stream().map(n -> spool.floor(1, n)))
          .containsExactly(0L, 63L, 64L, 64L, 200L);
      assertThat(spool.get(2, 64)).isNull();
    }
    try (var spool = open(new Drive())) {
      assertThat(replay(spool)).containsExactly(2, 1, 3);
      assertThat(spool.get(1, 64)).containsExactly(3);

      spool.dropBefore(10, 10);
      flush(spool);
      assertThat(spool.floor(1, 63)).isZero();
      assertThat(fileOf(9)).doesNotExist();
    }
  }

  @Test
  void pagesUnderAnyMixOfRunKeysAreReadAndReplayedWhole() throws IOException {
    var random = new SplittableRandom(1);
    List<byte[]> pages = heard(random.ints(300, 0, 9).map(n -> Math.min(n, 2)).toArray());
    for (int run = 0; run < 2; run++) {
      try (var spool = open(new Drive())) {
        for (int page = 150 * run; page < 150 * (run + 1); page++) {
          spool.put(page / 100, 1, page + 1, pages.get(page));
          if (random.nextInt(5) == 0) {
            flush(spool);
          }
        }
        flush(spool);
        assertThat(spool.get(1, 150L * (run + 1))).isEqualTo(pages.get(150 * (run + 1) - 1));
      }
    }

    try (var spool = open(new Drive())) {
      assertThat(replayWhole(spool)).containsExactlyElementsOf(pages);
      assertThat(IntStream.rangeClosed(1, 300).mapToObj(n -> spool.get(1, n)))
          .containsExactlyElementsOf(pages);
    }
  }

  @Test
  void aRunKeyIsWrittenOnceInAFileAndAgainAfterAFailedWrite() throws IOException {
    List<byte[]> pages = heard(IntStream.range(0, 40).map(_ -> 1).toArray());
    var drive = new FaultyDrive();
    try (var spool = open(drive)) {
      drive.full = true;
      spool.put(1, 1, 1, pages.getFirst());
      assertThatIOException().isThrownBy(spool::commit);
      drive.full = false;
      for (int page = 2; page <= 40; page++) {
        spool.put(1, 1, page, pages.get(page - 1));
        flush(spool);
      }

      assertThat(spool.get(1, 1)).isEqualTo(pages.getFirst());
      assertThat(Files.size(fileOf(1)))
          .isLessThan(pages.stream().mapToInt(it -> it.length).sum() - 30L * RunKey.BYTES);

      Files.delete(fileOf(1));
      spool.put(1, 1, 41, pages.getLast());
      flush(spool);
      assertThat(spool.get(1, 41)).isEqualTo(pages.getLast());
    }
  }

  @Test
  void pagesWhoseRunKeyHasRottedAreMissing() throws IOException {
    List<byte[]> pages = heard(new int[] {1, 1, 2});
    try (var spool = open(new Drive())) {
      IntStream.range(0, 3).forEach(page -> spool.put(1, 1, page + 1, pages.get(page)));
      flush(spool);
      byte[] bytes = Files.readAllBytes(fileOf(1));
      bytes[100] ^= 1;
      Files.write(fileOf(1), bytes);

      assertThat(spool.get(1, 2)).isNull();
    }
    try (var spool = open(new Drive())) {
      assertThat(replayWhole(spool)).containsExactly(pages.getLast());
    }
  }

  /** A page with its tag for each of those run keys. */
  private static List<byte[]> heard(int[] keys) {
    return SharedRunKeysTest.log(keys, false).stream()
        .map(page -> Arrays.copyOf(page, page.length + Spool.TAG_BYTES))
        .toList();
  }

  @Test
  void aRottenRecordCostsNoOther() throws IOException {
    try (var spool = open(new Drive())) {
      spool.put(1, 1, 1, new byte[] {1});
      spool.put(1, 1, 2, new byte[] {2});
      flush(spool);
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
      assertThatIOException().isThrownBy(spool::commit);
      assertThat(spool.floor(1, 1)).isZero();

      drive.full = false;
      spool.put(1, 1, 2, new byte[] {2});
      flush(spool);
      assertThat(spool.get(1, 1)).containsExactly(1);
      Files.delete(fileOf(1));
      Files.delete(fileOf(1).resolveSibling(""));
      spool.put(1, 1, 3, new byte[] {3});
      flush(spool);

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
        spool.dropBefore(0, segment);
        spool.put(segment, 1, segment, new byte[1_000]);
        flush(spool);
      }

      assertThat(fileOf(1)).doesNotExist();
      assertThat(spool.floor(1, 1)).isZero();
      assertThat(spool.get(1, 3)).isNotNull();
    }
  }

  @Test
  void shortOfRoomItRefusesNewRecordsAndDropsNoneThatIsAwaited() throws IOException {
    var nearlyFull =
        new Drive() {
          @Override
          long freeBytes(Path path) {
            return 500;
          }
        };
    try (var spool = open(nearlyFull)) {
      assertThat(spool.put(1, 1, 1, new byte[1_000])).isTrue();
      flush(spool);

      assertThat(spool.put(2, 1, 2, new byte[1_000])).isFalse();
      assertThat(spool.get(1, 1)).isNotNull();
    }
  }

  @Test
  void aFailedSyncOfTheSpoolFailsTheDiskAndIsMadeAgainInFull() throws IOException {
    var drive = new FaultyDrive();
    try (var small = new SmallDisk(folder, drive)) {
      Spool spool = small.disk.spool();
      drive.syncsFail = true;
      spool.put(1, 1, 1, new byte[] {7});
      assertThat(small.trySync()).isFalse();

      drive.syncsFail = false;
      small.runCoreUntil(() -> small.disk.failure() == null);
      small.sync();
      drive.callsUntilPowerCut = 0;
      small.close();
      drive.loseUnsynced(folder, new SplittableRandom(0));
      small.start();
      assertThat(replayed(small.disk.spool())).containsExactly(7);
    }
  }

  @ParameterizedTest
  @MethodSource("calls")
  void aPowerCutAtAnyCallLosesNoRecordThatASyncHasCovered(int call) throws IOException {
    var drive = new FaultyDrive();
    try (var small = new SmallDisk(folder, drive)) {
      Spool spool = small.disk.spool();
      replayed(spool);
      drive.callsUntilPowerCut = call;
      int next = 0;
      do {
        next++;
        spool.put(next / 3, 1, next, new byte[] {(byte) next});
      } while (small.trySync());
      small.close();
      drive.loseUnsynced(folder, new SplittableRandom(call));
      small.start();

      assertThat(replayed(small.disk.spool()))
          .containsAll(IntStream.range(1, next).boxed().toList());
    }
  }

  static IntStream calls() {
    return IntStream.rangeClosed(1, 24);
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
          flush(spool);
        }
        spool.put(minute, 1, minute, new byte[100]);
        flush(spool);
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
      flush(spool);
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
      spool.commit();
      assertThat(spool.floor(1, 2)).isEqualTo(2);
    } finally {
      mended.release(1_000);
    }
  }

  private FileSpool open(Drive drive) throws IOException {
    StoreFolder store = StoreFolder.in(folder, drive);
    var reads = new WatchedReads(Sizes.READ_OVERDUE_MILLIS, Runnable::run);
    return new FileSpool(store, reads, new KernelPageCache(store), 0, () -> {});
  }

  private static void flush(FileSpool spool) throws IOException {
    spool.commit();
    spool.makeRoom();
  }

  private Path fileOf(long segment) throws IOException {
    return StoreFolder.in(folder, new Drive()).root().resolve("heard/" + segment + ".pages");
  }

  private static List<Integer> replay(FileSpool spool) {
    spool.start();
    return replayed(spool);
  }

  private static List<byte[]> replayWhole(FileSpool spool) {
    spool.start();
    return replayedWhole(spool);
  }

  private static List<Integer> replayed(Spool spool) {
    return replayedWhole(spool).stream().map(record -> (int) record[0]).toList();
  }

  private static List<byte[]> replayedWhole(Spool spool) {
    var records = new ArrayList<byte[]>();
    Awaitility.await()
        .pollInterval(Duration.ofMillis(1))
        .until(() -> {
          for (byte[] record; (record = spool.nextOfEarlierRuns()) != null; ) {
            records.add(record);
          }
          return !spool.hasMoreOfEarlierRuns();
        });
    return records;
  }
}
