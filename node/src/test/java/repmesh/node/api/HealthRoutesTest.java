package repmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.status.Condition;
import repmesh.node.http.Limits;
import repmesh.node.http.Served;
import repmesh.node.http.Server;

final class HealthRoutesTest {
  @ParameterizedTest
  @CsvSource({
    "FRESH,   2000,  200, 200",
    "SYNCING, 2000,  200, 503",
    "STALE,   2000,  200, 503",
    "FRESH,   11000, 200, 503",
    "FRESH,   61000, 503, 503"
  })
  void aNodeIsAliveUntilItsCoreHangsAndReadyOnlyWhileFreshAndAnswering(
      Condition condition, long silenceMillis, int health, int readiness) throws IOException {
    var routes =
        new HealthRoutes(
                () -> condition,
                () -> silenceMillis,
                () -> false,
                () -> CompletableFuture.completedFuture(Optional.empty()))
            .routes();
    try (var served = new Served(new Server(Limits.DEFAULT), routes)) {
      assertThat(status(served, "/healthz")).isEqualTo(health);
      assertThat(status(served, "/readyz")).isEqualTo(readiness);
    }
  }

  private static int status(Served served, String path) throws IOException {
    return served.connect().send("GET " + path + " HTTP/1.1\r\n\r\n").reply().status();
  }
}
