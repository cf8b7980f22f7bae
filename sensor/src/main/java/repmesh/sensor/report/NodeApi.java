package repmesh.sensor.report;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/** The API of the sensor's own node. */
public record NodeApi(URI url, String token, HttpClient http) {
  static final Duration PATIENCE = Duration.ofSeconds(20);

  /** A client for nodes that need no TLS. */
  public static HttpClient plainHttp() {
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .proxy(HttpClient.Builder.NO_PROXY)
        .build();
  }

  /** Leaves out the token. */
  @Override
  public String toString() {
    return url.toString();
  }

  HttpRequest.Builder request(String path) {
    return HttpRequest.newBuilder(url.resolve(path))
        .header("Authorization", "Bearer " + token)
        .timeout(PATIENCE);
  }

  /**
   * The request's timeout holds for the whole answer. The client's own ends with the headers, and a
   * machine that loses power closes no connection.
   */
  CompletableFuture<HttpResponse<String>> sendAsync(HttpRequest request) {
    var sent = http.sendAsync(request, BodyHandlers.ofString());
    return sent.copy()
        .orTimeout(request.timeout().orElse(PATIENCE).toMillis(), TimeUnit.MILLISECONDS)
        .whenComplete((_, _) -> sent.cancel(true));
  }

  HttpResponse<String> send(HttpRequest request) throws IOException, InterruptedException {
    try {
      return sendAsync(request).get();
    } catch (ExecutionException e) {
      throw new IOException("no answer from " + this, e);
    }
  }

  /** A text field of a JSON object, or "" if the body is anything else. */
  static String field(String body, String name) {
    return valueOf(body, name).stringValue("");
  }

  /** A number in a JSON object, or 0 if the body is anything else. */
  static double number(String body, String name) {
    return valueOf(body, name).asDouble(0);
  }

  private static JsonNode valueOf(String body, String name) {
    try {
      return JsonMapper.shared().readTree(body).path(name);
    } catch (JacksonException _) {
      return MissingNode.getInstance();
    }
  }
}
