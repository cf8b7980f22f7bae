package repmesh.node.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.node.http.RawClient.TOKEN;
import static repmesh.node.http.RawClient.head;
import static repmesh.node.http.RawClient.post;
import static repmesh.node.http.Served.await;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a client that may not report can take from the node, and from its sensor. */
final class ReadTokenTest {
  private static final Limits LIMITS = new Limits(64, 4_096, 10_000, 40_000, 0, 3_600_000, 15, 15);
  private static final Answer OK = Answer.ok("text/plain", new byte[0]);

  /** More than the kernel buffers on loopback. */
  private static final int FLOOD_BYTES = 24 << 20;

  private final AtomicInteger waiting = new AtomicInteger();

  @ParameterizedTest
  @ValueSource(strings = {"GET /nothing", "POST /nothing", "POST /v1/verdicts"})
  void requestsBehindAnUnansweredGetAreLeftUnread(String request) throws IOException {
    String refused = asReader(request + " HTTP/1.1\r\n", "a: " + "b".repeat(7_000));
    try (Served served = serve()) {
      assertThat(bytesTaken(served.address(), asReader("GET /wait HTTP/1.1\r\n"), refused))
          .isLessThan(FLOOD_BYTES);
    }
  }

  @Test
  void refusedPostsQueueUpOnlyWithinTheBudget() throws IOException {
    String refused = head("POST", "/nothing", "a: " + "b".repeat(7_000));
    try (Served served = serve()) {
      assertThat(bytesTaken(served.address(), post("/wait", "a"), refused)).isLessThan(FLOOD_BYTES);
    }
  }

  @Test
  void aClientThatTakesNoneOfItsLastAnswerIsLeftUnread() throws IOException {
    try (Served served = serve()) {
      assertThat(bytesTaken(served.address(), "GET /large HTTP/1.1\r\n\r\n", "x".repeat(8_000)))
          .isLessThan(FLOOD_BYTES);
    }
  }

  @Test
  void aRequestHasAtMostAHundredHeaders() throws IOException {
    try (Served served = serve()) {
      RawClient client = served.connect();
      for (int i = 0; i < 3; i++) {
        String headers = "a:b\r\n".repeat(90).strip();
        assertThat(client.send(head("GET", "/nothing", headers)).reply().status()).isEqualTo(404);
      }
      // The head never ends, so nothing but the parser could count it.
      client.send("GET /healthz HTTP/1.1\r\n" + "a:b\r\n".repeat(200));
      assertThat(client.reply().status()).isEqualTo(400);
    }
  }

  @Test
  void readersWhoHoldAllTheirMemoryKeepNeitherVerdictsNorProbesFromAnAnswer() throws IOException {
    try (Served served = serve()) {
      for (int i = 0; i < 40; i++) {
        int before = waiting.get();
        RawClient reader = served.connect().send(asReader("GET /wait HTTP/1.1\r\n"));
        await("it waits or is refused", () -> waiting.get() > before || reader.hasInput());
        reader.close();
      }

      assertThat(served.connect().send(post("/v1/verdicts", "a")).reply().status()).isEqualTo(200);
      assertThat(served.connect().send("GET /healthz HTTP/1.1\r\n\r\n").reply().status())
          .isEqualTo(200);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void readersAndStrangersLeaveConnectionsForTheSensor(boolean showToken) throws IOException {
    try (Served served = serve()) {
      for (int i = 0; i < LIMITS.connections(); i++) {
        RawClient other = served.connect();
        if (showToken) {
          other.send(asReader("GET /nothing HTTP/1.1\r\n")).reply();
        }
      }

      assertThat(served.connect().send(post("/v1/verdicts", "a")).reply().status()).isEqualTo(200);
    }
  }

  private static String asReader(String line, String... headers) {
    String head = head("GET", "/", headers).replace(TOKEN, "read-token");
    return line + head.substring(head.indexOf('\n') + 1);
  }

  /** Sends {@code first} and then a flood, until the server has stopped taking it. */
  private static long bytesTaken(InetSocketAddress server, String first, String repeated)
      throws IOException {
    try (var socket = SocketChannel.open(server);
        var selector = Selector.open()) {
      socket.write(StandardCharsets.US_ASCII.encode(first));
      socket.configureBlocking(false).register(selector, SelectionKey.OP_WRITE);
      ByteBuffer bytes = StandardCharsets.US_ASCII.encode(repeated);
      long taken = 0;
      while (taken < FLOOD_BYTES && selector.select(_ -> {}, 1_000) > 0) {
        taken += socket.write(bytes.hasRemaining() ? bytes : bytes.rewind());
      }
      return taken;
    }
  }

  private Served serve() throws IOException {
    Route.Handler waits =
        _ -> {
          waiting.incrementAndGet();
          return new CompletableFuture<>();
        };
    return new Served(
        new Server(LIMITS),
        List.of(
            Route.get("/wait", waits),
            Route.post("/wait", waits),
            Route.post("/v1/verdicts", _ -> completedFuture(OK)),
            Route.open("/healthz", _ -> completedFuture(OK)),
            Route.open(
                "/large", _ -> completedFuture(Answer.ok("text/plain", new byte[16 << 20])))));
  }
}
