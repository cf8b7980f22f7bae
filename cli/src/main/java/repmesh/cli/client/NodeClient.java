package repmesh.cli.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodySubscribers;
import java.net.http.HttpTimeoutException;
import java.nio.channels.UnresolvedAddressException;
import java.security.InvalidAlgorithmParameterException;
import java.security.cert.CertPathBuilderException;
import java.security.cert.CertPathValidatorException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.time.Duration;
import java.util.Objects;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Calls to one node's API. Whatever goes wrong is an exception whose message says what to do. */
public final class NodeClient implements AutoCloseable {
  /** Longer than the node takes to give up on fetching a log. */
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  private static final Duration DIALLING = Duration.ofSeconds(5);

  private final RunningNode.Endpoint endpoint;
  private final JsonMapper json = new JsonMapper();
  private final HttpClient http;
  private final Duration bodyPatience;

  /** The node answered, and said no. */
  public static final class Refusal extends IOException {
    private static final long serialVersionUID = 1;

    private final int status;
    private final String detail;

    Refusal(int status, String detail) {
      super("the node refused: " + detail);
      this.detail = detail;
      this.status = status;
    }

    public String detail() {
      return detail;
    }

    public int status() {
      return status;
    }
  }

  NodeClient(RunningNode.Endpoint endpoint) {
    this(endpoint, PATIENCE);
  }

  NodeClient(RunningNode.Endpoint endpoint, Duration bodyPatience) {
    this.bodyPatience = bodyPatience;
    this.endpoint = endpoint;
    var client =
        HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(DIALLING);
    this.http = (endpoint.tls() == null ? client : client.sslContext(endpoint.tls())).build();
  }

  /** For a caller that streams, or retries by itself. */
  public HttpClient http() {
    return http;
  }

  String get(String path) throws IOException, InterruptedException {
    return send(request(path).timeout(PATIENCE).GET());
  }

  public JsonNode getJson(String path) throws IOException, InterruptedException {
    return parse(get(path));
  }

  public String post(String path, String body) throws IOException, InterruptedException {
    return send(posting(path, body).timeout(PATIENCE));
  }

  /** For entries of the log, which a second post with the same key does not log again. */
  public JsonNode postOnce(String path, String body, String key)
      throws IOException, InterruptedException {
    return parse(send(posting(path, body).header("Idempotency-Key", key).timeout(PATIENCE)));
  }

  /** Opens a stream of events. The caller must watch it for silence. */
  public HttpResponse<InputStream> follow(String path, String lastId)
      throws IOException, InterruptedException {
    var body = new TimedBody(bodyPatience);
    HttpResponse<InputStream> answer =
        exchange(
            request(path).header("Last-Event-ID", lastId).timeout(PATIENCE),
            body,
            head ->
                head.statusCode() == 200
                    ? BodySubscribers.ofInputStream()
                    : BodySubscribers.mapping(body.start(), _ -> InputStream.nullInputStream()));
    if (answer.statusCode() != 200) {
      throw refusal(answer.statusCode(), body.text());
    }
    return answer;
  }

  /** For work that takes as long as it takes. */
  public String postAndWait(String path, String body) throws IOException, InterruptedException {
    return send(posting(path, body));
  }

  public String delete(String path) throws IOException, InterruptedException {
    return send(request(path).timeout(PATIENCE).DELETE());
  }

  @Override
  public void close() {
    http.shutdownNow();
  }

  private HttpRequest.Builder posting(String path, String body) {
    return request(path)
        .header("Content-Type", "application/json")
        .POST(BodyPublishers.ofString(body));
  }

  private HttpRequest.Builder request(String path) {
    return HttpRequest.newBuilder(endpoint.url().resolve(path))
        .header("Authorization", "Bearer " + endpoint.token());
  }

  private String send(HttpRequest.Builder request) throws IOException, InterruptedException {
    var body = new TimedBody(bodyPatience);
    int status = exchange(request, body, _ -> body.start()).statusCode();
    if (status != 200) {
      throw refusal(status, body.text());
    }
    return body.text();
  }

  private <T> HttpResponse<T> exchange(
      HttpRequest.Builder request, TimedBody body, HttpResponse.BodyHandler<T> handler)
      throws IOException, InterruptedException {
    try {
      return body.await(http.sendAsync(request.build(), handler));
    } catch (IOException e) {
      throw new IOException(silence(e), e);
    }
  }

  private IOException refusal(int status, String body) throws IOException {
    String detail = parse(body).path("detail").stringValue(null);
    return detail == null ? noNode() : new Refusal(status, detail);
  }

  public JsonNode parse(String body) throws IOException {
    try {
      JsonNode parsed = json.readTree(body);
      if (parsed.isObject()) {
        return parsed;
      }
    } catch (JacksonException _) {
      // Told below, as any other answer that no node gives.
    }
    throw noNode();
  }

  private IOException noNode() {
    return new IOException(
        "what answers at %s is no repmesh node; use the address in its api.listen"
            .formatted(endpoint.url().getAuthority()));
  }

  private String silence(IOException failure) {
    String place = endpoint.url().getAuthority();
    if (isFrom(failure, UnresolvedAddressException.class)) {
      return "no host is called %s; check the address".formatted(endpoint.url().getHost());
    }
    return switch (failure) {
      case HttpConnectTimeoutException _ ->
          "%s is out of reach; check the address and the firewall".formatted(place);
      case HttpTimeoutException _ ->
          "no answer from %s in %d s; is the node paused or overloaded?"
              .formatted(place, PATIENCE.toSeconds());
      case SSLException _ -> tlsAdvice(failure).formatted(place);
      case ConnectException _ ->
          "no answer from %s; is the node running? Is that its API's port?".formatted(place);
      default ->
          "%s hung up; is the node running? Is that its API's port, and does it want https?"
              .formatted(place);
    };
  }

  private static String tlsAdvice(IOException failure) {
    if (isFrom(failure, CertificateExpiredException.class)) {
      return "the certificate of %s has expired; renew it and restart that node";
    }
    if (isFrom(failure, CertPathBuilderException.class)
        || isFrom(failure, CertPathValidatorException.class)
        || isFrom(failure, InvalidAlgorithmParameterException.class)) {
      return "the certificate of %s is not trusted; check the port, and give its authority's with --ca FILE";
    }
    if (isFrom(failure, CertificateException.class)) {
      return "the certificate of %s is not valid for that name; use a name that it lists";
    }
    return "%s does not speak the API's TLS; use the port in the node's api.tls_listen";
  }

  private static boolean isFrom(Throwable failure, Class<? extends Throwable> kind) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .anyMatch(kind::isInstance);
  }
}
