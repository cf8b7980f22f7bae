package repmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.node.http.Served.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import repmesh.core.decision.state.State;
import repmesh.core.policy.PolicyChange;
import repmesh.node.config.Enforcing;
import repmesh.node.config.RosterFile;
import repmesh.node.http.RawClient;

/** What a node counts and enforces just after it has started. */
final class AfterAStartTest {
  private static final String PARTNER = "198.51.100.0/24";
  private static final String ATTACKER = "203.0.113.0/24";

  private final Path folder;
  private final SmallMesh mesh;

  AfterAStartTest(@TempDir Path folder) throws IOException {
    this.folder = folder;
    var target = SmallMesh.bouncers().plans().getFirst().target();
    var states = Set.of(State.BLOCK, State.LOCAL);
    var plan = new Enforcing.Plan("crowdsec", false, states, Enforcing.NO_CAP, target);
    mesh = new SmallMesh(folder, 6, new Enforcing(3_600_000, List.of(plan)));
  }

  @AfterEach
  void stop() {
    mesh.close();
  }

  @Test
  void blocksThatARestartOrTheEndOfAnAllowTakesUpAgainHaveNotBegun() throws IOException {
    mesh.startAll();
    mesh.say("attack", SmallMesh.prefixes(0, 5), 1, 2, 3);
    awaitMetric("blocks_begun_total 5.0");

    mesh.stop(0);
    mesh.start(0);
    mesh.awaitFresh(0);
    mesh.client(0).post("/v1/allowlist", "{'prefix':'10.0.0.0/16'}");
    mesh.client(0).send(RawClient.head("DELETE", "/v1/allowlist/10.0.0.0/16"));
    mesh.say("attack", List.of(ATTACKER), 1, 2, 3);
    await(
        "all six are certified",
        () ->
            mesh.client(0).read("/v1/blocks").findValuesAsString("certified").stream()
                    .filter("true"::equals)
                    .count()
                == 6);

    assertThat(mesh.client(0).get("/metrics").body()).contains("blocks_begun_total 1.0");
  }

  @Test
  void aNodeThatHasNeverHadThePolicyDecidesButEnforcesNothingAndOneThatHasGoesOn()
      throws IOException {
    for (int seat = 1; seat < 6; seat++) {
      mesh.start(seat);
    }
    IntStream.range(1, 6).forEach(mesh::awaitFresh);
    String allow = mesh.signedPolicy(1, PolicyChange.ALLOW, PARTNER, "").format();
    await(
        "the allow is durable",
        () -> mesh.client(1).post("/v1/policy/changes", allow).status() == 200);
    var withKeys = RosterFile.parse(mesh.client(1).get("/v1/roster").body());
    RosterFile.write(folder.resolve("roster"), withKeys);
    IntStream.range(1, 6).forEach(mesh::stop);

    mesh.start(0);
    sense(PARTNER, ATTACKER);
    await("it says why", () -> mesh.client(0).get("/v1/status").body().contains("adds no block"));
    assertThat(enforced()).isEmpty();

    for (int seat = 1; seat < 6; seat++) {
      mesh.start(seat);
    }
    await("it enforces", () -> !enforced().isEmpty());
    assertThat(enforced()).containsExactly(ATTACKER);

    IntStream.range(0, 6).forEach(mesh::stop);
    mesh.start(0);
    sense("192.0.2.0/24");
    await("it enforces alone", () -> enforced().contains("192.0.2.0/24"));
  }

  @Test
  void readyzFailsAsSoonAsTheNodeCannotWrite() throws IOException {
    mesh.startAll();
    CheckedClient client = mesh.client(0);
    for (int round = 0; round < 3; round++) {
      await("it is ready", () -> client.get("/readyz").status() == 200);
      mesh.setDiskFailure(0, "no space left");
      assertThat(client.read("/v1/status").get("writable").asBoolean()).isFalse();
      assertThat(client.get("/readyz").status()).isEqualTo(503);
      mesh.setDiskFailure(0, null);
    }
  }

  /** A node that is alone acknowledges nothing, and decides all the same. */
  private void sense(String... prefixes) {
    for (String prefix : prefixes) {
      String verdict =
          "[{\"prefix\":\"%s\",\"stance\":\"attack\",\"category\":\"scan\",\"confidence\":1}]"
              .formatted(prefix);
      mesh.client(0).send(RawClient.post("/v1/verdicts", verdict));
    }
  }

  private List<String> enforced() {
    return mesh.client(0).get("/v1/enforcers/crowdsec").body().lines().toList();
  }

  private void awaitMetric(String line) {
    await(line, () -> mesh.client(0).get("/metrics").body().contains(line));
  }
}
