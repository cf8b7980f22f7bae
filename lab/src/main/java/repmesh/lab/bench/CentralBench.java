package repmesh.lab.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import repmesh.lab.bench.drive.CentralPoster;
import repmesh.lab.bench.drive.Driver;
import repmesh.lab.bench.drive.Meter;
import repmesh.lab.bench.drive.RunClock;
import repmesh.lab.bench.drive.Sightings;
import repmesh.lab.bench.drive.SocketCounters;
import repmesh.lab.bench.judge.Report;
import repmesh.lab.bench.recording.Course;
import repmesh.lab.bench.recording.Latencies;
import repmesh.lab.bench.recording.Problems;
import repmesh.lab.bench.recording.Recording;
import repmesh.lab.bench.recording.RunTerms;
import repmesh.lab.central.Central;
import repmesh.lab.cluster.Member;
import repmesh.lab.traffic.Event;
import repmesh.lab.traffic.Generator;
import repmesh.lab.traffic.Sensor;
import repmesh.lab.traffic.Trace;
import repmesh.lab.traffic.Workload;
import tools.jackson.databind.node.ObjectNode;

/**
 * The benchmark's traffic, meter and judge, with a central service in place of the mesh. Every seat
 * reports and subscribes, and as in a mesh the honest ones are timed.
 */
public final class CentralBench {
  private static final long TICK_MILLIS = 5;

  /** A central service has no second way to deliver, so once it is quiet it is done. */
  private static final long QUIET_MILLIS = 3_000;

  private final Workload workload;
  private final Trace trace;
  private final RunTerms terms;
  private final long batchMillis;
  private final List<Sensor> seats;
  private final RunClock clock = new RunClock();
  private final Problems problems = new Problems();
  private final Latencies lateness = new Latencies();
  private final Sightings sightings;
  private final List<CentralPoster> couriers = new ArrayList<>();
  private volatile long lastSightingMillis;

  /**
   * Refuses a run in which verdicts would expire.
   *
   * @param batch how often a reporter sends
   */
  public CentralBench(Workload workload, Duration batch) {
    this.workload = workload;
    trace = new Generator(workload);
    terms = RunTerms.of(workload);
    batchMillis = batch.toMillis();
    if (trace.lengthMillis() > terms.lifeMillis() - RunTerms.DEADLINE_MILLIS || batchMillis < 1) {
      throw new IllegalArgumentException(
          "a central run is shorter than a verdict's life, and its --batch is 1 ms or more");
    }
    seats = trace.sensors().stream().filter(Sensor::isSeat).toList();
    sightings = new Sightings(seats.stream().filter(Sensor::isHonest).map(Sensor::number).toList());
  }

  /** Once only. In the report, each process of the service stands for a node. */
  public Report run(String name, Central central, Consumer<String> progress)
      throws IOException, InterruptedException {
    SocketCounters.read();
    for (Sensor seat : seats) {
      couriers.add(new CentralPoster(central.reporter(seat.number()), clock, terms, problems));
    }
    for (Sensor seat : seats) {
      central.subscribe(seat.number(), (prefix, blocked) -> saw(seat, prefix, blocked));
    }
    progress.accept("loading for " + trace.lengthMillis() / 1000 + " s");
    Recording recording = record(new Meter(() -> processesOf(central)));
    progress.accept("judging");
    ObjectNode heading = Bench.heading(workload);
    heading.put("central", name).put("processes", central.pids().size());
    heading.put("batch_ms", batchMillis).put("forgiven_blocks", central.forgivenBlocks());
    return Bench.judge(heading, trace, terms, List.of(recording), 0);
  }

  private Recording record(Meter meter) throws IOException, InterruptedException {
    Iterator<Event> events = trace.events(sensor -> sensor < seats.size());
    // Asking makes a generator plan its first half minute, which is not to make the start late.
    var _ = events.hasNext();
    clock.startIn(0);
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        Future<?> metering =
            threads.submit(() -> {
              meter.sampleBetween(terms.timedFromMillis(), terms.timedUntilMillis(), clock);
              return meter;
            });
        for (Sensor seat : seats) {
          long phaseMillis = batchMillis * seat.number() / seats.size();
          threads.execute(() -> couriers.get(seat.number()).run(batchMillis, phaseMillis));
        }
        play(events);
        settle();
        Driver.await(metering);
      } finally {
        threads.shutdownNow();
      }
    }
    var promptAcks = new Latencies();
    couriers.forEach(courier -> promptAcks.addAll(courier.promptAcks()));
    return new Recording(
        seats.stream().map(Sensor::number).toList(),
        clock.millis(),
        List.of(sightings.view(List.of())),
        List.of(),
        List.of(),
        couriers.stream().flatMap(courier -> courier.setbacks().stream()).toList(),
        List.of(),
        promptAcks,
        lateness,
        meter.usage(),
        Course.UNKNOWN,
        meter.ownCores(),
        0,
        0,
        problems.list());
  }

  private void play(Iterator<Event> events) {
    long nowMillis = Long.MIN_VALUE;
    while (events.hasNext()) {
      Event event = events.next();
      if (event.atMillis() > nowMillis) {
        clock.sleepUntil(Math.ceilDiv(event.atMillis(), TICK_MILLIS) * TICK_MILLIS);
        nowMillis = Math.ceilDiv(event.atMillis(), TICK_MILLIS) * TICK_MILLIS;
        if (terms.isTimed(event.atMillis())) {
          lateness.add(clock.millis() - event.atMillis());
        }
      }
      couriers.get(event.sensor()).add(event);
    }
  }

  private void settle() {
    clock.await(() -> couriers.stream().allMatch(CentralPoster::isIdle), RunTerms.DEADLINE_MILLIS);
    clock.sleep(QUIET_MILLIS);
    clock.await(() -> clock.millis() > lastSightingMillis + QUIET_MILLIS, RunTerms.DEADLINE_MILLIS);
  }

  private void saw(Sensor seat, String prefix, boolean blocked) {
    if (seat.isHonest()) {
      long nowMillis = clock.millis();
      lastSightingMillis = nowMillis;
      sightings.saw(seat.number(), prefix, blocked, nowMillis);
    }
  }

  private static List<Member> processesOf(Central central) {
    return central.pids().stream()
        .map(pid -> new Member("pid-" + pid, "", "", pid, central.address(), "", "", Path.of("")))
        .toList();
  }
}
