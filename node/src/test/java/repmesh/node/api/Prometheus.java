package repmesh.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import repmesh.node.http.RawClient;
import repmesh.testing.Loopback;
import tools.jackson.databind.JsonNode;

/** A real Prometheus on loopback, with the config that we ship, but quicker. */
final class Prometheus implements AutoCloseable {
  static final Path SHIPPED = Path.of("../deploy/monitoring");

  private final InetSocketAddress address = SmallMesh.freeAddress(Loopback.host(254));
  private final Process process;

  Prometheus(Path folder, List<InetSocketAddress> nodes) throws IOException {
    String targets =
        nodes.stream().map(node -> "127.0.0.1:" + node.getPort()).collect(Collectors.joining(", "));
    Files.writeString(
        folder.resolve("prometheus.yml"),
        Files.readString(SHIPPED.resolve("prometheus.yml"))
            .replace("15s", "1s")
            .replace("\"127.0.0.1:7400\"", targets));
    Files.copy(SHIPPED.resolve("alerts.yml"), folder.resolve("alerts.yml"));
    Files.writeString(folder.resolve("repmesh.token"), "read-token");
    process =
        new ProcessBuilder(
                Programs.require("prometheus").toString(),
                "--config.file=" + folder.resolve("prometheus.yml"),
                "--storage.tsdb.path=" + folder.resolve("series"),
                "--web.listen-address=" + address.getHostString() + ":" + address.getPort())
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve("prometheus.log").toFile())
            .start();
  }

  /** Runs promtool, and fails the test with its words unless it succeeds. */
  static void promtool(String input, String... arguments) throws IOException {
    var command = new ArrayList<>(List.of(arguments));
    command.addFirst(Programs.require("promtool").toString());
    Process tool = new ProcessBuilder(command).redirectErrorStream(true).start();
    try (OutputStream in = tool.getOutputStream()) {
      in.write(input.getBytes(UTF_8));
    }
    String said = new String(tool.getInputStream().readAllBytes(), UTF_8);
    assertThat(tool.onExit().join().exitValue()).as(said).isZero();
  }

  /** The series that a query gives now. */
  JsonNode query(String expression) throws IOException {
    return get("/api/v1/query?query=" + URLEncoder.encode(expression, UTF_8)).path("result");
  }

  /** The expressions of the alerts that it has loaded. */
  List<String> alerts() throws IOException {
    return get("/api/v1/rules").findValuesAsString("query");
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private JsonNode get(String target) throws IOException {
    try (var client = new RawClient(address)) {
      RawClient.Reply reply = client.send(RawClient.head("GET", target, "Host: here")).reply();
      assertThat(reply.status()).as(reply.body()).isEqualTo(200);
      return reply.json().path("data");
    }
  }
}
