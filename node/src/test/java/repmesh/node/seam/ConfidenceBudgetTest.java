package repmesh.node.seam;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.MeshCore;

class ConfidenceBudgetTest {
  private static final int SEATS = 10;
  private static final int SECONDS = 60;

  @ParameterizedTest
  @ValueSource(ints = {4_000, 20_000})
  void howeverMuchIsOfferedTheMeshAdmitsTheSame(int perSecond) {
    assertThat(admittedPerSecond(SEATS, perSecond, 100)).isBetween(20_000L, 22_000L);
  }

  @Test
  void threeSensorsThatSeeAWholeBotnetUseWhatTheOthersLeave() {
    assertThat(admittedPerSecond(3, 6_700, 90)).isEqualTo(3 * 6_700);
  }

  @Test
  void weakVerdictsCountForLittle() {
    assertThat(admittedPerSecond(SEATS, 10_000, 10)).isEqualTo(SEATS * 10_000);
  }

  @Test
  void noFloodTakesANodesOwnShare() {
    var budget = new ConfidenceBudget();
    assertThat(take(budget, 100 * MeshCore.MAX_REQUEST, 1L << 30, SEATS, 0)).isTrue();
    for (long millis = 100; millis < 60_000; millis += 100) {
      assertThat(take(budget, 100 * 200, millis << 30, SEATS, millis)).isTrue();
    }
  }

  @Test
  void theLargestRequestGetsInBesideSteadyOnesAndRetriesWhileOthersFlood() {
    var budget = new ConfidenceBudget();
    assertThat(take(budget, 100 * 2_000, 1L << 30, SEATS, 0)).isTrue();
    long millis = 100;
    for (; !take(budget, 100 * MeshCore.MAX_REQUEST, millis << 30, SEATS, millis); millis += 100) {
      assertThat(millis).isLessThan(5_000);
      assertThat(take(budget, 100 * 100, millis << 30, SEATS, millis)).isTrue();
      assertThat(budget.admits(100 * 1_000, millis << 30, SEATS, millis)).as("a retry").isTrue();
    }
  }

  private static boolean take(
      ConfidenceBudget budget, long confidence, long heard, int seats, long millis) {
    boolean fits = budget.admits(confidence, heard, seats, millis);
    budget.charge(fits ? confidence : 0);
    return fits;
  }

  private static long admittedPerSecond(int posters, int perSecond, long confidence) {
    List<ConfidenceBudget> budgets = Stream.generate(ConfidenceBudget::new).limit(posters).toList();
    long admitted = 0;
    for (long millis = 0; millis < 1_000 * SECONDS; millis += 100) {
      long heard = admitted * confidence;
      for (ConfidenceBudget budget : budgets) {
        boolean fits = take(budget, perSecond / 10 * confidence, heard, SEATS, millis);
        admitted += fits ? perSecond / 10 : 0;
        assertThat(take(budget, confidence, heard, SEATS, millis)).as("a single one").isTrue();
      }
    }
    return admitted / SECONDS;
  }
}
