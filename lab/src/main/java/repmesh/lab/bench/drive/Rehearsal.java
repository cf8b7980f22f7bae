package repmesh.lab.bench.drive;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import repmesh.core.host.Machine;
import repmesh.lab.bench.recording.Problems;
import repmesh.lab.bench.recording.RunTerms;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.Cluster;
import repmesh.lab.cluster.ClusterException;
import repmesh.lab.cluster.Folder;
import repmesh.lab.cluster.Layout;
import repmesh.lab.traffic.BenchScenario;
import repmesh.lab.traffic.Generator;
import repmesh.lab.traffic.Workload;
import repmesh.node.Node;
import repmesh.node.Tap;
import repmesh.node.config.Config;

/**
 * Takes a small mesh through the benchmark's load and the usual troubles, with all its nodes in
 * this process. So one JVM profiles them all, and sees in seconds what one node would in minutes.
 * Nothing is judged, and the steps keep to the clock: a slow machine only gets thinner profiles.
 */
public final class Rehearsal {
  private static final Workload WORKLOAD =
      new Workload(
          BenchScenario.STEADY,
          7,
          3,
          20,
          1,
          Workload.DEFAULT_RATE,
          Workload.DEFAULT_ZIPF,
          0.15,
          0,
          0);

  /**
   * The seats of a small mesh hear pages from their authors. Only guests get a large one's bundles.
   */
  private static final int GUESTS = 3;

  private static final String PAGE_GAP_MILLIS = "100";
  private static final long START_MILLIS = 30_000;
  private static final long STALL_AT_MILLIS = 3_000;
  private static final long STALL_MILLIS = 3_000;
  private static final long WIPE_AT_MILLIS = 8_000;
  private static final long RESTART_AT_MILLIS = 13_000;
  private static final long READ_MILLIS = 250;
  private static final List<String> READS =
      List.of(
          "/v1/status",
          "/v1/reporters",
          "/v1/blocks",
          "/v1/prefixes/192.0.2.0/24",
          "/v1/milestones",
          "/metrics");

  private final Cluster cluster;
  private final List<String> seats;
  private final RunClock clock = new RunClock();
  private final Map<String, Node> nodes = new ConcurrentHashMap<>();
  private final List<Executor> toStall = new ArrayList<>();

  private Rehearsal(Cluster cluster) {
    this.cluster = cluster;
    seats = cluster.names();
  }

  /** Gives {@code first} the config of a node before any starts. */
  public static void play(Consumer<Path> first) {
    var trace = new Generator(WORKLOAD);
    Layout layout = Layout.of(trace.sensors()).with("page_gap_ms", PAGE_GAP_MILLIS);
    try (Cluster cluster = Cluster.unstarted(layout)) {
      first.accept(cluster.folder().config(cluster.names().getFirst()));
      new Rehearsal(cluster).play(trace);
    }
  }

  private void play(Generator trace) {
    EventLoopGroup posting = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    try (ExecutorService background = Executors.newCachedThreadPool()) {
      seats.parallelStream().forEach(name -> start(name, Tap.NONE));
      addGuests();
      var load = new Load(trace.sensors(), posting, clock, RunTerms.of(WORKLOAD), new Problems());
      trace.sensors().forEach(seat -> load.aim(seat.number(), cluster.member(seat.name())));
      clock.startIn(0);
      var _ = background.submit(() -> keepReading(cluster.api(seats.getFirst())));
      var _ = background.submit(() -> load.play(trace.events(_ -> true), _ -> {}));
      try {
        makeTrouble();
        clock.sleepUntil(trace.lengthMillis());
      } finally {
        background.shutdownNow();
      }
    } finally {
      var _ = posting.shutdownGracefully(0, 0, TimeUnit.SECONDS);
      nodes.values().forEach(Node::close);
    }
  }

  private void addGuests() {
    for (int i = 0; i < GUESTS; i++) {
      Api sponsor = cluster.api(seats.get(i));
      clock.await(
          () -> sponsor.probe().equals(Optional.of("fresh")), START_MILLIS - clock.millis());
      try {
        start(
            cluster.inviteGuest(sponsor.name(), "guest-" + i).name(),
            i == 0 ? new Stalling() : Tap.NONE);
      } catch (ClusterException _) {
        // The sponsor is not fresh.
      }
    }
  }

  private void makeTrouble() {
    clock.sleepUntil(STALL_AT_MILLIS);
    toStall.forEach(thread -> thread.execute(() -> clock.sleep(STALL_MILLIS)));

    clock.sleepUntil(WIPE_AT_MILLIS);
    String wiped = seats.getLast();
    Optional.ofNullable(nodes.remove(wiped)).ifPresent(Node::close);
    Folder.deleteTree(cluster.member(wiped).data());
    start(wiped, Tap.NONE);

    clock.sleepUntil(RESTART_AT_MILLIS);
    List<String> all = List.copyOf(nodes.keySet());
    nodes.values().parallelStream().forEach(Node::close);
    all.parallelStream().forEach(name -> start(name, Tap.NONE));
  }

  private void keepReading(Api api) {
    while (true) {
      try (var _ = api.followBlocks()) {
        for (int i = 0; ; i++) {
          api.get(READS.get(i % READS.size()));
          clock.sleep(READ_MILLIS);
        }
      } catch (ClusterException _) {
        clock.sleep(READ_MILLIS);
      }
    }
  }

  private void start(String name, Tap tap) {
    try {
      nodes.put(name, Node.start(Config.load(cluster.folder().config(name)), tap));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private final class Stalling implements Tap {
    @Override
    public Machine machine(Machine real, Executor coreThread) {
      toStall.add(coreThread);
      return real;
    }
  }
}
