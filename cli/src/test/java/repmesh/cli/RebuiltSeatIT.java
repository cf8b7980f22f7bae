package repmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.cli.Mesh.soonAt;
import static repmesh.cli.Mesh.soonBlockedAt;
import static repmesh.cli.Run.inThisProcess;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.Layout;
import repmesh.lab.cluster.Member;
import repmesh.node.config.RosterFile;

/** Three of seven seats block at 30%. Then one of them is rebuilt, and the threshold is raised. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RebuiltSeatIT {
  @RegisterExtension static final Mesh MESH = new Mesh(Layout.uneven(7, 2));
  private static final String PREFIX = "198.51.100.0/24";
  private static final String AS_MADE = "30.0% support against a threshold of 21.0%";
  private static Instant blockedAt = Instant.EPOCH;

  @Test
  @Order(1)
  void aNewKeyWithOnlyItsOwnLastSealTakesVerdicts() throws IOException {
    MESH.nodes().subList(0, 3).forEach(node -> node.attack(List.of(PREFIX), 0.7));
    soonBlockedAt(MESH.nodes(), List.of(PREFIX));
    blockedAt = Instant.now();
    assertThat(atLast("why", PREFIX, "--at", blockedAt).succeeds().out()).contains(AS_MADE);

    Member rebuilt = MESH.cluster().rekey("sensor-0");
    MESH.faults().wipe(rebuilt.name());
    keepOnly(rebuilt.data().resolveSibling("last-seal"), rebuilt.id());
    publish("rotate", "--name", rebuilt.name(), "--key", rebuilt.id());
    MESH.restart(List.of(new Api(rebuilt)));

    assertThat(new Api(rebuilt).attack(List.of("192.0.2.0/24"), 0.1).firstSeq()).isEqualTo(1);
  }

  @Test
  @Order(2)
  void theFleetShowsWhoMustRestartForANewThreshold() {
    publish("set", "threshold=0.45");
    MESH.faults().kill(List.of("sensor-6"));
    MESH.restart(List.of(MESH.node(6)));

    soonAt(
        List.of(MESH.node(6)),
        _ -> {
          String fleet = atLast("status", "--fleet").succeeds().out();
          assertThat(fleet).containsPattern("need attention +6");
          assertThat(fleet.lines().filter(line -> line.contains("NOT READY"))).hasSize(6);
        });
  }

  @Test
  @Order(3)
  void theBlockIsStillStatedAndProvenAsItWasMade(@TempDir Path folder) {
    Path now = folder.resolve("now");
    Path then = folder.resolve("then");

    assertThat(atLast("why", PREFIX, "--proof", now).succeeds().out())
        .contains(AS_MADE, "7 seats of that time")
        .containsPattern("support now .*20.0% .* 45.0% blocks");
    assertThat(atLast("why", PREFIX, "--proof", then, "--at", blockedAt).succeeds().out())
        .contains(AS_MADE)
        .containsPattern("support then +30.0% .* 21.0% blocks");
    for (Path proof : List.of(now, then)) {
      inThisProcess("verify", proof, "--roster", roster()).failsWith(1, "give --former-roster");
      assertThat(
              inThisProcess("verify", proof, "--roster", roster(), "--former-roster")
                  .succeeds()
                  .out())
          .contains("30.0% of the 7 seats", "which is a quorum", "version 1");
    }
  }

  @Test
  @Order(4)
  void aBlockThatAnAllowCutsIsCountedInWordsThatFitStatus() {
    atLast("allow", "add", "198.51.100.7").succeeds();

    assertThat(atLast("status").succeeds().out()).contains("1 blocked,");
    assertThat(atLast("blocks").succeeds().out())
        .contains("8 blocks.", "`status` counts 1 blocked prefix.");
  }

  private static void keepOnly(Path folder, String name) throws IOException {
    try (Stream<Path> all = Files.walk(folder)) {
      for (Path path : all.sorted(Comparator.reverseOrder()).toList()) {
        if (!folder.resolve(name).startsWith(path)) {
          Files.delete(path);
        }
      }
    }
  }

  private static void publish(String change, String... arguments) {
    inThisProcess(
            Stream.concat(Stream.of("roster", change, roster()), Stream.of(arguments)).toArray())
        .succeeds();
    for (int signer = 0; signer < 2; signer++) {
      inThisProcess(
              "roster", "sign", roster(), "--with", MESH.cluster().folder().enrolmentKey(signer))
          .succeeds();
    }
    atLast("roster", "publish", roster()).succeeds();
    long version = RosterFile.read(roster()).roster().version();
    soonAt(
        MESH.nodes().subList(1, 7),
        node ->
            assertThat(node.get("/v1/status").body().required("roster_version").asLong())
                .isEqualTo(version));
  }

  private static Path roster() {
    return MESH.cluster().folder().roster();
  }

  private static Run atLast(Object... words) {
    Stream<Object> where = Stream.of("--cluster", MESH.cluster().dir(), "--node", "sensor-6");
    return inThisProcess(Stream.concat(Stream.of(words), where).toArray());
  }
}
