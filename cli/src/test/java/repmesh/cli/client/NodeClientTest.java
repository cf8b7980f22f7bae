package repmesh.cli.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class NodeClientTest {
  @ParameterizedTest
  @ValueSource(ints = {200, 503})
  @Timeout(30)
  void anAnswerThatStopsPartWayIsGivenUp(int status) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(status, 100);
          exchange.getResponseBody().write('{');
          exchange.getResponseBody().flush();
        });
    server.start();
    URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    try (var client =
        new NodeClient(new RunningNode.Endpoint(url, "token", null), Duration.ofMillis(200))) {
      assertThatThrownBy(status == 200 ? () -> client.get("/") : () -> client.follow("/", "0"))
          .hasMessageContaining("is the node paused");
    } finally {
      server.stop(0);
    }
  }
}
