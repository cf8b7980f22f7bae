package repmesh.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import repmesh.node.config.Config;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** The options that name a running node, and the calls to its API. */
@Command
final class RunningNode {
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "The config of a node on this machine, for its API's address and token.")
  private @Nullable Path config;

  @Option(names = "--api", paramLabel = "URL", description = "Or else the node's API.")
  private @Nullable URI api;

  @Option(
      names = "--token",
      paramLabel = "TOKEN",
      defaultValue = "${env:REPMESH_TOKEN}",
      description = "The token for --api. Default: the variable REPMESH_TOKEN.")
  private @Nullable String token;

  String get(String path) throws IOException, InterruptedException {
    return send(request(path).timeout(PATIENCE).GET().build());
  }

  String post(String path, String json) throws IOException, InterruptedException {
    return send(posting(path, json).timeout(PATIENCE).build());
  }

  /** For work that takes as long as it takes. */
  String postAndWait(String path, String json) throws IOException, InterruptedException {
    return send(posting(path, json).build());
  }

  private HttpRequest.Builder posting(String path, String json) {
    return request(path)
        .header("Content-Type", "application/json")
        .POST(BodyPublishers.ofString(json));
  }

  private HttpRequest.Builder request(String path) {
    if (config != null && api == null) {
      Config node = Config.load(config);
      return request(url(node.apiListen()).resolve(path), node.apiTokens().getFirst());
    }
    if (config != null || api == null || api.getHost() == null || token == null) {
      throw new ParameterException(
          command.commandLine(),
          "Give either --config FILE, or --api http://HOST:PORT and --token.");
    }
    return request(api.resolve(path), token);
  }

  private static HttpRequest.Builder request(URI url, String token) {
    return HttpRequest.newBuilder(url).header("Authorization", "Bearer " + token);
  }

  private static URI url(InetSocketAddress listen) {
    InetAddress host =
        listen.getAddress().isAnyLocalAddress()
            ? InetAddress.getLoopbackAddress()
            : listen.getAddress();
    try {
      return new URI("http", null, host.getHostAddress(), listen.getPort(), "/", null, null);
    } catch (URISyntaxException e) {
      throw new IllegalStateException("an IP address and a port make a URL", e);
    }
  }

  private static String send(HttpRequest request) throws IOException, InterruptedException {
    HttpResponse<String> answer;
    try (var client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      answer = client.send(request, BodyHandlers.ofString());
    } catch (IOException e) {
      throw new IOException(
          "no answer from %s; is the node running?".formatted(request.uri().getAuthority()), e);
    }
    if (answer.statusCode() != 200) {
      throw new IOException("the node refused: " + reason(answer));
    }
    return answer.body();
  }

  private static String reason(HttpResponse<String> answer) {
    String status = "HTTP status " + answer.statusCode();
    try {
      return new JsonMapper().readTree(answer.body()).path("detail").stringValue(status);
    } catch (JacksonException _) {
      return status;
    }
  }
}
