package repmesh.core.decision;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.Salt;

class PackedPrefixSetTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 300, 30_000})
  void doesWhatATreeDoesAndItsCopiesStayAsTheyWere(int addresses) {
    var random = new SplittableRandom(addresses);
    var packed = new PackedPrefixSet(new Salt(addresses));
    var plain = new TreeSet<Prefix>();
    for (int addedInTen : List.of(9, 5, 0, 9)) {
      PackedPrefixSet copy = packed.copy();
      List<Prefix> before = List.copyOf(plain);
      for (int move = 0; move < 4 * addresses; move++) {
        Prefix prefix = prefix(random.nextInt(addresses), random.nextInt(4));
        boolean adds = random.nextInt(10) < addedInTen;
        assertThat(adds ? packed.add(prefix) : packed.remove(prefix))
            .isEqualTo(adds ? plain.add(prefix) : plain.remove(prefix));
      }
      assertThat(packed.stream().sorted().toList()).isEqualTo(List.copyOf(plain));
      assertThat(copy.stream().sorted().toList()).isEqualTo(before);
    }
  }

  private static Prefix prefix(int address, int sort) {
    return switch (sort) {
      case 0 -> Prefix.v4(address << 8, 24);
      case 1 -> Prefix.v4(address << 8, 32);
      case 2 -> new Prefix(true, (long) address << 40, 0, 32);
      default -> new Prefix(true, 0, address, 128);
    };
  }
}
