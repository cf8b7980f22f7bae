package repmesh.lab.bench;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Directory;
import repmesh.lab.bench.drive.ConsoleTraffic;
import repmesh.lab.bench.drive.Driver;
import repmesh.lab.bench.drive.RunClock;
import repmesh.lab.bench.drive.SocketCounters;
import repmesh.lab.bench.judge.Report;
import repmesh.lab.bench.recording.Recording;
import repmesh.lab.bench.recording.Recording.Opinion;
import repmesh.lab.bench.recording.Recording.Outage;
import repmesh.lab.bench.recording.RunTerms;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.Cluster;
import repmesh.lab.cluster.ClusterException;
import repmesh.lab.cluster.CpuPin;
import repmesh.lab.cluster.Layout;
import repmesh.lab.rig.DerivedTrace;
import repmesh.lab.rig.Rig;
import repmesh.lab.rig.SupportSample;
import repmesh.lab.traffic.Fault;
import repmesh.lab.traffic.Generator;
import repmesh.lab.traffic.Sensor;
import repmesh.lab.traffic.Trace;
import repmesh.lab.traffic.Workload;
import repmesh.node.config.RosterFile;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The benchmark of one real node in a {@link Rig}. The node is loaded, watched, metered and judged
 * just as one of many is.
 */
public final class RigBench {
  private static final long READY_MILLIS = 180_000;
  private static final long LEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** From the kill, with or without its disk. */
  private static final long FRESH_WITHIN_MILLIS = 15_000;

  /** After the trace: by then the slowest page has come. */
  private static final long QUIET_MILLIS = 4_000;

  private final RigPlan plan;
  private final Workload workload;
  private final RunTerms terms;
  private final Cluster cluster;
  private final Consumer<String> progress;
  private final Sensor node;
  private final Trace trace;
  private final SupportSample sample;
  private final RunClock clock = new RunClock();
  private final Queue<Opinion> peersWeights = new ConcurrentLinkedQueue<>();
  private final CompletableFuture<Long> started = new CompletableFuture<>();
  private final ExecutorService background = Executors.newVirtualThreadPerTaskExecutor();

  /** What was seen in the timed seconds. */
  private record Timed(Rig.Work work, ObjectNode vitals) {}

  private RigBench(RigPlan plan, Generator generated, Cluster cluster, Consumer<String> progress) {
    this.plan = plan;
    this.workload = plan.workload();
    this.terms = RunTerms.of(workload);
    this.cluster = cluster;
    this.progress = progress;
    List<Sensor> usual =
        usualSensors(generated, new Directory(RosterFile.read(cluster.folder().roster()).roster()));
    node = usual.get(0);
    trace =
        plan.collusion().keepsWarm()
            ? DerivedTrace.keptWarm(generated, usual.get(1).number())
            : generated;
    sample = new SupportSample(trace.lengthMillis() + QUIET_MILLIS - terms.lifeMillis());
  }

  public static Report run(RigPlan plan, Consumer<String> progress)
      throws IOException, InterruptedException {
    var generated = new Generator(plan.workload());
    SocketCounters.read();
    progress.accept("founding a mesh of " + plan.workload().nodes());
    Supplier<Report> judging;
    try (Cluster cluster =
        Cluster.unstarted(
            new Layout(
                Layout.of(generated.sensors()).seats(), plan.settings(), plan.nodeFlags()))) {
      judging = new RigBench(plan, generated, cluster, progress).play();
    }
    progress.accept("judging");
    return judging.get();
  }

  /** Returns the judging, which needs neither the node nor the memory that the rig holds. */
  private Supplier<Report> play() throws IOException, InterruptedException {
    var figures = new RigFigures(plan, node);
    var rig =
        new Rig(
            cluster.folder(),
            trace,
            node.number(),
            plan.collusion(),
            workload.rate() * workload.nodes(),
            sample::offer);
    CompletableFuture<Timed> timed = started.thenApplyAsync(_ -> time(rig), background);
    CompletableFuture<SupportCheck> support = started.thenApplyAsync(_ -> askSupport(), background);
    CompletableFuture<Optional<Throttle.Outcome>> throttling =
        started.thenApplyAsync(_ -> throttle(), background);
    CompletableFuture<Double> restarting = started.thenApplyAsync(_ -> timeRestart(), background);
    var _ = started.thenRunAsync(() -> notePeersWeights(rig), background);
    var problems = new ArrayList<String>();
    Recording recording;
    Optional<SupportCheck> check;
    Optional<Throttle.Outcome> throttled;
    double toWholeSeconds;
    var console = new ConsoleTraffic(cluster.api(node.name()));
    try (rig;
        console;
        var driver = new Driver(withKills(trace), terms, cluster, List.of(node), progress)) {
      startNode(rig);
      if (plan.withConsole()) {
        console.open(progress);
      }
      recording = driver.drive(() -> begin(rig)).withOpinions(List.copyOf(peersWeights));
      check = awaitSupport(support, problems);
      throttled = throttling.join();
      toWholeSeconds = restarting.join();
      // A node that is stopped cleanly writes out its flight recording.
      cluster.down();
    } finally {
      background.shutdownNow();
    }
    problems.addAll(rig.problems());
    Trace logged =
        DerivedTrace.tapped(withKills(rig.logged()), event -> check.ifPresent(c -> c.count(event)));
    Timed seen = timed.join();
    List<Recording> judged = List.of(recording.withSetbacks(rig.setbacks()));
    return () -> {
      Report report =
          Bench.judge(Bench.heading(workload).put("scenario", "rig"), logged, terms, judged, 0);
      ObjectNode more = figures.of(seen.work(), report, problems).setAll(seen.vitals());
      Report.put(more, "wiped_to_fresh_s", secondsToFresh(Fault.Action.WIPE, recording, problems));
      Report.put(
          more, "restarted_to_fresh_s", secondsToFresh(Fault.Action.KILL, recording, problems));
      Report.put(more, "restarted_to_whole_s", toWholeSeconds);
      throttled.ifPresent(outcome -> more.set("throttle", outcome.figures(report, problems)));
      more.setAll(console.figures());
      check.ifPresent(counted -> more.set("support", counted.figures()));
      return report.with(more, problems);
    };
  }

  private static Optional<SupportCheck> awaitSupport(
      CompletableFuture<SupportCheck> asking, List<String> problems) {
    try {
      return Optional.of(asking.join());
    } catch (CompletionException e) {
      problems.add("the support could not be checked: " + e.getMessage());
      return Optional.empty();
    }
  }

  private void startNode(Rig rig) throws IOException {
    progress.accept("starting " + node.name() + ", the real node");
    cluster.start(List.of(node.name()));
    if (plan.core() != null) {
      var _ = new CpuPin(cluster.member(node.name()).pid(), plan.core());
    }
    var api = cluster.api(node.name());
    boolean ready =
        clock.await(
            () -> !rig.problems().isEmpty() || (rig.isPrimed() && Throttle.isWell(api)),
            READY_MILLIS);
    if (!ready || !rig.problems().isEmpty()) {
      throw new ClusterException("the node did not get ready in the rig " + rig.problems());
    }
  }

  private long begin(Rig rig) {
    long startNanos = System.nanoTime() + LEAD_NANOS;
    clock.startIn(LEAD_NANOS);
    rig.playFrom(startNanos);
    started.complete(startNanos);
    return startNanos - System.nanoTime();
  }

  private Timed time(Rig rig) {
    clock.sleepUntil(terms.timedFromMillis());
    rig.takeWork();
    ObjectNode vitals =
        new NodeUsage(() -> cluster.member(node.name()), clock).watch(terms.timedUntilMillis());
    return new Timed(rig.takeWork(), vitals);
  }

  /**
   * A node whose evidence is partial blocks by its peers' tally, and the weights that it shows
   * stand still. So in those rounds a block is owed only if it reaches the threshold by their
   * weights too.
   */
  private void notePeersWeights(Rig rig) {
    Api api = cluster.api(node.name());
    while (true) {
      if (api.probe().isEmpty() || !Throttle.isWell(api)) {
        int[] lowest = rig.weights().join();
        peersWeights.add(new Opinion(clock.millis(), lowest, new int[lowest.length]));
      }
      clock.sleep(Opinion.ROUND_MILLIS);
    }
  }

  private SupportCheck askSupport() {
    clock.sleepUntil(trace.lengthMillis() + QUIET_MILLIS);
    Api api = cluster.api(node.name());
    if (!plan.kills(node.number()).isEmpty() || plan.throttle() != null) {
      cluster.awaitFresh(List.of(node.name()));
      // A node is fresh by its peers' decisions before it has the evidence.
      if (!clock.await(
          () -> !api.get("/v1/status").body().path("partial").asBoolean(), READY_MILLIS)) {
        throw new ClusterException("the node's evidence did not become whole");
      }
    }
    return new SupportCheck(sample, api, cluster.members(), clock, terms);
  }

  /** From when the node is started again until it is fresh with all its evidence. */
  private double timeRestart() {
    Optional<Fault> kill =
        plan.kills(node.number()).stream().filter(it -> it.action() == Fault.Action.KILL).findAny();
    if (kill.isEmpty()) {
      return Double.NaN;
    }
    long fromMillis = kill.get().atMillis() + kill.get().durationMillis();
    long pid = cluster.member(node.name()).pid();
    clock.sleepUntil(fromMillis);
    Api api = cluster.api(node.name());
    return clock.await(() -> cluster.member(node.name()).pid() != pid && isWhole(api), READY_MILLIS)
        ? (clock.millis() - fromMillis) / 1000.0
        : Double.POSITIVE_INFINITY;
  }

  private static boolean isWhole(Api api) {
    try {
      JsonNode status = api.get("/v1/status").body();
      return status.path("state").asString().equals("fresh") && !status.path("partial").asBoolean();
    } catch (ClusterException _) {
      return false;
    }
  }

  private Optional<Throttle.Outcome> throttle() {
    Throttle throttle = plan.throttle();
    if (throttle == null) {
      return Optional.empty();
    }
    clock.sleepUntil(plan.millisOf(throttle.atSeconds()));
    return Optional.of(throttle.apply(cluster.member(node.name()), clock, terms));
  }

  /** Not a number if the plan has no such kill. Adds to {@code problems} if it took too long. */
  private double secondsToFresh(Fault.Action action, Recording recording, List<String> problems) {
    Optional<Fault> kill =
        plan.kills(node.number()).stream().filter(fault -> fault.action() == action).findAny();
    if (kill.isEmpty()) {
      return Double.NaN;
    }
    Outage outage =
        recording.outages().stream()
            .min(Comparator.comparingLong(o -> Math.abs(o.fromMillis() - kill.get().atMillis())))
            .orElseThrow();
    long millis = outage.untilMillis() - outage.fromMillis();
    if (millis > FRESH_WITHIN_MILLIS) {
      problems.add("the node was not fresh within 15 s of the " + action.word());
    }
    return millis / 1000.0;
  }

  private Trace withKills(Trace base) {
    var faults = new ArrayList<>(base.faults());
    faults.addAll(plan.kills(node.number()));
    return DerivedTrace.withFaults(base, faults);
  }

  /** Honest sensors that no fault strikes, the most usual first: by cell size, and by rate. */
  private static List<Sensor> usualSensors(Generator trace, Directory directory) {
    int seats = trace.seatCount();
    Cells cells = directory.cells();
    double meanCell = (double) seats / cells.count();
    return trace.sensors().stream()
        .filter(Sensor::isHonest)
        .filter(seat -> trace.faults().stream().noneMatch(f -> f.targets().contains(seat.number())))
        .sorted(
            Comparator.comparingDouble(seat -> {
              int cell = cells.members(cells.cellOf(directory.get(seat.number()))).size();
              return Math.abs(cell / meanCell - 1)
                  + Math.abs(trace.share(seat.number()) * seats - 1);
            }))
        .toList();
  }
}
