package repmesh.cli.client;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.Cluster;
import repmesh.lab.cluster.Member;
import repmesh.node.config.CertificateFile;
import repmesh.node.config.Config;
import tools.jackson.databind.JsonNode;

/** The options that name a running node. An option outranks a variable, and that the usual file. */
@Command
public final class RunningNode {
  private static final Path USUAL_CONFIG = Path.of("/etc/repmesh/repmesh.toml");
  private static final String LOOPBACK = "localhost|127\\.[0-9.]+|\\[::1]";

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description =
          "The config of a node on this machine. Default: the variable REPMESH_CONFIG, or"
              + " /etc/repmesh/repmesh.toml.")
  private @Nullable Path config;

  @Option(
      names = "--api",
      paramLabel = "URL",
      description = "Or the node's API. Default: the variable REPMESH_API.")
  private @Nullable String api;

  @Option(
      names = "--token",
      paramLabel = "TOKEN",
      defaultValue = "${env:REPMESH_TOKEN}",
      description = "The token for --api. Default: the variable REPMESH_TOKEN.")
  private @Nullable String token;

  @Option(
      names = "--ca",
      paramLabel = "FILE",
      defaultValue = "${env:REPMESH_CA}",
      description =
          "The certificates to trust for an https --api, in PEM. Default: the variable REPMESH_CA,"
              + " or the public authorities.")
  private @Nullable Path authorities;

  @Option(names = "--cluster", paramLabel = "DIR", description = "Or a local cluster.")
  private @Nullable Path cluster;

  @Option(
      names = "--node",
      paramLabel = "NAME",
      description = "Which node of --cluster. Default: the first.")
  private @Nullable String name;

  private @Nullable NodeClient client;

  /**
   * Where a node's API is, and what opens it.
   *
   * @param tls whom to trust, or null for the public authorities
   */
  public record Endpoint(URI url, String token, @Nullable SSLContext tls) {}

  public Endpoint endpoint() {
    if (Stream.of(config, api, cluster).filter(Objects::nonNull).count() > 1) {
      throw misuse("Give only one of --config, --api and --cluster.");
    }
    if (cluster != null) {
      return inCluster(Cluster.open(cluster));
    }
    if (name != null) {
      throw misuse("--node names a node of a local cluster, so give --cluster DIR too.");
    }
    if (config != null) {
      return inConfig(config);
    }
    return api == null ? byDefault() : at(api, token);
  }

  public Optional<Cluster> localCluster() {
    return Optional.ofNullable(cluster).map(Cluster::open);
  }

  /** For what any node of a local cluster can do: the first may be down or cut off. */
  public void preferFresh() {
    if (name == null) {
      name =
          localCluster().stream()
              .flatMap(local -> local.apis().stream())
              .filter(node -> node.probe().equals(Optional.of("fresh")))
              .map(Api::name)
              .findFirst()
              .orElse(null);
    }
  }

  public NodeClient client() {
    if (client == null) {
      client = new NodeClient(endpoint());
    }
    return client;
  }

  /** Or the JVM's exit waits 300 ms for the client's thread. */
  public void disconnect() {
    if (client != null) {
      client.close();
    }
  }

  public String get(String path) throws IOException, InterruptedException {
    return client().get(path);
  }

  public JsonNode getJson(String path) throws IOException, InterruptedException {
    return client().getJson(path);
  }

  public String post(String path, String json) throws IOException, InterruptedException {
    return client().post(path, json);
  }

  private Endpoint byDefault() {
    String url = System.getenv("REPMESH_API");
    String file = System.getenv("REPMESH_CONFIG");
    if (url != null) {
      return at(url, token);
    }
    if (file != null) {
      return inConfig(Path.of(file));
    }
    // A folder that this user may not enter hides the file, and reading it says so.
    if (!Files.notExists(USUAL_CONFIG)) {
      return inConfig(USUAL_CONFIG);
    }
    throw misuse("Name a node: --config FILE, or --api URL and --token, or --cluster DIR.");
  }

  private Endpoint inCluster(Cluster local) {
    Member member = name == null ? local.members().getFirst() : local.member(name);
    return new Endpoint(member.api(), member.token(), null);
  }

  private static Endpoint inConfig(Path file) {
    Config node = Config.load(file);
    return new Endpoint(url(node.apiListen()), node.apiTokens().full().getFirst(), null);
  }

  private Endpoint at(String text, @Nullable String token) {
    URI url = parse(text);
    if (url == null || url.getHost() == null || url.getPort() > 65_535) {
      throw misuse("'%s' is no URL of an API; write it as https://HOST:PORT.".formatted(text));
    }
    if (token == null || !token.matches("[!-~]+")) {
      throw misuse("Give the node's token, with no spaces, as --token or in REPMESH_TOKEN.");
    }
    if (url.getScheme().equals("http") && !url.getHost().matches(LOOPBACK)) {
      throw misuse(
          "Over http the token would cross the network in the clear; use https://HOST:7443.");
    }
    return new Endpoint(
        url, token, authorities == null ? null : CertificateFile.trust(authorities));
  }

  private static @Nullable URI parse(String url) {
    try {
      return url.matches("https?://.+") ? new URI(url) : null;
    } catch (URISyntaxException _) {
      return null;
    }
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

  private ParameterException misuse(String advice) {
    return new ParameterException(command.commandLine(), advice);
  }
}
