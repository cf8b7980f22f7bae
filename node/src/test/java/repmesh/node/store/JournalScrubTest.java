package repmesh.node.store;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.node.store.FileDiskTest.page;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JournalScrubTest {
  private static final long ALL_BYTES = 10 << 20;

  @TempDir Path folder;

  @Test
  void rotThatNobodyReadsMakesJustThatPageMissing() throws IOException {
    try (var small = withPages(3)) {
      flipABitOfTheFirstRecord();
      small.disk.doChores(ALL_BYTES);

      assertThat(small.disk.vault().firstMissing(1, 1)).isOne();
      assertThat(small.disk.vault().firstMissing(1, 2)).isEqualTo(4);
      assertThat(small.disk.failure()).isNull();
    }
  }

  @Test
  void aRottenRecordThatIsStillInMemoryIsWrittenAgain() throws IOException {
    try (var disk = FileDisk.openWithoutChores(folder, Runnable::run, Sizes.REAL, new Drive())) {
      var synced = new CompletableFuture<Void>();
      disk.save("value", page(1));
      disk.sync(() -> synced.complete(null));
      assertThat(synced).succeedsWithin(Duration.ofSeconds(60));
      flipABitOfTheFirstRecord();
      disk.doChores(ALL_BYTES);
    }

    assertThat(DataFolder.readValue(folder, "value")).isEqualTo(page(1));
  }

  /** No peer repairs a value, and the core saves it again only when it changes. */
  @Test
  void soIsAValueOfAnEarlierRunHoweverManyPagesHaveComeSince() throws IOException {
    try (var disk = FileDisk.openWithoutChores(folder, Runnable::run, Sizes.REAL, new Drive())) {
      disk.save("value", page(1));
    }
    try (var disk = FileDisk.openWithoutChores(folder, Runnable::run, Sizes.REAL, new Drive())) {
      for (int number = 1; number <= 100; number++) {
        disk.vault().put(1, number, new byte[64 << 10]);
      }
      var synced = new CompletableFuture<Void>();
      disk.sync(() -> synced.complete(null));
      assertThat(synced).succeedsWithin(Duration.ofSeconds(60));
      flipABitOfTheFirstRecord();

      disk.doChores(ALL_BYTES);
    }

    assertThat(DataFolder.readValue(folder, "value")).isEqualTo(page(1));
  }

  @Test
  void nothingIsDurableInAJournalThatHasBeenDeleted() throws IOException {
    try (var small = withPages(1)) {
      Files.delete(journal());
      small.disk.vault().put(1, 2, page(2));

      assertThat(small.trySync()).isFalse();
      assertThat(small.disk.failure()).contains("1.journal", "Restart the node");
    }
  }

  @Test
  void anIdleNodeNoticesThatABackupHasBeenPutBackUnderIt() throws IOException {
    try (var small = withPages(1)) {
      Path backup = Files.copy(journal(), folder.resolve("backup"));
      Files.move(backup, journal(), StandardCopyOption.REPLACE_EXISTING);
      small.disk.doChores(0);

      assertThat(small.disk.failure()).contains("1.journal", "Restart the node");
    }
  }

  private SmallDisk withPages(int count) throws IOException {
    var small = new SmallDisk(folder, new Drive());
    for (int number = 1; number <= count; number++) {
      small.disk.vault().put(1, number, page(number));
    }
    small.sync();
    return small;
  }

  private void flipABitOfTheFirstRecord() throws IOException {
    byte[] bytes = Files.readAllBytes(journal());
    bytes[StoredRecord.HEADER_BYTES + 8] ^= 1;
    Files.write(journal(), bytes);
  }

  private Path journal() {
    return FaultyDrive.filesUnder(folder).stream()
        .filter(file -> file.endsWith("1.journal"))
        .findAny()
        .orElseThrow();
  }
}
