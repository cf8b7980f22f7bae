package repmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import repmesh.core.roster.Roster;
import repmesh.node.config.RosterFile;
import repmesh.node.crypto.Ed25519;
import repmesh.node.http.Served;

class RestartOfAllTest {
  @TempDir Path folder;

  @Test
  void aCertifiedBlockOutlivesARestartOfAllAndARosterSaysThatItWaits() throws IOException {
    try (var mesh = new SmallMesh(folder, 3)) {
      mesh.startAll();
      mesh.say("attack", List.of("198.51.100.0/24"), 0, 1);
      Served.await(
          "the block is certified",
          () ->
              mesh.client(2)
                  .read("/v1/prefixes/198.51.100.0/24")
                  .path("certified")
                  .asBoolean(false));
      IntStream.range(0, 3).forEach(mesh::stop);
      mesh.startAll();
      CheckedClient client = mesh.client(2);
      assertThat(client.read("/v1/blocks").at("/blocks/0/certified").asBoolean()).isTrue();
      assertThat(client.get("/v1/why/198.51.100.0/24").status()).isEqualTo(200);
      Served.await("the node is ready", () -> client.get("/readyz").status() == 200);
      assertThat(client.read("/v1/status").has("roster_waits")).isFalse();

      Roster grown = mesh.roster();
      String nobody = grown.rows().getFirst().address().replaceAll(":.*", ":1");
      for (int i = 0; i < 4; i++) {
        grown =
            grown.add(
                new Roster.Applicant(Ed25519.generate().key(), "late-" + i, "site", nobody),
                System.currentTimeMillis() - 5_000);
      }
      assertThat(client.post("/v1/roster", RosterFile.format(mesh.sign(grown))).status())
          .isEqualTo(200);
      assertThat(client.read("/v1/status").get("roster_waits").asString())
          .contains("5 of its 7 seats");
      assertThat(client.read("/v1/status").get("seats").asInt()).isEqualTo(3);
    }
  }
}
