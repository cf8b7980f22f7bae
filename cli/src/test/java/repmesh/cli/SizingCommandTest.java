package repmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static repmesh.cli.Run.inThisProcess;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.log.HeapBudget;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class SizingCommandTest {
  private static final int MEASURED_GAP_MILLIS = 650;

  /** What the rig's node kept for each verdict, without the index. */
  @ParameterizedTest
  @CsvSource({"1000, 150, 13.3", "1000, 30, 35.1", "3000, 150, 12.2", "3000, 30, 33.2"})
  void theDiskIsWhatWasMeasured(int seats, int rate, double bytesPerVerdict) {
    JsonNode estimate = estimate(seats, rate, "3650d", MEASURED_GAP_MILLIS);
    double verdicts = 3_650 * 86_400.0 * rate * estimate.required("logs_kept").asInt();

    assertThat(estimate.required("disk_gb").asDouble() * 1e9 / verdicts)
        .isCloseTo(bytesPerVerdict, withinPercentage(15));
  }

  @Test
  void noCostFallsAsTheMeshGrows() {
    JsonNode smaller = estimate(3, 150, "90");
    for (int seats : new int[] {16, 100, 200, 1_000, 3_000, 10_000}) {
      JsonNode larger = estimate(seats, 150, "90");
      for (String cost : new String[] {"cores", "usual_mib", "disk_write_mb_s", "mbit_in"}) {
        assertThat(larger.required(cost).asDouble())
            .isGreaterThanOrEqualTo(smaller.required(cost).asDouble());
      }
      assertThat(larger.required("extrapolated").asBoolean()).isEqualTo(seats > 3_000);
      smaller = larger;
    }
  }

  /** The MiB are those for evidence in docs/sizing.md, and the cores its advice. */
  @ParameterizedTest
  @CsvSource({"40, 512, 2", "100, 1210, 2", "300, 2952, 2", "1000, 4117, 2", "3000, 11632, 4"})
  void aNodeStartsOnTheMachineThatIsPrintedThoughItsKernelTakesSome(
      int seats, long evidenceMib, int cores) {
    String text = inThisProcess("sizing", "--seats", seats).succeeds().out();
    Matcher gib = Pattern.compile("([\\d.]+) GiB with room").matcher(text);

    assertThat(gib.find()).isTrue();
    long heapBytes = (long) (Double.parseDouble(gib.group(1)) * (1L << 30) * 0.95 * 0.75);
    assertThat(HeapBudget.evidenceRoomIn(heapBytes)).isGreaterThan(evidenceMib << 20);
    assertThat(text).contains("; %d with room for an outage".formatted(cores));
  }

  @Test
  void whatNoMeshCouldBeIsBadUsage() {
    inThisProcess("sizing", "--seats=2").failsWith(2, "--seats");
    inThisProcess("sizing", "--seats=3000", "--rate=5000").failsWith(2, "quota");
    inThisProcess("sizing", "--seats=30", "--retain=6m").failsWith(2, "days");
  }

  private static JsonNode estimate(int seats, int rate, String days) {
    return estimate(seats, rate, days, 0);
  }

  private static JsonNode estimate(int seats, int rate, String days, int gapMillis) {
    Run run =
        inThisProcess(
            "sizing",
            "--seats",
            seats,
            "--rate",
            rate,
            "--retain",
            days,
            "--page-gap-ms",
            gapMillis,
            "--json");
    return new JsonMapper().readTree(run.succeeds().out());
  }
}
