package repmesh.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.PageHeader;
import repmesh.core.log.StoredPage;
import repmesh.core.log.entry.Kind;

/** All the files look old, as they do after an outage or to a clock that is ahead. */
class ArchiveLeavesTheKeysTest {
  @TempDir Path folder;
  @TempDir Path archive;

  @Test
  void aLogOfUnderAnHourStaysHoweverOldItsFilesAre() throws IOException {
    assertThat(archivedOf(30, page -> page * 1_000)).isZero();
  }

  /** An hour is 360 of these pages, and a volume 8. */
  @Test
  void aVolumeGoesOnlyOnceAWholeHourFollowsIt() throws IOException {
    assertThat(archivedOf(376, page -> page * 10_000)).isEqualTo(16);
  }

  @Test
  void onePageOfTheLastHourKeepsItsVolume() throws IOException {
    assertThat(archivedOf(375, page -> page * 10_000)).isEqualTo(8);
  }

  @Test
  void anOutageIsNoPartOfThatHour() throws IOException {
    assertThat(archivedOf(30, page -> page * 1_000 + (page > 20 ? 7_200_000 : 0))).isZero();
  }

  private long archivedOf(int pages, LongUnaryOperator stampOf) throws IOException {
    try (var small = new SmallDisk(folder, new Drive())) {
      PageHeader last = PageHeader.origin(1);
      for (int n = 1; n <= pages; n++) {
        StoredPage page = SmallDisk.pageAfter(last, stampOf.applyAsLong(n), Kind.ATTACK);
        last = page.page().header();
        small.disk.vault().put(1, n, ByteWriter.encode(page::write));
      }
      small.settle();
      for (Path file : small.files("vault")) {
        Files.setLastModifiedTime(file, FileTime.fromMillis(0));
      }
      return small.disk.archive(archive, Duration.ofHours(1)).pages();
    }
  }
}
