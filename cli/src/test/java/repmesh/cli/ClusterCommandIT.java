package repmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static repmesh.cli.Mesh.addresses;
import static repmesh.cli.Mesh.soonBlockedAt;
import static repmesh.cli.Run.repmesh;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.Cluster;
import repmesh.lab.cluster.Faults;
import repmesh.node.config.RosterFile;
import repmesh.node.crypto.Ed25519;
import repmesh.testing.Loopback;
import tools.jackson.databind.JsonNode;

/** The cluster command, on the smallest mesh there is. */
class ClusterCommandIT {
  private static final String LIGHT = "--jvm=" + Run.QUICK_START;

  @TempDir Path temp;

  @AfterEach
  void stopWhatAFailureLeft() {
    if (Files.exists(dir().resolve("cluster.json"))) {
      Cluster.open(dir()).down();
    }
  }

  @Test
  void aMeshOfThreeGoesUpTakesAGuestRestartsANodeAndGoesDown() throws IOException {
    Path sensors = temp.resolve("sensors.csv");
    Files.writeString(sensors, "sensor,site,role\n0,0,honest\n1,0,sybil\n2,1,smear\n3,1,honest\n");
    repmesh("cluster", "up", dir(), "--sensors", sensors, "--set", "threshold=0.25", LIGHT)
        .succeeds();
    Cluster cluster = Cluster.open(dir());
    assertThat(cluster.names()).containsExactly("sensor-0", "sensor-2", "sensor-3");
    assertThat(cluster.conditions(cluster.members())).containsOnly("fresh");
    Api first = cluster.api("sensor-0");
    assertThat(first.get("/v1/status").body().required("threshold").asDouble()).isEqualTo(0.25);
    first.attack(addresses(1, 5), 0.9);
    soonBlockedAt(cluster.apis(), addresses(1, 5));

    repmesh("cluster", "add", dir(), "--sponsor", "sensor-2").succeeds();
    assertThat(cluster.api("guest-0").blocks()).containsAll(addresses(1, 5));

    try (var faults = new Faults(cluster)) {
      long oldPid = cluster.member("sensor-3").pid();
      faults.wipe("sensor-3");
      assertThat(repmesh("cluster", "status", dir()).succeeds().out())
          .containsPattern("sensor-3 +site-1 +dead");
      repmesh("cluster", "start", dir(), "sensor-3").succeeds();
      assertThat(cluster.member("sensor-3").pid()).isNotEqualTo(oldPid);
      assertThat(cluster.api("sensor-3").probe()).isPresent();
      cluster.awaitFresh(List.of("sensor-3"));
      assertThat(cluster.api("sensor-3").blocks()).containsAll(addresses(1, 5));

      faults.pause(List.of("sensor-0"));
      repmesh("cluster", "down", dir()).succeeds();
      assertThat(cluster.conditions(cluster.members())).containsOnly("dead");
    }
  }

  @Test
  void aMeshThatGrowsKeepsItsBlocksAndNewSeatsCountFromTheirTime() {
    repmesh("cluster", "up", dir(), "--nodes", 3, LIGHT).succeeds();
    Cluster cluster = Cluster.open(dir());
    Api founder = cluster.api("sensor-0");
    founder.attack(addresses(1, 1), 0.9);

    repmesh("cluster", "grow", dir(), "--seats", 3).succeeds();
    soonBlockedAt(cluster.apis(), addresses(1, 1));
    cluster.api("sensor-4").attack(addresses(2, 1), 0.9);
    cluster.api("sensor-5").attack(addresses(2, 1), 0.9);
    soonBlockedAt(cluster.apis(), addresses(2, 1));
    assertThat(founder.prefix(addresses(2, 1).getFirst()).required("support").asDouble())
        .isCloseTo(0.3, within(1e-3));

    repmesh("cluster", "grow", dir(), "--seats", 1, "--counts-after", 3_600).succeeds();
    cluster.api("sensor-6").attack(addresses(3, 1), 1);
    JsonNode status = founder.get("/v1/status").body();
    assertThat(status.required("seats").asInt()).isEqualTo(6);
    assertThat(status.required("waiting_seats").asInt()).isOne();
    assertThat(founder.prefix(addresses(3, 1).getFirst()).required("support").asDouble()).isZero();

    Path next = temp.resolve("next.json");
    repmesh("roster", "fetch", next, "--cluster", dir()).succeeds();
    Roster roster = RosterFile.read(next).roster();
    for (int i = 1; i <= 7; i++) {
      var applicant =
          new Roster.Applicant(Ed25519.generate().key(), "absent-" + i, "far", "127.0.0.1:" + i);
      roster = roster.add(applicant, 1);
    }
    RosterFile.write(next, SignedRoster.unsigned(roster));
    publish(cluster, next).failsWith(1, "well past", "roster schedule");
    repmesh("roster", "schedule", next, "--site", "far", "--counts-after", 7_200).succeeds();
    assertThat(publish(cluster, next).succeeds().out())
        .contains("WARNING: A block will be out of reach", "of the 14 seats");
  }

  @Test
  void aPlannedMeshStartsHostByHostFromAMovedFolder() throws IOException {
    String first = Loopback.host(1);
    String second = Loopback.host(2);
    Path planned = temp.resolve("planned");
    repmesh("cluster", "plan", planned, "--nodes", 4, "--hosts", first + "," + second, LIGHT)
        .succeeds();
    Files.move(planned, dir());

    repmesh("cluster", "start", dir(), "--host", first).succeeds();
    repmesh("cluster", "wait", dir(), "--seconds", 0).failsWith(1, "did not become fresh");
    Path disk = temp.resolve("disk");
    repmesh("cluster", "start", dir(), "--host", second, "--data", disk).succeeds();
    repmesh("cluster", "wait", dir()).succeeds();

    Cluster cluster = Cluster.open(dir());
    cluster.api("sensor-0").attack(addresses(1, 1), 0.9);
    soonBlockedAt(cluster.apis(), addresses(1, 1));
    assertThat(cluster.member("sensor-3").data()).startsWith(disk).isNotEmptyDirectory();
  }

  @Test
  void aBadSettingIsNamedAndLeavesNothingBehind() {
    repmesh("cluster", "up", dir(), "--nodes", 3, "--set", "threshold=0.1")
        .failsWith(1, "threshold");
    repmesh("cluster", "up", dir(), "--nodes", 3, "--set", "colour=red").failsWith(1, "colour");
    assertThat(dir()).isEmptyDirectory();
    repmesh("cluster", "up", dir(), "--nodes", 2).failsWith(2, "at least 3");
    repmesh("cluster", "down", dir()).failsWith(1, "no cluster.json");
  }

  private Run publish(Cluster cluster, Path roster) {
    for (int key = 0; key < 2; key++) {
      repmesh("roster", "sign", roster, "--with", cluster.folder().enrolmentKey(key)).succeeds();
    }
    return repmesh("roster", "publish", roster, "--cluster", dir());
  }

  private Path dir() {
    return temp.resolve("mesh");
  }
}
