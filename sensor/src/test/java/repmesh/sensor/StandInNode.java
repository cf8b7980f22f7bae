package repmesh.sensor;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import repmesh.sensor.report.NodeApi;

/** Enough of a node's API to see every byte that a sensor sends, and to fail on demand. */
public final class StandInNode implements AutoCloseable {
  /** {@code whole} has the request's line, headers and body. */
  public record Request(String method, String path, String key, String body, String whole) {}

  private final List<Request> requests = new CopyOnWriteArrayList<>();
  private final HttpServer server;
  private volatile int status = 200;
  private volatile int policyStatus = 200;
  private volatile boolean isStale;
  private volatile String lifts = "";
  private volatile String times = "";
  private volatile String clears = "";
  private volatile String onlyBody = "";
  private volatile List<String> allowed = List.of();

  public StandInNode() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::answer);
    server.start();
  }

  public NodeApi api() {
    return new NodeApi(
        URI.create("http://127.0.0.1:" + server.getAddress().getPort()),
        "token",
        NodeApi.plainHttp());
  }

  /** A status of 0 hangs up after taking the request. */
  public void answerPostsWith(int next) {
    status = next;
  }

  public void answerPolicyWith(int next, String... networks) {
    // Each may be followed by a space and its end.
    allowed = List.of(networks);
    policyStatus = next;
  }

  /** As a node does that has logged the first post. */
  public void refuseOtherBodies() {
    onlyBody = posts().getFirst().body();
  }

  public void lift(String prefix, Instant date) {
    lifts = "{\"kind\":\"lift\",\"prefix\":\"%s\",\"since\":\"%s\"}".formatted(prefix, date);
  }

  public void clear(String prefix, Instant date) {
    clears = "{\"prefix\":\"%s\",\"time\":\"%s\"}".formatted(prefix, date);
  }

  /** The mesh's time, and up to when the node has the policy. */
  public void setTimes(Instant now, Instant complete) {
    times = ",\"mesh_time\":\"%s\",\"complete_until\":\"%s\"".formatted(now, complete);
  }

  public void setStale(boolean next) {
    isStale = next;
  }

  public List<Request> requests() {
    return List.copyOf(requests);
  }

  /** Those that a node would log. */
  public List<Request> posts() {
    return requests.stream()
        .filter(request -> request.method().equals("POST"))
        .filter(request -> !request.path().equals("/v1/suspicions"))
        .toList();
  }

  /** What a node would have logged had it taken every post: a body for each key. */
  public List<String> logged() {
    return posts().stream()
        .map(post -> List.of(post.key(), post.body()))
        .distinct()
        .map(List::getLast)
        .toList();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      String method = exchange.getRequestMethod();
      String path = exchange.getRequestURI().toString();
      String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      String key = String.valueOf(exchange.getRequestHeaders().getFirst("Idempotency-Key"));
      boolean isPolicy = path.startsWith("/v1/policy");
      int answer = method.equals("POST") ? status : isPolicy ? policyStatus : 200;
      if (path.equals("/v1/verdicts") && !onlyBody.isEmpty() && !body.equals(onlyBody)) {
        answer = 422;
      }
      requests.add(
          new Request(
              method, path, key, body, path + exchange.getRequestHeaders().entrySet() + body));
      if (answer != 0) {
        exchange.sendResponseHeaders(answer, 0);
        String other =
            path.startsWith("/v1/clears")
                ? "{\"clears\":[" + clears + "]}"
                : "{\"state\":\"none\"}";
        exchange.getResponseBody().write((isPolicy ? policy() : other).getBytes(UTF_8));
      }
    }
  }

  private String policy() {
    return allowed.stream()
        .map(it -> it.replace(" ", "\",\"until\":\""))
        .map("{\"kind\":\"allow\",\"prefix\":\"%s\"}"::formatted)
        .collect(
            Collectors.joining(
                ",",
                "{\"tag\":\"\",\"clears_position\":\"" + clears.length() + "\",\"entries\":[",
                "],\"interventions\":[" + lifts + "],\"stale\":" + isStale + times + "}"));
  }
}
