package repmesh.lab.bench.judge;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import repmesh.lab.bench.recording.Latencies;
import repmesh.lab.bench.recording.Recording.Fate;
import repmesh.lab.bench.recording.Recording.Setback;
import repmesh.lab.bench.recording.RunTerms;
import repmesh.lab.reference.TraceReference;
import repmesh.lab.traffic.Event;
import repmesh.lab.traffic.Sensor;
import repmesh.lab.traffic.Trace;

/**
 * Plays a trace into the reference as the mesh received it. An acknowledged verdict counts from
 * when it was due, however late the node took it, unless a fault of the trace was to blame.
 */
final class Deliveries {
  /**
   * What became of the entries.
   *
   * @param slowAcks of the timed verdicts that had a setback with no fault to blame
   * @param unacknowledged entries of honest sensors that were never acknowledged
   * @param throttled entries of honest sensors that were acknowledged only after a 429
   */
  record Delivered(
      Latencies slowAcks, long acknowledgedTimed, long unacknowledged, long throttled) {}

  /** The sensors are played in so many shares at once. Each plans all the stories again. */
  private static final int SHARES = 8;

  private record Postponed(Event event, long fromMillis) {}

  /** Walks one sensor's verdicts, or its confirmations, along their setbacks. */
  private static final class Lane {
    final PriorityQueue<Setback> setbacks =
        new PriorityQueue<>(Comparator.comparingLong(Setback::first));
    long place;

    @Nullable Setback setbackOfNext() {
      Setback setback = setbacks.peek();
      place++;
      if (setback == null || place <= setback.first()) {
        return null;
      }
      if (place == setback.first() + setback.count()) {
        setbacks.remove();
      }
      return setback;
    }
  }

  private final Iterator<Event> events;
  private final List<Sensor> sensors;
  private final RunTerms terms;
  private final Outages outages;
  private final TraceReference.Inlet reference;
  private final boolean countsFromAcks;

  /** Only those with setbacks, which are few. */
  private final Int2ObjectMap<Lane> lanes = new Int2ObjectOpenHashMap<>();

  private final PriorityQueue<Postponed> postponed =
      new PriorityQueue<>(Comparator.comparingLong(Postponed::fromMillis));
  private final Latencies slowAcks = new Latencies();
  private long acknowledgedTimed;
  private long unacknowledged;
  private long throttled;

  private Deliveries(
      Trace trace,
      int share,
      RunTerms terms,
      Outages outages,
      TraceReference.Inlet reference,
      boolean countsFromAcks) {
    this.countsFromAcks = countsFromAcks;
    this.sensors = trace.sensors();
    this.terms = terms;
    this.outages = outages;
    this.reference = reference;
    events = trace.events(sensor -> sensor % SHARES == share && sensors.get(sensor).isSeat());
  }

  /**
   * Guests weigh nothing, so they are left out.
   *
   * @param countsFromAcks whether a verdict with a setback counts only from its acknowledgement, as
   *     the promises have it. Only the judged prefixes are then played
   */
  static Delivered play(
      Trace trace,
      RunTerms terms,
      Outages outages,
      List<Setback> setbacks,
      TraceReference reference,
      boolean countsFromAcks) {
    List<Deliveries> shares =
        IntStream.range(0, SHARES)
            .mapToObj(share ->
                new Deliveries(trace, share, terms, outages, reference.newInlet(), countsFromAcks))
            .toList();
    setbacks.forEach(setback -> shares.get(setback.sensor() % SHARES).expect(setback));
    shares.parallelStream().forEach(Deliveries::playAll);
    var slowAcks = new Latencies();
    shares.forEach(share -> slowAcks.addAll(share.slowAcks));
    return new Delivered(
        slowAcks,
        shares.stream().mapToLong(share -> share.acknowledgedTimed).sum(),
        shares.stream().mapToLong(share -> share.unacknowledged).sum(),
        shares.stream().mapToLong(share -> share.throttled).sum());
  }

  private void expect(Setback setback) {
    lanes
        .computeIfAbsent(laneOf(setback.sensor(), setback.verdicts()), _ -> new Lane())
        .setbacks
        .add(setback);
  }

  private void playAll() {
    events.forEachRemaining(this::play);
    releaseUntil(Long.MAX_VALUE);
  }

  private void play(Event event) {
    releaseUntil(event.atMillis());
    Lane lane = lanes.get(laneOf(event.sensor(), event.entry().kind().isVerdict()));
    Setback setback = lane == null ? null : lane.setbackOfNext();
    if (countsFromAcks && !terms.judged().test(event.entry().prefix())) {
      return;
    }
    if (setback == null) {
      acknowledged(event, event.atMillis() + Setback.PROMPT_MILLIS, event.atMillis());
    } else {
      setBack(event, setback);
    }
  }

  private void setBack(Event event, Setback setback) {
    boolean honest = sensors.get(event.sensor()).isHonest();
    long fromMillis = event.atMillis();
    long waitMillis = Latencies.FOREVER;
    if (setback.fate() == Fate.ACKNOWLEDGED || setback.fate() == Fate.THROTTLED) {
      fromMillis = countsFrom(event, setback, honest);
      waitMillis = setback.atMillis() - event.atMillis();
      throttled += honest && setback.fate() == Fate.THROTTLED ? 1 : 0;
      acknowledged(event, setback.atMillis(), fromMillis);
    } else {
      unacknowledged += honest ? 1 : 0;
      if (setback.fate() == Fate.UNKNOWN) {
        reference.addPossible(event, setback.atMillis() + RunTerms.DEADLINE_MILLIS);
      }
    }
    if (isTimedVerdict(event) && fromMillis == event.atMillis()) {
      slowAcks.add(waitMillis);
    }
  }

  /** A liar, or a sensor from elsewhere, may well be over its allowance. */
  private long countsFrom(Event event, Setback setback, boolean honest) {
    if (countsFromAcks || (setback.fate() == Fate.THROTTLED && !(honest && terms.benchmark()))) {
      return setback.atMillis();
    }
    long fromMillis = event.atMillis();
    for (var outage = outages.next(event.sensor(), fromMillis);
        outage.isPresent() && outage.get().fromMillis() < setback.atMillis();
        outage = outages.next(event.sensor(), fromMillis)) {
      fromMillis = outage.get().untilMillis();
    }
    return Math.min(fromMillis, setback.atMillis());
  }

  private void acknowledged(Event event, long latestStampMillis, long fromMillis) {
    acknowledgedTimed += isTimedVerdict(event) ? 1 : 0;
    reference.addPossible(event, latestStampMillis);
    if (fromMillis <= event.atMillis()) {
      reference.addCertain(event, event.atMillis());
    } else {
      postponed.add(new Postponed(event, fromMillis));
    }
  }

  private void releaseUntil(long nowMillis) {
    while (!postponed.isEmpty() && postponed.peek().fromMillis() <= nowMillis) {
      Postponed next = postponed.remove();
      reference.addCertain(next.event(), next.fromMillis());
    }
  }

  private boolean isTimedVerdict(Event event) {
    return event.entry().kind().isVerdict() && terms.isTimed(event.atMillis());
  }

  private static int laneOf(int sensor, boolean verdicts) {
    return 2 * sensor + (verdicts ? 0 : 1);
  }
}
