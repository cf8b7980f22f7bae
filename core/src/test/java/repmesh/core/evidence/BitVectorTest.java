package repmesh.core.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class BitVectorTest {
  @Property(tries = 50)
  void fieldsComeBackAsLastWrittenOnPagesThatWereUsedBefore(@ForAll long seed) {
    var random = new Random(seed);
    var pool = new PagePool();
    for (int use = 0; use < 2; use++) {
      var bits = new BitVector(pool);
      int[] widths = random.ints(3_000, 1, 65).toArray();
      var starts = new int[widths.length];
      var values = new long[widths.length];
      for (int i = 0; i < widths.length; i++) {
        starts[i] = bits.size();
        values[i] = random.nextLong() >>> (64 - widths[i]);
        bits.append(values[i], widths[i]);
        int changed = random.nextInt(i + 1);
        values[changed] = random.nextLong() >>> (64 - widths[changed]);
        bits.set(starts[changed], widths[changed], values[changed]);
      }
      var read = new long[widths.length];
      Arrays.setAll(read, i -> bits.get(starts[i], widths[i]));
      assertThat(read).isEqualTo(values);
      bits.release();
      assertThat(pool.usedBytes()).isZero();
    }
  }
}
