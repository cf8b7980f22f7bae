package repmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.node.http.Served.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Six nodes, of which two are a quorum, and four a wide majority. */
final class WhyItWaitsTest {
  private static final String LIFTED = "198.51.100.0/24";
  private static final String FOUND = "203.0.113.0/24";

  @Test
  void aLiftAndThenABlockSayWhatTheyWaitForAsNodesStop(@TempDir Path folder) throws IOException {
    try (SmallMesh mesh = new SmallMesh(folder, 6)) {
      mesh.startAll();
      mesh.say("attack", List.of(LIFTED), 0, 1);
      await("a block", () -> !mesh.client(0).read("/v1/blocks").get("blocks").isEmpty());
      mesh.say("attack", List.of(FOUND), 1);
      mesh.stop(4);
      mesh.stop(5);
      mesh.say("clear", List.of(LIFTED), 2, 3);
      await(
          "a waiting lift",
          () -> why(mesh, LIFTED).at("/waiting_lift/out_of_reach").asDouble(0) == 2 / 6.0);

      assertThat(why(mesh, LIFTED).get("summary").asString())
          .startsWith("Blocked: 2 reporters")
          .contains("the lift waits", "out of reach (33.3%)", "accusers (0.0%)", "clears of 37.7%");
      await(
          "its row to be marked",
          () -> mesh.client(0).read("/v1/blocks").at("/blocks/0/stale").asBoolean(false));
      assertThat(mesh.client(0).read("/v1/prefixes/" + LIFTED).get("stale").asBoolean()).isTrue();
      assertThat(why(mesh, LIFTED).get("stale").asBoolean()).isTrue();

      mesh.stop(2);
      mesh.stop(3);
      String verdict =
          "[{'prefix':'%s','stance':'attack','category':'scan','confidence':0.5}]".formatted(FOUND);
      assertThat(mesh.client(0).post("/v1/verdicts", verdict).status()).isEqualTo(503);
      JsonNode found = why(mesh, FOUND);

      assertThat(found.required("certified").asBoolean()).isFalse();
      assertThat(found.get("summary").asString()).contains("2 reporters", "awaits its certificate");
    }
  }

  private static JsonNode why(SmallMesh mesh, String prefix) {
    return mesh.client(0).read("/v1/why/" + prefix);
  }
}
