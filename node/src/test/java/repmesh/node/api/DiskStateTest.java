package repmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.node.http.Served.await;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What the API says of a node's disk, and of the copies of its log. */
final class DiskStateTest {
  @TempDir Path folder;

  @Test
  void aNodeSaysThatItIsNotRepairedUntilItIsAndThenWhenItsLogHasTooFewCopies() throws IOException {
    try (var mesh = new SmallMesh(folder, 3, 1)) {
      mesh.start(0);
      CheckedClient client = mesh.client(0);
      assertThat(client.read("/v1/status").get("warnings").toString()).contains("not repaired");
      assertThat(client.read("/v1/status").get("repaired").asBoolean()).isFalse();
      assertThat(client.get("/metrics").body()).contains("\nrepmesh_repaired 0.0");

      mesh.start(1);
      mesh.start(2);
      await("it is repaired", () -> client.read("/v1/status").get("repaired").asBoolean());
      assertThat(client.read("/v1/status").get("warnings").toString()).doesNotContain("repaired");
      assertThat(client.get("/metrics").body()).contains("\nrepmesh_repaired 1.0");

      mesh.say("attack", SmallMesh.prefixes(0, 1), 0);
      mesh.stop(2);
      await(
          "its log is short of copies",
          () -> client.read("/v1/status").get("short_of_copies").toString().contains(mesh.id(0)));
      JsonNode status = client.read("/v1/status");
      assertThat(status.get("warnings").toString()).contains("too few copies", "node-0");
      assertThat(client.get("/metrics").body())
          .containsPattern("\nrepmesh_logs_short_of_copies [1-9]");
    }
  }

  @Test
  void aFreshNodeIsNotReadyWhileItsDiskIsFull() throws IOException {
    try (var mesh = new SmallMesh(folder, 5)) {
      mesh.startAll();
      CheckedClient client = mesh.client(0);
      await("it is ready", () -> client.get("/readyz").status() == 200);

      mesh.setDiskFailure(0, "no space left in /secret");
      await("it is not ready", () -> client.get("/readyz").body().contains("data folder"));
      assertThat(client.get("/readyz").status()).isEqualTo(503);
      assertThat(client.get("/readyz").body()).doesNotContain("/secret");
      assertThat(client.get("/healthz").status()).isEqualTo(200);

      mesh.setDiskFailure(0, null);
      await("it is ready again", () -> client.get("/readyz").status() == 200);
    }
  }
}
