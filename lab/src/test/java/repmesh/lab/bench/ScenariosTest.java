package repmesh.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.lab.bench.Part.Comparison;
import repmesh.lab.bench.judge.Report;
import repmesh.lab.bench.recording.BlockTimeline;
import repmesh.lab.bench.recording.BlockTimeline.Showing;
import repmesh.lab.bench.recording.Course;
import repmesh.lab.bench.recording.Latencies;
import repmesh.lab.bench.recording.Recording;
import repmesh.lab.bench.recording.Recording.View;
import repmesh.lab.traffic.BenchScenario;
import repmesh.lab.traffic.Generator;
import repmesh.lab.traffic.Workload;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Judges generated traffic on a mesh that never blocks, so that every block owed is counted. */
class ScenariosTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    "STEADY, 3, 1",
    "STEADY, 3, 60",
    "BURST, 4, 60",
    "STEADY, 5, 60",
    "CRASH_AT_PEAK, 4, 10",
    "STEADY, 10, 60",
    "BURST, 16, 5",
    "ALL_CROSS, 3, 10",
    "ALL_CROSS, 30, 10",
    "HOT_PREFIX, 10, 20",
    "OUTAGES_AND_RESTART, 16, 60",
    "STEADY, 100, 10"
  })
  void aThousandBlocksAreTimedAndAQuarterAreSlow(BenchScenario scenario, int nodes, int seconds)
      throws IOException {
    JsonNode report = judgeSilence(Workload.standard(scenario, nodes, seconds, 1));

    long timed = report.path("timed_blocks").asLong();
    assertThat(timed).isGreaterThanOrEqualTo(1_000);
    assertThat(report.at("/slow/timed_blocks").asLong() * 4).isGreaterThanOrEqualTo(timed);
    assertThat(report.path("missing_blocks").asLong()).isGreaterThanOrEqualTo(timed);
    for (String benign : List.of("noise", "smeared", "mistaken")) {
      assertThat(report.at("/tags/" + benign + "/missing_blocks").asLong(0)).isZero();
    }
  }

  @Test
  void everyPrefixOfAnAllCrossBurstIsOwedABlockAndNoneOfAPlainOne() throws IOException {
    JsonNode crossing =
        judgeSilence(new Workload(BenchScenario.ALL_CROSS, 30, 10, 10, 1, 150, 1, 0.1, 1, 20_000));
    JsonNode plain = judgeSilence(Workload.standard(BenchScenario.BURST, 5, 10, 1));

    assertThat(crossing.at("/tags/burst/attackers").asLong()).isEqualTo(15_000);
    assertThat(crossing.at("/tags/burst/missing_blocks").asLong()).isEqualTo(15_000);
    assertThat(crossing.at("/slow/missing_blocks").asLong()).isGreaterThan(5_000);
    assertThat(plain.at("/tags/burst/attackers").asLong()).isGreaterThan(3_000);
    assertThat(plain.at("/tags/burst/missing_blocks").asLong()).isZero();
  }

  @Test
  void aFalseBlockOnAnyHostIsCaughtAndNoHostCanBeLeftOut() throws IOException {
    Workload workload = Workload.standard(BenchScenario.STEADY, 4, 1, 1);
    long[] shown = {BlockTimeline.step(5, Showing.SOME)};
    Path first = part(workload, 0, 2, Map.of());
    Path second = part(workload, 2, 4, Map.of("203.0.113.0/24", shown));

    JsonNode report = json(Merge.judge(List.of(first, second)));

    assertThat(report.path("false_blocks").asLong()).isEqualTo(1);
    assertThat(report.at("/clocks/error_ms").asLong()).isEqualTo(3);
    assertThatThrownBy(() -> Merge.judge(List.of(first))).hasMessageContaining("sensor-2");
  }

  private JsonNode judgeSilence(Workload workload) throws IOException {
    int sensors = new Generator(workload).sensors().size();
    return json(Merge.judge(List.of(part(workload, 0, sensors, Map.of()))));
  }

  private Path part(Workload workload, int from, int until, Map<String, long[]> changes)
      throws IOException {
    List<Integer> sensors = IntStream.range(from, until).boxed().toList();
    var recording =
        new Recording(
            sensors,
            workload.lengthMillis(),
            List.of(
                new View(
                    sensors, new HashMap<>(changes), new HashMap<>(changes), List.of(), List.of())),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            new Latencies(),
            new Latencies(),
            List.of(),
            Course.UNKNOWN,
            0,
            0,
            0,
            List.of());
    Path file = folder.resolve("part-" + from);
    new Part(workload, 0, "host-" + from, new Comparison(1.5, 0), null, recording).write(file);
    return file;
  }

  private static JsonNode json(Report report) {
    return JsonMapper.shared().readTree(report.json());
  }
}
