package repmesh.core.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class RadixSortTest {
  @Property(tries = 200)
  void itSortsAsAStableSortDoes(@ForAll long seed, @ForAll @IntRange(min = 20, max = 63) int bit) {
    var random = new Random(seed);
    int size = random.nextInt(1 << random.nextInt(13));
    int shift = random.nextInt(40);
    List<Long> words = random.longs(size).map(word -> word >>> shift).boxed().toList();
    var sorted = new LongArrayList(words);
    new RadixSort().sort(sorted, bit);
    assertThat(
            sorted.equals(
                words.stream().sorted(Comparator.comparingLong(word -> word >>> bit)).toList()))
        .isTrue();
  }
}
