package repmesh.lab.bench.drive;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.bench.recording.Course;
import repmesh.lab.bench.recording.Problems;
import repmesh.lab.bench.recording.Recording;
import repmesh.lab.bench.recording.Recording.Outage;
import repmesh.lab.bench.recording.RunTerms;
import repmesh.lab.bench.recording.TimeSpent;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.Cluster;
import repmesh.lab.cluster.ClusterException;
import repmesh.lab.cluster.Member;
import repmesh.lab.traffic.Event;
import repmesh.lab.traffic.Sensor;
import repmesh.lab.traffic.Trace;

/** Plays a trace once on the nodes of this machine, and records what they do. */
@SuppressWarnings("FutureReturnValueIgnored")
public // Background work ends when it is interrupted.
final class Driver implements AutoCloseable {
  private static final int NODES_PER_THREAD = 32;
  private static final int MOST_THREADS = 4;
  private static final long OPENING_MILLIS = 60_000;
  private static final long DRAIN_MILLIS = 30_000;
  private static final long PROGRESS_MILLIS = 10_000;

  /** After the last acknowledgement. A block that takes longer is missing rather than late. */
  private static final long SETTLE_MILLIS = RunTerms.DEADLINE_MILLIS + 1_000;

  private final Trace trace;
  private final RunTerms terms;
  private final Cluster cluster;
  private final List<Sensor> local;
  private final Consumer<String> progress;
  private final Map<Sensor, Member> seats = new LinkedHashMap<>();
  private final RunClock clock = new RunClock();
  private final Problems problems = new Problems();
  private final FreshnessPoll freshness = new FreshnessPoll();
  private final Sightings sightings;
  private final List<BlockWatcher> watchers = new ArrayList<>();
  private final ExecutorService background = Executors.newVirtualThreadPerTaskExecutor();
  private final ExecutorService measuring = Executors.newSingleThreadExecutor();
  private final EventLoopGroup posting;
  private final EventLoopGroup watching;

  /**
   * Connects to nothing yet.
   *
   * @param local the sensors to play: seats that run on this machine, and sybils
   */
  public Driver(
      Trace trace, RunTerms terms, Cluster cluster, List<Sensor> local, Consumer<String> progress) {
    this.trace = trace;
    this.terms = terms;
    this.cluster = cluster;
    this.local = local;
    this.progress = progress;
    Map<String, Member> members =
        cluster.members().stream().collect(Collectors.toMap(Member::name, member -> member));
    for (Sensor seat : trace.sensors().stream().filter(Sensor::isSeat).toList()) {
      Member member = members.get(seat.name());
      if (member == null) {
        throw new ClusterException(
            "the cluster has no %s; make it with --sensors and the trace's sensors.csv"
                .formatted(seat.name()));
      }
      seats.put(seat, member);
    }
    sightings = new Sightings(honestSeats().stream().map(Sensor::number).toList());
    int threads = Math.clamp(local.size() / NODES_PER_THREAD, 1, MOST_THREADS);
    posting = new MultiThreadIoEventLoopGroup(threads, NioIoHandler.newFactory());
    watching = new MultiThreadIoEventLoopGroup(Math.min(2, threads), NioIoHandler.newFactory());
  }

  /**
   * Once only. Returns when the mesh has had its time to settle.
   *
   * @param nanosToStart asked once all is ready
   */
  public Recording drive(LongSupplier nanosToStart) throws IOException, InterruptedException {
    return drive(nanosToStart, false);
  }

  /** For one host of several. Another may still be draining, and yet decide blocks here. */
  public Recording driveAmongOthers(LongSupplier nanosToStart)
      throws IOException, InterruptedException {
    return drive(nanosToStart, !drivesAll());
  }

  private Recording drive(LongSupplier nanosToStart, boolean isAmongOthers)
      throws IOException, InterruptedException {
    SocketCounters.read();
    var load = new Load(local, posting, clock, terms, problems);
    localSeats().forEach(seat -> load.aim(seat.number(), memberOf(seat)));
    var sybils = new Sybils(trace, local, cluster, load, background);
    var poll = new OpinionPoll(apis(honestSeats()), seats, clock, problems);
    List<String> names = localSeats().stream().map(Sensor::name).toList();
    var meter = new Meter(() -> cluster.members(names), List.copyOf(seats.values()));
    List<Integer> honest = honestSeats().stream().map(Sensor::number).toList();
    var milestones = new MilestonePoll(honest, seats.size(), terms, clock);
    var shares = new TimeShares(Path.of("/proc"), () -> cluster.members(names));
    var posted = new int[trace.sensors().size()];
    Set<Integer> numbers = local.stream().map(Sensor::number).collect(Collectors.toSet());
    Iterator<Event> events = trace.events(numbers::contains);
    try (var faults = new FaultPlayer(trace, local, cluster, clock, problems)) {
      if (terms.benchmark() && local.size() > 1) {
        background.submit(() -> Niceness.keepLowered(cluster::members, clock));
      }
      watch();
      // Asking makes a generator plan its first half minute, which is not to make the start late.
      boolean hasEvents = events.hasNext();
      clock.startIn(nanosToStart.getAsLong());
      faults.start(background);
      background.submit(() -> poll.run(background));
      for (Sensor seat : honestSeats()) {
        background.submit(() -> freshness.follow(seat.number(), new Api(memberOf(seat)), clock));
        background.submit(() -> milestones.follow(seat.number(), new Api(memberOf(seat))));
      }
      Future<?> sharing =
          measuring.submit(
              () -> shares.sampleBetween(terms.timedFromMillis(), terms.timedUntilMillis(), clock));
      background.submit(this::narrate);
      Future<?> metering = background.submit(() -> meter(meter));
      if (hasEvents) {
        load.play(
            events,
            event -> {
              sybils.onEventOf(event.sensor());
              milestones.due(event);
              posted[event.sensor()] += terms.isTimed(event.atMillis()) ? 1 : 0;
            });
      }
      progress.accept("waiting for the last answers and blocks");
      List<Outage> outages = faults.finish();
      int sybilsJoined = sybils.finish();
      clock.sleepUntil(trace.lengthMillis());
      load.drain(DRAIN_MILLIS);
      clock.sleepUntil(trace.lengthMillis() + (isAmongOthers ? DRAIN_MILLIS : 0));
      clock.sleep(SETTLE_MILLIS);
      await(metering);
      await(sharing);
      long endMillis = clock.millis();
      TimeSpent time = timeSpent(milestones, shares, meter, posted);
      progress.accept("checking the lists of blocks and the logs");
      compareLists();
      int audited =
          audit(load, isAmongOthers || drivesAll() ? List.copyOf(seats.keySet()) : List.of());
      // The streams are still read, and a node that is no longer asked would pass for fresh.
      var course =
          new Course(freshness.notFresh(clock.millis()), meter.costs(), meter.links(), time);
      // So that a late block can be traced to its node, and to what that node called itself.
      List<Outage> unwell = Stream.concat(outages.stream(), course.notFresh().stream()).toList();
      return new Recording(
          local.stream().map(Sensor::number).toList(),
          endMillis,
          watchers.isEmpty() ? List.of() : List.of(sightings.view(unwell)),
          outages,
          // In a trace from elsewhere, a cut may keep an acknowledged verdict from a fresh node.
          terms.benchmark() ? faults.blocksWhenFresh() : List.of(),
          localSeats().stream().flatMap(s -> load.receiptsOf(s).setbacks().stream()).toList(),
          poll.opinions(),
          load.promptAcks(),
          load.lateness(),
          meter.usage(),
          course,
          meter.ownCores(),
          audited,
          sybilsJoined,
          problems.list());
    }
  }

  @Override
  public void close() {
    posting.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    watching.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    background.shutdownNow();
    measuring.shutdownNow();
  }

  private TimeSpent timeSpent(
      MilestonePoll milestones, TimeShares shares, Meter meter, int[] posted) {
    double seconds = Math.max(1, terms.timedUntilMillis() - terms.timedFromMillis()) / 1e3;
    var nodes = new ArrayList<TimeSpent.OfNode>();
    for (Sensor seat : honestSeats()) {
      Map<String, Double> figures = shares.of(seat.name());
      figures.putAll(meter.peerTraffic(seat.name()));
      figures.put("entries_per_s", Math.rint(posted[seat.number()] / seconds));
      nodes.add(new TimeSpent.OfNode(seat.number(), figures));
    }
    return new TimeSpent(
        localSeats().stream().map(seat -> memberOf(seat).address()).findFirst().orElse(""),
        shares.machine(),
        shares.threads(),
        nodes,
        milestones.blocks(sightings::firstShown),
        milestones.gaps());
  }

  private void watch() {
    for (Sensor seat : honestSeats()) {
      var dialer = new Dialer(watching.next(), memberOf(seat));
      watchers.add(
          new BlockWatcher(seat.number(), dialer, sightings, freshness, clock, background::submit));
    }
    watchers.forEach(BlockWatcher::connect);
    clock.await(() -> watchers.stream().allMatch(BlockWatcher::hasOpened), OPENING_MILLIS);
    for (BlockWatcher watcher : watchers) {
      if (!watcher.hasOpened()) {
        throw new ClusterException(watcher.name() + " gives no event stream; is it running?");
      }
    }
  }

  private void narrate() {
    for (long at = 0; at < trace.lengthMillis(); at += PROGRESS_MILLIS) {
      clock.sleepUntil(at);
      int notFresh = freshness.notFreshNow(clock.millis()).size();
      progress.accept(
          "%d of %d s%s%s"
              .formatted(
                  at / 1000,
                  Math.ceilDiv(trace.lengthMillis(), 1000),
                  at < terms.timedFromMillis() ? ", warming up" : "",
                  notFresh == 0 ? "" : ", " + notFresh + " not fresh"));
    }
  }

  private Meter meter(Meter meter) throws IOException {
    meter.sampleBetween(terms.timedFromMillis(), terms.timedUntilMillis(), clock);
    return meter;
  }

  /** The streams are what is timed, so they must tell the same as the lists. */
  private void compareLists() {
    watchers.stream()
        .gather(Gatherers.mapConcurrent(MOST_THREADS, this::differences))
        .flatMap(List::stream)
        .forEach(problems::add);
  }

  private List<String> differences(BlockWatcher watcher) {
    try {
      List<String> differing =
          watcher.differences(RunTerms.DEADLINE_MILLIS).stream()
              .filter(p -> terms.judged().test(Prefix.parse(p)))
              .toList();
      return differing.isEmpty()
          ? List.of()
          : List.of(
              "the list of blocks and the events of %s differ on %d prefixes, such as %s"
                  .formatted(watcher.name(), differing.size(), differing.getFirst()));
    } catch (ClusterException e) {
      return List.of("no list of blocks at the end: " + e.getMessage());
    }
  }

  private int audit(Load load, List<Sensor> disks) {
    for (Sensor seat : honestSeats()) {
      if (terms.benchmark() && !load.receiptsOf(seat).addUp()) {
        problems.add("the entry numbers of " + seat.name() + " show entries lost or logged twice");
      }
    }
    List<Receipts> receipts = honestSeats().stream().map(load::receiptsOf).toList();
    return new Audit(apis(honestSeats()), apis(disks), drivesAll(), problems)
        .check(
            receipts.stream().flatMap(of -> of.lastBeforeFailures().stream()).toList(),
            receipts.stream().flatMap(of -> of.samples().stream()).toList());
  }

  private boolean drivesAll() {
    return localSeats().size() == seats.size();
  }

  private List<Sensor> localSeats() {
    return local.stream().filter(Sensor::isSeat).toList();
  }

  private List<Sensor> honestSeats() {
    return local.stream().filter(Sensor::isHonest).toList();
  }

  private List<Api> apis(List<Sensor> of) {
    return of.stream().map(seat -> new Api(memberOf(seat))).toList();
  }

  private Member memberOf(Sensor seat) {
    return Objects.requireNonNull(seats.get(seat));
  }

  public static void await(Future<?> work) throws IOException, InterruptedException {
    try {
      work.get();
    } catch (ExecutionException e) {
      throw new IOException("cannot measure the nodes: " + e.getCause(), e);
    }
  }
}
