package repmesh.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.host.Timing;
import repmesh.core.roster.Charter;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.testing.FakeSigner;
import repmesh.core.testing.TestMesh;

class AllowanceTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 100, 3_000, 10_000})
  void fourTimesTheMeanRateIsNeverRefusedAndAFullRequestStillFits(int seats) {
    Allowance allowance = Allowance.toWrite(roster(seats), 0);
    long gapMillis = allowance.pageGapMillis();
    int entries = (int) Math.ceilDiv(600 * gapMillis, 1_000);
    Allowance.Usage usage = Allowance.Usage.NONE;
    long worstMillis = Long.MIN_VALUE;
    for (long millis = 1; millis < 3_600_000; millis += gapMillis) {
      worstMillis = Math.max(worstMillis, allowance.waitMillis(usage, millis, 5_000));
      usage = allowance.after(usage, millis, entries);
    }

    assertThat(gapMillis).isEqualTo(Timing.pageMillis(seats));
    assertThat(worstMillis).isNegative();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, Reporter.FIRST_GUEST})
  void aRefusedRequestFitsAfterTheWaitThatItWasTold(int reporter) {
    Allowance allowance = Allowance.toWrite(roster(3_000), reporter);
    Allowance.Usage usage = allowance.after(Allowance.Usage.NONE, 1, 20_000);
    long waitMillis = allowance.waitMillis(usage, 1, 5_000);

    assertThat(allowance.waitMillis(usage, waitMillis, 5_000)).isPositive();
    assertThat(allowance.waitMillis(usage, 1 + waitMillis, 5_000)).isZero();
  }

  private static Roster roster(int seats) {
    var charter = new Charter("test", List.of(FakeSigner.numbered(-1).key()), 1);
    return Roster.found(charter, IntStream.range(0, seats).mapToObj(TestMesh::applicant).toList());
  }
}
