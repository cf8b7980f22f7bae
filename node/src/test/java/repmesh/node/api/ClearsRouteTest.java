package repmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.node.http.Served.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class ClearsRouteTest {
  private static final List<String> FIRST = List.of("198.51.100.0/24");
  private static final List<String> SECOND = List.of("203.0.113.0/24");

  @Test
  void eachClearIsListedAfterAnyEarlierPositionAlsoByANodeThatWasDown(@TempDir Path folder)
      throws IOException {
    try (var mesh = new SmallMesh(folder, 7)) {
      mesh.startAll();
      CheckedClient client = mesh.client(6);
      mesh.say("attack", FIRST, 0, 1);
      await("a block", () -> !client.read("/v1/blocks").get("blocks").isEmpty());
      assertThat(listed(client, "")).isEmpty();

      String start = position(client);
      Instant before = Instant.parse(client.read("/v1/policy").get("mesh_time").asString());
      mesh.say("clear", FIRST, 0, 1, 2);
      await("the clear", () -> !position(client).equals(start));
      JsonNode row = client.read("/v1/clears?after=" + start).get("clears").get(0);
      assertThat(row.get("prefix").asString()).isEqualTo(FIRST.getFirst());
      assertThat(Instant.parse(row.get("time").asString()))
          .isBetween(before.minusSeconds(10), Instant.now().plusSeconds(10));
      assertThat(listed(client, "?since=" + Instant.now().plusSeconds(60))).isEmpty();

      String middle = position(client);
      mesh.stop(6);
      mesh.say("clear", SECOND, 0, 1, 2);
      mesh.say("attack", SmallMesh.prefixes(0, 5), 0, 1);
      mesh.start(6);
      mesh.awaitFresh(6);
      CheckedClient back = mesh.client(6);
      await("both", () -> listed(back, "?after=" + middle).size() == 2);
      await("nothing more", () -> listed(back, "?after=" + position(back)).isEmpty());
    }
  }

  private static String position(CheckedClient client) {
    return client.read("/v1/policy").get("clears_position").asString();
  }

  private static List<String> listed(CheckedClient client, String query) {
    return client.read("/v1/clears" + query).get("clears").findValuesAsString("prefix");
  }
}
