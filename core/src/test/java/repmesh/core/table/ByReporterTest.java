package repmesh.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import repmesh.core.roster.Reporter;

class ByReporterTest {
  private static final int[] NEAR = {0, 3_000, Reporter.FIRST_GUEST - 10, Reporter.LIMIT - 20};

  @Test
  void bothTablesAnswerAsATreeDoes() {
    var random = new SplittableRandom(1);
    var plain = new TreeMap<Integer, Long>();
    var objects = new ByReporter<Long>();
    var figures = new LongByReporter();
    for (int step = 0; step < 2_000; step++) {
      int reporter =
          NEAR[random.nextInt(Math.min(NEAR.length, 1 + step / 200))] + random.nextInt(20);
      long value = random.nextLong();
      assertThat(objects.get(reporter)).isEqualTo(plain.get(reporter));
      assertThat(figures.get(reporter)).isEqualTo(plain.getOrDefault(reporter, 0L));
      switch (random.nextInt(3)) {
        case 0 -> {
          plain.put(reporter, value);
          objects.put(reporter, value);
        }
        case 1 -> {
          plain.remove(reporter);
          objects.remove(reporter);
        }
        default ->
            assertThat(objects.computeIfAbsent(reporter, _ -> value))
                .isEqualTo(plain.computeIfAbsent(reporter, _ -> value));
      }
      figures.put(reporter, plain.getOrDefault(reporter, 0L));
      assertThat(objects.size()).isEqualTo(plain.size());
    }
    assertThat(objects.reporters()).containsExactlyElementsOf(plain.keySet());
    assertThat(objects.values()).containsExactlyElementsOf(plain.values());
  }

  @Test
  void loadingAheadAddsNoReporter() {
    var table = new ByReporter<Long>();
    table.put(2, 7L);
    var read = new ArrayList<Long>();

    table.loadAhead(IntList.of(1, 2, 9_000, Reporter.LIMIT - 1), it -> read.add(it) ? it : 0);

    assertThat(read).containsExactly(7L);
    assertThat(table.reporters()).containsExactly(2);
  }
}
