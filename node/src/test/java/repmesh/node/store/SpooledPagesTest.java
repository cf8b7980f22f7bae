package repmesh.node.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import repmesh.core.host.Shelf;
import repmesh.core.host.Spool;

/** The vault keeps a page where it was spooled. -Dseeds=N runs more. */
class SpooledPagesTest {
  @TempDir Path folder;
  private SplittableRandom random = new SplittableRandom(0);
  private long segment = 1;

  static IntStream seeds() {
    return RandomUseTest.seeds();
  }

  @Test
  void aPageThatIsHeardAndKeptIsWrittenOnceWithOneSync() throws IOException {
    var drive = new FaultyDrive();
    try (var small = new SmallDisk(folder, drive)) {
      hearAndKeep(small, 1, new byte[3_000]);
      small.sync();

      assertThat(drive.syncs).hasValue(1);
      assertThat(small.bytesIn("store-")).isLessThan(3_100);
      small.restart();
      assertThat(small.disk.vault().get(1, 1)).hasSize(3_000);
    }
  }

  @Test
  void theLastPagesAreReadFromMemory() throws IOException {
    try (var disk = FileDisk.openWithoutChores(folder, Runnable::run, Sizes.REAL, new Drive())) {
      disk.unstartedSpool().put(1, 1, 1, new byte[1 + Spool.TAG_BYTES]);
      disk.vault().put(1, 1, new byte[1]);
      disk.unstartedSpool().commit();
      Files.delete(disk.unstartedSpool().files().pathOf(1));

      assertThat(disk.vault().get(1, 1)).containsExactly(0);
    }
  }

  @Test
  void aSegmentGoesOnlyOnceItsPagesAreInVolumes() throws IOException {
    try (var small = new SmallDisk(folder, new Drive())) {
      hearAndKeep(small, 1, new byte[] {7});
      small.sync();
      small.disk.unstartedSpool().dropBefore(9, 9);
      small.disk.doChores(0);
      assertThat(small.files("heard")).hasSize(1);

      small.disk.shelveSpool();
      small.disk.doChores(0);

      assertThat(small.files("heard")).isEmpty();
      small.restart();
      assertThat(small.disk.vault().get(1, 1)).containsExactly(7);
    }
  }

  @Test
  void aStartReadsOnlyTheEndOfAShelvedSegment() throws IOException {
    var bytesRead = new AtomicLong();
    var drive =
        new Drive() {
          @Override
          int read(FileChannel file, ByteBuffer bytes, long offset) throws IOException {
            bytesRead.addAndGet(bytes.remaining());
            return super.read(file, bytes, offset);
          }
        };
    try (var small = new SmallDisk(folder, drive)) {
      hearAndKeep(small, 1, new byte[3_000]);
      small.disk.shelveSpool();
      small.close();
      bytesRead.set(0);
      small.start();

      assertThat(bytesRead).hasValueLessThan(100);
    }
  }

  @Test
  void aRottenOrDeletedPageCountsAsMissing() throws IOException {
    try (var small = new SmallDisk(folder, new Drive())) {
      IntStream.rangeClosed(1, 2).forEach(number -> hearAndKeep(small, number, new byte[] {7}));
      segment++;
      hearAndKeep(small, 3, new byte[] {7});
      small.sync();
      byte[] bytes = Files.readAllBytes(small.files("heard").getFirst());
      bytes[StoredRecord.HEADER_BYTES] ^= 1;
      Files.write(small.files("heard").getFirst(), bytes);
      Files.delete(small.files("heard").getLast());

      small.disk.shelveSpool();

      assertThat(small.disk.vault().ceiling(1, 1)).isEqualTo(2);
      assertThat(small.disk.vault().highest(1)).isEqualTo(2);
    }
  }

  @Test
  void aPageThatCannotBeReadIsNeitherMissingNorDeleted() throws IOException {
    var readsFail = new AtomicBoolean();
    var drive =
        new Drive() {
          @Override
          int read(FileChannel file, ByteBuffer bytes, long offset) throws IOException {
            if (readsFail.get()) {
              throw new IOException("Input/output error");
            }
            return super.read(file, bytes, offset);
          }
        };
    try (var small = new SmallDisk(folder, drive)) {
      hearAndKeep(small, 1, new byte[] {7});
      small.sync();
      small.disk.unstartedSpool().dropBefore(9, 9);
      readsFail.set(true);

      assertThatIOException().isThrownBy(small.disk::shelveSpool);
      small.disk.doChores(0);
      assertThat(small.disk.vault().get(1, 1)).isNull();
      assertThat(small.disk.mayHidePages()).isTrue();
      small.close();
      assertThatIOException().isThrownBy(small::start);

      readsFail.set(false);
      small.start();
      assertThat(small.disk.vault().get(1, 1)).containsExactly(7);
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void answersLikeAPlainMapWhileChoresRunAndAcrossRestarts(int seed) throws IOException {
    random = new SplittableRandom(seed);
    var model = new PlainShelf();
    try (var small = new SmallDisk(folder, new Drive())) {
      for (int run = 0; run < 3; run++, small.restart()) {
        var stop = new AtomicBoolean();
        var chores =
            CompletableFuture.runAsync(() -> {
              while (!stop.get()) {
                tryChores(small.disk);
              }
            });
        for (int step = 0; step < 300; step++) {
          putSome(small, (label, page) -> model.put(label.reporter(), label.number(), page));
          int reporter = random.nextInt(3);
          model.assertSameAt(small.disk.vault(), reporter, 1);
          model.assertSameAt(
              small.disk.vault(),
              reporter,
              Math.max(1, model.highest(reporter) - random.nextInt(9)));
          if (random.nextInt(25) == 0) {
            small.sync();
          }
        }
        stop.set(true);
        chores.join();
      }
      model.assertSame(small.disk.vault());
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aPowerCutAtAnyCallLosesNothingThatWasSynced(int seed) throws IOException {
    random = new SplittableRandom(seed);
    var drive = new FaultyDrive();
    // For each page, what a read may give: the last synced content and all put since.
    Map<RecordLabel, List<byte @Nullable []>> allowed = new TreeMap<>();
    try (var small = new SmallDisk(folder, drive)) {
      for (int run = 0; run < 20; run++) {
        drive.callsUntilPowerCut = 1 + random.nextInt(120);
        while (drive.callsUntilPowerCut > 0) {
          for (int i = random.nextInt(12); i >= 0; i--) {
            putSome(
                small,
                (label, page) ->
                    allowed
                        .computeIfAbsent(label, _ -> new ArrayList<>(Collections.singleton(null)))
                        .add(page));
          }
          drive.syncsFail = random.nextInt(10) == 0;
          drive.full = random.nextInt(15) == 0;
          if (random.nextInt(4) > 0 && small.trySync()) {
            allowed.values().forEach(all -> all.subList(0, all.size() - 1).clear());
          }
          drive.syncsFail = random.nextInt(10) == 0;
          if (random.nextBoolean()) {
            tryChores(small.disk);
          }
          drive.syncsFail = false;
          drive.full = false;
          small.runCoreUntil(() -> small.disk.failure() == null || drive.callsUntilPowerCut == 0);
        }
        small.close();
        drive.loseUnsynced(folder, random);
        small.start();
        allowed.forEach((label, all) -> {
          byte[] found = small.disk.vault().get(label.reporter(), label.number());
          assertThat(all).as("%s", label).anyMatch(one -> Arrays.equals(one, found));
          all.clear();
          all.add(found);
        });
      }
    }
  }

  /** Mostly the next page, as it was heard or with more bytes. Some replace one or leave a gap. */
  private void putSome(SmallDisk small, BiConsumer<RecordLabel, byte[]> model) {
    Shelf vault = small.disk.vault();
    int reporter = random.nextInt(3);
    long next = vault.highest(reporter) + 1;
    long number = random.nextInt(5) > 0 ? next : Math.max(1, next + random.nextInt(-6, 3));
    var page = new byte[1 + random.nextInt(200)];
    random.nextBytes(page);
    segment += random.nextInt(20) == 0 ? 1 : 0;
    small.disk.unstartedSpool().dropBefore(segment, segment);
    if (random.nextInt(8) > 0) {
      byte[] heard = random.nextBoolean() ? page : Arrays.copyOf(page, page.length / 2);
      small.hear(segment + random.nextInt(2), reporter, number, heard);
    }
    vault.put(reporter, number, page);
    model.accept(RecordLabel.page(reporter, number), page);
  }

  private void hearAndKeep(SmallDisk small, long number, byte[] page) {
    small.hear(segment, 1, number, page);
    small.disk.vault().put(1, number, page);
  }

  private static void tryChores(FileDisk disk) {
    try {
      disk.shelveSpool();
      disk.doChores(0);
    } catch (IOException _) {
      // The next ones try again.
    }
  }
}
