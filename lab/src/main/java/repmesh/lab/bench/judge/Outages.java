package repmesh.lab.bench.judge;

import static repmesh.lab.reference.Promises.COPIES;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import repmesh.lab.bench.recording.Recording.Outage;
import repmesh.lab.bench.recording.RunTerms;
import repmesh.lab.reference.Promises;
import repmesh.lab.traffic.Fault;
import repmesh.lab.traffic.Sensor;
import repmesh.lab.traffic.Trace;

/**
 * When each node was not connected: by a fault of its own and for up to 20 s after it, or because
 * no majority was left.
 */
final class Outages {

  record Span(long fromMillis, long untilMillis) {}

  private final List<Outage> own;
  private final List<Outage> overdue;
  private final List<Span> meshWide;
  private final List<List<Span>> bySensor;
  private final List<Span> quorumOut;
  private final List<Span> quorumOutAndFewHonest;

  Outages(List<Outage> outages, Trace trace, double threshold) {
    List<Fault> faults =
        trace.faults().stream().sorted(Comparator.comparingLong(Fault::atMillis)).toList();
    own = outages.stream().map(outage -> excused(outage, faults)).toList();
    overdue = outages.stream().filter(outage -> !excused(outage, faults).equals(outage)).toList();
    int seats = trace.seatCount();
    List<Sensor> sensors = trace.sensors();
    int wideMajority = Promises.wideMajority(seats);
    Predicate<BitSet> isQuorum = out -> out.cardinality() >= threshold * seats;
    Predicate<BitSet> leavesFewHonest =
        out ->
            sensors.stream().filter(s -> s.isHonest() && !out.get(s.number())).count()
                < wideMajority;
    meshWide =
        spansWhile(out -> {
          int left = seats - out.cardinality();
          return left * 2 <= seats || left < COPIES;
        });
    quorumOut = spansWhile(isQuorum);
    quorumOutAndFewHonest = spansWhile(isQuorum.and(leavesFewHonest));
    bySensor = IntStream.range(0, sensors.size()).mapToObj(this::spansOf).toList();
  }

  /** The outages that lasted longer than their faults excuse. */
  List<Outage> overdue() {
    return overdue;
  }

  /** A fault that comes while a node may still be recovering starts its time anew. */
  private static Outage excused(Outage outage, List<Fault> faults) {
    long dueMillis = outage.fromMillis();
    for (Fault fault : faults) {
      if (fault.atMillis() <= dueMillis) {
        dueMillis = Math.max(dueMillis, fault.endMillis() + Promises.RECOVERY_MILLIS);
      }
    }
    return new Outage(
        outage.sensor(), outage.fromMillis(), Math.min(outage.untilMillis(), dueMillis));
  }

  /** The node's first outage that has not ended by the given time. */
  Optional<Span> next(int sensor, long atMillis) {
    for (Span span : bySensor.get(sensor)) {
      if (span.untilMillis() > atMillis) {
        return Optional.of(span);
      }
    }
    return Optional.empty();
  }

  /**
   * When a lift's 10 s begin. Clears that need no liar lift while a wide majority of honest seats
   * is in reach, and any others while the seats that are out could be no quorum.
   *
   * @param ampleMillis from when the clears need no liar
   */
  long liftOwedFrom(long clearedMillis, long ampleMillis) {
    return Math.min(
        firstGap(quorumOut, clearedMillis),
        firstGap(quorumOutAndFewHonest, Math.max(clearedMillis, ampleMillis)));
  }

  private static long firstGap(List<Span> spans, long fromMillis) {
    long atMillis = fromMillis;
    for (Span span : spans) {
      if (span.fromMillis() - RunTerms.DEADLINE_MILLIS < atMillis) {
        atMillis = Math.max(atMillis, span.untilMillis());
      }
    }
    return atMillis;
  }

  /** The given time, or the end of the outage that the node is in then. */
  long connectedFrom(int sensor, long atMillis) {
    return next(sensor, atMillis)
        .filter(span -> span.fromMillis() <= atMillis)
        .map(Span::untilMillis)
        .orElse(atMillis);
  }

  /** The test is given the nodes that are out. */
  private List<Span> spansWhile(Predicate<BitSet> test) {
    long[] edges =
        own.stream()
            .flatMapToLong(outage -> LongStream.of(outage.fromMillis(), outage.untilMillis()))
            .sorted()
            .distinct()
            .toArray();
    var spans = new ArrayList<Span>();
    for (int i = 0; i + 1 < edges.length; i++) {
      var out = new BitSet();
      for (Outage outage : own) {
        if (outage.fromMillis() <= edges[i] && edges[i] < outage.untilMillis()) {
          out.set(outage.sensor());
        }
      }
      if (test.test(out)) {
        spans.add(new Span(edges[i], edges[i + 1]));
      }
    }
    return joined(spans);
  }

  private List<Span> spansOf(int sensor) {
    var spans = new ArrayList<>(meshWide);
    own.stream()
        .filter(outage -> outage.sensor() == sensor)
        .forEach(outage -> spans.add(new Span(outage.fromMillis(), outage.untilMillis())));
    return joined(spans);
  }

  /** In order, with those that touch joined. */
  private static List<Span> joined(List<Span> spans) {
    spans.sort(Comparator.comparingLong(Span::fromMillis));
    var joined = new ArrayList<Span>();
    for (Span span : spans) {
      if (joined.isEmpty() || joined.getLast().untilMillis() < span.fromMillis()) {
        joined.add(span);
      } else {
        Span last = joined.removeLast();
        joined.add(new Span(last.fromMillis(), Math.max(last.untilMillis(), span.untilMillis())));
      }
    }
    return joined;
  }
}
