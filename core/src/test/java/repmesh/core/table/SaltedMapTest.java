package repmesh.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import repmesh.core.log.entry.Prefix;

class SaltedMapTest {
  @Property(tries = 50)
  void whateverTheSaltItDoesWhatALinkedHashMapDoes(@ForAll long secret, @ForAll long seed) {
    var random = new SplittableRandom(seed);
    var salted = new SaltedMap<Prefix, Integer>(new Salt(secret));
    var plain = new LinkedHashMap<Prefix, Integer>();
    for (int step = 0; step < 1_000; step++) {
      Prefix key = Prefix.v4(random.nextInt(100), 32);
      int since = random.nextInt(step + 1);
      switch (random.nextInt(4)) {
        case 0 -> assertThat(salted.put(key, step)).isEqualTo(plain.put(key, step));
        case 1 ->
            List.<SequencedMap<Prefix, Integer>>of(salted, plain)
                .forEach(map -> map.putLast(key, since));
        case 2 -> assertThat(salted.remove(key)).isEqualTo(plain.remove(key));
        default -> assertThat(salted.pollFirstEntry()).isEqualTo(plain.pollFirstEntry());
      }
      assertThat(List.copyOf(salted.keySet())).isEqualTo(List.copyOf(plain.keySet()));
      assertThat(salted.lastValuesWhile(value -> value >= since).reversed())
          .isEqualTo(
              plain.reversed().values().stream().takeWhile(value -> value >= since).toList());
    }
  }

  @Property
  void mixingCanBeUndone(@ForAll long secret, @ForAll long value) {
    var salt = new Salt(secret);

    assertThat(salt.unmix(salt.mix(value))).isEqualTo(value);
  }

  @Property(tries = 20)
  void prefixesChosenToCollideDoNot(@ForAll long secret) {
    List<Prefix> chosen =
        LongStream.range(1, 1_001)
            .mapToObj(high -> new Prefix(true, high, -HashCommon.mix(high + 128), 128))
            .toList();

    assertThat(chosen.stream().map(Prefix::hashCode).distinct()).hasSize(1);
    assertThat(chosen.stream().map(new Salt(secret)::hashCode).distinct()).hasSizeGreaterThan(990);
  }
}
