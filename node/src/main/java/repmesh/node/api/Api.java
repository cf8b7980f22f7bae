package repmesh.node.api;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import repmesh.core.MeshNode;
import repmesh.core.Status;
import repmesh.core.pool.State;
import repmesh.node.config.ApiTls;
import repmesh.node.config.Tokens;
import repmesh.node.store.Archive;

/** A node's HTTP API, listening. */
public final class Api implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Api.class);
  private static final int KEEP_ALIVE_TICKS = 5;

  private final Server server = new Server(Limits.DEFAULT);
  private final Metrics metrics = new Metrics();
  private final Events events;
  private final EventStreams streams;
  private final InetSocketAddress address;

  /** Where to listen, the tokens of which a request must carry one, and the threshold to report. */
  public record Settings(
      InetSocketAddress address, @Nullable ApiTls tls, Tokens tokens, double threshold) {}

  /** Moves pages older than {@code age} into a folder. It may block for as long as that takes. */
  public interface Archiver {
    Archive.Moved archive(Path folder, Duration age) throws IOException;
  }

  private record Scrape(Status status, Map<String, Long> gauges) {}

  private Api(
      Settings settings,
      Executor coreThread,
      MeshNode node,
      Events events,
      Supplier<Map<String, Long>> gauges,
      Archiver archiver)
      throws IOException {
    var core = new CoreCalls(node, coreThread, server);
    var answers = new Budget(Limits.DEFAULT.answerBytes());
    this.events = events;
    this.streams = new EventStreams(events, server, answers);
    List<Route> routes = new ArrayList<>();
    routes.addAll(new LogRoutes(core, answers, metrics::acknowledged).routes());
    routes.addAll(new DecisionRoutes(core, events, streams, answers).routes());
    routes.addAll(new StatusRoutes(core, settings.threshold(), answers).routes());
    routes.addAll(new RosterRoutes(core).routes());
    routes.add(new ArchiveRoute(archiver, server).route());
    routes.add(Route.get("/metrics", _ -> scrape(core, gauges)));
    routes.add(Route.get("/openapi.json", _ -> CompletableFuture.completedFuture(description())));
    server.everyTicks(KEEP_ALIVE_TICKS, streams::keepAlive);
    var router = new Router(settings.tokens(), routes);
    this.address = server.listen(settings.address(), router, metrics::statusSent);
    if (settings.tls() != null) {
      listenWithTls(settings.tls(), router);
    }
  }

  /**
   * Starts to listen, or throws with a message for the operator.
   *
   * @param coreThread the only thread on which {@code node} and {@code gauges} are called
   * @param events must have heard the node from its start
   * @param gauges more numbers for {@code /metrics}; a name that ends in {@code _total} is a
   *     counter
   */
  public static Api start(
      Settings settings,
      Executor coreThread,
      MeshNode node,
      Events events,
      Supplier<Map<String, Long>> gauges,
      Archiver archiver)
      throws IOException {
    return new Api(settings, coreThread, node, events, gauges, archiver);
  }

  /** The address that was bound, with the port that was chosen if 0 was asked for. */
  public InetSocketAddress address() {
    return address;
  }

  @Override
  public void close() {
    server.close();
  }

  private void listenWithTls(ApiTls tls, Router router) throws IOException {
    try {
      var bound = server.listen(tls.listen(), new Https(tls.read()), router, metrics::statusSent);
      LOG.info("The API speaks TLS on https://{}", NetUtil.toSocketAddressString(bound));
    } catch (IOException | RuntimeException e) {
      server.close();
      throw e;
    }
  }

  private CompletableFuture<Answer> scrape(CoreCalls core, Supplier<Map<String, Long>> gauges) {
    return core.ask(node -> new Scrape(node.status(), new HashMap<>(gauges.get())))
        .thenApply(scrape -> {
          scrape.gauges.put("blocks", events.prefixesIn(State.BLOCK));
          scrape.gauges.put("local_prefixes", events.prefixesIn(State.LOCAL));
          scrape.gauges.put("watched_prefixes", events.prefixesIn(State.WATCH));
          scrape.gauges.put("http_connections", (long) server.connectionCount());
          scrape.gauges.put("event_streams", (long) streams.count());
          return metrics.render(scrape.status, scrape.gauges);
        });
  }

  private static Answer description() {
    try (InputStream in = Api.class.getResourceAsStream("openapi.json")) {
      return Answer.ok(Answer.JSON, Objects.requireNonNull(in).readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
