package repmesh.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.log.Body;
import repmesh.core.log.EntryTree;
import repmesh.core.log.Header;
import repmesh.core.log.News;
import repmesh.core.log.Page;
import repmesh.core.roster.Signer;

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
    byte[] body = ByteWriter.encode(new Body(List.of(), List.of())::write);
    byte[] news = ByteWriter.encode(News.NONE::write);
    try (var small = new SmallDisk(folder, new Drive())) {
      for (int n = 1; n <= pages; n++) {
        long before = stampOf.applyAsLong(n - 1);
        long stamp = stampOf.applyAsLong(n);
        var header =
            new Header(
                1,
                n,
                before,
                stamp,
                stamp,
                stamp,
                1,
                0,
                Hash.NONE,
                EntryTree.hashOf(body),
                Hash.of(news));
        var page = new Page(header, news, body, new byte[Signer.SIGNATURE_BYTES]);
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
