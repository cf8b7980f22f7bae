package repmesh.cli.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpContext;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.BufferedReader;
import java.io.Flushable;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.JsonNodeFactory;

/** The feed, against a stand-in for a node that allows one network and decides nothing. */
final class FeedCommandTest {
  private static final String PARTNER = "198.51.100.64/26";
  private static final int PATIENCE_MILLIS = 30_000;

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final HttpServer node;
  private Flushable sync = () -> {};

  FeedCommandTest() throws IOException {
    byte[] answer =
        "{'name':'a','state':'fresh','reasons':[{'state':'none'}],'mesh_time':'2027-01-01T00:00:00Z','allowlist':[{'prefix':'%s'}]}"
            .formatted(PARTNER)
            .replace('\'', '"')
            .getBytes(UTF_8);
    node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, answer.length);
          exchange.getResponseBody().write(answer);
          exchange.close();
        });
    node.createContext(
        "/v1/events",
        exchange -> {
          exchange.getResponseHeaders().add("Last-Event-ID", "0");
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().flush();
        });
    node.start();
  }

  @AfterEach
  void stop() {
    threads.shutdownNow();
    threads.close();
    node.stop(0);
  }

  @Test
  void noPlaceIsSavedPastALineThatWasNotFlushed(@TempDir Path folder) {
    Path place = folder.resolve("place");
    var full =
        new StringWriter() {
          @Override
          public void flush() {
            if (toString().contains(PARTNER)) {
              throw new IllegalStateException("stopped");
            }
          }
        };

    assertThat(feed(full, "--state", place.toString())).isNotZero();

    assertThat(full.toString()).contains(PARTNER);
    assertThat(place).content().doesNotContain(PARTNER);
  }

  @Test
  @Timeout(30)
  void norPastOneThatWasNotSynced(@TempDir Path folder) {
    Path place = folder.resolve("place");
    var out = new StringWriter();
    sync =
        () -> {
          if (out.toString().contains(PARTNER)) {
            throw new IllegalStateException("no power");
          }
        };

    assertThat(feed(out, "--state", place.toString())).isNotZero();

    assertThat(place).content().doesNotContain(PARTNER);
  }

  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aPipeIsRefusedAsAPlace(@TempDir Path folder) throws IOException, InterruptedException {
    String pipe = folder.resolve("pipe").toString();
    assertThat(new ProcessBuilder("mkfifo", pipe).start().waitFor()).isZero();
    assertThat(feed(new StringWriter(), "--state", pipe)).isNotZero();
  }

  @Test
  void aLineIsStaleIfItsFiguresCameFromANodeThatHadTurnedStale() throws IOException {
    node.removeContext("/v1/events");
    serve(
        "/v1/events",
        "id: a-1\ndata: {'prefix':'45.0.0.0/24','state':'block','stale':false,'time':'-'}\n\n");
    serve("/v1/reasons", "{'stale':true,'reasons':[{'state':'block','support':0}]}");
    try (var collector = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      collector.setSoTimeout(PATIENCE_MILLIS);
      threads.execute(() ->
          feed(new StringWriter(), "--syslog", "tcp://127.0.0.1:" + collector.getLocalPort()));
      try (Socket link = collector.accept()) {
        assertThat(lines(link).filter(line -> line.contains("support")).findFirst().orElseThrow())
            .contains("\"stale\":true");
      }
    }
  }

  @Test
  void anAllowThatAStaleNodeLacksEndsOnlyWithThatMark(@TempDir Path folder) throws IOException {
    Path place = Files.writeString(folder.resolve("place"), "a-1\n192.0.2.0/24\n");
    node.removeContext("/v1/events");
    serve("/v1/events", "");
    serve("/v1/policy", "{'stale':true,'tag':'0','entries':[]}");
    var out = new StringWriter();
    threads.execute(() -> feed(out, "--state", place.toString()));
    Awaitility.await()
        .atMost(PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
        .until(() -> out.toString().contains("192.0.2.0/24"));
    assertThat(out.toString().lines().filter(line -> line.contains("192.0.2.0/24")))
        .allMatch(line -> line.contains("\"stale\":true"));
  }

  @Test
  void aCollectorThatCrashedGetsTheLastLinesAgainAndThenAReset() throws IOException {
    try (var collector = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      collector.setSoTimeout(PATIENCE_MILLIS);
      threads.execute(() ->
          feed(new StringWriter(), "--syslog", "tcp://127.0.0.1:" + collector.getLocalPort()));
      try (Socket first = collector.accept()) {
        assertThat(events(first, 2)).containsExactly("reset", "allow");
        first.setSoLinger(true, 0);
      }

      try (Socket second = collector.accept()) {
        assertThat(events(second, 4)).containsExactly("reset", "allow", "reset", "allow");
      }
    }
  }

  @Test
  void aDatagramThatMetAClosedPortIsSentAgain() throws IOException {
    int port;
    try (var free = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      port = free.getLocalPort();
    }
    try (var sender = new SyslogSender(URI.create("udp://127.0.0.1:" + port))) {
      sender.send(
          "a",
          List.of(JsonNodeFactory.instance.objectNode().put("event", "allow").put("time", "-")));
      assertThatThrownBy(
              () -> {
                for (int millis = 0; millis < PATIENCE_MILLIS; millis++) {
                  sender.check();
                }
              })
          .hasMessageContaining("its port is closed");

      try (var collector = new DatagramSocket(port, InetAddress.getLoopbackAddress())) {
        collector.setSoTimeout(PATIENCE_MILLIS);
        sender.check();
        var packet = new DatagramPacket(new byte[200], 200);
        collector.receive(packet);
        assertThat(new String(packet.getData(), UTF_8)).contains("allow");
      }
    }
  }

  @Test
  void theResetAfterARestartWaitsForChangesThatAreSlowToCome(@TempDir Path folder)
      throws IOException {
    Path place = Files.writeString(folder.resolve("place"), "a-1\n" + PARTNER + "\n");
    node.removeContext("/v1/events");
    node.createContext("/v1/events", this::resumeSlowly);
    try (var collector = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      collector.setSoTimeout(PATIENCE_MILLIS);
      String target = "--syslog=tcp://127.0.0.1:" + collector.getLocalPort();
      threads.execute(() -> feed(new StringWriter(), target, "--state=" + place));
      try (Socket link = collector.accept()) {
        assertThat(events(link, 2)).containsExactly("decision", "reset");
      }
    }
  }

  @Test
  @Timeout(60)
  void afterTheNodeAndTheFeedHaveRestartedOnlyWhatDiffersIsTold(@TempDir Path folder)
      throws Exception {
    Path place = folder.resolve("place");
    assertThat(runAgainst(place, "a-2", "45.0.1.0/24", "45.0.2.0/24"))
        .containsExactly("reset", "45.0.1.0/24 block", "45.0.2.0/24 block");

    assertThat(runAgainst(place, "b-2", "45.0.2.0/24", "45.0.3.0/24"))
        .containsExactly("45.0.3.0/24 block", "45.0.1.0/24 none");

    // As if the feed had died while it told of these two.
    Files.writeString(
        folder.resolve("place.told"),
        "45.0.3.0/24 -\n45.0.4.0/24 block\n45.0.",
        StandardOpenOption.APPEND);
    assertThat(runAgainst(place, "c-2", "45.0.2.0/24", "45.0.3.0/24"))
        .containsExactly("45.0.3.0/24 block", "45.0.4.0/24 none");
  }

  /** Runs the feed until it has saved its place at a node that has just started with two blocks. */
  private List<String> runAgainst(Path place, String id, String first, String second)
      throws InterruptedException {
    node.removeContext("/v1/events");
    node.createContext(
        "/v1/events",
        exchange -> {
          exchange.getResponseHeaders().add("Last-Event-ID", "0");
          exchange.getResponseHeaders().add("Resent-Events", "2");
          exchange.sendResponseHeaders(200, 0);
          String event = "id: %s\ndata: {'prefix':'%s','state':'block'}\n\n".replace('\'', '"');
          new PrintStream(exchange.getResponseBody(), true, UTF_8)
              .print(event.formatted("0", first) + event.formatted(id, second));
        });
    HttpContext reasons = serve("/v1/reasons", "{'reasons':[{'state':'none'},{'state':'none'}]}");
    var out = new StringWriter();
    Thread feed = Thread.ofPlatform().start(() -> feed(out, "--state", place.toString()));
    Awaitility.await()
        .atMost(PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
        .untilAsserted(() -> assertThat(place).content().startsWith(id));
    feed.interrupt();
    feed.join();
    node.removeContext(reasons);
    return out.toString()
        .lines()
        .map(JsonMapper.shared()::readTree)
        .filter(line -> !line.has("allowed"))
        .map(line ->
            line.has("prefix")
                ? line.get("prefix").asString() + " " + line.get("state").asString()
                : line.get("event").asString())
        .toList();
  }

  private void resumeSlowly(HttpExchange exchange) throws IOException {
    String id = String.valueOf(exchange.getRequestHeaders().getFirst("Last-Event-ID"));
    exchange.getResponseHeaders().add("Last-Event-ID", id);
    exchange.sendResponseHeaders(200, 0);
    var body = new PrintStream(exchange.getResponseBody(), true, UTF_8);
    body.flush();
    if (!id.equals("0")) {
      String missed =
          "id: a-2\ndata: {'prefix':'45.0.0.0/24','state':'block','time':'-'}\n\n: caught up\n\n";
      CompletableFuture.delayedExecutor(5, TimeUnit.SECONDS)
          .execute(() -> body.print(missed.replace('\'', '"')));
    }
  }

  private int feed(StringWriter out, String option, String value) {
    return new CommandLine(new FeedCommand(sync))
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setOut(new PrintWriter(out))
        .setErr(new PrintWriter(new StringWriter()))
        .execute(
            "--api",
            "http://127.0.0.1:" + node.getAddress().getPort(),
            "--token",
            "a-token",
            option,
            value);
  }

  private static List<String> events(Socket link, int count) throws IOException {
    return lines(link).limit(count).map(line -> line.split(" ", -1)[5]).toList();
  }

  private static Stream<String> lines(Socket link) throws IOException {
    link.setSoTimeout(PATIENCE_MILLIS);
    return new BufferedReader(new InputStreamReader(link.getInputStream(), UTF_8)).lines();
  }

  private HttpContext serve(String path, String body) {
    return node.createContext(
        path,
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(body.replace('\'', '"').getBytes(UTF_8));
          exchange.close();
        });
  }
}
