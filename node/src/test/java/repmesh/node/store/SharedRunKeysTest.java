package repmesh.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.Page;
import repmesh.core.log.PageHeader;
import repmesh.core.log.SignedHead;
import repmesh.core.log.StoredPage;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.RequestKey;
import repmesh.core.roster.RunKey;
import repmesh.core.roster.RunSigner;

/** Page n is stamped at second n. A volume has 8 pages. */
class SharedRunKeysTest {
  @TempDir Path folder;

  @Test
  void anyMixOfKeysIsReadBack() throws IOException {
    var random = new SplittableRandom(1);
    List<byte[]> pages = log(random.ints(400, 0, 8).map(n -> Math.min(n, 2)).toArray(), true);
    try (var small = withPages(pages)) {
      assertHolds(small, pages, 1);
      small.restart();
      assertHolds(small, pages, 1);
    }
  }

  @Test
  void anArchiveGivesThePagesWhole(@TempDir Path archive) throws IOException {
    List<byte[]> pages = log(keys(9), false);
    try (var small = withPages(pages)) {
      assertThat(small.archiveByAge(archive, Duration.ofDays(-1)).pages()).isEqualTo(8);
    }

    assertThat(new Archive(archive, SmallDisk.SIZES.volumePages()).get(1, 5))
        .isEqualTo(pages.get(4));
  }

  @Test
  void theKeyIsWrittenOnceWhereverThePagesHaveIt() {
    List<byte[]> pages = log(keys(100), true);
    List<StoredRecord> whole =
        pages.stream().map(it -> new StoredRecord(RecordLabel.page(1, 1), it)).toList();

    assertThat(SharedRunKeys.share(whole).stream().mapToInt(StoredRecord::size).sum())
        .isLessThan(whole.stream().mapToInt(StoredRecord::size).sum() - 100 * 325);
    assertThat(SharedRunKeys.share(whole.subList(0, 1))).isEqualTo(whole.subList(0, 1));
  }

  @Test
  void pagesWhoseKeyHasRottedAreMissingUntilTheyAreRepaired() throws IOException {
    List<byte[]> pages = log(keys(4), false);
    try (var small = withPages(pages)) {
      Path volume = small.files("vault/1/1.").getFirst();
      byte[] bytes = Files.readAllBytes(volume);
      bytes[100] ^= 1;
      Files.write(volume, bytes);

      assertThat(small.disk.vault().get(1, 2)).isNull();
      small.restart();
      assertThat(small.disk.vault().ceiling(1, 1)).isZero();
      put(small, pages);
      assertHolds(small, pages, 1);
    }
  }

  @Test
  void theKeyOutlastsTheFirstOfItsPages() throws IOException {
    List<byte[]> pages = log(keys(12), false);
    try (var small = withPages(pages)) {
      small.disk.expire(11_000, Map.of(1, 11L));
      small.disk.doChores(0);
      small.restart();

      assertHolds(small, pages, 11);
    }
  }

  private SmallDisk withPages(List<byte[]> pages) throws IOException {
    var small = new SmallDisk(folder, new Drive());
    put(small, pages);
    return small;
  }

  private static void put(SmallDisk small, List<byte[]> pages) throws IOException {
    IntStream.range(0, pages.size()).forEach(i -> small.disk.vault().put(1, i + 1, pages.get(i)));
    small.settle();
  }

  private static void assertHolds(SmallDisk small, List<byte[]> pages, int first) {
    assertThat(small.disk.vault().ceiling(1, 1)).isEqualTo(first);
    assertThat(small.disk.vault().firstMissing(1, 1)).isEqualTo(pages.size() + 1);
    IntStream.rangeClosed(first, pages.size())
        .forEach(n -> assertThat(small.disk.vault().get(1, n)).isEqualTo(pages.get(n - 1)));
  }

  private static int[] keys(int count) {
    return IntStream.range(0, count).map(_ -> 1).toArray();
  }

  /** A page for each number, under that run key, or for 0 under the seat's own. */
  static List<byte[]> log(int[] keys, boolean someHaveRequests) {
    var pages = new ArrayList<byte[]>();
    PageHeader last = PageHeader.origin(1);
    for (int key : keys) {
      Page page = SmallDisk.pageAfter(last, last.stampMillis() + 1_000, Kind.ATTACK).page();
      var bytes = new byte[RunKey.BYTES];
      Arrays.fill(bytes, (byte) -key);
      SignedHead head = page.signed();
      var signed =
          key == 0
              ? head
              : new SignedHead(
                  1,
                  head.stampMillis(),
                  head.head(),
                  head.sectionsHash(),
                  Objects.requireNonNull(RunKey.readIfNext(new ByteReader(bytes))),
                  new byte[RunSigner.BYTES]);
      List<StoredPage.Request> requests =
          someHaveRequests && pages.size() % 3 == 0
              ? List.of(new StoredPage.Request(new RequestKey(1, 2), 0, 1))
              : List.of();
      var stored = new StoredPage(new Page(page.header(), page.content(), signed), requests);
      pages.add(ByteWriter.encode(stored::write));
      last = page.header();
    }
    return pages;
  }
}
