package repmesh.core.untold;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import repmesh.core.log.Category;
import repmesh.core.log.Entry;
import repmesh.core.log.Kind;
import repmesh.core.log.Prefix;
import repmesh.core.table.Salt;
import repmesh.core.untold.AccusationIndex.Place;

class AccusationIndexTest {
  private static final int PREFIXES = 300;
  private static final long FIRST_PAGE = (1L << 40) - 700;

  private final Salt salt = new Salt(7);
  private final SplittableRandom random = new SplittableRandom(1);
  private final AccusationIndex index = new AccusationIndex();

  @Test
  void itFindsWhatASearchOfEveryPageFinds() {
    List<List<Entry>> pages =
        IntStream.range(0, 1_500)
            .mapToObj(i -> entries(i == 3 ? 10_000 : random.nextInt(60)))
            .toList();
    // A log is read backward, and then the pages that came since.
    LongStream.concat(LongStream.range(0, 1_000).map(i -> 999 - i), LongStream.range(1_000, 1_500))
        .forEach(i -> add(FIRST_PAGE + i, i, pages.get((int) i)));

    for (int i = 0; i <= PREFIXES; i++) {
      Prefix prefix = Prefix.v4(i, 32);
      List<Place> found = index.find(prefix.hash(salt));

      assertThat(found.stream().map(place -> List.of(place.page(), (long) place.confidence())))
          .containsExactlyElementsOf(highestAlive(pages, prefix));
      assertThat(found)
          .allMatch(place ->
              pages
                  .get((int) (place.page() - FIRST_PAGE))
                  .get(place.offset())
                  .equals(new Entry(Kind.ATTACK, prefix, Category.SCAN, place.confidence())));
    }
  }

  @Test
  void itForgetsOldPagesAndKeepsTheNewestOfALogWithoutEnd() {
    for (int i = 1; i <= 1_000; i++) {
      add(1_000L * i, i, List.of(new Entry(Kind.ATTACK, Prefix.v4(i, 32), Category.SCAN, 50)));
    }
    assertThat(indexed())
        .containsExactlyElementsOf(IntStream.rangeClosed(873, 1_000).boxed().toList());

    index.forgetBefore(999);
    assertThat(indexed()).containsExactly(999, 1_000);

    index.forgetBefore(1_001);
    assertThat(index.isEmpty()).isTrue();
  }

  private List<Integer> indexed() {
    return IntStream.rangeClosed(1, 1_000)
        .filter(i -> !index.find(Prefix.v4(i, 32).hash(salt)).isEmpty())
        .boxed()
        .toList();
  }

  private static List<List<Long>> highestAlive(List<List<Entry>> pages, Prefix prefix) {
    var found = new ArrayList<List<Long>>();
    long highest = 0;
    for (int page = pages.size() - 1; page >= 0; page--) {
      var confidences = new ArrayList<>(List.of(0L));
      for (Entry entry : pages.get(page)) {
        if (entry.kind() == Kind.ATTACK && entry.prefix().equals(prefix)) {
          confidences.add((long) entry.confidence());
        }
      }
      if (Collections.max(confidences) > highest) {
        highest = Collections.max(confidences);
        found.add(List.of(FIRST_PAGE + page, highest));
      }
    }
    return found;
  }

  private void add(long page, long stampMillis, List<Entry> entries) {
    long[] hashes = entries.stream().mapToLong(entry -> entry.prefix().hash(salt)).toArray();
    index.add(page, stampMillis, entries, hashes);
  }

  private List<Entry> entries(int count) {
    return IntStream.range(0, count)
        .mapToObj(_ ->
            new Entry(
                random.nextInt(4) == 0 ? Kind.CLEAR : Kind.ATTACK,
                Prefix.v4(random.nextInt(PREFIXES), 32),
                Category.SCAN,
                random.nextInt(101)))
        .toList();
  }
}
