package repmesh.core.custody;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Collections;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.quorum.ExactOdds;
import repmesh.testing.KnownBug;

/** An author among 3,000 seats, of which the first 40 are its witnesses. */
class KeepersTest {
  private static final int SEATS = 3_000;
  private static final int WITNESSES = 40;
  private static final int LIARS = 599;
  private static final int AUTHORS = 200;
  private static final int NEVER = 12;

  @Test
  void liarsProveNothingHoweverLongTheyAloneAnswer() {
    for (int author = 0; author < AUTHORS; author++) {
      // All the liars and one honest seat.
      assertThat(roundsToProof(keepers(author), seat -> seat <= LIARS)).isEqualTo(NEVER);
    }
  }

  /**
   * Each of 3,000 nodes draws 450 times a year, and liars have it try every size. {@code
   * SampleTest} allows the other sample all of the odds at 700 draws, which leaves a third.
   */
  @Test
  void theFleetIsMisledInLessThanOneYearInAThousand() {
    Keepers keepers = keepers(0);
    double odds = 0;
    for (int last = 0, size = keepers.seats().size(); size > last; size = keepers.nextSize(size)) {
      odds += ExactOdds.ofExceeding(keepers.liarsAmongFirst(size), size, SEATS - WITNESSES, LIARS);
      last = size;
    }
    assertThat(3_000 * 450 * odds).isPositive().isLessThan(1e-3 / 3);
  }

  /** Whoever has seen which seats hold a page can capture those. */
  @Test
  @KnownBug("L6")
  void anAcknowledgedPageHasMoreHoldersThanCanBeCaptured() {
    Keepers keepers = keepers(0);
    assertThat(roundsToProof(keepers, _ -> true)).isLessThan(NEVER);

    assertThat(WITNESSES + keepers.seats().size()).isGreaterThanOrEqualTo(LIARS + 2);
  }

  @ParameterizedTest
  @CsvSource({"0, 18, 1.0", "3, 21, 1.5", "8, 25, 2.0", "20, 35, 2.3", "40, 70, 2.6"})
  void anOutageCostsAFewMoreKeepersAndOnlyItsFirstPageWaits(
      int percentDown, int meanKeepers, double meanRounds) {
    IntPredicate isUp = seat -> seat % 100 >= percentDown;
    double rounds = 0;
    double asked = 0;
    for (int author = 0; author < AUTHORS; author++) {
      Keepers keepers = keepers(author);
      rounds += roundsToProof(keepers, isUp);
      asked += keepers.seats().size();

      assertThat(roundsToProof(keepers, isUp)).isEqualTo(1);
      assertThat(roundsToProof(keepers, _ -> true)).isEqualTo(1);
      assertThat(keepers.seats().size()).isEqualTo(18);
    }
    assertThat(asked / AUTHORS).isLessThanOrEqualTo(meanKeepers);
    assertThat(rounds / AUTHORS).isLessThanOrEqualTo(meanRounds);
  }

  private static Keepers keepers(int seed) {
    var candidates = IntArrayList.toList(IntStream.range(WITNESSES, SEATS));
    Collections.shuffle(candidates, new SplittableRandom(seed));
    return new Keepers(candidates, LIARS, WITNESSES);
  }

  /** How often one page is sent out. */
  private static int roundsToProof(Keepers keepers, IntPredicate answers) {
    IntSet receipts = IntOpenHashSet.toSet(IntStream.range(0, WITNESSES).filter(answers));
    for (int round = 1; round < NEVER; round++) {
      int asked = keepers.seats().size();
      keepers.seats().intStream().filter(answers).forEach(receipts::add);
      keepers.resize(receipts, asked);
      if (keepers.proveCopies(receipts, asked)) {
        return round;
      }
    }
    return NEVER;
  }
}
