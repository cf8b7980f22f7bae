package repmesh.core.trust;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class RollTest {
  private static final int ROWS = 150;
  private static final int MILLIS = 50;

  @Property(tries = 100)
  void aRollAgreesWithAPlainFilterInWhateverOrderItIsAsked(@ForAll long seed) {
    var random = new Random(seed);
    int[] seats = random.ints(random.nextInt(300), 0, ROWS).toArray();
    int[] stamps = random.ints(seats.length, 0, MILLIS).toArray();
    var roll =
        new Roll(
            IntStream.range(0, seats.length)
                .mapToLong(i -> Roll.verdict(seats[i], stamps[i]))
                .toArray(),
            ROWS);
    for (int question = 0; question < 20; question++) {
      int after = random.nextInt(MILLIS);
      int upTo = random.nextInt(MILLIS);

      assertThat(BitSet.valueOf(roll.seatsUpTo(upTo))).isEqualTo(plain(seats, stamps, -1, upTo));
      assertThat(BitSet.valueOf(roll.seatsBetween(after, upTo)))
          .isEqualTo(plain(seats, stamps, after, upTo));
    }
  }

  private static BitSet plain(int[] seats, int[] stamps, int after, int upTo) {
    var found = new BitSet();
    IntStream.range(0, seats.length)
        .filter(i -> stamps[i] > after && stamps[i] <= upTo)
        .forEach(i -> found.set(seats[i]));
    return found;
  }
}
