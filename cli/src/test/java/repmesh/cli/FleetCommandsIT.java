package repmesh.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.cli.Mesh.within;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import repmesh.lab.cluster.Layout;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The commands for a fleet's health, history and feeds, against three real nodes. */
class FleetCommandsIT {
  @RegisterExtension static final Mesh MESH = new Mesh(Layout.uneven(3, 3));

  @TempDir Path folder;

  @Test
  void aBlockIsTracedFromTheSiemToTheFlowsAfterItsLift() throws IOException {
    String prefix = "45.9.8.0/24";
    Path state = folder.resolve("state");
    Path proof = folder.resolve("proof.json");
    Path flows =
        Files.write(
            folder.resolve("flows.csv"),
            IntStream.range(0, 300)
                .mapToObj(port ->
                    "%d,45.9.8.7,203.0.113.9,%d,refused,1,60,0"
                        .formatted(System.currentTimeMillis(), port))
                .toList());
    String blockedAt;
    try (var siem = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      siem.setSoTimeout(240_000);
      Process feed =
          start("feed", "--states", "block", "--syslog", "tcp://127.0.0.1:" + siem.getLocalPort());
      Process sensor = start("sense", "--format", "flows", flows, "--follow", "--state", state);
      try (Socket link = siem.accept()) {
        link.setSoTimeout(240_000);
        var lines = new BufferedReader(new InputStreamReader(link.getInputStream(), UTF_8));
        assertThat(lines.readLine()).matches("<133>1 \\S+Z sensor-0 repmesh - reset - \\{.*}");
        JsonNode block = next(lines, prefix);
        assertThat(block.get("state").asString()).isEqualTo("block");
        assertThat(block.get("reason").asString()).startsWith("A quorum accused it");
        blockedAt = block.get("time").asString();

        within(Duration.ofMinutes(4))
            .until(() -> run("status", "--fleet").out().contains("1 alive, 2 none"));
        run("allow", "add", "45.9.8.64/26").succeeds();
        assertThat(next(lines, "45.9.8.64/26").get("allowed").asBoolean()).isTrue();
        run("report", prefix, "--stance", "clear", "--confidence", "1", "--node", "sensor-1")
            .succeeds();
        assertThat(next(lines, prefix).get("reason").asString()).startsWith("A quorum cleared it");
      } finally {
        feed.destroy();
        sensor.destroy();
        sensor.onExit().join();
      }
    }

    assertThat(run("why", "45.9.8.7", "--at", blockedAt, "--proof", proof).succeeds().out())
        .startsWith("It was blocked.")
        .contains("sensor-0");
    assertThat(
            Run.repmesh("verify", proof, "--roster", MESH.cluster().dir().resolve("roster.json"))
                .succeeds()
                .out())
        .contains("which is a quorum");
    assertThat(run("log", "--prefix", prefix, "--since", "1h").succeeds().out())
        .containsPattern("attack +scan +\\S+ +45.9.8.0/24 +20");
    assertThat(Run.repmesh("sources", "45.9.8.7", "--state", state).succeeds().out())
        .containsPattern("45.9.8.7 +203.0.113.9 +\\d+ +no_handshake");
  }

  @Test
  void aListIsDeniedAndKeptUpToDateAndEndsNoAllow() throws IOException {
    Path list = folder.resolve("drop.txt");
    run("policy", "allow", "46.1.1.0/24").succeeds();
    Files.writeString(
        list, "\uFEFF; DROP\r\n46.2.0.0/15 ; SBL1\r\n46.1.1.0/24 ; SBL2\r\n10.0.0.0/8\r\n");
    assertThat(run("policy", "import", list, "--list", "drop").succeeds().err())
        .contains("46.1.1.0/24 is left", "private");
    assertThat(entries())
        .containsExactly("allow 46.1.1.0/24", "deny 46.2.0.0/16", "deny 46.3.0.0/16");

    run(
            "policy",
            "allow",
            "46.2.0.0/16",
            "--with",
            MESH.cluster().dir().resolve("policy/on-call.key"))
        .succeeds();
    Files.writeString(list, "46.3.0.0/16\n46.4.0.1\n");
    run("policy", "import", list, "--list", "drop").succeeds();
    Files.writeString(list, "");
    run("policy", "import", list, "--list", "drop").failsWith(1, "names no network");
    assertThat(entries())
        .containsExactly(
            "allow 46.1.1.0/24", "allow 46.2.0.0/16", "deny 46.3.0.0/16", "deny 46.4.0.1/32");
  }

  private static Stream<String> entries() {
    return MESH.node(0)
        .get("/v1/policy")
        .body()
        .get("entries")
        .valueStream()
        .map(it -> it.get("kind").asString() + " " + it.get("prefix").asString());
  }

  private static JsonNode next(BufferedReader lines, String prefix) {
    String line = lines.lines().filter(it -> it.contains(prefix)).findFirst().orElseThrow();
    return JsonMapper.shared().readTree(line.substring(line.indexOf('{')));
  }

  private static Run run(Object... arguments) {
    return Run.finish(start(arguments));
  }

  private static Process start(Object... arguments) {
    return Run.start(
        List.of(),
        Stream.concat(Stream.of(arguments), Stream.of("--cluster", MESH.cluster().dir()))
            .toArray());
  }
}
