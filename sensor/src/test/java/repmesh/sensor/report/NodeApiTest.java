package repmesh.sensor.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import org.junit.jupiter.api.Test;

class NodeApiTest {
  @Test
  void anAnswerThatStopsAfterItsHeadersFailsAndItsConnectionIsClosed() throws Exception {
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var api =
          new NodeApi(
              URI.create("http://127.0.0.1:" + server.getLocalPort()),
              "token",
              NodeApi.plainHttp());
      var answer = api.sendAsync(api.request("/").timeout(Duration.ofSeconds(2)).build());
      server.setSoTimeout(30_000);
      try (Socket link = server.accept()) {
        link.setSoTimeout(30_000);
        link.getOutputStream()
            .write("HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n{".getBytes(UTF_8));
        assertThat(answer)
            .failsWithin(Duration.ofSeconds(30))
            .withThrowableOfType(ExecutionException.class);
        assertThat(link.getInputStream().readAllBytes()).asString(UTF_8).startsWith("GET /");
      }
    }
  }
}
