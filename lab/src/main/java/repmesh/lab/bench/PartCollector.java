package repmesh.lab.bench;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import repmesh.lab.cluster.Member;

/**
 * Takes each host's part as its driver ends, so that the hosts can be released before the run is
 * judged. A driver names its host by the API token of a node there.
 */
public final class PartCollector implements AutoCloseable {
  static final String BEARER = "Bearer ";

  private final List<String> hosts;
  private final Map<String, String> hostsByCredential;
  private final Path folder;
  private final Consumer<String> progress;
  private final Map<String, Path> parts = new ConcurrentHashMap<>();
  private final CountDownLatch awaited;
  private final HttpServer server;

  public PartCollector(
      List<Member> nodes, InetSocketAddress address, Path folder, Consumer<String> progress)
      throws IOException {
    hosts = nodes.stream().map(Member::address).distinct().toList();
    hostsByCredential =
        nodes.stream().collect(Collectors.toMap(node -> BEARER + node.token(), Member::address));
    this.folder = Files.createDirectories(folder);
    this.progress = progress;
    awaited = new CountDownLatch(hosts.size());
    try {
      server = HttpServer.create(address, hosts.size(), "/", this::take);
    } catch (IOException e) {
      throw new IOException("cannot listen on " + address + "; try another --port", e);
    }
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  public int port() {
    return server.getAddress().getPort();
  }

  /** Every host's file. Those that have come stay in the folder, also if this fails. */
  public List<Path> await(Duration limit) throws IOException, InterruptedException {
    if (!awaited.await(limit.toMillis(), TimeUnit.MILLISECONDS)) {
      List<String> silent = hosts.stream().filter(host -> !parts.containsKey(host)).toList();
      throw new IOException(
          "no part came from %s; each is still in that host's --out"
              .formatted(String.join(", ", silent)));
    }
    return hosts.stream().map(parts::get).toList();
  }

  @Override
  public void close() {
    server.stop(1);
  }

  private void take(HttpExchange exchange) throws IOException {
    try (exchange) {
      String credential = exchange.getRequestHeaders().getFirst("Authorization");
      String host = hostsByCredential.get(credential);
      if (host == null) {
        exchange.sendResponseHeaders(HttpURLConnection.HTTP_UNAUTHORIZED, -1);
        return;
      }
      Path file = folder.resolve("host-" + hosts.indexOf(host) + ".part");
      Path arriving = Files.createTempFile(folder, "arriving", ".tmp");
      try {
        // A body that is cut short throws here, so only a whole part gets its name.
        Files.copy(exchange.getRequestBody(), arriving, REPLACE_EXISTING);
        Files.move(arriving, file, ATOMIC_MOVE);
      } finally {
        Files.deleteIfExists(arriving);
      }
      if (parts.put(host, file) == null) {
        progress.accept("%s has reported: %d of %d".formatted(host, parts.size(), hosts.size()));
        awaited.countDown();
      }
      exchange.sendResponseHeaders(HttpURLConnection.HTTP_NO_CONTENT, -1);
    }
  }
}
