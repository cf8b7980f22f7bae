package repmesh.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import repmesh.lab.bench.drive.Sightings;
import repmesh.lab.bench.recording.BlockTimeline;
import repmesh.lab.bench.recording.BlockTimeline.Showing;
import repmesh.lab.bench.recording.Course;
import repmesh.lab.bench.recording.Latencies;
import repmesh.lab.bench.recording.Recording;
import repmesh.lab.bench.recording.Recording.BlocksWhenFresh;
import repmesh.lab.bench.recording.Recording.Fate;
import repmesh.lab.bench.recording.Recording.Opinion;
import repmesh.lab.bench.recording.Recording.Outage;
import repmesh.lab.bench.recording.Recording.Setback;
import repmesh.lab.bench.recording.Recording.View;
import repmesh.lab.bench.recording.TimeSpent;
import repmesh.lab.traffic.BenchScenario;
import repmesh.lab.traffic.ScatteredPrefixes;
import repmesh.lab.traffic.Workload;

class PartTest {
  private static final int BLOCKS = 5_000;
  private static final String STRANGER = "203.0.113.0/24";

  private final Workload workload = Workload.standard(BenchScenario.OUTAGES, 16, 60, 7);
  private final ScatteredPrefixes addresses = new ScatteredPrefixes(workload.seed());
  private final List<Integer> sensors = List.of(3, 4, 5);
  private final List<Outage> outages = List.of(new Outage(4, 50_000, 60_000));
  private final Sightings sightings = new Sightings(sensors);

  @TempDir Path folder;

  @Test
  void aPartIsReadAsItWasWrittenAndTakesAFewBytesForEachBlock() throws IOException {
    var random = new SplittableRandom(1);
    for (int i = 0; i < BLOCKS; i++) {
      int number = i % 3 == 0 ? i : ScatteredPrefixes.PLANNED + i;
      for (int sensor : sensors) {
        sightings.saw(sensor, addresses.of(number).toString(), true, 100L * i + random.nextInt(9));
      }
    }
    sightings.sawLocal(3, "2001:db8::/64", 5);
    Set<String> listed = Set.of(STRANGER, addresses.of(3).toString());
    var recording =
        new Recording(
            sensors,
            600_000,
            List.of(sightings.view(outages)),
            outages,
            List.of(new BlocksWhenFresh(1, 2, listed)),
            List.of(
                new Setback(4, true, 90, 7, Fate.THROTTLED, 60_100),
                new Setback(4, false, 2, 1, Fate.UNKNOWN, 5)),
            List.of(
                new Opinion(0, new int[] {990, 0}, new int[] {1000, 7}),
                new Opinion(5_000, new int[] {1000, 1000}, new int[2])),
            new Latencies(),
            new Latencies(),
            List.of(),
            new Course(outages, List.of(), List.of(), timeSpent()),
            0.5,
            1,
            2,
            List.of("odd"));
    Path file = folder.resolve("part");

    new Part(workload, 0, "a", null, null, recording).write(file);
    Recording read = Part.read(file).recording();

    assertThat(read)
        .usingRecursiveComparison()
        .ignoringFields("promptAcks", "lateness", "views")
        .isEqualTo(recording);
    assertThat(stepsOf(read.views().getFirst())).isEqualTo(stepsOf(recording.views().getFirst()));
    assertThat(Files.size(file)).isLessThan(4L * BLOCKS);
  }

  @Test
  void nodesAreFoldedOnlyIfTheyMovedInStepAndFarFromAnOutage() {
    show("calm", true, 1_000, 1_010, 1_020);
    show("near", true, 69_000, 71_000, 72_000);
    show("across", true, 49_000, 80_000, 80_000);
    show("lacking", true, 1_000, 1_000);
    show("flickers", true, 1_000);
    show("flickers", false, 1_001);
    show("flickers", true, 1_002);
    show("flickers", false, 1_003);
    show("flickers", true, 1_004, 1_005);

    View view = sightings.view(outages);

    assertThat(view.changes()).containsOnlyKeys("calm");
    assertThat(view.changes().get("calm"))
        .containsExactly(
            BlockTimeline.step(1_000, Showing.SOME), BlockTimeline.step(1_020, Showing.ALL));
    assertThat(view.apart().get(0).get("flickers")).hasSize(5);
    assertThat(view.apart().get(1).get("near"))
        .containsExactly(BlockTimeline.step(71_000, Showing.ALL));
    assertThat(view.apart().get(2)).containsOnlyKeys("near", "across");
  }

  private static TimeSpent timeSpent() {
    var node = new TimeSpent.OfNode(3, Map.of("user", 0.25));
    int[][] steps = {{9, -1}, {-1, 7}, {20, 7}, {30, 8}, {31, 40}, {31, 45}};
    var block = new TimeSpent.Passed(STRANGER, 100, steps, new int[][] {{5, 1, 2, -1}});
    return new TimeSpent("a", Map.of(), Map.of(), List.of(node, node), List.of(block, block), 1);
  }

  private void show(String prefix, boolean blocked, long... millisByNode) {
    for (int i = 0; i < millisByNode.length; i++) {
      sightings.saw(sensors.get(i), prefix, blocked, millisByNode[i]);
    }
  }

  private static List<Map<String, String>> stepsOf(View view) {
    return Stream.of(List.of(view.changes(), view.enforced()), view.apart(), view.sampled())
        .flatMap(List::stream)
        .map(all ->
            all.entrySet().stream()
                .collect(
                    Collectors.toMap(Map.Entry::getKey, row -> Arrays.toString(row.getValue()))))
        .toList();
  }
}
