package repmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static repmesh.node.api.Prometheus.SHIPPED;
import static repmesh.node.api.Prometheus.promtool;
import static repmesh.node.http.Served.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What we ship for Prometheus and Grafana, against a mesh of four with a fifth seat dead. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
final class MonitoringTest {
  private static final int RUNNING = 4;
  private static final int BLOCKS = 600;
  private static final Pattern METRIC = Pattern.compile("\\b(repmesh|process)_\\w+");

  @AutoClose private SmallMesh mesh;

  @BeforeAll
  void start(@TempDir Path folder) throws IOException {
    mesh = new SmallMesh(folder, RUNNING, 1, SmallMesh.bouncers());
    mesh.startAll();
    mesh.client(0).post("/v1/sensors", "{'name':'eve','records':1}");
    mesh.say("attack", SmallMesh.prefixes(0, BLOCKS), 0, 1);
    await(
        "the survey shows the blocks and the seats",
        () -> {
          JsonNode survey = mesh.client(0).read("/v1/mesh");
          return survey.get("blocks").asInt() == BLOCKS && survey.get("heard").asInt() == RUNNING;
        });
  }

  @Test
  void theMetricsPassPromtool() throws IOException {
    promtool(mesh.client(0).get("/metrics").body(), "check", "metrics");
  }

  @Test
  void theMetricsTellOfTheDeadSeatAndShowCountersThatHaveNotCounted() {
    assertThat(mesh.client(0).get("/metrics").body().lines())
        .contains(
            "repmesh_seats 5.0",
            "repmesh_seats_heard 4.0",
            "repmesh_heard_credibility 0.8",
            "repmesh_site_heard_ratio{site=\"site-4\"} 0.0",
            "repmesh_blocks_begun_total 600.0",
            "repmesh_forgeries_total 0.0")
        .anyMatch(line -> line.matches("repmesh_freshness_changes_total \\d*[13579]\\.0"));
  }

  /** A counter that the code has dropped would stay at 0, and its alert would never fire. */
  @Test
  void everyCounterThatIsShownAsZeroIsOneThatTheCodeCounts() throws IOException {
    var code = new StringBuilder();
    for (String module : List.of("../core/src/main/java", "src/main/java")) {
      try (Stream<Path> files = Files.walk(Path.of(module))) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          code.append(Files.readString(file));
        }
      }
    }
    Pattern counter = Pattern.compile("(?m)^repmesh_(\\w+)_total 0.0$");
    assertThat(counter.matcher(mesh.client(0).get("/metrics").body()).results())
        .map(found -> found.group(1))
        .isNotEmpty()
        .allMatch(name -> Pattern.compile('"' + name + "(_total)?\"").matcher(code).find());
  }

  @Test
  void everyAlertHasATestAndPassesIt() throws IOException {
    Path tests = SHIPPED.resolve("alerts.test.yml");
    Pattern alert = Pattern.compile("- alert: (\\w+)");
    assertThat(Files.readString(tests))
        .contains(
            alert
                .matcher(Files.readString(SHIPPED.resolve("alerts.yml")))
                .results()
                .map(found -> "- alertname: " + found.group(1) + "\n")
                .toList());
    promtool("", "test", "rules", tests.toString());
  }

  @Test
  void aRealPrometheusHasDataForEveryPanelAndEveryAlert(@TempDir Path folder) throws IOException {
    List<String> panels =
        JsonMapper.shared().readTree(SHIPPED.resolve("dashboard.json")).findValuesAsString("expr");
    assertThat(panels).hasSizeGreaterThan(20);
    try (var prometheus =
        new Prometheus(folder, IntStream.range(0, RUNNING).mapToObj(mesh::address).toList())) {
      Awaitility.await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptionsInstanceOf(IOException.class)
          .untilAsserted(() -> {
            for (String panel : panels) {
              String query = panel.replace("$node", ".*").replace("$__rate_interval", "1m");
              assertThat(prometheus.query(query)).as(query).isNotEmpty();
            }
          });
      List<String> alerts = prometheus.alerts();
      for (String alert : alerts) {
        for (String name : METRIC.matcher(alert).results().map(MatchResult::group).toList()) {
          assertThat(prometheus.query(name)).as("%s in %s", name, alert).isNotEmpty();
        }
      }
      String silentSite =
          alerts.stream().filter(text -> text.contains("site_heard")).findAny().orElseThrow();
      assertThat(prometheus.query(silentSite).findValuesAsString("site")).containsExactly("site-4");
    }
  }

  @Test
  void theHistoryEndsWithTheSurvey() {
    CheckedClient client = mesh.client(0);
    assertThat(client.read("/v1/mesh").get("heard_credibility").asDouble())
        .isCloseTo(0.8, within(1e-9));
    for (String span : List.of("minutes", "hour", "day")) {
      await(
          "the blocks are in the " + span,
          () -> {
            JsonNode blocks = client.read("/v1/mesh/history?span=" + span).get("blocks");
            return blocks.path(blocks.size() - 1).asInt(0) == BLOCKS;
          });
    }
    assertThat(client.get("/v1/mesh/history?span=year").status()).isEqualTo(400);
  }

  @Test
  void theNewestBlocksAreTheTopOfTheWholeList() {
    CheckedClient client = mesh.client(0);
    JsonNode all = client.read("/v1/blocks/newest?limit=1000").get("blocks");
    assertThat(all).containsExactlyInAnyOrderElementsOf(client.read("/v1/blocks").get("blocks"));

    JsonNode few = client.read("/v1/blocks/newest?limit=7");
    assertThat(few.get("total").asInt()).isEqualTo(BLOCKS);
    assertThat(few.get("blocks")).containsExactlyElementsOf(all.valueStream().limit(7).toList());
    assertThat(List.of("10.1.0.0/16", "10.1.2.3/32", "0.0.0.0/0", "::/0"))
        .map(within -> client.read("/v1/blocks/newest?within=" + within).get("total").asInt())
        .containsExactly(256, 1, BLOCKS, 0);
  }
}
