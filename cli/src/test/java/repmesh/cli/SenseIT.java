package repmesh.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.cli.Mesh.soonAt;
import static repmesh.cli.Mesh.within;

import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.Layout;
import tools.jackson.databind.JsonNode;

/** The {@code sense} command, as a process, before real nodes. */
class SenseIT {
  @RegisterExtension static final Mesh MESH = new Mesh(Layout.uneven(6, 6));

  private static final Duration STARTING = Duration.ofMinutes(1);

  @TempDir Path folder;

  private final List<Process> sensors = new ArrayList<>();

  @AfterEach
  void stopTheSensors() {
    sensors.forEach(sensor -> sensor.destroyForcibly().onExit().join());
  }

  @Test
  void everyScanIsLoggedOnceThroughCrashesOfTheSensorAndRotations() throws IOException {
    Api node = MESH.node(0);
    var scanners = new ArrayList<String>();
    append("");
    for (int round = 0; round < 4; round++) {
      Process sensor = follow(node);
      scanners.add(scan(scanners.size()));
      within(STARTING)
          .untilAsserted(() -> assertThat(logged(node, "11.")).contains(scanners.getLast()));
      // A paused node's socket takes the request, and the sensor dies before any answer.
      MESH.faults().pause(List.of(node.name()));
      String inFlight = scan(scanners.size());
      scanners.add(inFlight);
      within(STARTING).until(() -> Files.readString(folder.resolve("state")).contains(inFlight));
      sensor.destroyForcibly().onExit().join();
      MESH.faults().resume(List.of(node.name()));
      scanners.add(scan(scanners.size()));
      if (round % 2 == 0) {
        Files.move(log(), folder.resolve("rotated-" + round));
        scanners.add(scan(scanners.size()));
      }
    }
    sense(node).succeeds();
    assertThat(logged(node, "11.")).containsExactlyInAnyOrderElementsOf(scanners);
  }

  @Test
  void aWatchBringsOutTracesFromBeforeAndAfterItAndAWordForAPartner() throws IOException {
    Api node = MESH.node(1);
    Path partners = Files.writeString(folder.resolve("partners"), "# ours\n12.9.0.0/16\n");
    append(guesses("12.1.1.7", 13) + guesses("12.1.3.7", 13) + guesses("12.1.9.7", 18));
    follow(node, "--partners", partners);
    within(STARTING)
        .untilAsserted(() -> assertThat(logged(node, "12.")).containsExactly("12.1.9.0/24"));

    List<String> watched = List.of("12.1.1.0/24", "12.1.2.0/24", "12.1.4.0/24", "12.9.5.0/24");
    MESH.nodes().subList(3, 6).forEach(other -> other.attack(watched, 0.1));
    soonAt(List.of(node), _ -> assertThat(node.state("12.1.2.0/24")).isEqualTo("watch"));
    append(guesses("12.1.2.7", 11));

    soonAt(
        List.of(node),
        _ ->
            assertThat(
                    entries(node, "12.")
                        .map(entry ->
                            entry.path("prefix").asString()
                                + " "
                                + entry
                                    .path(entry.has("outcome") ? "outcome" : "confidence")
                                    .asString()))
                .containsExactlyInAnyOrder(
                    "12.1.9.0/24 0.9",
                    "12.1.1.0/24 0.65",
                    "12.1.2.0/24 0.55",
                    "12.9.5.0/24 benign"));
  }

  @Test
  void theSecondLookGoesOnAfterTheNodeHasRestarted() throws IOException {
    Api node = MESH.node(2);
    append(guesses("14.1.1.7", 13) + guesses("14.1.9.7", 18));
    follow(node);
    within(STARTING).untilAsserted(() -> assertThat(logged(node, "14.")).hasSize(1));
    MESH.faults().kill(List.of(node.name()));
    MESH.nodes().subList(3, 6).forEach(other -> other.attack(List.of("14.1.1.0/24"), 0.1));
    MESH.restart(List.of(node));
    within(STARTING)
        .untilAsserted(
            () -> assertThat(logged(node, "14.")).containsExactly("14.1.9.0/24", "14.1.1.0/24"));
  }

  @Test
  void aDryRunReadsStdinAndSparesPrivateSourcesUnlessThereIsNoHome() throws IOException {
    String flows = guesses("192.168.7.7", 20) + "torn\n";
    assertThat(dryRun(flows, "--home", "203.0.113.0/24").out()).isEmpty();
    Run run = dryRun(flows, "--home", "none");
    assertThat(run.out()).contains("\"192.168.7.0/24\"").hasLineCount(1);
    assertThat(run.err()).contains("line 21 ");
  }

  @Test
  void aMistakeGetsOneLine() throws IOException {
    Run.repmesh("sense", "--format", "flows", log(), "--dry-run").failsWith(1, "there is no file");
    append(guesses("13.1.1.7", 1));
    Run.repmesh("sense", "--format", "eve", log(), "--dry-run")
        .failsWith(1, "is --format eve right");
    Run.repmesh("sense", "--format", "flows", log(), "--dry-run", "--home", "10.0.0.1/8")
        .failsWith(2, "host bits");
    URI api = MESH.cluster().members().getFirst().api();
    Run.repmesh(
            "sense",
            "--format",
            "flows",
            log(),
            "--follow",
            "--state",
            folder.resolve("state"),
            "--api",
            api,
            "--token",
            "wrong")
        .failsWith(1, "token");
  }

  @Test
  void theRecordsBehindAVerdictFromAPipeAreKept() throws IOException {
    Map<String, String> home = Map.of("STATE_DIRECTORY", folder.toString());
    Process sensor =
        Run.start(
            home,
            List.of(),
            "sense",
            "--format",
            "flows",
            "-",
            "--cluster",
            MESH.cluster().dir(),
            "--node",
            MESH.node(3).name());
    try (OutputStream stdin = sensor.getOutputStream()) {
      stdin.write(guesses("17.1.1.7", 20).getBytes(UTF_8));
    }
    Run.finish(sensor).succeeds();
    assertThat(Run.finish(Run.start(home, List.of(), "sources", "17.1.1.7")).succeeds().out())
        .contains("203.0.113.5");
  }

  private static Run dryRun(String input, String option, String value) throws IOException {
    Process sensor =
        Run.start(List.of(), "sense", "--format", "flows", "-", "--dry-run", option, value);
    try (OutputStream stdin = sensor.getOutputStream()) {
      stdin.write(input.getBytes(UTF_8));
    }
    return Run.finish(sensor).succeeds();
  }

  private Run sense(Api node) {
    return Run.finish(start(node, Stream.of()));
  }

  private Process follow(Api node, Object... options) {
    return start(node, Stream.concat(Stream.of("--follow"), Stream.of(options)));
  }

  private Process start(Api node, Stream<Object> options) {
    Stream<Object> usual =
        Stream.of(
            "sense",
            "--format",
            "flows",
            log(),
            "--state",
            folder.resolve("state"),
            "--cluster",
            MESH.cluster().dir(),
            "--node",
            node.name());
    sensors.add(Run.start(List.of(), Stream.concat(usual, options).toArray()));
    return sensors.getLast();
  }

  private static List<String> logged(Api node, String stem) {
    return Mesh.prefixes(entries(node, stem).toList());
  }

  private static Stream<JsonNode> entries(Api node, String stem) {
    return node.log(node.id(), false).stream()
        .filter(entry -> entry.path("prefix").asString().startsWith(stem));
  }

  /** Returns the scanner's prefix. */
  private String scan(int number) throws IOException {
    append(
        IntStream.range(0, 25)
            .mapToObj(port ->
                "%d,11.0.%d.7,203.0.113.5,%d,refused,1,44,0\n"
                    .formatted(System.currentTimeMillis(), number, port))
            .collect(Collectors.joining()));
    return "11.0.%d.0/24".formatted(number);
  }

  private static String guesses(String source, int count) {
    return "%d,%s,203.0.113.5,22,completed,14,1900,2400\n"
        .formatted(System.currentTimeMillis(), source)
        .repeat(count);
  }

  private Path log() {
    return folder.resolve("flows.csv");
  }

  private void append(String text) throws IOException {
    Files.writeString(log(), text, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
  }
}
