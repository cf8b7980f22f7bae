package repmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static repmesh.node.http.Served.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import repmesh.core.roster.Key;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;
import repmesh.node.config.InvitationFile;
import repmesh.node.config.RosterFile;
import repmesh.node.crypto.Ed25519;
import repmesh.node.http.RawClient;
import repmesh.node.http.RawClient.Reply;
import tools.jackson.databind.JsonNode;

/** One mesh of six, in which two nodes are a quorum. Each test has prefixes of its own. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
final class ApiTest {
  private static final int SEATS = 6;

  private SmallMesh mesh;

  @BeforeAll
  void startMesh(@TempDir Path folder) throws IOException {
    mesh = new SmallMesh(folder, SEATS);
    mesh.startAll();
  }

  @AfterAll
  void stopMesh() {
    mesh.close();
  }

  @Test
  void entriesAreReadBackAsPostedFromAnyNodeAndFromThreeDisks() {
    CheckedClient client = mesh.client(0);
    String verdict =
        "'prefix':'2001:db8:1::/48','stance':'clear','category':'spam','confidence':0.13";
    String confirmation = "'prefix':'192.0.2.1/32','outcome':'benign'";
    JsonNode receipt = client.post("/v1/verdicts", "[{" + verdict + "}]").json();
    long seq = receipt.get("first_seq").asLong();
    assertThat(receipt.get("reporter").asString()).isEqualTo(mesh.id(0));
    assertThat(lastSeq(client.post("/v1/confirmations", "[{" + confirmation + "}]")))
        .isEqualTo(seq + 1);

    String log = "/v1/logs/" + mesh.id(0) + "?from=" + seq;
    String expected =
        "{'entries':[{'seq':%d,'kind':'verdict',%s},{'seq':%d,'kind':'confirmation',%s}]}"
            .formatted(seq, verdict, seq + 1, confirmation)
            .replace('\'', '"');
    assertThat(bodiesEverywhere(log + "&local=true"))
        .filteredOn(expected::equals)
        .hasSizeGreaterThanOrEqualTo(3);
    await("all can read it", () -> bodiesEverywhere(log).stream().allMatch(expected::equals));
    assertThat(client.read(log + "&limit=1").get("entries").size()).isEqualTo(1);
    assertThat(client.read("/v1/logs/" + mesh.id(0) + "?from=999999").get("entries")).isEmpty();
  }

  @Test
  void aBadRequestLeavesNoTraceInLogOrDecisions() {
    CheckedClient client = mesh.client(1);
    long before = lastSeq(attack(1, "192.0.2.2/32", 0.1));
    String good = verdict("198.18.0.0/24", 1);
    for (String bad :
        List.of("{", "] x", verdict("198.18.0.1/24", 1), verdict("198.18.0.0/24", 1.5), "{}")) {
      Reply reply = client.post("/v1/verdicts", "[" + good + "," + bad + "]");
      assertThat(reply.status()).isEqualTo(400);
      assertThat(reply.json().get("entry").asInt()).isEqualTo(1);
    }
    assertThat(client.post("/v1/confirmations", "[" + good + "]").status()).isEqualTo(400);
    assertThat(client.post("/v1/verdicts", "[" + good + "]", "Idempotency-Key:").status())
        .isEqualTo(400);
    assertThat(client.post("/v1/verdicts", Collections.nCopies(5_001, good).toString()).status())
        .isEqualTo(413);
    assertThat(client.post("/v1/verdicts", "[" + good + " ".repeat(3 << 20) + "]").status())
        .isEqualTo(413);
    String request = RawClient.post("/v1/verdicts", "[" + good.replace('\'', '"') + "]");
    assertThat(client.send(request.replace(RawClient.TOKEN, "wrong")).status()).isEqualTo(401);

    assertThat(lastSeq(attack(1, "192.0.2.2/32", 0.1))).isEqualTo(before + 1);
    assertThat(state(1, "198.18.0.0/24")).isEqualTo("none");
  }

  @Test
  void aBadQueryNamesItsParameter() {
    CheckedClient client = mesh.client(0);
    String log = "/v1/logs/" + mesh.id(0);
    assertThat(
            List.of(
                log + "?from=0",
                log + "?limit=many",
                log + "?local=yes",
                "/v1/logs/nobody",
                "/v1/prefixes/10.0.0.0/8",
                "/v1/events?states=block,banned"))
        .map(target -> client.get(target).json().get("field").asString())
        .containsExactly("from", "limit", "local", "id", "prefix", "states");
    assertThat(client.get("/v1/logs/" + "0".repeat(64)).status()).isEqualTo(404);
  }

  @Test
  void aRetryIsLoggedOnceAndItsKeyCannotBeUsedForOtherEntries() {
    CheckedClient client = mesh.client(2);
    String body = "[" + verdict("192.0.2.3/32", 0.1) + "]";
    long first = lastSeq(client.post("/v1/verdicts", body, "Idempotency-Key: k"));
    assertThat(lastSeq(client.post("/v1/verdicts", body, "Idempotency-Key: k"))).isEqualTo(first);
    assertThat(
            client.post("/v1/verdicts", body.replace("0.1", "0.2"), "Idempotency-Key: k").status())
        .isEqualTo(422);
    assertThat(lastSeq(client.post("/v1/verdicts", body))).isEqualTo(first + 1);
  }

  @Test
  void aFullRequestAndPipelinedOnesAreNumberedInTheOrderSent() throws IOException {
    String one = verdict("192.0.2.4/32", 0.1).replace('\'', '"');
    try (RawClient client = mesh.client(3).connect()) {
      client.send(RawClient.post("/v1/verdicts", Collections.nCopies(5_000, one).toString()));
      client.send(RawClient.post("/v1/verdicts", "[" + one + "]").repeat(200));
      long last = lastSeq(client.reply());
      for (int i = 1; i <= 200; i++) {
        assertThat(lastSeq(client.reply())).isEqualTo(last + i);
      }
      String log = "/v1/logs/%s?from=%d&limit=6000".formatted(mesh.id(3), last - 4_999);
      assertThat(mesh.client(3).read(log).get("entries").size()).isEqualTo(5_200);
    }
  }

  @Test
  void aQuorumShowsAsAnEventADecisionAndABlock() throws IOException {
    String prefix = "2001:db8:2::/48";
    CheckedClient client = mesh.client(5);
    try (var events = client.subscribe("/v1/events?states=block")) {
      block(prefix);
      awaitEvent(events, prefix + " block");
    }
    JsonNode decision = client.read("/v1/prefixes/2001:DB8:2:0::%2F48");
    assertThat(decision.get("prefix").asString()).isEqualTo(prefix);
    assertThat(decision.get("support").asDouble()).isCloseTo(2 * 0.9 / SEATS, within(0.03));
    assertThat(decision.get("sites").asInt()).isEqualTo(2);
    assertThat(decision.get("stale").asBoolean()).isFalse();

    JsonNode block = find(client.read("/v1/blocks").get("blocks"), "prefix", prefix);
    Instant since = Instant.parse(block.get("since").asString());
    assertThat(Duration.between(since, Instant.parse(block.get("until").asString())))
        .isBetween(Duration.ofMinutes(59), Duration.ofMinutes(72));
    assertThat(client.get("/metrics").body())
        .containsPattern("\nrepmesh_blocks [1-9]")
        .contains("repmesh_state{state=\"fresh\"} 1.0", "repmesh_http_responses_total");
    assertThat(mesh.client(0).get("/metrics").body())
        .containsPattern("\nrepmesh_ack_seconds_count [1-9]");
  }

  @Test
  void aClientMissesNoBlockWhileItIsAwayOrTheNodeRestarts() throws IOException {
    String lastId;
    block("198.19.1.0/24");
    await("the first block", () -> state(4, "198.19.1.0/24").equals("block"));
    try (var events = mesh.client(4).subscribe("/v1/events?states=block")) {
      lastId = events.startId();
    }
    block("198.19.2.0/24");
    await("the second block", () -> state(4, "198.19.2.0/24").equals("block"));
    try (var events = mesh.client(4).subscribe("/v1/events", "Last-Event-ID: " + lastId)) {
      assertThat(events.startId()).isEqualTo(lastId);
      lastId = awaitEvent(events, "198.19.2.0/24 block");
    }

    mesh.stop(4);
    block("198.19.3.0/24");
    mesh.start(4);
    mesh.awaitFresh(4);
    for (String prefix : List.of("198.19.1.0/24", "198.19.3.0/24")) {
      try (var events = mesh.client(4).subscribe("/v1/events", "Last-Event-ID: " + lastId)) {
        assertThat(events.startId()).isEqualTo("0");
        awaitEvent(events, prefix + " block");
      }
    }
  }

  @Test
  void aSeatSponsorsEightGuestsWhoWeighNothing() {
    CheckedClient client = mesh.client(2);
    List<Key> guests = IntStream.range(0, 9).mapToObj(_ -> Ed25519.generate().key()).toList();
    List<Reply> replies =
        guests.stream()
            .map(key -> client.post("/v1/guests", "{'key':'%s','name':'guest'}".formatted(key)))
            .toList();
    assertThat(InvitationFile.parse(replies.get(7).body()).key()).isEqualTo(guests.get(7));
    assertThat(replies.get(8).status()).isEqualTo(409);
    assertThat(client.post("/v1/guests", "{'key':'00','name':'guest'}").status()).isEqualTo(400);
    String signsNothing = "{'key':'01%s','name':'guest'}".formatted("0".repeat(62));
    assertThat(client.post("/v1/guests", signsNothing).status()).isEqualTo(400);

    JsonNode reporters = client.read("/v1/reporters").get("reporters");
    JsonNode guest = find(reporters, "id", guests.getFirst().toString());
    assertThat(guest.get("guest").asBoolean()).isTrue();
    assertThat(guest.get("share").asDouble()).isZero();
    assertThat(reporters.valueStream().mapToDouble(one -> one.get("share").asDouble()).sum())
        .isCloseTo(1, within(1e-6));
  }

  @Test
  void onlyANewerSignedRosterIsTakenAndItSpreads() {
    CheckedClient client = mesh.client(3);
    var next = new Roster(mesh.roster().charter(), 2, mesh.roster().rows());
    assertThat(client.post("/v1/roster", "{}").status()).isEqualTo(400);
    Reply unsigned = client.post("/v1/roster", RosterFile.format(SignedRoster.unsigned(next)));
    assertThat(unsigned.status()).isEqualTo(409);
    assertThat(unsigned.body()).contains("short of signatures");

    String signed = RosterFile.format(mesh.sign(next));
    assertThat(client.post("/v1/roster", signed).body()).isEqualTo(signed);
    await("it spreads", () -> bodiesEverywhere("/v1/roster").stream().allMatch(signed::equals));
    assertThat(client.read("/v1/status").get("roster_version").asInt()).isEqualTo(2);
    assertThat(client.post("/v1/roster", RosterFile.format(mesh.sign(mesh.roster()))).status())
        .isEqualTo(409);
  }

  @Test
  void archivingTakesAnAbsoluteFolderAndMovesNothingYoung(@TempDir Path folder) {
    CheckedClient client = mesh.client(0);
    String body = "{'folder':'%s','older_than_seconds':%d}";
    assertThat(client.post("/v1/archive", body.formatted("here", 1)).status()).isEqualTo(400);
    assertThat(client.post("/v1/archive", body.formatted("/\\ud800", 1)).status()).isEqualTo(400);
    assertThat(client.post("/v1/archive", body.formatted(folder, -1)).status()).isEqualTo(400);
    assertThat(client.post("/v1/archive", body.formatted("/dev/null/x", 86_400)).status())
        .isEqualTo(409);
    assertThat(client.post("/v1/archive", body.formatted(folder, 86_400)).body())
        .isEqualTo("{\"pages\":0,\"bytes\":0}");
  }

  @Test
  void everyRouteIsDocumentedAndEveryDocumentedOperationIsARoute() {
    assertThat(mesh.client(0).description().operations())
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(mesh.operations(0));
  }

  @Test
  void everyOperationAnswersAsDocumentedAndNeedsTheTokenUnlessItSaysNot() throws IOException {
    CheckedClient client = mesh.client(0);
    await("it can write", () -> client.get("/readyz").status() == 200);
    Description description = client.description();
    var open = new TreeSet<String>();
    var unusual = new TreeMap<String, Integer>();
    for (String operation : description.operations()) {
      String[] parts = operation.replaceAll("\\{.*}", "x").split(" ", 2);
      String request = RawClient.head(parts[0], parts[1]);
      if (operation.equals("GET /v1/events")) {
        client.subscribe(parts[1]).close();
      } else {
        Reply reply = client.send(request);
        description.check(parts[0], parts[1], "", reply);
        if (reply.status() != 200 && reply.status() != 400) {
          unusual.put(operation, reply.status());
        }
      }
      Reply stranger = client.send(request.replace(RawClient.TOKEN, "wrong"));
      assertThat(stranger.status() == 401)
          .as(operation)
          .isEqualTo(description.needsToken(parts[0], parts[1]));
      description.check(parts[0], parts[1], "", stranger);
      if (stranger.status() != 401) {
        open.add(operation);
      }
    }

    assertThat(open)
        .containsExactlyInAnyOrder(
            "GET /",
            "GET /console/{file}",
            "GET /healthz",
            "GET /readyz",
            "GET /openapi.json",
            "HEAD /v1/decisions",
            "HEAD /v1/decisions/stream",
            "POST /v1/usage-metrics",
            "GET /v1/decisions",
            "GET /v1/decisions/stream");
    assertThat(unusual)
        .as("nothing is named x, and no bouncer has a key")
        .isEqualTo(
            Map.of(
                "GET /console/{file}",
                404,
                "GET /v1/enforcers/{name}",
                404,
                "GET /v1/misp/{file}",
                404,
                "GET /taxii2/{resource}",
                404,
                "HEAD /v1/decisions",
                403,
                "HEAD /v1/decisions/stream",
                403,
                "POST /v1/usage-metrics",
                403,
                "GET /v1/decisions",
                403,
                "GET /v1/decisions/stream",
                403));
  }

  @Test
  void aReadTokenOnlyReadsAndASensorsTokenAlsoReports() throws IOException {
    CheckedClient client = mesh.client(0);
    var reports =
        List.of(
            "POST /v1/verdicts",
            "POST /v1/confirmations",
            "POST /v1/sensors",
            "POST /v1/suspicions");
    for (String operation : client.description().operations()) {
      String[] parts = operation.replaceAll("\\{.*}", "x").split(" ", 2);
      if (parts[1].startsWith("/v1/decisions") || parts[1].equals("/v1/usage-metrics")) {
        // They take a bouncer's key, and no token.
        continue;
      }
      for (String token : List.of("read-token", "sensor-token")) {
        boolean allowed =
            parts[0].equals("GET") || (token.equals("sensor-token") && reports.contains(operation));
        try (RawClient raw = client.connect()) {
          raw.send(RawClient.head(parts[0], parts[1]).replace(RawClient.TOKEN, token));
          int status = raw.replyHead().status();
          assertThat(status).as("%s with %s", operation, token).isNotEqualTo(401);
          assertThat(status != 403).as("%s with %s", operation, token).isEqualTo(allowed);
        }
      }
    }
  }

  @Test
  void aReadIsRefusedRatherThanCutAtTheMostThatAnAnswerHolds(@TempDir Path folder)
      throws IOException {
    try (var own = new SmallMesh(folder, 3)) {
      own.startAll();
      CheckedClient client = own.client(0);
      String body = Collections.nCopies(5_000, verdict("192.0.2.9/32", 0.1)).toString();
      for (int request = 0; request < 21; request++) {
        var _ = lastSeq(client.post("/v1/verdicts", body));
      }

      assertThat(client.get("/v1/logs/0?limit=200000").status()).isEqualTo(400);
      assertThat(client.read("/v1/logs/0?limit=200000&from=104991").get("entries")).hasSize(10);
    }
  }

  @Test
  void onlyAFreshNodeSaysThatALogDoesNotExist(@TempDir Path folder) throws IOException {
    try (var own = new SmallMesh(folder, 3)) {
      own.start(0);

      assertThat(own.client(0).get("/v1/logs/" + "0".repeat(64)).status()).isEqualTo(503);
    }
  }

  private void block(String prefix) {
    assertThat(attack(0, prefix, 0.9).status()).isEqualTo(200);
    assertThat(attack(1, prefix, 0.9).status()).isEqualTo(200);
  }

  private Reply attack(int seat, String prefix, double confidence) {
    return mesh.client(seat).post("/v1/verdicts", "[" + verdict(prefix, confidence) + "]");
  }

  private String state(int seat, String prefix) {
    return mesh.client(seat).read("/v1/prefixes/" + prefix).get("state").asString();
  }

  private List<String> bodiesEverywhere(String target) {
    return IntStream.range(0, SEATS)
        .mapToObj(i -> mesh.client(i).get(target).body())
        .map(body -> body.replaceAll("\"time\":\"[^\"]+Z\",", ""))
        .toList();
  }

  /** Skips the events of other tests' prefixes, and returns the id. */
  private static String awaitEvent(CheckedClient.Subscription events, String summary)
      throws IOException {
    RawClient.Event event = events.next();
    while (!event.summary().equals(summary)) {
      event = events.next();
    }
    return event.id();
  }

  private static JsonNode find(JsonNode list, String field, String value) {
    return list.valueStream()
        .filter(item -> item.get(field).asString().equals(value))
        .findFirst()
        .orElseThrow();
  }

  private static long lastSeq(Reply reply) {
    assertThat(reply.status()).as(reply.body()).isEqualTo(200);
    return reply.json().get("last_seq").asLong();
  }

  private static String verdict(String prefix, double confidence) {
    return "{'prefix':'%s','stance':'attack','category':'scan','confidence':%s}"
        .formatted(prefix, confidence);
  }
}
