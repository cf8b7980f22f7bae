package repmesh.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.roster.Charter;
import repmesh.core.roster.Roster;
import repmesh.core.testing.TestMesh;

class EvidenceBudgetTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 5, 6, 10, 16, 25, 40})
  void aSmallMeshThatStatesNothingFitsAMachineOfAGibAndTakesTheBurst(int seats) {
    var budget = new EvidenceBudget(roster(seats));

    assertThat(budget.bytes()).isLessThanOrEqualTo(512L << 20);
    // Three seats at a time see each of the burst's prefixes, beside their usual load.
    assertThat(budget.allowanceOf(0).mostEntriesIn(60_000))
        .isGreaterThan(3 * 400_000 / seats + 60 * 150);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 10, 16, 30, 40, 100, 300, 1_000, 3_000})
  void theBusiestSensorsOfAnyMeshKeepTheirRateByDefault(int seats) {
    var budget = new EvidenceBudget(roster(seats));

    assertThat(budget.quotaPerSecond()).isGreaterThan(700);
  }

  @Test
  void theQuotaFollowsTheMemoryUpToWhatReadersAdmit() {
    List<Integer> quotas =
        List.of("1", "500", "1000", "4000", "1000000").stream()
            .map(mib -> new EvidenceBudget(stating(100, mib)).quotaPerSecond())
            .toList();

    assertThat(quotas).isSorted().doesNotHaveDuplicates().startsWith(50).endsWith(10_000);
  }

  @Test
  void theLeastQuotaTakesTheLargestRequestAndItsMemoryIsNeededWhateverIsStated() {
    var budget = new EvidenceBudget(stating(100, "1"));

    assertThat(budget.allowanceOf(0).waitMillis(Allowance.Usage.NONE, 1_000, 5_000)).isNegative();
    assertThat(budget.bytes()).isGreaterThan(19 * budget.shareOf(0) * 70);
  }

  @Test
  void theLargestMeshNumbersThePagesOfTwiceTheUsualLifeAtTheShortGap() {
    Roster roster = roster(3_000);

    assertThat(Stream.of("600", "1200", "1500"))
        .map(life -> roster.set(Map.of("verdict_life_seconds", List.of(life))))
        .map(it -> new EvidenceBudget(it).numbersAllPages())
        .containsExactly(true, true, false);
  }

  private static Roster stating(int seats, String mib) {
    return roster(seats).set(Map.of(EvidenceBudget.SETTING, List.of(mib)));
  }

  private static Roster roster(int seats) {
    var charter = new Charter("test", List.of(TestMesh.applicant(-1).key()), 1);
    return Roster.found(charter, IntStream.range(0, seats).mapToObj(TestMesh::applicant).toList());
  }
}
