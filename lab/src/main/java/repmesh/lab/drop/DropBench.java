package repmesh.lab.drop;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import repmesh.core.MeshCore;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.BlockFeed;
import repmesh.lab.cluster.Cluster;
import repmesh.lab.cluster.ClusterException;
import repmesh.lab.cluster.Layout;
import repmesh.lab.cluster.Namespace;
import repmesh.lab.cluster.Wait;

/**
 * Three nodes, of which any one is a quorum: one accuses, one enforces, and one does neither, to
 * show what enforcing costs.
 */
public final class DropBench {
  /** 16.0.0.0/4 has room for so many /24s. */
  public static final int MOST_PREFIXES = 1 << 20;

  private static final String ACCUSER = "sensor-0";
  private static final String ENFORCER = "sensor-1";
  private static final String IDLER = "sensor-2";
  private static final int CHURN_BATCHES_PER_SECOND = 50;
  private static final int SAMPLES = 2_000;
  private static final Duration LOADING = Duration.ofMinutes(5);
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long BETWEEN_PROBES_NANOS = 200_000;

  private final Plan plan;
  private final Cluster cluster;
  private final Api accuser;
  private final Prober prober;
  private final AtomicInteger used = new AtomicInteger();
  private final Map<String, Object> figures = new LinkedHashMap<>();

  /** {@code churn} is how many other prefixes are blocked each second while blocks are timed. */
  public record Plan(int loaded, int timed, int churn, List<String> settings) {}

  private DropBench(Plan plan, Cluster cluster, Prober prober) {
    this.plan = plan;
    this.cluster = cluster;
    this.accuser = cluster.api(ACCUSER);
    this.prober = prober;
  }

  /** Returns the figures, by name. Throws if any block or any drop is missing. */
  public static Map<String, Object> run(Plan plan, Consumer<String> progress) throws IOException {
    Namespace.shell("ip route add local 16.0.0.0/4 dev lo");
    try (Cluster cluster = Cluster.unstarted(Layout.uneven(3, 3));
        var prober = new Prober()) {
      cluster.configure(ENFORCER, List.of("enforce.nftables.mode=enforce"));
      cluster.configure(ENFORCER, plan.settings);
      cluster.start(cluster.names());
      cluster.awaitFresh(cluster.names());
      var bench = new DropBench(plan, cluster, prober);
      progress.accept("blocking %,d prefixes".formatted(plan.loaded));
      bench.load();
      progress.accept("timing %,d more".formatted(plan.timed));
      bench.timeAmidChurn();
      return bench.figures;
    }
  }

  private void load() throws IOException {
    long startNanos = System.nanoTime();
    while (used.get() < plan.loaded) {
      accuse(draw(Math.min(MeshCore.MAX_REQUEST, plan.loaded - used.get())));
    }
    Api enforcer = cluster.api(ENFORCER);
    if (!Wait.until(LOADING, () -> enforced(enforcer) >= plan.loaded)) {
      throw new ClusterException("only %,d prefixes were enforced".formatted(enforced(enforcer)));
    }
    figures.put("loaded", plan.loaded);
    figures.put("loading_s", rounded((System.nanoTime() - startNanos) / 1e9));
    for (int i = 0; i < plan.loaded; i += Math.max(1, plan.loaded / SAMPLES)) {
      awaitDrop(prefix(i), System.nanoTime());
    }
  }

  private void timeAmidChurn() throws IOException {
    try (var posters = Executors.newVirtualThreadPerTaskExecutor();
        var churn = Executors.newSingleThreadScheduledExecutor();
        BlockFeed feed = cluster.api(ENFORCER).followBlocks()) {
      int batch = Math.ceilDiv(plan.churn, CHURN_BATCHES_PER_SECOND);
      if (batch > 0) {
        var _ =
            churn.scheduleAtFixedRate(
                () -> posters.execute(() -> accuse(draw(batch))),
                0,
                1_000 / CHURN_BATCHES_PER_SECOND,
                TimeUnit.MILLISECONDS);
      }
      int before = enforced(cluster.api(ENFORCER));
      long startNanos = System.nanoTime();
      double enforcerSeconds = cpuSeconds(ENFORCER);
      double idlerSeconds = cpuSeconds(IDLER);
      time(feed);
      double seconds = (System.nanoTime() - startNanos) / 1e9;
      figures.put("blocks_per_s", Math.round((enforced(cluster.api(ENFORCER)) - before) / seconds));
      figures.put("cores", rounded((cpuSeconds(ENFORCER) - enforcerSeconds) / seconds));
      figures.put("cores_without", rounded((cpuSeconds(IDLER) - idlerSeconds) / seconds));
      figures.put("rss_mib", peakMib(ENFORCER));
      figures.put("rss_mib_without", peakMib(IDLER));
    }
  }

  private void time(BlockFeed feed) throws IOException {
    var fromBlockNanos = new ArrayList<Long>();
    var fromVerdictNanos = new ArrayList<Long>();
    for (int i = 0; i < plan.timed; i++) {
      Prefix attacker = draw(1).getFirst();
      if (prober.isDropped(attacker)) {
        throw new ClusterException(attacker + " was dropped before anyone accused it");
      }
      long postedNanos = System.nanoTime();
      var posted = CompletableFuture.runAsync(() -> accuse(List.of(attacker)));
      long droppedNanos = awaitDrop(attacker, postedNanos);
      posted.join();
      if (!Wait.until(LOADING, () -> feed.blockedAtNanos(attacker.toString()).isPresent())) {
        throw new ClusterException(attacker + " was dropped, but no block was announced");
      }
      long blockedNanos = feed.blockedAtNanos(attacker.toString()).orElseThrow();
      fromBlockNanos.add(Math.max(0, droppedNanos - blockedNanos));
      fromVerdictNanos.add(droppedNanos - postedNanos);
    }
    figures.put("timed", plan.timed);
    putSpread("", fromBlockNanos);
    putSpread("from_verdict_", fromVerdictNanos);
  }

  private long awaitDrop(Prefix source, long sinceNanos) throws IOException {
    while (!prober.isDropped(source)) {
      if (System.nanoTime() - sinceNanos > PATIENCE_NANOS) {
        throw new ClusterException("packets from " + source + " still pass after 10 s");
      }
      LockSupport.parkNanos(BETWEEN_PROBES_NANOS);
    }
    return System.nanoTime();
  }

  /** Waits out the allowance. A confidence under 0.95 is no local decision. */
  private void accuse(List<Prefix> prefixes) {
    String body = Api.verdicts(prefixes.stream().map(Prefix::toString).toList(), "attack", 0.9);
    String key = prefixes.getFirst().toString();
    if (!Wait.until(LOADING, () -> accuser.post("/v1/verdicts", body, key).status() == 200)) {
      throw new ClusterException(ACCUSER + " acknowledges no verdicts");
    }
  }

  private List<Prefix> draw(int count) {
    int first = used.getAndAdd(count);
    if (first + count > MOST_PREFIXES) {
      throw new ClusterException("the run needs too many prefixes; load or time fewer");
    }
    return IntStream.range(first, first + count).mapToObj(DropBench::prefix).toList();
  }

  private static Prefix prefix(int number) {
    return Prefix.v4(16 << 24 | number << 8, 24);
  }

  private static int enforced(Api node) {
    return node.get("/v1/status").body().at("/enforcers/0/prefixes").asInt(0);
  }

  private void putSpread(String name, List<Long> nanos) {
    List<Long> sorted = nanos.stream().sorted().toList();
    figures.put(name + "p50_ms", rounded(sorted.get(sorted.size() / 2) / 1e6));
    figures.put(name + "p99_ms", rounded(sorted.get(sorted.size() * 99 / 100) / 1e6));
    figures.put(name + "max_ms", rounded(sorted.getLast() / 1e6));
  }

  /** With that of the programs it has run: fields 14 to 17 of stat, in hundredths. */
  private double cpuSeconds(String node) throws IOException {
    String stat = Files.readString(proc(node, "stat"));
    List<String> fields = List.of(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1));
    return fields.subList(11, 15).stream().mapToLong(Long::parseLong).sum() / 100.0;
  }

  private long peakMib(String node) throws IOException {
    String status = Files.readString(proc(node, "status"));
    return Long.parseLong(status.replaceAll("(?s).*VmHWM:\\s*([0-9]+).*", "$1")) / 1024;
  }

  private Path proc(String node, String file) {
    return Path.of("/proc", String.valueOf(cluster.member(node).pid()), file);
  }

  private static double rounded(double value) {
    return Math.round(100 * value) / 100.0;
  }
}
