package repmesh.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompactMapTest {
  /** With few hashes, keys collide, and their slots wrap round the index. */
  private record Key(int number, int hashes) implements Salted {
    @Override
    public long hash(Salt salt) {
      return salt.mix(number % hashes);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 50, Integer.MAX_VALUE})
  void itAnswersAsALinkedMapDoesWhileItGrowsAndDrains(int hashes) {
    var random = new Random(1);
    var map = new CompactMap<Key, Integer>(new Salt(hashes));
    var plain = new LinkedHashMap<Key, Integer>();
    Set<Key> snapshot = map.keySnapshot();
    List<Key> keysThen = List.of();
    for (int step = 0; step < 24_000; step++) {
      var key = new Key(random.nextInt(1_000), hashes);
      int choice = random.nextInt(10) + (step / 3_000 % 2 == 0 ? -6 : 3);
      if (choice < 0) {
        assertThat(map.put(key, step)).isEqualTo(plain.put(key, step));
      } else if (choice < 2 || choice == 12) {
        map.putLast(key, step);
        plain.putLast(key, step);
      } else {
        key = choice % 2 == 0 || plain.isEmpty() ? key : map.firstKey();
        assertThat(map.remove(key)).isEqualTo(plain.remove(key));
      }

      assertThat(map.get(key)).isEqualTo(plain.get(key));
      assertThat(map.size()).isEqualTo(plain.size());
      if (step % 100 == 0) {
        assertThat(List.copyOf(map.entrySet())).isEqualTo(List.copyOf(plain.entrySet()));
        assertThat(map.keySet().containsAll(plain.keySet())).isTrue();
        assertThat(map.lastKeys(5)).isEqualTo(plain.reversed().keySet().stream().limit(5).toList());
        assertThat(List.copyOf(snapshot)).isEqualTo(keysThen);
        snapshot = map.keySnapshot();
        keysThen = List.copyOf(plain.keySet());
      }
    }
  }
}
