package repmesh.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.Cluster;
import repmesh.lab.cluster.Faults;
import repmesh.lab.cluster.Layout;
import tools.jackson.databind.JsonNode;

/**
 * A mesh of real processes that the tests of one class share, each with prefixes of its own. Every
 * test starts with all founders fresh. A test that fails leaves the nodes' logs in target/.
 */
final class Mesh
    implements BeforeAllCallback, BeforeEachCallback, AfterEachCallback, AfterAllCallback {
  /** The second promise. */
  static final Duration PROMISED = Duration.ofSeconds(10);

  private final Layout layout;
  private @Nullable Cluster cluster;
  private @Nullable Faults faults;
  private List<String> founders = List.of();

  Mesh(Layout layout) {
    this.layout = layout.forLightLoad();
  }

  Cluster cluster() {
    return requireNonNull(cluster);
  }

  Faults faults() {
    return requireNonNull(faults);
  }

  Api node(int index) {
    return nodes().get(index);
  }

  List<Api> nodes() {
    return cluster().members(founders).stream().map(Api::new).toList();
  }

  List<Api> nodesBut(List<Api> others) {
    return nodes().stream().filter(node -> !names(others).contains(node.name())).toList();
  }

  void restart(List<Api> nodes) {
    cluster().start(names(nodes));
    cluster().awaitFresh(names(nodes));
  }

  static List<String> names(List<Api> nodes) {
    return nodes.stream().map(Api::name).toList();
  }

  /** Up to 65,536 single addresses in 10.{@code group}/16. */
  static List<String> addresses(int group, int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> "10.%d.%d.%d/32".formatted(group, i / 256, i % 256))
        .toList();
  }

  static List<String> prefixes(List<JsonNode> entries) {
    return entries.stream().map(entry -> entry.required("prefix").asString()).toList();
  }

  static double credibility(Api observer, String id) {
    return observer.reporter(id).orElseThrow().required("credibility").asDouble();
  }

  static ConditionFactory within(Duration limit) {
    return Awaitility.await()
        .atMost(limit)
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(100));
  }

  /** Waits, for the promised time at most, until the assertion holds at all the nodes. */
  static void soonAt(List<Api> nodes, Consumer<Api> assertion) {
    within(PROMISED).untilAsserted(() -> nowAt(nodes, assertion));
  }

  static void nowAt(List<Api> nodes, Consumer<Api> assertion) {
    assertThat(nodes).isNotEmpty();
    for (Api node : nodes) {
      try {
        assertion.accept(node);
      } catch (AssertionError e) {
        throw new AssertionError("at " + node.name() + ": " + e.getMessage(), e);
      }
    }
  }

  static void soonBlockedAt(List<Api> nodes, List<String> prefixes) {
    soonAt(nodes, node -> assertThat(node.blocks()).containsAll(prefixes));
  }

  @Override
  public void beforeAll(ExtensionContext context) {
    cluster = Cluster.temporary(layout);
    founders = cluster.names();
  }

  @Override
  public void beforeEach(ExtensionContext context) {
    faults = new Faults(cluster());
    restart(nodes());
  }

  @Override
  public void afterEach(ExtensionContext context) throws IOException {
    faults().close();
    if (context.getExecutionException().isPresent()) {
      Path kept = Path.of("target", "node-logs", context.getRequiredTestMethod().getName());
      Files.createDirectories(kept);
      for (String name : cluster().names()) {
        Path log = cluster().folder().log(name);
        if (Files.exists(log)) {
          Files.write(kept.resolve(name + ".log"), Files.readAllBytes(log));
        }
      }
    }
  }

  @Override
  public void afterAll(ExtensionContext context) {
    if (cluster != null) {
      cluster.close();
    }
  }
}
