package repmesh.sensor.report;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.time.Duration;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** The API of the sensor's own node. */
public record NodeApi(URI url, String token, HttpClient http) {
  private static final Duration PATIENCE = Duration.ofSeconds(20);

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

  /** A text field of a JSON object, or "" if the body is anything else. */
  static String field(String body, String name) {
    try {
      return JsonMapper.shared().readTree(body).path(name).stringValue("");
    } catch (JacksonException _) {
      return "";
    }
  }
}
