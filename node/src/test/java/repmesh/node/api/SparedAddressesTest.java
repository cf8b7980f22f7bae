package repmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.node.http.Served.await;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Roster;
import repmesh.node.config.Enforcing;
import repmesh.node.config.RosterFile;
import repmesh.node.crypto.Ed25519;
import repmesh.testing.Loopback;

/** Six nodes, and a seventh seat that never runs. No allowlist names any of them. */
final class SparedAddressesTest {
  private static final String DEAD_SEAT = "127.9.0.7";
  private static final String NETWORK = "127.9.0.0/24";
  private static final String ROUTER = "127.9.0.1";

  private SmallMesh mesh;
  private CheckedClient client;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    var bird = new Enforcing.ToBird(new InetSocketAddress(ROUTER, 1), 64_666);
    var states = Set.of(State.BLOCK, State.LOCAL);
    var plans =
        List.of(
            SmallMesh.bouncers().plans().getFirst(),
            new Enforcing.Plan("bird", true, states, Enforcing.NO_CAP, bird));
    mesh = new SmallMesh(folder, 6, 1, new Enforcing(3_600_000, plans));
    mesh.startAll();
    client = mesh.client(0);
  }

  @AfterEach
  void stop() {
    mesh.close();
  }

  @Test
  void theSeatsAndTheRouterAreAllowedAndCutOutOfEveryListOfBlocks() {
    mesh.say("attack", List.of(NETWORK, DEAD_SEAT + "/32"), 1, 2, 3);
    await("it is enforced", () -> holds(enforced("crowdsec"), "127.9.0.6"));

    assertThat(List.of(DEAD_SEAT, ROUTER, Loopback.host(1), Loopback.host(6)))
        .allMatch(address -> stateOf(address).equals("allowed"));
    String event = client.read("/v1/misp/manifest.json").propertyNames().iterator().next();
    for (List<String> list :
        List.of(
            enforced("crowdsec"),
            enforced("bird"),
            client.read("/v1/blocks").findValuesAsString("prefix"),
            client.read("/v1/misp/" + event + ".json").findValuesAsString("value"))) {
      assertThat(Stream.of(ROUTER, "127.9.0.6", DEAD_SEAT, "127.9.0.200"))
          .as("%s", list)
          .map(address -> holds(list, address))
          .containsExactly(false, true, false, true);
    }
    assertThat(client.read("/v1/why/" + DEAD_SEAT).get("summary").asString())
        .contains("127.9.0.7/32 is spared as the address of the seat node-6.");
    assertThat(client.read("/v1/allowlist").get("spared").findValuesAsString("reason"))
        .contains(
            "127.9.0.1/32 is spared as the address of this node's router (enforce.bird.address).");
  }

  @Test
  void norDoesTheNodesOwnSensorBlockThem() {
    client.post(
        "/v1/verdicts",
        "[{'prefix':'%s','stance':'attack','category':'scan','confidence':1}]".formatted(NETWORK));
    await("it is enforced", () -> holds(enforced("bird"), "127.9.0.6"));

    assertThat(List.of(DEAD_SEAT, ROUTER)).noneMatch(address -> holds(enforced("bird"), address));
  }

  @Test
  void itFollowsTheRoster() {
    mesh.say("attack", List.of(NETWORK), 1, 2, 3);
    await("it is enforced", () -> holds(enforced("crowdsec"), "127.9.0.99"));

    Roster moved = publish(mesh.roster().move("node-6", "127.9.0.99:1"));
    await("the new address is free", () -> !holds(enforced("crowdsec"), "127.9.0.99"));
    assertThat(stateOf("127.9.0.99")).isEqualTo("allowed");
    await("the old one is not", () -> holds(enforced("crowdsec"), DEAD_SEAT));

    Roster retired = publish(moved.retire("node-6"));
    await("nor a retired seat's", () -> holds(enforced("crowdsec"), "127.9.0.99"));

    var waiting = new Roster.Applicant(Ed25519.generate().key(), "new", "site-0", "127.9.0.50:1");
    publish(retired.add(waiting, System.currentTimeMillis() + 3_600_000));
    await("one that counts only later is", () -> !holds(enforced("crowdsec"), "127.9.0.50"));
  }

  @Test
  void whatASeatsHostNameResolvesToIsNotSpared() {
    var before = client.read("/v1/allowlist").get("spared").findValuesAsString("reason");
    assertThat(before).anyMatch(reason -> reason.contains("node-6"));

    publish(mesh.roster().move("node-6", "localhost:1"));
    await(
        "no address is that seat's", () -> !client.get("/v1/allowlist").body().contains("node-6"));
  }

  @Test
  void soNoBlockIsAddedUntilTheRosterHasItsAddress() {
    Roster named = publish(mesh.roster().move("node-6", "localhost:1"));
    await(
        "no address is that seat's", () -> !client.get("/v1/allowlist").body().contains("node-6"));
    mesh.say("attack", List.of(NETWORK), 1, 2, 3);
    await("it says why", () -> client.get("/v1/status").body().contains("repmesh roster resolve"));
    assertThat(enforced("crowdsec")).isEmpty();

    publish(named.move("node-6", "127.9.0.99:1"));
    await("it is enforced", () -> holds(enforced("crowdsec"), "127.9.0.6"));
    assertThat(holds(enforced("crowdsec"), "127.9.0.99")).isFalse();
  }

  private Roster publish(Roster next) {
    assertThat(client.post("/v1/roster", RosterFile.format(mesh.sign(next))).status())
        .isEqualTo(200);
    return next;
  }

  private String stateOf(String address) {
    return client.read("/v1/prefixes/" + address + "/32").get("state").asString();
  }

  private List<String> enforced(String enforcer) {
    return client.get("/v1/enforcers/" + enforcer).body().lines().toList();
  }

  private static boolean holds(List<String> networks, String address) {
    Prefix inner = Prefix.parseOrAddress(address);
    return networks.stream().map(Prefix::parseOrAddress).anyMatch(it -> it.contains(inner));
  }
}
