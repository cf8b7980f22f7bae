package repmesh.core.trust;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class GraphTest {
  private static final int CONFIRMERS = 12;
  private static final int PER_ERROR = Debt.RIGHTS_PER_ERROR;

  @Property(tries = 200)
  void thePackedGraphAgreesWithPlainSortingAndTrimming(
      @ForAll @IntRange(min = 1, max = Opinion.MOST_FINDS) int mostFinds,
      @ForAll @IntRange(max = 3) int liars,
      @ForAll long seed) {
    var random = new Random(seed);
    var graph = new Graph();
    graph.resize(CONFIRMERS);
    int[] grudges = new int[CONFIRMERS];
    int[] finds = new int[CONFIRMERS];
    boolean[] hasSay = new boolean[CONFIRMERS];
    for (int step = 0; step < 600; step++) {
      int by = random.nextInt(CONFIRMERS);
      hasSay[by] = random.nextInt(5) > 0;
      graph.reweigh(by, hasSay[by] ? Weights.FULL : 0);
      if (random.nextInt(CONFIRMERS * 2) < by) {
        boolean isFind = finds[by] < mostFinds && random.nextBoolean();
        graph.set(by, 0, Opinion.afterWrong(graph.opinionsOf(by)[0], isFind, mostFinds, step));
        grudges[by] = Math.min(grudges[by] + PER_ERROR, mostFinds * PER_ERROR);
        finds[by] += isFind ? 1 : 0;
      } else {
        graph.set(by, 0, Opinion.afterRight(graph.opinionsOf(by)[0], mostFinds, step));
        grudges[by] = Math.max(grudges[by] - 1, mostFinds == 1 ? -8 : -15);
      }
      int[] weights = new int[CONFIRMERS];
      Arrays.setAll(weights, i -> hasSay[i] ? Math.min(grudges[i], finds[i] * PER_ERROR) : 0);
      assertThat(graph.trimmedFinds(0, liars)).isEqualTo(trim(weights, liars));
    }
  }

  @Test
  void anOpinionLapsesWhenItsMinuteCloses() {
    var graph = new Graph();
    graph.resize(CONFIRMERS);
    graph.reweigh(1, Weights.FULL);
    graph.set(1, 0, Opinion.afterWrong(graph.opinionsOf(1)[0], true, 1, 1000));
    graph.sweep(1, 1000 + Minutes.OPEN - 1);
    assertThat(graph.trimmedFinds(0, 0)).isEqualTo(Debt.ERROR);
    graph.sweep(1, 1000 + Minutes.OPEN);
    assertThat(graph.trimmedFinds(0, 0)).isZero();
  }

  private static long trim(int[] weights, int liars) {
    Arrays.sort(weights);
    long sum = Arrays.stream(weights).sum();
    for (int i = weights.length - liars; i < weights.length; i++) {
      sum -= (long) Math.ceilDiv(Math.max(0, weights[i]), PER_ERROR) * PER_ERROR;
    }
    return Math.max(0, sum) * Debt.ERROR / PER_ERROR;
  }
}
