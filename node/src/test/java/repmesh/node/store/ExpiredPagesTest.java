package repmesh.node.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Shelf;
import repmesh.core.log.PageHeader;
import repmesh.core.log.PageIndex;
import repmesh.core.log.StoredPage;
import repmesh.core.log.entry.Kind;

/** Page n of the log is stamped at second n. A volume has 8 pages. */
class ExpiredPagesTest {
  private static final int LOG = 1;
  private static final List<byte[]> PAGES = log(600, 1_000);

  @TempDir Path folder;

  @Test
  void exactlyThePagesFromBeforeThatTimeGoAndLeaveNoGap() throws IOException {
    try (var small = withPages(folder, new Drive(), 30)) {
      expire(small, 20_000, 29);
      small.restart();

      assertKeeps(small, 20, 30);
      assertThat(small.disk.vault().archivedThrough(LOG, 1)).isEqualTo(19);
      assertThat(small.files("vault/1/"))
          .extracting(it -> String.valueOf(it.getFileName()))
          .containsExactly("19.expired", "3.part", "4.part");
      assertThat(everyByte(small)).contains(hex(20)).doesNotContain(hex(1), hex(17), hex(19));
    }
  }

  @Test
  void anIdleLogKeepsItsEndAndGoesOnFromThere() throws IOException {
    try (var small = withPages(folder, new Drive(), 30)) {
      expire(small, 1_000_000, 29);
      assertKeeps(small, 30, 30);

      small.disk.vault().put(LOG, 31, page(31));
      small.settle();
      assertKeeps(small, 30, 31);
    }
  }

  @Test
  void aBackdatedRivalTakesNoNewerPageWithIt() throws IOException {
    try (var small = withPages(folder, new Drive(), 30)) {
      small.disk.vault().put(LOG, 25, log(25, 1).getLast());
      small.settle();

      expire(small, 10_000, 29);

      assertThat(held(small, 30)).isEqualTo(LongStream.rangeClosed(10, 30).boxed().toList());
    }
  }

  @Test
  void aRivalThatRepairHasReplacedHidesNoGap() throws IOException {
    try (var small = withPages(folder, new Drive(), 0)) {
      small.disk.vault().put(LOG, 25, log(25, 1).getLast());
      small.settle();
      small.disk.vault().put(LOG, 25, page(25));

      small.disk.expire(10_000, Map.of(LOG, 29L));
      small.disk.doChores(0);

      assertThat(small.disk.vault().firstMissing(LOG, 10)).isEqualTo(10);
    }
  }

  @Test
  void pagesInAQuietJournalGoToo() throws IOException {
    try (var small = withPages(folder, new Drive(), 0)) {
      LongStream.rangeClosed(1, 3).forEach(n -> small.disk.vault().put(LOG, n, page(n)));

      for (long millis = 10_000; millis < 10_004; millis++) {
        small.disk.save("anything", new byte[1]);
        small.sync();
        expire(small, millis, 2);
      }

      assertKeeps(small, 3, 3);
      assertThat(everyByte(small)).doesNotContain(hex(1), hex(2));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aVolumeWithNoReadablePageGoesOnceALaterPageHas(boolean isNoticed) throws IOException {
    try (var small = withPages(folder, new Drive(), 30)) {
      small.close();
      Path ruined = small.files("vault/1/1.full").getFirst();
      Files.write(ruined, "damaged".repeat(100).getBytes(UTF_8));
      small.start();
      if (isNoticed) {
        assertThat(small.disk.vault().get(LOG, 1)).isNull();
      }

      expire(small, 9_000, 29);
      assertThat(small.files("vault/1/1.")).hasSize(1);
      assertThat(small.disk.vault().firstMissing(LOG, 1)).isEqualTo(1);
      expire(small, 20_000, 29);

      assertKeeps(small, 20, 30);
      assertThat(small.files("vault/1/1.")).isEmpty();
    }
  }

  @Test
  void anOrderThatIsWithdrawnDeletesNoMore() throws IOException {
    try (var small = withPages(folder, new Drive(), 600)) {
      small.disk.expire(590_000, Map.of(LOG, 599L));
      small.disk.doChores(0);
      long first = small.disk.vault().ceiling(LOG, 1);

      expire(small, 100_000, 599);

      assertThat(first).isBetween(100L, 500L);
      assertKeeps(small, first, 600);
    }
  }

  @Test
  void theIndexOfExpiredPagesGoesWithThem() throws IOException {
    try (var small = withPages(folder, new Drive(), 600)) {
      int index = PageIndex.FIRST_SHELF + LOG;
      for (long place : List.of(1L, 2L, 64L, 65L, 129L)) {
        small.disk.vault().put(index, place, new byte[8]);
      }
      small.settle();

      expire(small, 500_000, 599);

      assertThat(small.disk.vault().ceiling(index, 1)).isEqualTo(65);
    }
  }

  @Test
  void whatIsLeftOfAVolumeIsNotArchivedAsIfItWereWhole(@TempDir Path archive) throws IOException {
    try (var small = withPages(folder, new Drive(), 30)) {
      expire(small, 4_000, 29);

      assertThat(small.archiveByAge(archive, Duration.ofDays(-1)).pages()).isEqualTo(16);
      assertThat(held(small, 24)).containsExactly(4L, 5L, 6L, 7L, 8L);
    }
  }

  @Test
  void withAnArchiveEveryPageThatGoesIsInIt(@TempDir Path archive) throws IOException {
    try (var small = withPages(folder, new Drive(), 30)) {
      small.disk.deleteOnlyWhatIsArchived();
      for (long millis : List.of(4_000L, 20_000L, 1_000_000L)) {
        long first = small.disk.vault().ceiling(LOG, 1);
        expire(small, millis, 29);
        assertKeeps(small, first, 30);
        small.disk.archiveExpired(archive, known(archive));
      }

      assertKeeps(small, 30, 30);
      assertArchived(archive, 29);
    }
  }

  @Test
  void earlierPagesThatLeaveTheJournalDuringACopyAreArchivedToo(@TempDir Path archive)
      throws IOException {
    var duringCopy = new ArrayDeque<SmallDisk>();
    var drive =
        new Drive() {
          @Override
          void syncFolder(Path path) throws IOException {
            SmallDisk small = path.startsWith(archive) ? duringCopy.poll() : null;
            for (int turn = 0; small != null && turn < 3; turn++) {
              small.disk.save("anything", new byte[1]);
              small.sync();
              small.disk.doChores(0);
            }
            super.syncFolder(path);
          }
        };
    try (var small = withPages(folder, drive, 0)) {
      LongStream.rangeClosed(9, 30).forEach(n -> small.disk.vault().put(LOG, n, page(n)));
      small.settle();
      small.disk.deleteOnlyWhatIsArchived();
      LongStream.rangeClosed(1, 8).forEach(n -> small.disk.vault().put(LOG, n, page(n)));
      small.sync();
      duringCopy.add(small);

      small.disk.expire(20_000, Map.of(LOG, 29L));
      small.disk.archiveExpired(archive, known(archive));

      assertKeeps(small, 20, 30);
      assertArchived(archive, 19);
    }
  }

  @Test
  void nothingGoesWhileTheArchiveIsMissingOrHasAnotherPage(@TempDir Path disk) throws IOException {
    Path archive = disk.resolve("cold");
    try (var small = withPages(folder, new Drive(), 30)) {
      small.disk.deleteOnlyWhatIsArchived();
      expire(small, 4_000, 29);
      assertThatThrownBy(() -> small.disk.archiveExpired(archive, known(disk)))
          .hasMessageContaining("is no folder");
      assertKeeps(small, 1, 30);

      Files.createDirectory(archive);
      expire(small, 5_000, 29);
      small.disk.archiveExpired(archive, known(disk));
      small.disk.vault().put(LOG, 2, log(2, 1).getLast());
      small.restart();
      small.disk.deleteOnlyWhatIsArchived();
      small.disk.doChores(0);
      expire(small, 7_000, 29);

      assertThatThrownBy(() -> small.disk.archiveExpired(archive, known(disk)))
          .hasMessageContaining("has another page 2");
      assertThat(held(small, 8)).containsExactly(2L, 5L, 6L, 7L, 8L);
    }
  }

  @Test
  void aPowerCutAtAnyStepLeavesEachPageInTheVaultOrTheArchive(@TempDir Path machines)
      throws IOException {
    boolean wasCut = true;
    for (int calls = 1; wasCut; calls++) {
      var drive = new FaultyDrive();
      Path machine = machines.resolve("cut-" + calls);
      Path archive = Files.createDirectories(machine.resolve("cold"));
      try (var small = withPages(machine.resolve("data"), drive, 14)) {
        small.disk.deleteOnlyWhatIsArchived();
        expire(small, 12_000, 13);
        drive.callsUntilPowerCut = calls;
        try {
          // The note of this run is on a drive that keeps its power.
          small.disk.archiveExpired(archive, known(Files.createDirectory(machine.resolve("lost"))));
          wasCut = drive.callsUntilPowerCut == 0;
        } catch (IOException e) {
          assertThat(drive.callsUntilPowerCut).as(e.toString()).isZero();
        }
        small.close();
        drive.loseUnsynced(machine.resolve("data"), new SplittableRandom(calls));
        drive.loseUnsynced(archive, new SplittableRandom(calls));
        small.start();

        small.disk.deleteOnlyWhatIsArchived();
        expire(small, 12_000, 13);
        small.disk.archiveExpired(archive, known(machine));
        assertKeeps(small, 12, 14);
        assertArchived(archive, 11);
      }
    }
  }

  @Test
  void aPowerCutAtAnyStepLosesNoKeptPageAndLeavesNoGap() throws IOException {
    boolean wasCut = true;
    for (int calls = 1; wasCut; calls++) {
      for (int seed = 0; seed < 4; seed++) {
        var drive = new FaultyDrive();
        Path data = folder.resolve(calls + "-" + seed);
        try (var small = withPages(data, drive, 30)) {
          drive.callsUntilPowerCut = calls;
          try {
            expire(small, 22_000, 29);
            wasCut = drive.callsUntilPowerCut == 0;
          } catch (IOException e) {
            assertThat(e).hasMessage("no power");
          }
          small.close();
          drive.loseUnsynced(data, new SplittableRandom(seed));
          small.start();

          assertThat(small.disk.vault().firstMissing(LOG, 1)).as("cut at %d", calls).isEqualTo(31);
          expire(small, 22_000, 29);
          assertKeeps(small, 22, 30);
        }
      }
    }
  }

  @Test
  void aStoreKeepsTheSizeOfItsVolumes() throws IOException {
    try (FileDisk disk = FileDisk.open(folder, Runnable::run, 4)) {
      LongStream.rangeClosed(1, 9).forEach(n -> disk.vault().put(LOG, n, page(n)));
    }
    for (int stated : List.of(Shelf.VOLUME_PAGES, 16)) {
      try (FileDisk disk = FileDisk.open(folder, Runnable::run, stated)) {
        disk.doChores(0);

        assertThat(disk.vault().firstMissing(LOG, 1)).isEqualTo(10);
        assertThat(FaultyDrive.filesUnder(folder)).anyMatch(it -> it.endsWith("vault/1/2.full"));
      }
    }
  }

  private static SmallDisk withPages(Path data, Drive drive, int count) throws IOException {
    var small = new SmallDisk(data, drive);
    LongStream.rangeClosed(1, count).forEach(n -> small.disk.vault().put(LOG, n, page(n)));
    small.settle();
    return small;
  }

  private static void expire(SmallDisk small, long beforeMillis, long lastPage) throws IOException {
    small.disk.expire(beforeMillis, Map.of(LOG, lastPage));
    for (int turn = 0; turn < 4; turn++) {
      small.disk.doChores(0);
    }
  }

  private KnownArchives known(Path besideKey) {
    return new KnownArchives(besideKey.resolve("archived-to"), new ArchiveOwner(0, "a", folder));
  }

  private static void assertArchived(Path folder, long last) throws IOException {
    Archive archive = new Archive(folder, SmallDisk.SIZES.volumePages());
    LongStream.rangeClosed(1, last)
        .forEach(n -> assertThat(archive.get(LOG, n)).isEqualTo(page(n)));
    assertThat(archive.ceiling(LOG, last + 1)).isZero();
  }

  private static void assertKeeps(SmallDisk small, long first, long last) {
    Shelf vault = small.disk.vault();
    assertThat(vault.ceiling(LOG, 1)).isEqualTo(first);
    assertThat(vault.highest(LOG)).isEqualTo(last);
    LongStream.rangeClosed(first, last)
        .forEach(n -> assertThat(vault.get(LOG, n)).isEqualTo(page(n)));
    assertThat(vault.firstMissing(LOG, 1)).isEqualTo(last + 1);
  }

  private static List<Long> held(SmallDisk small, long last) {
    return LongStream.rangeClosed(1, last)
        .filter(n -> small.disk.vault().get(LOG, n) != null)
        .boxed()
        .toList();
  }

  private static String everyByte(SmallDisk small) throws IOException {
    var all = new StringBuilder();
    for (Path file : small.files("store-")) {
      all.append(HexFormat.of().formatHex(Files.readAllBytes(file)));
    }
    return all.toString();
  }

  private static String hex(long number) {
    return HexFormat.of().formatHex(page(number));
  }

  private static byte[] page(long number) {
    return PAGES.get((int) number - 1);
  }

  private static List<byte[]> log(int count, long gapMillis) {
    var pages = new ArrayList<byte[]>();
    PageHeader last = PageHeader.origin(LOG);
    while (pages.size() < count) {
      StoredPage next = SmallDisk.pageAfter(last, last.stampMillis() + gapMillis, Kind.ATTACK);
      pages.add(ByteWriter.encode(next::write));
      last = next.page().header();
    }
    return pages;
  }
}
