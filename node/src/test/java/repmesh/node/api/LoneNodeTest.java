package repmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import repmesh.node.http.RawClient;
import repmesh.node.http.RawClient.Reply;
import tools.jackson.databind.JsonNode;

/** The API of a node that reaches none of its peers. */
final class LoneNodeTest {
  private static final String VERDICT =
      "{\"prefix\":\"192.0.2.0/24\",\"stance\":\"attack\",\"category\":\"scan\",\"confidence\":1}";
  private static final String CONFIRMATIONS = "[{'prefix':'192.0.2.0/24','outcome':'attack'}]";

  @TempDir Path folder;

  @Test
  void whileSyncingItShowsItsStatusButNoDecision() throws IOException {
    try (var mesh = new SmallMesh(folder, 4)) {
      mesh.start(0);
      CheckedClient client = mesh.client(0);
      JsonNode status = client.read("/v1/status");
      assertThat(status.get("state").asString()).isEqualTo("syncing");
      assertThat(status.get("threshold").asDouble()).isEqualTo(0.21);
      assertThat(status.get("warnings").toString()).contains("one node alone is a quorum");
      assertThat(List.of("/v1/blocks", "/v1/events", "/v1/prefixes/192.0.2.0/24"))
          .allMatch(target -> client.get(target).status() == 503);
      assertThat(client.post("/v1/confirmations", CONFIRMATIONS).body()).contains("not fresh");
      assertThat(client.get("/v1/blocks/newest").status()).isEqualTo(503);
      assertThat(client.get("/readyz").body()).contains("The node is syncing");
      assertThat(client.read("/v1/mesh").get("news_age_ms").isNull()).isTrue();
    }
  }

  @Test
  void pastItsAllowanceItSaysWhenToRetry() throws IOException {
    String full = RawClient.post("/v1/verdicts", Collections.nCopies(5_000, VERDICT).toString());
    try (var mesh = new SmallMesh(folder, 6)) {
      mesh.start(0);
      CheckedClient client = mesh.client(0);
      try (RawClient sensor = client.connect()) {
        sensor.send(full.repeat(40));
        var replies = new ArrayList<Reply>();
        while (replies.size() < 40) {
          replies.add(sensor.reply());
          client.description().check("POST", "/v1/verdicts", "", replies.getLast());
        }
        assertThat(replies).map(Reply::status).containsOnly(503, 429);
      }
    }
  }

  @Test
  void onceStaleItMarksEveryDecisionAndAcknowledgesNothing() throws IOException {
    try (var mesh = new SmallMesh(folder, 6)) {
      mesh.start(0);
      mesh.skipToNextTurn(0, 31_000);
      CheckedClient client = mesh.client(0);
      assertThat(client.read("/v1/blocks").toString()).isEqualTo("{\"stale\":true,\"blocks\":[]}");
      assertThat(client.read("/v1/blocks/newest").get("stale").asBoolean()).isTrue();
      assertThat(client.get("/readyz").body()).contains("The node is stale");
      assertThat(client.post("/v1/confirmations", CONFIRMATIONS).body()).contains("not fresh");

      try (var events = client.subscribe("/v1/events?states=local");
          RawClient sensor = client.connect()) {
        sensor.send(RawClient.post("/v1/verdicts", "[" + VERDICT + "]"));
        assertThat(events.next().data().get("stale").asBoolean()).isTrue();
        mesh.skip(6_000);
        JsonNode decision = client.read("/v1/prefixes/192.0.2.0/24");
        assertThat(decision.get("state").asString()).isEqualTo("local");
        assertThat(decision.get("stale").asBoolean()).isTrue();
        assertThat(decision.get("partial").asBoolean()).isTrue();
        assertThat(client.read("/v1/status").get("partial").asBoolean()).isTrue();
        assertThat(client.read("/v1/status").get("lag_ms").asLong()).isBetween(37_000L, 600_000L);
        Reply refusal = sensor.reply();
        assertThat(refusal.body()).contains("Not durable");
        client.description().check("POST", "/v1/verdicts", "", refusal);
      }
    }
  }
}
