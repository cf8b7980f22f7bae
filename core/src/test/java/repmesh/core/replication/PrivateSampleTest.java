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

  @Test
  void ofThreeThousandSeatsAnIslandOfNearlyHalfIsSeldomEnough() {
    assertThat(authorsThatAcknowledge(3_000, 1_050)).isZero();
    assertThat(authorsThatAcknowledge(3_000, 1_350)).isLessThanOrEqualTo(AUTHORS / 10L);
    assertThat(authorsThatAcknowledge(3_000, 1_800)).isGreaterThanOrEqualTo(AUTHORS - 1);
  }

  @Test
  void noAuthorAcknowledgesOnAnIslandOfUnderHalf() {
    assertThat(authorsThatAcknowledge(3_000, 1_350)).isZero();
    assertThat(authorsThatAcknowledge(3_000, 1_500)).isZero();
    assertThat(authorsThatAcknowledge(300, 150)).isZero();
  }

  private static long authorsThatAcknowledge(int seats, int onTheIsland) {
    IntSet all = IntOpenHashSet.toSet(IntStream.range(0, seats));
    IntSet island = IntOpenHashSet.toSet(IntStream.range(0, onTheIsland));
    return IntStream.range(0, AUTHORS)
        .mapToObj(author -> new PrivateSample(Keepers.inOrder(all, new Hash(author, 0, 0, 0))))
        .filter(sample -> sample.isEnough(island))
        .count();
  }
}
