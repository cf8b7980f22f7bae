package repmesh.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.node.http.RawClient.head;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import repmesh.node.net.BareTlsClient;

/** The server here never times a client out, so only its limits on TLS can close a connection. */
final class HostileTlsClientTest {
  private static final int WHOLE = 1_000;

  private final Server server =
      new Server(new Limits(64, 8, 10_000, 20_000, 0, 3_600_000, 15, 1_800));
  private final BareTlsClient client;

  HostileTlsClientTest() throws Exception {
    Answer answer = Answer.ok("text/plain", "hello".getBytes(UTF_8));
    var router = new Router(Served.TOKENS, List.of(Route.get("/", _ -> completedFuture(answer))));
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    var https = new Https(BareTlsClient.serverIdentity());
    client = new BareTlsClient(server.listen(address, https, router, _ -> {}));
  }

  @AfterEach
  void stop() throws IOException {
    client.close();
    server.close();
  }

  @Test
  void aClientMaySplitItsHelloUpdateItsKeysAndTypeItsRequests() throws Exception {
    client.shakeHands(8).updateKeys(1).updateKeys(1);
    for (int request = 0; request < 10; request++) {
      for (char letter : head("GET", "/").toCharArray()) {
        client.send(String.valueOf(letter));
      }
      assertThat(client.receive()).startsWith("HTTP/1.1 200");
    }
  }

  @Test
  void oneRecordFullOfKeyUpdatesIsNotWorkedThrough() throws Exception {
    served().updateKeys(3_000).awaitClose();
  }

  @Test
  void dataBetweenKeyUpdatesDoesNotPayForThem() throws Exception {
    served();
    try {
      for (int i = 0; i < 200; i++) {
        client.updateKeys(1).send("G");
      }
    } catch (IOException _) {
      // It has been closed already.
    }
    client.awaitClose();
  }

  private BareTlsClient served() throws Exception {
    assertThat(client.shakeHands(WHOLE).send(head("GET", "/")).receive())
        .startsWith("HTTP/1.1 200");
    return client;
  }
}
