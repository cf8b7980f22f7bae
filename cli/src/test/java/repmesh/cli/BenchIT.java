package repmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.cli.Run.repmesh;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import repmesh.lab.cluster.Cluster;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** That the benchmark and replay work on real processes. Nothing here asserts a speed. */
class BenchIT {
  private static final String EVENTS = "at_ms,kind,prefix,category,confidence\n";

  @TempDir Path folder;

  @Test
  void aBenchmarkReportsEveryFigure() {
    JsonNode report =
        json(
            repmesh(
                "bench", "burst", "--nodes=3", "--warmup=5", "--seconds=8", "--console", "--json"));

    assertThat(report.path("timed_blocks").asLong()).isGreaterThanOrEqualTo(1_000);
    assertThat(report.at("/console/searches").asLong()).isPositive();
    assertThat(report.at("/console/refused").asLong()).isZero();
    assertThat(report.at("/time/typical/signed").isNumber()).isTrue();
    assertThat(report.at("/time/typical/voted/half").asDouble()).isPositive().isFinite();
    assertThat(report.at("/time/nodes/core_user/median").asDouble()).isPositive();
    // It is 0 where the temporary folder is in memory.
    assertThat(report.required("disk_write_mb_s").isNumber()).isTrue();
    for (String figure :
        List.of(
            "p50_ms",
            "p99_ms",
            "max_ms",
            "verdicts_per_s",
            "ack_p99_ms",
            "cores",
            "rss_mib",
            "mbit_in",
            "mbit_out",
            "segments_per_s",
            "entries_audited")) {
      assertThat(report.path(figure).asDouble()).as(figure).isPositive().isFinite();
    }
  }

  @Test
  void aReplayPlaysFaultsAndSybilsAndIgnoresWhatOthersPost() throws IOException {
    write(
        "sensors.csv",
        """
        sensor,site,role
        0,0,honest
        1,0,honest
        2,1,honest
        3,1,honest
        4,2,honest
        5,2,smearer
        6,2,sybil
        """);
    write(
        "truth.csv",
        """
        prefix,truth,from_ms,until_ms,tag
        198.51.100.0/24,attacker,0,9000,scan
        203.0.113.0/24,benign,0,9000,smear
        """);
    write("events/0.csv", EVENTS + "1000,attack,198.51.100.0/24,scan,0.9\n");
    write("events/1.csv", EVENTS + "1200,attack,198.51.100.0/24,scan,0.9\n");
    write("events/4.csv", EVENTS + "1300,attack,198.51.100.0/24,scan,0.9\n");
    write(
        "events/5.csv",
        EVENTS + "100,attack,203.0.113.0/24,spam,1\n100,attack,198.18.0.0/24,spam,1\n");
    write("events/6.csv", EVENTS + "100,attack,203.0.113.0/24,spam,1\n");
    write("faults.csv", "at_ms,action,targets,duration_ms\n500,wipe,4,1500\n");
    Path dir = folder.resolve("cluster");
    repmesh("cluster", "up", dir, "--sensors", folder.resolve("sensors.csv")).succeeds();
    try {
      for (String other : List.of("sensor-2", "sensor-3")) {
        Cluster.open(dir).api(other).attack(List.of("192.0.2.0/24"), 1);
      }
      // No block yet, but one with the trace's smear.
      Cluster.open(dir).api("sensor-2").attack(List.of("198.18.0.0/24"), 1);

      JsonNode report = json(repmesh("replay", folder, "--cluster", dir, "--json"));

      assertThat(report.at("/tags/scan/attackers_blocked").asLong()).isEqualTo(1);
      assertThat(report.at("/tags/smear/benign").asLong()).isEqualTo(1);
      assertThat(report.at("/tags/smear/benign_blocked").asLong()).isZero();
      assertThat(report.at("/after_outage/count").asLong()).isEqualTo(1);
      assertThat(report.path("posted_on_by_others").asLong()).isEqualTo(1);
      assertThat(report.path("broken_with_those").toString()).contains("198.18.0.0/24");
      assertThat(report.path("sybils_joined").asLong()).isEqualTo(1);
      assertThat(report.path("unacknowledged").asLong()).isZero();
    } finally {
      repmesh("cluster", "down", dir);
    }
  }

  @Test
  void aReplayThatHadToLeaveOutMostOfItsPrefixesDoesNotPass() throws IOException {
    List<String> shared = List.of("198.18.0.0/24", "198.18.1.0/24");
    write("sensors.csv", "sensor,site,role\n0,0,honest\n1,1,honest\n2,2,honest\n");
    write(
        "events/0.csv",
        EVENTS
            + "100,attack,198.18.0.0/24,scan,0.4\n"
            + "100,attack,198.18.1.0/24,scan,0.4\n"
            + "100,attack,198.18.2.0/24,scan,0.4\n");
    Path dir = folder.resolve("cluster");
    repmesh("cluster", "up", dir, "--sensors", folder.resolve("sensors.csv")).succeeds();
    try {
      // No block yet, but one with the trace's verdict.
      Cluster.open(dir).api("sensor-1").attack(shared, 0.4);

      Run run = repmesh("replay", folder, "--cluster", dir, "--json");

      assertThat(run.status()).as("%s", run).isEqualTo(1);
      JsonNode report = JsonMapper.shared().readTree(run.out().lines().toList().getLast());
      assertThat(report.required("posted_on_by_others").asLong()).isEqualTo(2);
      assertThat(report.required("false_blocks").asLong()).isZero();
      assertThat(report.required("broken").valueStream().map(JsonNode::asString))
          .singleElement()
          .asString()
          .contains("most of the trace's prefixes");
    } finally {
      repmesh("cluster", "down", dir);
    }
  }

  @Test
  void aBadOptionOrTraceIsNamed() {
    repmesh("bench", "steady", "--nodes=2").failsWith(2, "--nodes");
    repmesh("replay", folder, "--cluster", folder).failsWith(1, "sensors.csv");
  }

  private void write(String name, String text) throws IOException {
    Files.createDirectories(folder.resolve("events"));
    Files.writeString(folder.resolve(name), text);
  }

  private static JsonNode json(Run run) {
    return JsonMapper.shared().readTree(run.succeeds().out().lines().toList().getLast());
  }
}
