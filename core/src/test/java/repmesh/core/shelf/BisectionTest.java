package repmesh.core.shelf;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;

class BisectionTest {
  @Property
  void itFindsWhatAScanWould(
      @ForAll Set<@LongRange(min = 1, max = 300) Long> numbers,
      @ForAll @LongRange(min = 1, max = 300) long low,
      @ForAll @LongRange(min = 1, max = 300) long firstPassing) {
    var held = new TreeSet<>(numbers);
    long expected = Objects.requireNonNullElse(held.ceiling(Math.max(low, firstPassing)), 0L);
    assertThat(
            Bisection.first(
                low,
                300,
                from -> Objects.requireNonNullElse(held.ceiling(from), 0L),
                number -> number >= firstPassing))
        .isEqualTo(expected);
  }

  @Test
  void aLiarsHugePageNumberCostsFewReads() {
    var reads = new int[1];
    long last = 1L << 47;
    assertThat(
            Bisection.first(1, last, from -> from, number -> ++reads[0] > 0 && number >= last - 5))
        .isEqualTo(last - 5);
    assertThat(reads[0]).isLessThan(150);
  }
}
