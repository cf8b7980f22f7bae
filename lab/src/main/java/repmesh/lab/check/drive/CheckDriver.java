package repmesh.lab.check.drive;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import repmesh.lab.check.history.CheckPrefixes;
import repmesh.lab.check.history.HistoryEvent;
import repmesh.lab.check.history.Recorder;
import repmesh.lab.check.history.Setup;
import repmesh.lab.cluster.Cluster;
import repmesh.lab.cluster.ClusterException;
import repmesh.lab.cluster.Faults;
import repmesh.lab.cluster.Wait;

/** The course of a run: load and faults, then calm, then the audit. */
public final class CheckDriver {
  private static final Duration RECOVERY = Duration.ofSeconds(90);

  /** Long enough past the patience for every node to be looked at again. */
  private static final long LAST_LOOKS_MILLIS = 3_000;

  private final Cluster cluster;
  private final CheckedMesh mesh;
  private final Random random;
  private final Consumer<String> progress;

  public CheckDriver(
      Cluster cluster, Setup setup, Recorder history, long seed, Consumer<String> progress) {
    this.cluster = cluster;
    // Not from the seed: a second run on the same mesh needs prefixes and keys of its own.
    this.mesh =
        new CheckedMesh(
            setup, cluster.apis(), new CheckPrefixes(new Random().nextInt(1 << 24)), history);
    this.random = new Random(seed);
    this.progress = progress;
    history.add(setup);
  }

  /** Only reads. */
  public void watch(Duration length) {
    try (var watching = new TaskGroup()) {
      startPolling(watching);
      TaskGroup.sleep(length.toMillis());
    }
    var audit = new LogReadback(mesh, wellNodes());
    audit.findCopies(mesh.setup().trusted().stream().map(audit::survey).toList());
    mesh.history().add(new HistoryEvent.Finished(mesh.nowMillis()));
  }

  /** {@code rate} is in verdicts a second at each node. */
  public void load(Duration length, int rate, FaultProfile plan, Duration faultGap) {
    List<SensorClient> sensors =
        IntStream.range(0, mesh.size())
            .mapToObj(node -> new SensorClient(mesh, node, rate, random.nextLong()))
            .toList();
    try (var watching = new TaskGroup()) {
      NodePoller poller = startPolling(watching);
      try (var loading = new TaskGroup()) {
        sensors.forEach(sensor -> sensor.start(loading));
        new CheckWorkload(mesh, sensors, poller::credibility, random.nextLong()).start(loading);
        progress.accept("Loading the mesh for %d s".formatted(length.toSeconds()));
        harm(plan, sensors, mesh.nowMillis() + length.toMillis(), faultGap);
      }
      settle(sensors);
    }
    progress.accept("Reading the logs back");
    var audit = new LogReadback(mesh, wellNodes());
    audit.readLogs();
    audit.findCopies(
        mesh.setup().trusted().stream().map(node -> sensors.get(node).sample()).toList());
    mesh.history().add(new HistoryEvent.Finished(mesh.nowMillis()));
  }

  private NodePoller startPolling(TaskGroup tasks) {
    var poller = new NodePoller(mesh);
    poller.start(tasks);
    var system = ManagementFactory.getOperatingSystemMXBean();
    tasks.every(
        2_000,
        0,
        () ->
            mesh.history()
                .add(new HistoryEvent.Load(mesh.nowMillis(), system.getSystemLoadAverage())));
    return poller;
  }

  private void harm(FaultProfile plan, List<SensorClient> sensors, long endMillis, Duration gap) {
    try (var faults = new Faults(cluster)) {
      var injector = new FaultInjector(mesh, cluster, faults, progress);
      switch (plan) {
        case MIXED ->
            new RandomFaults(mesh, injector, endMillis, random.nextLong()).run(gap.toMillis());
        case OUTAGES -> new ScriptedFaults(mesh, injector, endMillis, random.nextLong()).outages();
        case RESTARTS ->
            new ScriptedFaults(mesh, injector, endMillis, random.nextLong()).restarts();
        case TAILS -> new ScriptedFaults(mesh, injector, endMillis, random.nextLong()).tails();
        case BLACKOUTS -> new PowerLosses(mesh, cluster, injector, sensors).run(endMillis);
        case NONE -> TaskGroup.sleep(endMillis - mesh.nowMillis());
      }
    }
  }

  private void settle(List<SensorClient> sensors) {
    progress.accept("Letting the mesh settle");
    int wanted = mesh.setup().trusted().size() - mesh.setup().mayLose();
    Wait.until(RECOVERY, () -> nodesThatAreWell().size() >= wanted);
    long deadline = mesh.nowMillis() + mesh.setup().patienceMillis() + LAST_LOOKS_MILLIS;
    try (var tasks = new TaskGroup()) {
      mesh.setup()
          .trusted()
          .forEach(node -> tasks.start(() -> sensors.get(node).signOff(deadline)));
    }
    TaskGroup.sleep(deadline - mesh.nowMillis());
  }

  private List<Integer> wellNodes() {
    List<Integer> nodes = nodesThatAreWell();
    if (nodes.isEmpty()) {
      throw new ClusterException("no node is fresh and writable, so the logs cannot be read back");
    }
    return nodes;
  }

  private List<Integer> nodesThatAreWell() {
    return mesh.setup().trusted().stream()
        .gather(
            Gatherers.mapConcurrent(
                mesh.size(), node -> mesh.isWell(node) ? List.of(node) : List.<Integer>of()))
        .flatMap(List::stream)
        .toList();
  }
}
