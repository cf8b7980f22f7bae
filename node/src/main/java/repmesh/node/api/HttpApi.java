package repmesh.node.api;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import repmesh.node.config.ApiTls;
import repmesh.node.config.Config;
import repmesh.node.config.Tokens;
import repmesh.node.enforce.Enforcement;
import repmesh.node.history.DecisionHistory;
import repmesh.node.http.Budget;
import repmesh.node.http.ByToken;
import repmesh.node.http.Https;
import repmesh.node.http.Limits;
import repmesh.node.http.Route;
import repmesh.node.http.Router;
import repmesh.node.http.Server;
import repmesh.node.monitor.SensorTable;
import repmesh.node.seam.Core;
import repmesh.node.store.Archive;

/** A node's HTTP API, listening. */
public final class HttpApi implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HttpApi.class);
  private static final int KEEP_ALIVE_TICKS = 5;

  private final Server server = new Server(Limits.DEFAULT.withinOpenFileLimit());
  private final ExecutorService workers =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("api-worker").factory());
  private final Metrics metrics = new Metrics();
  private final Budget answers = new Budget(Limits.DEFAULT.answerBytes());
  private final ByToken<Budget> otherLists = withRoomForReporters();
  private final CoreCalls core;
  private final Surveyor surveyor;
  private final EventStreams streams;
  private final EnforcerRoutes enforcers;
  private final SensorRoutes sensors;
  private final FleetRoutes fleet;
  private final InetSocketAddress address;
  private final List<String> operations;

  /** Where to listen, the tokens of which a request must carry one, and the threshold to report. */
  public record Settings(
      InetSocketAddress address, @Nullable ApiTls tls, Tokens tokens, double threshold) {
    public static Settings of(Config config) {
      return new Settings(
          config.apiListen(), config.apiTls(), config.apiTokens(), config.rules().threshold());
    }
  }

  /** Moves pages older than {@code age} into a folder. It may block for as long as that takes. */
  public interface Archiver {
    Archive.Moved archive(Path folder, Duration age) throws IOException;
  }

  /**
   * What the routes answer from.
   *
   * @param coreThread the only thread on which {@code node} and {@code gauges} are called
   * @param events must have heard the node from its start
   * @param gauges more numbers for {@code /metrics}; a name that ends in {@code _total} is a
   *     counter, and what follows a slash is its label {@code kind}
   */
  public record Backing(
      Executor coreThread,
      Core node,
      Events events,
      MilestoneLog milestones,
      Supplier<Map<String, Long>> gauges,
      Archiver archiver,
      Enforcement enforcement,
      SensorTable sensors,
      DecisionHistory history,
      Path indicators) {}

  private HttpApi(Settings settings, Backing backing) throws IOException {
    core = new CoreCalls(backing.node(), backing.coreThread(), server);
    surveyor = new Surveyor(core, backing.events(), backing.enforcement());
    streams = new EventStreams(backing.events(), server, answers);
    enforcers = new EnforcerRoutes(backing.enforcement(), server, otherLists);
    sensors = new SensorRoutes(backing.sensors(), core.ask(node -> node.status().self().key()));
    fleet =
        new FleetRoutes(
            core, backing.events(), surveyor, backing.enforcement(), backing.sensors(), otherLists);
    List<Route> routes = routes(backing, settings.threshold());
    operations = routes.stream().map(route -> route.method() + " " + route.path()).toList();
    server.execute(surveyor::survey);
    server.everyTicks(1, surveyor::survey);
    server.execute(fleet::report);
    server.everyTicks(1, fleet::report);
    server.everyTicks(KEEP_ALIVE_TICKS, streams::keepAlive);
    var router = new Router(settings.tokens(), routes);
    address = server.listen(settings.address(), router, metrics::statusSent);
    if (settings.tls() != null) {
      listenWithTls(settings.tls(), router);
    }
  }

  /** Starts to listen, or throws with a message for the operator. */
  public static HttpApi start(Settings settings, Backing backing) throws IOException {
    return new HttpApi(settings, backing);
  }

  /** The address that was bound, with the port that was chosen if 0 was asked for. */
  public InetSocketAddress address() {
    return address;
  }

  /** Such as {@code GET /v1/blocks}. */
  public List<String> operations() {
    return operations;
  }

  @Override
  public void close() {
    server.close();
    workers.shutdown();
  }

  private List<Route> routes(Backing backing, double threshold) {
    Events events = backing.events();
    Enforcement enforcement = backing.enforcement();
    var offload = new Offload(workers, server);
    var walks = new DecisionWalks(core, DecisionWalks.PREFIXES_PER_STEP);
    // A sensor reads these lists to know whom to spare.
    ByToken<Budget> partnerLists = withRoomForReporters();
    List<Route> routes = new ArrayList<>();
    routes.addAll(
        new LogRoutes(core, otherLists, metrics::acknowledged, server::expectPageIn).routes());
    routes.addAll(
        new DecisionRoutes(core, walks, offload, events, streams, withRoomForReporters()).routes());
    routes.addAll(
        new StatusRoutes(core, threshold, enforcers, sensors, surveyor, otherLists).routes());
    routes.add(new WhyRoute(core, backing.history(), otherLists).route());
    routes.addAll(new RosterRoutes(core).routes());
    var clears = new ClearsRoute(walks, partnerLists);
    routes.add(clears.route());
    routes.addAll(new PolicyRoutes(core, clears, partnerLists).routes());
    routes.addAll(new WatchRoutes(walks, offload, otherLists).routes());
    routes.add(new RecoveryRoute(core).route());
    routes.add(enforcers.route());
    routes.add(fleet.route());
    routes.add(backing.milestones().route(answers));
    routes.addAll(
        new FeedRoutes(core, walks, offload, answers, backing.indicators()).routes(threshold));
    routes.addAll(sensors.routes());
    routes.addAll(new AllowlistRoutes(enforcement, server, partnerLists).routes());
    // Of their own, or a read token that takes its lists slowly would keep bans from the bouncers.
    var bouncersAnswers = new Budget(Limits.DEFAULT.answerBytes());
    routes.addAll(
        new BouncerRoutes(
                enforcement.bouncers(), enforcement.bouncerLimits(), offload, bouncersAnswers)
            .routes());
    routes.add(new ArchiveRoute(backing.archiver(), server).route());
    routes.addAll(new MeshRoutes(surveyor, events).routes());
    routes.addAll(
        new HealthRoutes(
                () -> events.census().condition(),
                surveyor::coreSilenceMillis,
                surveyor::hasDiskFailed,
                surveyor::unreadyReason)
            .routes());
    routes.add(
        new MetricsRoute(core, events, surveyor, fleet, metrics)
            .route(backing.gauges(), out -> putGauges(threshold, out)));
    routes.addAll(new StaticRoutes().routes());
    return routes.stream().map(core::withLineForReaders).toList();
  }

  private ByToken<Budget> withRoomForReporters() {
    return new ByToken<>(answers, new Budget(Limits.DEFAULT.answerBytes()));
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

  private void putGauges(double threshold, Exposition out) {
    out.put("threshold", threshold);
    out.put("http_connections", server.connectionCount());
    out.put("event_streams", streams.count());
    enforcers.putGauges(out);
    sensors.putGauges(out);
  }
}
