package repmesh.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.Hash;
import repmesh.testing.KnownBug;

class KeepersTest {
  private static final int CANDIDATES = 2_959;

  @Test
  void ofEighteenKeepersAmongThreeThousandSeatsAllMustAnswer() {
    Keepers keepers = drawn(0);

    assertThat(keepers.seats().size()).isEqualTo(18);
    assertThat(keepers.proveCopies(new IntOpenHashSet(keepers.seats()), 18)).isTrue();
    assertThat(keepers.proveCopies(new IntOpenHashSet(keepers.seats().subList(1, 18)), 18))
        .isFalse();
  }

  @Test
  void liarsAloneNeverProveCopiesHoweverWideTheSampleGets() {
    assertThat(IntStream.range(0, 20)).noneMatch(author -> proves(drawn(author), 599, 30));
  }

  @Test
  void threeFifthsOfTheSeatsDoSoInAFewRounds() {
    assertThat(IntStream.range(0, 20)).allMatch(author -> proves(drawn(author), 1_775, 4));
  }

  /** Whoever has seen which seats hold a page can capture those. */
  @Test
  @KnownBug("L6")
  void noPageIsStoredOnFewerSeatsThanCanBeCaptured() {
    Keepers keepers = drawn(0);
    var captured = new IntOpenHashSet(keepers.seats());
    IntStream.range(CANDIDATES, CANDIDATES + 40).forEach(captured::add);

    assertThat(keepers.proveCopies(captured, keepers.seats().size()) && captured.size() < 599)
        .isFalse();
  }

  private static boolean proves(Keepers keepers, int answering, int rounds) {
    for (int round = 0; round < rounds; round++) {
      IntSet receipts =
          IntOpenHashSet.toSet(keepers.seats().intStream().filter(seat -> seat < answering));
      if (keepers.proveCopies(receipts, keepers.seats().size())) {
        return true;
      }
      keepers.resize(receipts, keepers.seats().size());
    }
    return false;
  }

  private static Keepers drawn(int author) {
    return new Keepers(
        IntOpenHashSet.toSet(IntStream.range(0, CANDIDATES)), new Hash(author, 0, 0, 0), 599, 40);
  }
}
