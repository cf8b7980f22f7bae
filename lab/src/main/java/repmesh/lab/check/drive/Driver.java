package repmesh.lab.check.drive;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import repmesh.lab.check.history.Event;
import repmesh.lab.check.history.Prefixes;
import repmesh.lab.check.history.Recorder;
import repmesh.lab.check.history.Setup;
import repmesh.lab.cluster.Cluster;
import repmesh.lab.cluster.ClusterException;
import repmesh.lab.cluster.Faults;
import repmesh.lab.cluster.Wait;

/** The course of a run: load and faults, then calm, then the audit. */
public final class Driver {
  private static final Duration RECOVERY = Duration.ofSeconds(90);

  /** Long enough past the patience for every node to be looked at again. */
  private static final long LAST_LOOKS_MILLIS = 3_000;

  private final Cluster cluster;
  private final Mesh mesh;
  private final Random random;
  private final Consumer<String> progress;

  public Driver(
      Cluster cluster, Setup setup, Recorder history, long seed, Consumer<String> progress) {
    this.cluster = cluster;
    // Not from the seed: a second run on the same mesh needs prefixes and keys of its own.
    this.mesh =
        new Mesh(setup, cluster.apis(), new Prefixes(new Random().nextInt(1 << 24)), history);
    this.random = new Random(seed);
    this.progress = progress;
    history.add(setup);
  }

  /** Only reads. */
  public void watch(Duration length) {
    try (var watching = new Crew()) {
      lookOut(watching);
      Crew.sleep(length.toMillis());
    }
    var audit = new Audit(mesh, wellNodes());
    audit.findCopies(mesh.setup().trusted().stream().map(audit::survey).toList());
    mesh.history().add(new Event.Finished(mesh.nowMillis()));
  }

  /** {@code rate} is in verdicts a second at each node. */
  public void load(Duration length, int rate, Plan plan, Duration faultGap) {
    List<Sensor> sensors =
        IntStream.range(0, mesh.size())
            .mapToObj(node -> new Sensor(mesh, node, rate, random.nextLong()))
            .toList();
    try (var watching = new Crew()) {
      Lookout lookout = lookOut(watching);
      try (var loading = new Crew()) {
        sensors.forEach(sensor -> sensor.start(loading));
        new Stories(mesh, sensors, lookout::credibility, random.nextLong()).start(loading);
        progress.accept("Loading the mesh for %d s".formatted(length.toSeconds()));
        harm(plan, sensors, mesh.nowMillis() + length.toMillis(), faultGap);
      }
      settle(sensors);
    }
    progress.accept("Reading the logs back");
    var audit = new Audit(mesh, wellNodes());
    audit.readLogs();
    audit.findCopies(
        mesh.setup().trusted().stream().map(node -> sensors.get(node).sample()).toList());
    mesh.history().add(new Event.Finished(mesh.nowMillis()));
  }

  private Lookout lookOut(Crew crew) {
    var lookout = new Lookout(mesh);
    lookout.start(crew);
    var system = ManagementFactory.getOperatingSystemMXBean();
    crew.every(
        2_000,
        0,
        () -> mesh.history().add(new Event.Load(mesh.nowMillis(), system.getSystemLoadAverage())));
    return lookout;
  }

  private void harm(Plan plan, List<Sensor> sensors, long endMillis, Duration gap) {
    try (var faults = new Faults(cluster)) {
      var saboteur = new Saboteur(mesh, cluster, faults, progress);
      switch (plan) {
        case MIXED -> new Mayhem(mesh, saboteur, endMillis, random.nextLong()).run(gap.toMillis());
        case OUTAGES -> new Drills(mesh, saboteur, endMillis, random.nextLong()).outages();
        case RESTARTS -> new Drills(mesh, saboteur, endMillis, random.nextLong()).restarts();
        case TAILS -> new Drills(mesh, saboteur, endMillis, random.nextLong()).tails();
        case BLACKOUTS -> new Blackouts(mesh, cluster, saboteur, sensors).run(endMillis);
        case NONE -> Crew.sleep(endMillis - mesh.nowMillis());
      }
    }
  }

  private void settle(List<Sensor> sensors) {
    progress.accept("Letting the mesh settle");
    int wanted = mesh.setup().trusted().size() - mesh.setup().mayLose();
    Wait.until(RECOVERY, () -> nodesThatAreWell().size() >= wanted);
    long deadline = mesh.nowMillis() + mesh.setup().patienceMillis() + LAST_LOOKS_MILLIS;
    try (var crew = new Crew()) {
      mesh.setup().trusted().forEach(node -> crew.start(() -> sensors.get(node).signOff(deadline)));
    }
    Crew.sleep(deadline - mesh.nowMillis());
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
