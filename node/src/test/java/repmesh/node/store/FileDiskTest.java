package repmesh.node.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import repmesh.node.logbook.CapturedLog;

class FileDiskTest {
  @TempDir Path folder;
  private final FaultyDrive drive = new FaultyDrive();

  static byte[] page(long number) {
    return ("page " + number + " of the log").getBytes(UTF_8);
  }

  @Test
  void theBytesOnDiskAreAsSpecified() throws IOException {
    StoreFolder.make(folder, 0x0123456789abcdefL, drive);
    try (var small = new SmallDisk(folder, drive)) {
      small.disk.vault().put(7, 9, new byte[] {1, 2, 3});
      small.disk.save("ab", new byte[] {4});
      small.sync();
      byte[] journal =
          Files.readAllBytes(folder.resolve("store-v10-0123456789abcdef/journal/1.journal"));
      assertThat(HexFormat.of().formatHex(journal, 0, 64))
          .isEqualTo(
              "0123456789abcdef"
                  + "809ba15d"
                  + "0000001f"
                  + "00000007"
                  + "0000000000000009"
                  + "01020300"
                  + "0123456789abcdef"
                  + "a839b75b"
                  + "0000001f"
                  + "ffffffff"
                  + "0000000000000002"
                  + "61620400");
      small.settle();
      assertThat(folder.resolve("store-v10-0123456789abcdef/vault/7/2.part"))
          .hasBinaryContent(Arrays.copyOf(journal, 32));
    }
  }

  @Test
  void aFolderInUseIsRefusedAndFreeOnceClosed() throws IOException {
    try (var _ = FileDisk.open(folder, Runnable::run)) {
      assertThatThrownBy(() -> FileDisk.open(folder, Runnable::run))
          .hasMessageContaining(folder + " is locked by another process");
    }
    FileDisk.open(folder, Runnable::run).close();
  }

  @Test
  void anotherVersionOfTheFormatIsRefused() throws IOException {
    Files.createDirectory(folder.resolve("store-v3-0123456789abcdef"));
    assertThatThrownBy(() -> FileDisk.open(folder, Runnable::run))
        .hasMessageContaining("is in disk format 3");
  }

  @Test
  void callbacksComeLaterInOrderAndShareOneSync() throws IOException {
    try (var small = new SmallDisk(folder, drive)) {
      var order = new ArrayList<Integer>();
      small.disk.sync(() -> order.add(0));
      synchronized (drive) {
        for (int i = 1; i <= 20; i++) {
          int turn = i;
          small.disk.vault().put(i, 1, page(i));
          small.disk.save("draft", page(i));
          if (i % 2 == 0) {
            small.disk.sync(() -> order.add(turn));
          } else {
            small.disk.syncSoon(() -> order.add(turn));
          }
        }
      }
      assertThat(order).isEmpty();
      small.runCoreUntil(() -> order.size() == 21);
      assertThat(order).isSorted();
      assertThat(drive.syncs.get())
          .as("the one under way, and one for all the rest")
          .isBetween(1, 2);
    }
  }

  @Test
  void whatNobodySyncsIsWrittenAllTheSame() throws IOException {
    try (var small = new SmallDisk(folder, drive)) {
      small.disk.save("checkpoint", page(1));
      small.runCoreUntil(() -> drive.syncs.get() == 1);
    }
  }

  @Test
  void aFailedSyncCompletesNothingAndIsMadeAgainInFull() throws IOException {
    try (var small = new SmallDisk(folder, drive)) {
      small.disk.vault().put(1, 1, page(1));
      small.sync();
      drive.syncsFail = true;
      var done = new AtomicInteger();
      small.disk.vault().put(1, 2, page(2));
      small.disk.sync(done::incrementAndGet);
      assertThat(small.trySync()).isFalse();
      assertThat(small.disk.failure()).contains(folder.toString(), "Input/output error");
      assertThat(done).hasValue(0);

      drive.syncsFail = false;
      small.runCoreUntil(() -> done.get() == 1);
      assertThat(small.disk.failure()).isNull();
      small.close();
      drive.loseUnsynced(folder, new SplittableRandom(1));
      small.start();
      assertThat(small.disk.vault().get(1, 1)).isEqualTo(page(1));
      assertThat(small.disk.vault().get(1, 2)).isEqualTo(page(2));
    }
  }

  @Test
  void aFailedDiskThatHadToDropAPageNeverSyncsAgain() throws IOException {
    try (var small = new SmallDisk(folder, drive)) {
      drive.full = true;
      for (int number = 1; number <= 40; number++) {
        small.disk.vault().put(1, number, new byte[10_000]);
      }
      drive.full = false;
      assertThat(small.trySync()).isFalse();
      assertThat(small.disk.failure()).contains("restart the node");
    }
  }

  @Test
  void aChoreThatDiesOfABugIsThrownOnTheCoresThreadAndOneThatTheDiskFailsIsNot()
      throws IOException {
    var tasks = new ArrayList<Runnable>();
    var bug = new IllegalStateException("planted by the test");
    try (var disk = FileDisk.openWithoutChores(folder, tasks::add, Sizes.REAL, new Drive())) {
      disk.attempt(() -> {
        throw new IOException("planted by the test");
      });
      assertThat(tasks).isEmpty();

      disk.attempt(() -> {
        throw bug;
      });
    }

    assertThat(tasks).hasSize(1);
    assertThatThrownBy(tasks.getFirst()::run).isInstanceOf(InternalError.class).hasCause(bug);
  }

  @Test
  void aChoreThatAStopCutsShortGivesNoWarning() throws IOException {
    var lines = new CapturedLog();
    FileDisk.Chore failing =
        () -> {
          throw new IOException("planted by the test");
        };
    var disk = FileDisk.openWithoutChores(folder, Runnable::run, Sizes.REAL, new Drive());
    try (disk) {
      disk.attempt(failing, lines.logbook(() -> 0));
      assertThat(lines.take()).singleElement().asString().contains("cannot tidy");
    }

    disk.attempt(failing, lines.logbook(() -> 0));
    assertThat(lines.take()).isEmpty();
  }

  @Test
  void replacedValuesStopUsingTheDisk() throws IOException {
    try (var small = new SmallDisk(folder, new Drive())) {
      small.disk.save("claim", page(1));
      for (int i = 0; i < 200; i++) {
        small.disk.save("checkpoint", new byte[5_000]);
        small.sync();
        small.disk.doChores(0);
      }
      assertThat(small.bytesIn("journal")).isLessThan(50_000);
      small.restart();
      assertThat(small.disk.load("claim")).isEqualTo(page(1));
    }
  }

  @Test
  void aPageCannotPoseAsARecordWhenItsOwnHeaderIsDamaged() throws IOException {
    StoreFolder.make(folder, 0x0123456789abcdefL, drive);
    try (var small = new SmallDisk(folder, drive)) {
      // The forger knows the format and the offset: all but the mark.
      byte[] forged =
          new StoredRecord(RecordLabel.page(2, 1), page(1)).encode(0x0123456789abcdedL, 32);
      small.disk.vault().put(1, 1, ByteBuffer.allocate(4 + forged.length).put(4, forged).array());
      small.disk.vault().put(1, 2, page(2));
      small.close();
      Path file = small.files(".journal").getFirst();
      Files.write(file, ByteBuffer.wrap(Files.readAllBytes(file)).putInt(12, 32).array());
      small.start();
      assertThat(small.disk.vault().highest(2)).isZero();
      assertThat(small.disk.vault().ceiling(1, 1)).isEqualTo(2);
    }
  }

  @Test
  void theScrubNoticesRotThatNobodyReads() throws IOException {
    try (var small = new SmallDisk(folder, new Drive())) {
      for (int number = 1; number <= 30; number++) {
        small.disk.vault().put(1, number, page(number));
      }
      small.settle();
      Path second = small.files("2.full").getFirst();
      byte[] bytes = Files.readAllBytes(second);
      bytes[bytes.length - 8] ^= 1;
      Files.write(second, bytes);
      Files.delete(small.files("3.full").getFirst());
      assertThat(small.disk.vault().firstMissing(1, 1)).isEqualTo(31);

      small.disk.doChores(10 << 20);
      for (int run = 0; run < 2; run++, small.restart()) {
        assertThat(small.disk.vault().firstMissing(1, 1)).isEqualTo(16);
        assertThat(small.disk.vault().ceiling(1, 16)).isEqualTo(25);
      }
    }
  }

  @Test
  void aBackupThatIsUnpackedBesideANewStoreIsNotIgnored(@TempDir Path backup) throws IOException {
    try (var old = new SmallDisk(backup, drive)) {
      old.disk.vault().put(1, 1, page(1));
    }
    new SmallDisk(folder, drive).close();
    Path store = StoreFolder.in(backup, drive).root();
    Files.setLastModifiedTime(
        Files.move(store, folder.resolve(store.getFileName())), FileTime.fromMillis(0));

    try (var small = new SmallDisk(folder, drive)) {
      assertThat(small.disk.vault().get(1, 1)).isEqualTo(page(1));
    } catch (IOException refusal) {
      assertThat(refusal).hasMessageContaining(String.valueOf(store.getFileName()));
    }
  }

  /**
   * Whoever waits for a sync that was forgotten would wait for good, on a disk that seems sound.
   */
  @Test
  void aDiskThatMustForgetASyncSaysSoUntilARestart() throws IOException {
    try (var small = new SmallDisk(folder, drive)) {
      drive.full = true;
      small.disk.save("value", new byte[8]);
      assertThat(small.trySync()).isFalse();

      for (int i = 0; i <= 100_000; i++) {
        small.disk.sync(() -> {});
      }

      assertThat(small.disk.failure()).contains("restart the node");
    }
  }

  /** The service has such folders of its own, which are deleted when it stops. */
  @Test
  void nothingIsArchivedIntoATemporaryFolder() {
    assertThatThrownBy(() -> ArchiveTarget.check(Path.of("/var/tmp/cold"), Path.of("/usr")))
        .hasMessageContaining("Name a folder on a disk");
  }

  @Test
  void nothingIsArchivedFromADiskIntoMemory() throws IOException {
    Path memory = Path.of("/dev/shm");
    assumeTrue(Files.isDirectory(memory) && Files.getFileStore(memory).type().equals("tmpfs"));
    assumeFalse(Files.getFileStore(folder).type().equals("tmpfs"));
    Path cold = memory.resolve("repmesh-" + folder.getFileName());

    try (var small = new SmallDisk(folder, drive)) {
      assertThatThrownBy(() -> small.disk.archive(cold, Duration.ZERO))
          .hasMessageContaining("in memory");
    }
    assertThat(cold).doesNotExist();
  }
}
