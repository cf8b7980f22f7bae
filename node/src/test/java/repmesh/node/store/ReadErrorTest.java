package repmesh.node.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static repmesh.node.store.FileDiskTest.page;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What cannot be read is neither damaged nor absent. */
class ReadErrorTest {
  private static final int SECTOR_BYTES = 4 << 10;

  @TempDir Path folder;

  private volatile long badFrom;
  private volatile long badUntil;

  /** Like Linux, it gives what lies before the bad bytes, and fails at the next call. */
  private final Drive drive =
      new Drive() {
        @Override
        int read(FileChannel file, ByteBuffer bytes, long offset) throws IOException {
          if (offset >= badFrom && offset < badUntil) {
            throw new IOException("Input/output error");
          }
          if (offset < badFrom && badFrom < badUntil) {
            bytes.limit((int) Math.min(bytes.limit(), bytes.position() + badFrom - offset));
          }
          return super.read(file, bytes, offset);
        }
      };

  @Test
  void aJournalThatCannotBeReadStopsTheStartAndStaysWhole() throws IOException {
    try (var small = withOnePageAndOneValue()) {
      small.close();
      badUntil = Long.MAX_VALUE;
      assertThatThrownBy(small::start).hasMessageContainingAll("1.journal", "Input/output error");

      badUntil = 0;
      small.start();
      assertHasBoth(small);
    }
  }

  @Test
  void aJournalIsNotEmptiedWhileItCannotBeRead() throws IOException {
    try (var small = withOnePageAndOneValue()) {
      small.restart();
      badUntil = Long.MAX_VALUE;
      var _ = catchThrowable(() -> small.disk.doChores(0));
      assertThat(small.files("1.journal")).hasSize(1);

      badUntil = 0;
      small.disk.doChores(0);
      assertThat(small.files("1.journal")).isEmpty();
      small.restart();
      assertHasBoth(small);
    }
  }

  @Test
  void aPageThatCannotBeReadFailsTheDiskUntilItCan() throws IOException {
    try (var small = withOnePageAndOneValue()) {
      for (int run = 0; run < 2; run++, small.settle()) {
        badUntil = Long.MAX_VALUE;
        assertThat(small.disk.vault().get(1, 1)).isNull();
        small.disk.doChores(10 << 20);
        assertThat(small.disk.mayHidePages()).isTrue();
        assertThat(small.disk.failure()).contains(folder.toString());

        badUntil = 0;
        small.disk.doChores(0);
        assertHasBoth(small);
      }
    }
  }

  @Test
  void aValueThatCouldNotBeReadIsNotReplaced() throws IOException {
    try (var small = withOnePageAndOneValue()) {
      badUntil = Long.MAX_VALUE;
      assertThat(small.disk.load("value")).isNull();
      badUntil = 0;
      small.disk.save("value", new byte[0]);
      assertThat(small.trySync()).isFalse();

      small.restart();
      assertHasBoth(small);
    }
  }

  @Test
  void aBadSectorOfAVolumeCostsOnlyItsPagesAndTheyCanBeStoredAgain() throws IOException {
    try (var small = new SmallDisk(folder, drive)) {
      var content = new byte[SECTOR_BYTES - StoredRecord.HEADER_BYTES];
      for (int number = 1; number <= 3; number++) {
        small.disk.vault().put(1, number, content);
      }
      small.settle();
      badFrom = SECTOR_BYTES;
      badUntil = 2 * SECTOR_BYTES;

      assertThat(small.disk.vault().get(1, 2)).isNull();
      small.disk.doChores(0);
      assertThat(small.disk.failure()).isNull();
      assertThat(small.disk.vault().firstMissing(1, 1)).isEqualTo(2);

      small.disk.vault().put(1, 2, content);
      small.settle();
      for (int number = 1; number <= 3; number++) {
        assertThat(small.disk.vault().get(1, number)).isEqualTo(content);
      }
    }
  }

  @Test
  void claimsThatCannotBeReadAreNotTakenForNone() throws IOException {
    try (var small = new SmallDisk(folder, drive)) {
      small.disk.segments().append(1, page(1));
    }

    try (var small = new SmallDisk(folder, drive)) {
      badUntil = Long.MAX_VALUE;
      assertThatThrownBy(() -> small.disk.segments().replay(_ -> {}))
          .hasMessageContaining("1.segment");
    }
  }

  @Test
  void aFolderThatCannotBeListedIsNotTakenForEmpty() throws IOException {
    // Not even root can open a link to itself.
    Path vault = StoreFolder.in(folder, drive).root().resolve("vault");
    Files.createSymbolicLink(vault, vault);

    assertThatThrownBy(() -> new SmallDisk(folder, drive)).hasMessageContaining(vault.toString());
  }

  private SmallDisk withOnePageAndOneValue() throws IOException {
    var small = new SmallDisk(folder, drive);
    small.disk.vault().put(1, 1, page(1));
    small.disk.save("value", page(2));
    small.sync();
    return small;
  }

  private static void assertHasBoth(SmallDisk small) {
    assertThat(small.disk.vault().get(1, 1)).isEqualTo(page(1));
    assertThat(small.disk.load("value")).isEqualTo(page(2));
    assertThat(small.disk.failure()).isNull();
  }
}
