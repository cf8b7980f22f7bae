package repmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import repmesh.node.http.Served;

/** What a node's feeds and history say around pauses, cuts and restarts. */
final class AnswersAfterFaultsTest {
  private static final String OBJECTS = "/taxii2/mesh/collections/blocks/objects/";
  private static final String PREFIX = "45.1.2.0/24";

  @AutoClose private final SmallMesh mesh;

  AnswersAfterFaultsTest(@TempDir Path folder) throws IOException {
    mesh = new SmallMesh(folder, 3);
    mesh.startAll();
  }

  @Test
  void aStaleNodeMarksEachAnswerOrRefuses() {
    CheckedClient client = mesh.client(0);
    String event =
        "/v1/misp/%s.json"
            .formatted(client.read("/v1/misp/manifest.json").propertyNames().toArray());
    mesh.stop(1);
    mesh.stop(2);
    mesh.skip(40_000);
    Served.await(
        "it is stale", () -> client.read("/v1/status").get("state").asString().equals("stale"));

    assertThat(
            List.of(
                "/v1/reporters",
                "/v1/reasons?prefixes=" + PREFIX,
                "/v1/blocks",
                "/v1/blocks/newest"))
        .allMatch(path -> client.read(path).path("stale").asBoolean(false));
    assertThat(List.of(OBJECTS, event)).allMatch(path -> client.get(path).status() == 503);
  }

  @Test
  void theHistoryKnowsNothingOfAPauseThatBeganAsTheNodeTurnedFresh() throws IOException {
    mesh.stop(0);
    mesh.start(0);
    CheckedClient client = mesh.client(0);
    Served.await(
        "it is fresh", () -> client.read("/v1/status").get("state").asString().equals("fresh"));
    Instant paused = Instant.now().plusSeconds(20);
    mesh.skip(40_000);
    mesh.awaitFresh(0);

    assertThat(state("/v1/why/" + PREFIX + "?at=" + paused)).isEqualTo("unknown");
  }

  @Test
  void theHistoryBeginsWhenTheNodeTurnsFresh() throws IOException {
    mesh.stop(0);
    mesh.start(0);
    CheckedClient client = mesh.client(0);
    Served.await(
        "it is fresh", () -> client.read("/v1/status").get("state").asString().equals("fresh"));
    String now = client.read("/v1/status").get("mesh_time").asString();

    assertThat(state("/v1/why/" + PREFIX + "?at=" + now)).isEqualTo("none");
  }

  @Test
  void anIndicatorFromBeforeARestartIsRevoked() throws IOException {
    mesh.say("attack", List.of(PREFIX), 1);
    Served.await("an indicator", () -> mesh.client(0).read(OBJECTS).has("objects"));
    String id = mesh.client(0).read(OBJECTS).at("/objects/0/id").asString();
    mesh.say("clear", List.of(PREFIX), 1, 2);
    Served.await("the lift", () -> !state("/v1/prefixes/" + PREFIX).equals("block"));
    mesh.stop(0);
    mesh.start(0);
    mesh.awaitFresh(0);

    assertThat(mesh.client(0).read(OBJECTS).path("objects"))
        .anyMatch(it -> it.get("id").asString().equals(id) && it.get("revoked").asBoolean());
  }

  @Test
  void thePastOfAPrefixWithinADenyIsDenied() {
    mesh.client(0)
        .post("/v1/policy/changes", mesh.signedPolicy("deny", "45.1.0.0/16", "").format());
    String why = "/v1/why/" + PREFIX + "?exact=true";
    Served.await("the deny", () -> state(why).equals("denied"));

    assertThat(state(why + "&at=" + Instant.now().plusMillis(500))).isEqualTo("denied");
  }

  @Test
  void thePastOfAnAddressWithinAWatchOfAnyWidthIsWatched() {
    String verdict = "[{'prefix':'%s','stance':'attack','category':'scan','confidence':0.1}]";
    mesh.client(1).post("/v1/verdicts", verdict.formatted("45.9.3.7/32"));
    for (int seat = 0; seat < 3; seat++) {
      mesh.client(seat).post("/v1/verdicts", verdict.formatted("45.9.0.0/20"));
      mesh.client(seat).post("/v1/verdicts", verdict.formatted("2001:db8:0:1::/64"));
    }
    for (String why : List.of("/v1/why/45.9.3.7", "/v1/why/2001:db8:0:1::7")) {
      Served.await("the watch", () -> state(why).equals("watch"));
      assertThat(state(why + "?at=" + Instant.now().plusMillis(500))).isEqualTo("watch");
    }
  }

  private String state(String path) {
    return mesh.client(0).read(path).get("state").asString();
  }
}
