package repmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.node.http.Served.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The routes that answer without the core's thread. */
final class HungCoreTest {
  @TempDir Path folder;

  @Test
  void aNodeWhoseCoreHangsStopsSayingFresh() throws IOException {
    try (var mesh = new SmallMesh(folder, 3)) {
      mesh.startAll();
      CheckedClient client = mesh.client(0);
      await("it is ready", () -> client.get("/readyz").status() == 200);
      var release = new CompletableFuture<Boolean>();
      mesh.hangCore(0, release);
      try {
        await("10 s are over", () -> client.read("/v1/mesh").get("core_wait_ms").asLong() > 10_000);
        assertThat(client.read("/healthz").get("state").asString()).isEqualTo("stale");
        assertThat(client.read("/v1/mesh").get("state").asString()).isEqualTo("stale");
      } finally {
        release.complete(true);
      }
      await("it is ready again", () -> client.get("/readyz").status() == 200);
    }
  }
}
