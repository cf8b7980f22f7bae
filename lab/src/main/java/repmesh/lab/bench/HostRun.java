package repmesh.lab.bench;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import repmesh.lab.bench.Part.Comparison;
import repmesh.lab.bench.drive.Driver;
import repmesh.lab.bench.drive.RunClock;
import repmesh.lab.bench.drive.Sybils;
import repmesh.lab.bench.recording.Recording;
import repmesh.lab.bench.recording.RunTerms;
import repmesh.lab.cluster.Cluster;
import repmesh.lab.cluster.ClusterException;
import repmesh.lab.traffic.Generator;
import repmesh.lab.traffic.Sensor;
import repmesh.lab.traffic.Trace;
import repmesh.lab.traffic.Workload;

/**
 * One host's share of a benchmark on a mesh over many. The driver on the first node's host keeps
 * the time, and the others set their clocks by it just before the start.
 */
public final class HostRun {
  /** Early enough for a silent keeper's probes to time out. */
  private static final long COMPARE_BEFORE_MILLIS = 4_000;

  private final Workload workload;
  private final Cluster cluster;
  private final String host;
  private final Instant start;
  private final InetSocketAddress keeper;
  private CompletableFuture<Optional<Comparison>> comparison =
      CompletableFuture.completedFuture(Optional.empty());

  public HostRun(Workload workload, Cluster cluster, String host, Instant start, int clockPort) {
    this.workload = workload;
    this.cluster = cluster;
    this.host = host;
    this.start = start;
    keeper = new InetSocketAddress(cluster.members().getFirst().address(), clockPort);
  }

  /**
   * Leaves the nodes running, since other hosts may still be reading their logs.
   *
   * @param lead how long before the load to start the nodes, or null if they are running
   */
  public void drive(Path out, @Nullable Duration lead, Consumer<String> progress)
      throws IOException, InterruptedException {
    var trace = new Generator(workload);
    List<Sensor> local = localSensors(trace);
    HostPlan.checkTogether(trace, local);
    // A bad path is to show now, and not after the run.
    Files.write(out, new byte[0]);
    try (ClockServer _ = keepTime();
        var driver = new Driver(trace, RunTerms.of(workload), cluster, local, progress)) {
      CompletableFuture<Part.Launch> launch = lead == null ? null : launch(lead, progress);
      Recording recording = driver.driveAmongOthers(this::nanosToStart);
      new Part(
              workload,
              start.getEpochSecond(),
              host,
              comparison.join().orElse(null),
              launch == null ? null : launch.join(),
              recording)
          .write(out);
    }
  }

  /** Returns once the nodes listen. The load does not wait for them to be fresh. */
  private CompletableFuture<Part.Launch> launch(Duration lead, Consumer<String> progress) {
    var clock = new RunClock();
    clock.startIn(ClockServer.nanosAt(start) - System.nanoTime());
    clock.sleepUntil(-lead.toMillis());
    long fromMillis = clock.millis();
    List<String> names = cluster.namesOn(host);
    cluster.start(names);
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            cluster.awaitFresh(names, lead.plusMillis(workload.lengthMillis()));
            progress.accept("all fresh after %d s".formatted((clock.millis() - fromMillis) / 1000));
          } catch (ClusterException e) {
            progress.accept(String.valueOf(e.getMessage()));
          }
          return new Part.Launch(fromMillis, clock.millis());
        },
        Thread::startVirtualThread);
  }

  /** A host's own name often resolves to loopback there, so a named one listens everywhere. */
  private @Nullable ClockServer keepTime() throws IOException {
    if (!cluster.members().getFirst().address().equals(host)) {
      return null;
    }
    boolean isAddress = host.matches("[0-9.]+|.*:.*");
    return new ClockServer(
        isAddress ? keeper : new InetSocketAddress(keeper.getPort()), ClockServer.nanosAt(start));
  }

  /** A sybil joins on its sponsor's host. */
  private List<Sensor> localSensors(Trace trace) {
    Set<String> here = Set.copyOf(cluster.namesOn(host));
    if (here.isEmpty()) {
      throw new ClusterException("no node in cluster.json has the address " + host);
    }
    if (cluster.names().size() != workload.nodes()) {
      throw new ClusterException(
          "the cluster has %d nodes and --nodes is %d; each run needs a new cluster of its size"
              .formatted(cluster.names().size(), workload.nodes()));
    }
    return trace.sensors().stream()
        .filter(sensor ->
            (sensor.isSeat() ? Optional.of(sensor) : Sybils.sponsorOf(trace, sensor))
                .filter(seat -> here.contains(seat.name()))
                .isPresent())
        .toList();
  }

  private long nanosToStart() {
    long byWallNanos = ClockServer.nanosAt(start);
    var clock = new RunClock();
    clock.startIn(byWallNanos - System.nanoTime());
    clock.sleepUntil(-COMPARE_BEFORE_MILLIS);
    Optional<ClockProbe> probe = ClockProbe.best(keeper);
    long startNanos = probe.map(ClockProbe::startNanos).orElse(byWallNanos);
    long leftNanos = startNanos - System.nanoTime();
    if (leftNanos < 0) {
      throw new ClusterException("the start had passed when the driver was ready; allow more time");
    }
    comparison =
        CompletableFuture.supplyAsync(
            () -> probe.map(first -> compare(first, byWallNanos)),
            CompletableFuture.delayedExecutor(
                leftNanos / 1_000_000 + workload.lengthMillis(), TimeUnit.MILLISECONDS));
    return startNanos - System.nanoTime();
  }

  /** Probes again when the load has ended, to bound the drift. */
  private Comparison compare(ClockProbe first, long byWallNanos) {
    long atEndNanos = ClockProbe.best(keeper).orElse(first).errorOfNanos(first);
    return new Comparison(
        Math.max(first.errorNanos(), atEndNanos) / 1e6, (first.startNanos() - byWallNanos) / 1e6);
  }
}
