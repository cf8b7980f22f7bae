package repmesh.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.bytes.Hash;

class PrivateSampleTest {
  private static final int AUTHORS = 200;

  @ParameterizedTest
  @ValueSource(ints = {17, 33, 100, 256})
  void whereItIsEverySeatHalfAreNeverEnoughAndOneMoreAlwaysIs(int seats) {
    assertThat(authorsThatAcknowledge(seats, seats / 2)).isZero();
    assertThat(authorsThatAcknowledge(seats, seats / 2 + 1)).isEqualTo(AUTHORS);
  }

  /** A limit: no sample tells a little under half of the seats from a little over. */
  @Test
  void ofThreeThousandSeatsAnIslandOfNearlyHalfIsEnoughForSomeAuthors() {
    assertThat(authorsThatAcknowledge(3_000, 1_050)).isZero();
    assertThat(authorsThatAcknowledge(3_000, 1_350)).isBetween(1L, AUTHORS / 10L);
    assertThat(authorsThatAcknowledge(3_000, 1_800)).isGreaterThanOrEqualTo(AUTHORS - 1);
  }

  private static long authorsThatAcknowledge(int seats, int onTheIsland) {
    IntSet all = IntOpenHashSet.toSet(IntStream.range(0, seats));
    IntSet island = IntOpenHashSet.toSet(IntStream.range(0, onTheIsland));
    return IntStream.range(0, AUTHORS)
        .mapToObj(author -> new PrivateSample(Keepers.inOrder(all, new Hash(author, 0, 0, 0))))
        .filter(sample -> sample.isMostlyAmong(island))
        .count();
  }
}
