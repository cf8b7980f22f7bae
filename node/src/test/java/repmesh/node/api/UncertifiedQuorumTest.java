package repmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.node.http.Served.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Too few seats run for a certificate, and every answer says that a quorum awaits one. */
class UncertifiedQuorumTest {
  private static final String PREFIX = "203.0.113.0/24";
  private static final String VERDICT =
      "[{'prefix':'%s','stance':'attack','category':'scan','confidence':%s}]";

  @Test
  void itIsLocalWithItsReasonInListsEventsAndFeedsUntilItIsCertified(@TempDir Path folder)
      throws IOException {
    try (SmallMesh mesh = new SmallMesh(folder, 7)) {
      mesh.startAll();
      var client = mesh.client(0);
      try (var events = client.subscribe("/v1/events?states=block,local")) {
        client.post("/v1/verdicts", VERDICT.formatted(PREFIX, "0.95"));
        assertThat(events.next().toString()).contains("\"local\"").doesNotContain("certified");
        assertThat(client.read("/v1/blocks").get("blocks")).isEmpty();
        List.of(4, 5, 6).forEach(mesh::stop);

        mesh.client(1).post("/v1/verdicts", VERDICT.formatted(PREFIX, "0.7"));

        assertThat(events.next().toString()).contains("\"local\"", "\"certified\":false");
        await("its row", () -> !client.read("/v1/blocks").get("blocks").isEmpty());
        JsonNode lists = client.read("/v1/blocks?local=true");
        assertThat(lists.at("/blocks/0/prefix").asString()).isEqualTo(PREFIX);
        assertThat(lists.at("/blocks/0/certified").asBoolean(true)).isFalse();
        assertThat(lists.required("local")).isEmpty();
        JsonNode decision = client.read("/v1/prefixes/" + PREFIX);
        assertThat(decision.get("state").asString()).isEqualTo("local");
        assertThat(decision.required("certified").asBoolean()).isFalse();
        assertThat(client.read("/v1/reasons?prefixes=" + PREFIX).at("/reasons/0/reason").asString())
            .startsWith("A quorum accused it")
            .endsWith("awaits its certificate.");
        try (var again = client.subscribe("/v1/events?states=local", "Last-Event-ID: 0")) {
          assertThat(again.next().toString()).contains("\"certified\":false");
        }

        mesh.start(4);
        await(
            "a block", () -> client.read("/v1/blocks").at("/blocks/0/certified").asBoolean(false));
        assertThat(events.next().toString()).contains("\"block\"");
      }
    }
  }
}
