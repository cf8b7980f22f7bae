package repmesh.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import repmesh.core.gossip.PageSigner;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.core.table.Salt;
import repmesh.core.testing.MemoryFolder;
import repmesh.core.testing.TestMesh;

/** Page n is stamped n seconds, and names 100 of 50,000 prefixes. */
class PageIndexTest {
  private static final int PAGES = 8 * PageIndex.SEGMENT_PAGES;

  private final MemoryFolder shelf = new MemoryFolder(Runnable::run);
  private final PageIndex index = new PageIndex(shelf, new Salt(7));
  private final PageStore store = new PageStore(shelf, it -> index.stored(it.page()));
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Page> log = sign();

  @Test
  void itFindsWhatReadingEveryPageWouldWhateverIsMissingOrComesOutOfOrder() {
    var held = new ArrayList<>(log);
    held.removeIf(page -> page.number() % 700 == 0);
    Collections.shuffle(held, random);
    put(held);
    held.sort(Comparator.comparingLong(Page::number));
    for (int i = 0; i < 50; i++) {
      Prefix prefix = PageSigner.accusation(random.nextInt(50_000)).prefix();
      long first = random.nextLong(1, PAGES);
      long last = random.nextLong(first, PAGES);
      PrefixScan scan = index.scan(0, List.of(prefix), first * 1_000, last * 1_000, 0);
      assertThat(naming(prefix, read(scan)))
          .isEqualTo(
              naming(
                  prefix, held.stream().filter(it -> it.number() >= first && it.number() <= last)));
      if (last / 700 > (first - 1) / 700) {
        assertThat(scan.hasGap()).isTrue();
      }
    }
  }

  @Test
  void itTakesUnderThreeBytesAnEntryAndSavesMostOfTheReading() {
    put(log);
    PrefixScan scan =
        index.scan(0, List.of(PageSigner.accusation(1).prefix()), 0, Long.MAX_VALUE, 0);
    assertThat(read(scan)).hasSizeLessThan(PAGES / 100);
    assertThat(scan.hasGap()).isFalse();
    int bytes =
        IntStream.rangeClosed(1, (int) shelf.highest(PageIndex.FIRST_SHELF))
            .map(place -> Objects.requireNonNull(shelf.get(PageIndex.FIRST_SHELF, place)).length)
            .sum();
    assertThat(bytes / (PAGES * 100.0)).isBetween(2.0, 3.0);
  }

  @Test
  void aSegmentThatIsNotWholeYetSavesMostOfTheReadingToo() {
    put(log.subList(0, 200));
    Prefix prefix = log.get(99).entries().getFirst().prefix();
    PrefixScan scan = index.scan(0, List.of(prefix), 0, 150_000, 0);

    assertThat(read(scan).map(Page::number)).contains(100L).hasSizeLessThan(5);
    assertThat(scan.nextPage()).isLessThanOrEqualTo(200);
    assertThat(scan.hasGap()).isFalse();
  }

  @Test
  void pagesThatComeNearlyInOrderAreNeverReadBack() {
    var swapped = new ArrayList<>(log);
    IntStream.range(1, PAGES / 10).forEach(i -> Collections.swap(swapped, 10 * i, 10 * i - 3));
    put(swapped);

    assertThat(shelf.highest(PageIndex.FIRST_SHELF)).isPositive();
    // It looks for each segment's header.
    assertThat(shelf.pageReads()).isEqualTo(PAGES / PageIndex.SEGMENT_PAGES);
  }

  @Test
  void aPageThatIsReplacedBeforeItsSegmentIsWholeIsFound() {
    put(log.subList(0, 100));
    Page other = sign().get(50);
    put(List.of(other));
    put(log.subList(100, PageIndex.SEGMENT_PAGES));

    Prefix prefix = other.entries().getFirst().prefix();
    List<Page> read = read(index.scan(0, List.of(prefix), 0, Long.MAX_VALUE, 0)).toList();
    assertThat(naming(prefix, read.stream())).contains(51L);
    assertThat(read).hasSizeLessThan(20);
  }

  @Test
  void aPageThatReplacesAnIndexedOneIsFound() {
    put(log);
    Page other = sign().get(300);
    store.put(new StoredPage(other, List.of()));
    Prefix prefix = other.entries().getFirst().prefix();
    assertThat(naming(prefix, read(index.scan(0, List.of(prefix), 0, Long.MAX_VALUE, 0))))
        .contains(301L);
    put(List.of());
    assertThat(naming(prefix, read(index.scan(0, List.of(prefix), 0, Long.MAX_VALUE, 0))))
        .contains(301L);
  }

  private List<Page> sign() {
    var signer = new PageSigner(new TestMesh(3, 1, Rules.DEFAULT).founders().roster(), 0);
    return IntStream.rangeClosed(1, PAGES)
        .mapToObj(n ->
            signer.next(
                n * 1_000L, random.ints(100, 0, 50_000).mapToObj(PageSigner::accusation).toList()))
        .toList();
  }

  private void put(List<Page> pages) {
    pages.forEach(page -> store.put(new StoredPage(page, List.of())));
    IntStream.range(0, 20).forEach(_ -> index.tick());
  }

  private static Stream<Page> read(PrefixScan scan) {
    var pages = new ArrayList<Page>();
    while (!scan.isDone()) {
      Optional.ofNullable(scan.step()).ifPresent(pages::add);
    }
    return pages.stream();
  }

  private static List<Long> naming(Prefix prefix, Stream<Page> pages) {
    return pages
        .filter(page -> page.entries().stream().anyMatch(entry -> entry.prefix().equals(prefix)))
        .map(Page::number)
        .toList();
  }
}
