package repmesh.node.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static repmesh.node.store.FileDiskTest.page;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import repmesh.core.log.PageStore;

class ArchiveTest {
  private static final Duration DAY = Duration.ofDays(1);

  @TempDir Path folder;
  @TempDir Path archive;
  private final FaultyDrive drive = new FaultyDrive();

  @Test
  void archivedPagesLeaveTheVaultAreNotMissingAndCanBeReadBack() throws IOException {
    try (var small = withOldPages(30)) {
      assertThat(small.archiveByAge(archive, DAY).pages()).isEqualTo(24);
      for (int run = 0; run < 2; run++, small.restart()) {
        assertThat(small.disk.vault().get(1, 24)).isNull();
        assertThat(small.disk.vault().ceiling(1, 1)).isEqualTo(25);
        assertThat(small.disk.vault().firstMissing(1, 1)).isEqualTo(31);
      }
      assertThat(small.files("vault"))
          .map(file -> String.valueOf(file.getFileName()))
          .containsExactly("1-3.archived", "4.part");
    }
    var reader = new Archive(archive, SmallDisk.SIZES.volumePages());
    for (int number = 1; number <= 24; number++) {
      assertThat(reader.ceiling(1, number)).isEqualTo(number);
      assertThat(reader.get(1, number)).isEqualTo(page(number));
    }
    assertThat(reader.ceiling(1, 25)).isZero();
  }

  @Test
  void youngVolumesAndTheEndOfALogStay() throws IOException {
    try (var small = withOldPages(16)) {
      assertThat(small.archiveByAge(archive, Duration.ofDays(100_000)).pages()).isZero();
      assertThat(small.archiveByAge(archive, DAY).pages()).isEqualTo(8);
      assertThat(small.disk.vault().highest(1)).isEqualTo(16);
    }
  }

  @Test
  void aVaultOverItsCapLosesItsOldestVolumesAndNoMoreThanItMust() throws IOException {
    try (var small = withOldPages(30)) {
      Files.setLastModifiedTime(small.files("1.full").getFirst(), FileTime.fromMillis(1_000));
      long bytes = small.bytesIn("vault");

      assertThat(archiveDownTo(small, bytes)).isZero();
      assertThat(archiveDownTo(small, bytes - 1)).isEqualTo(8);
      assertThat(new Archive(archive, 8).get(1, 9)).isEqualTo(page(9));
      assertThat(small.disk.vault().get(1, 1)).isEqualTo(page(1));
      assertThat(archiveDownTo(small, 1)).isEqualTo(16);
      assertThat(small.disk.vault().get(1, 25)).isEqualTo(page(25));
    }
  }

  @Test
  void anArchiveThatFailsTakesNothingAway() throws IOException {
    try (var small = withOldPages(30)) {
      drive.syncsFail = true;
      assertThatThrownBy(() -> small.archiveByAge(archive, DAY))
          .hasMessageContaining("cannot write to " + archive);
      drive.syncsFail = false;
      assertThat(small.disk.vault().get(1, 1)).isEqualTo(page(1));
      assertThat(small.archiveByAge(archive, DAY).pages()).isEqualTo(24);
    }
  }

  @Test
  void aCopyThatAKillLeftUnsyncedIsSyncedBeforeItsVolumeIsDeleted() throws IOException {
    try (var small = withOldPages(10)) {
      drive.isKilledAtSync = true;
      assertThatThrownBy(() -> small.archiveByAge(archive, DAY)).hasMessage("killed");
      drive.isKilledAtSync = false;
      small.restart();
      assertThat(small.archiveByAge(archive, DAY).pages()).isEqualTo(8);
    }
    drive.loseUnsynced(archive, new SplittableRandom(1));

    var reader = new Archive(archive, SmallDisk.SIZES.volumePages());
    for (int number = 1; number <= 8; number++) {
      assertThat(reader.get(1, number)).isEqualTo(page(number));
    }
  }

  /** After a failed sync the kernel shows pages that it will never write, and syncs succeed. */
  @Test
  void aCopyThatTheArchivesDiskDoesNotGiveBackIsNoCopy() throws IOException {
    withOldPages(10).close();
    var forgetful =
        new Drive() {
          @Override
          void sync(Path path, FileChannel file) throws IOException {
            if (path.startsWith(archive)) {
              write(path, file, ByteBuffer.allocate((int) file.size() / 2), 0);
            }
          }
        };
    try (var small = new SmallDisk(folder, forgetful)) {
      assertThatThrownBy(() -> small.archiveByAge(archive, DAY))
          .hasMessageContaining("Nothing is lost");
      assertThat(small.disk.vault().get(1, 1)).isEqualTo(page(1));
    }

    try (var small = new SmallDisk(folder, drive)) {
      assertThat(small.archiveByAge(archive, DAY).pages()).isEqualTo(8);
    }
    assertThat(new Archive(archive, 8).get(1, 1)).isEqualTo(page(1));
  }

  @Test
  void anArchiveThatIsNoLongerMountedTakesNothing(@TempDir Path elsewhere) throws IOException {
    Path mountPoint = archive.resolve("cold");
    var known =
        new KnownArchives(elsewhere.resolve("archived-to"), new ArchiveOwner(0, "ams-1", folder));
    try (var small = withOldPages(30)) {
      KnownArchives.ArchiveRun all = () -> small.archiveByAge(mountPoint, DAY);
      known.ifStillThere(
          mountPoint, () -> small.archiveByAge(mountPoint, Duration.ofDays(100_000)));
      Files.move(mountPoint, elsewhere.resolve("bare"));
      known.ifStillThere(
          mountPoint, () -> small.disk.archive(mountPoint, DAY, Long.MAX_VALUE, (_, _) -> 2));
      Files.move(mountPoint, elsewhere.resolve("disk"));
      Files.move(elsewhere.resolve("bare"), mountPoint);

      assertThatThrownBy(() -> known.ifStillThere(mountPoint, all)).hasMessageContaining("Mount");
      assertThat(small.disk.vault().get(1, 9)).isEqualTo(page(9));

      Files.move(mountPoint, elsewhere.resolve("bare"));
      Files.move(elsewhere.resolve("disk"), mountPoint);
      assertThat(known.ifStillThere(mountPoint, all).pages()).isEqualTo(16);
    }
  }

  @Test
  void anotherSeatsDiskTakesNothing(@TempDir Path elsewhere) throws IOException {
    var mounts =
        new Drive() {
          @Override
          long deviceOf(Path path) throws IOException {
            return path.toRealPath().startsWith(archive.toRealPath()) ? 1 : 0;
          }
        };
    new KnownArchives(elsewhere.resolve("other"), new ArchiveOwner(1, "fra-1", elsewhere))
        .ifStillThere(archive, mounts, () -> Archive.Moved.NOTHING);
    var known = new KnownArchives(elsewhere.resolve("own"), new ArchiveOwner(0, "ams-1", folder));
    try (var small = withOldPages(30)) {
      assertThatThrownBy(
              () -> known.ifStillThere(archive, mounts, () -> small.archiveByAge(archive, DAY)))
          .hasMessageContaining("another seat");
      assertThat(small.disk.vault().get(1, 1)).isEqualTo(page(1));
    }
  }

  @Test
  void choresGoOnWhileTheArchiveHangsAndAVolumeThatTheyChangeStays() throws Exception {
    withOldPages(10).close();
    var hangs = new CompletableFuture<Boolean>();
    var answers = new CompletableFuture<Boolean>();
    var hanging =
        new Drive() {
          @Override
          void sync(Path path, FileChannel file) {
            if (path.startsWith(archive)) {
              hangs.complete(true);
              answers.join();
            }
          }
        };
    try (var small = new SmallDisk(folder, hanging);
        var threads = Executors.newCachedThreadPool()) {
      small.disk.vault().put(1, 3, page(33));
      small.restart();
      Future<Archive.Moved> run = threads.submit(() -> small.archiveByAge(archive, DAY));
      try {
        hangs.get(30, TimeUnit.SECONDS);
        Callable<Boolean> chores =
            () -> {
              small.disk.doChores(Integer.MAX_VALUE / 64);
              return true;
            };
        threads.submit(chores).get(30, TimeUnit.SECONDS);
      } finally {
        answers.complete(true);
      }

      assertThat(run.get().pages()).isZero();
      assertThat(small.disk.vault().get(1, 3)).isEqualTo(page(33));
    }
  }

  /** Only that name tells a reader of the archive that a short volume is damaged. */
  @Test
  void aVolumeStaysUntilItsCopyIsDurablyNamedFull() throws IOException {
    withOldPages(10).close();
    var renames = new AtomicBoolean();
    var durableNames = new TreeSet<String>();
    var watched =
        new Drive() {
          @Override
          void rename(Path from, Path to) throws IOException {
            if (!renames.get()) {
              throw new IOException("Input/output error");
            }
            super.rename(from, to);
          }

          @Override
          void syncFolder(Path synced) throws IOException {
            if (synced.startsWith(archive)) {
              durableNames.addAll(StoreFolder.names(synced));
            }
          }
        };
    try (var small = new SmallDisk(folder, watched)) {
      assertThatThrownBy(() -> small.archiveByAge(archive, DAY))
          .hasMessageContaining("Nothing is lost");
      renames.set(true);

      assertThat(small.archiveByAge(archive, DAY).pages()).isEqualTo(8);
      assertThat(durableNames).contains("1.full");
    }
  }

  @Test
  void aRunThatMeetsAReadErrorLeavesTheDiskInUse() throws IOException {
    try (var small = withOldPages(10)) {
      small.archiveByAge(archive, DAY);
    }
    var fails = new AtomicBoolean();
    var unreadable =
        new Drive() {
          @Override
          int read(FileChannel file, ByteBuffer bytes, long offset) throws IOException {
            if (fails.get()) {
              throw new IOException("Input/output error");
            }
            return super.read(file, bytes, offset);
          }
        };
    try (var small = new SmallDisk(folder, unreadable)) {
      fails.set(true);
      small.archiveByAge(archive, DAY);
      fails.set(false);
      small.disk.doChores(0);

      assertThat(small.disk.failure()).isNull();
    }
  }

  /** An author skips the idempotency keys of archived pages, and would log their retries again. */
  @Test
  void aVolumeThatCannotBeOpenedDoesNotPassForArchived() throws IOException {
    try (var small = withOldPages(30)) {
      small.disk.archive(archive, DAY, Long.MAX_VALUE, (_, _) -> 2);
      small.restart();
      Path volume = small.files("2.full").getFirst();
      Files.delete(volume);
      Files.createSymbolicLink(volume, volume);
      var pages = new PageStore(small.disk.vault());

      assertThat(pages.isArchived(1, 9)).isFalse();
      assertThat(pages.archivedThrough(1, 1)).isEqualTo(8);
    }
  }

  @Test
  void theDataFolderIsNoArchiveEvenThroughALink() throws IOException {
    try (var small = withOldPages(30)) {
      Path link = Files.createSymbolicLink(archive.resolve("link"), folder);
      assertThatThrownBy(() -> small.archiveByAge(link, DAY))
          .hasMessageContaining("in the data folder");
    }
  }

  /** A bind mount shows the same files under a path that gives no hint of it. */
  @Test
  void aStoreIsNotItsOwnArchiveUnderAnotherName() throws IOException {
    try (var small = withOldPages(30)) {
      Path store = StoreFolder.in(folder, drive).root();
      Files.createSymbolicLink(archive.resolve(store.getFileName()), store);

      assertThatThrownBy(() -> small.archiveByAge(archive, DAY))
          .hasMessageContaining("data folder");
      assertThat(small.disk.vault().get(1, 1)).isEqualTo(page(1));
    }
  }

  private long archiveDownTo(SmallDisk small, long bytes) throws IOException {
    return small
        .disk
        .archive(archive, Duration.ofDays(100_000), bytes, (_, _) -> Long.MAX_VALUE)
        .pages();
  }

  private SmallDisk withOldPages(int count) throws IOException {
    var small = new SmallDisk(folder, drive);
    for (int number = 1; number <= count; number++) {
      small.disk.vault().put(1, number, page(number));
    }
    small.settle();
    for (Path file : small.files("vault")) {
      Files.setLastModifiedTime(file, FileTime.fromMillis(0));
    }
    return small;
  }
}
