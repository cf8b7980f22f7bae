package repmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import repmesh.core.decision.state.State;
import repmesh.node.config.Enforcing;
import repmesh.node.http.RawClient;
import repmesh.node.http.RawClient.Reply;
import repmesh.node.http.Served;
import tools.jackson.databind.JsonNode;

/** A node that reaches no peer, with bouncers and a list that cannot be written. */
final class EnforcingApiTest {
  private static final String KEY = "the-key-of-a-bouncer";
  private static final String VERDICT =
      "[{\"prefix\":\"192.0.2.0/24\",\"stance\":\"attack\",\"category\":\"scan\",\"confidence\":1}]";

  @TempDir Path folder;
  private SmallMesh mesh;
  private CheckedClient client;

  @BeforeEach
  void start() throws IOException {
    var list = new Enforcing.ToList(folder.resolve("missing/list"), "{}", List.of());
    var plans =
        List.of(
            plan("crowdsec", new Enforcing.ToBouncers(List.of(KEY), List.of(), List.of())),
            plan("list", list));
    mesh = new SmallMesh(folder, 6, new Enforcing(3_600_000, plans));
    mesh.start(0);
    client = mesh.client(0);
  }

  @AfterEach
  void stop() {
    mesh.close();
  }

  @Test
  void aBouncerHearsOfALocalDecisionLessTheAllowlist() throws IOException {
    try (RawClient sensor = client.connect()) {
      sensor.send(RawClient.post("/v1/verdicts", VERDICT));
      Served.await("it is banned", () -> !bounce("/v1/decisions?ip=192.0.2.7").isNull());
    }
    client.post("/v1/allowlist", "{'prefix':'192.0.2.0/25'}");
    Served.await("it is lifted", () -> bounce("/v1/decisions?ip=192.0.2.7").isNull());

    JsonNode poll = bounce("/v1/decisions/stream?startup=true&scopes=ip,range");
    assertThat(poll.get("new").findValuesAsString("value")).containsExactly("192.0.2.128/25");
    assertThat(poll.get("deleted").findValuesAsString("value")).containsExactly("192.0.2.0/24");
    assertThat(client.get("/v1/enforcers/crowdsec").body()).isEqualTo("192.0.2.128/25\n");
  }

  @Test
  void aQuorumOfClearsTakesALocalDecisionFromBouncersListsAndStreams() throws IOException {
    for (int seat = 1; seat < 6; seat++) {
      mesh.start(seat);
    }
    IntStream.range(0, 6).forEach(mesh::awaitFresh);
    try (var events = client.subscribe("/v1/events?states=local")) {
      client.post("/v1/verdicts", VERDICT);
      assertThat(events.next().summary()).isEqualTo("192.0.2.0/24 local");
      Served.await("it is banned", () -> !bounce("/v1/decisions?ip=192.0.2.7").isNull());
      Served.await("it is listed", () -> !client.get("/v1/enforcers/list").body().isEmpty());
      assertThat(client.read("/v1/blocks").has("local")).isFalse();
      JsonNode both = client.read("/v1/blocks?local=true");
      assertThat(both.get("blocks")).isEmpty();
      assertThat(both.get("local").findValuesAsString("prefix")).containsExactly("192.0.2.0/24");

      mesh.say("clear", List.of("192.0.2.0/24"), 2, 3);
      assertThat(events.next().summary()).isEqualTo("192.0.2.0/24 none");
    }
    Served.await("it is lifted", () -> bounce("/v1/decisions?ip=192.0.2.7").isNull());
    Served.await("it is off the list", () -> client.get("/v1/enforcers/list").body().isEmpty());
    assertThat(client.read("/v1/blocks/newest?local=true").get("local_total").asInt()).isZero();
  }

  @Test
  void aNodeWithNoLedgerHandsOutNoListBeforeItHasCaughtUp() {
    assertThat(client.get("/v1/enforcers/list").status()).isEqualTo(503);
  }

  @Test
  void aBouncerMayTryItsKeyAndReportItsCounts() {
    for (String route : List.of("/v1/decisions", "/v1/decisions/stream")) {
      assertThat(client.send(asBouncer("HEAD", route, "")).status()).isEqualTo(200);
    }
    assertThat(client.send(asBouncer("POST", "/v1/usage-metrics", "{}")).status()).isEqualTo(201);
    assertThat(client.send(asBouncer("POST", "/v1/verdicts", "[]")).status()).isEqualTo(401);
  }

  @Test
  void butNotWithoutAKey() {
    for (String request :
        List.of(
            asBouncer("HEAD", "/v1/decisions?ip=192.0.2.7", ""),
            asBouncer("HEAD", "/v1/decisions/stream", ""),
            asBouncer("POST", "/v1/usage-metrics", "{}"))) {
      assertThat(client.send(request.replace(KEY, "wrong")).status()).as(request).isEqualTo(403);
      assertThat(client.send(request.replace("X-Api-Key", "X-Other")).status())
          .as(request)
          .isEqualTo(403);
    }
  }

  @Test
  void aBouncersKeyOpensNothingElseAndNothingElseOpensItsRoutes() {
    for (String route : List.of("/v1/decisions/stream", "/v1/decisions?ip=192.0.2.7")) {
      assertThat(client.get(route).status()).as(route).isEqualTo(403);
      String wrong = RawClient.head("GET", route, "X-Api-Key: " + RawClient.TOKEN);
      assertThat(client.send(wrong).status()).as(route).isEqualTo(403);
    }
    String status = RawClient.head("GET", "/v1/status", "X-Api-Key: " + KEY);
    assertThat(client.send(status.replace(RawClient.TOKEN, KEY)).status()).isEqualTo(401);
  }

  @Test
  void aBrokenEnforcerShowsInTheStatusAndTheMetrics() {
    Served.await(
        "the list has failed",
        () -> client.get("/metrics").body().contains("repmesh_enforcer_up{enforcer=\"list\"} 0"));
    assertThat(client.get("/metrics").body())
        .contains("repmesh_enforcer_up{enforcer=\"crowdsec\"} 1");
    JsonNode status = client.read("/v1/status");
    assertThat(status.at("/enforcers/1/problem").asString()).endsWith("no such file or folder");
    assertThat(status.get("warnings").toString()).contains("The list enforcer is broken");
  }

  @Test
  void aNoteCannotSmuggleALineIntoTheAllowlist() {
    assertThat(client.post("/v1/allowlist", "{'prefix':'::1','note':'x\\n0.0.0.0/0'}").status())
        .isEqualTo(400);
    assertThat(client.read("/v1/allowlist").get("allowlist")).isEmpty();
  }

  private JsonNode bounce(String target) {
    String request = RawClient.head("GET", target, "X-Api-Key: " + KEY);
    Reply reply = client.send(request.replace(RawClient.TOKEN, "none"));
    client.description().check("GET", target, "", reply);
    assertThat(reply.status()).isEqualTo(200);
    return reply.json();
  }

  private static Enforcing.Plan plan(String name, Enforcing.Target target) {
    return new Enforcing.Plan(name, false, Set.of(State.LOCAL), Enforcing.NO_CAP, target);
  }

  private static String asBouncer(String method, String route, String body) {
    return "%s %s HTTP/1.1\r\nX-Api-Key: %s\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(method, route, KEY, body.length(), body);
  }
}
