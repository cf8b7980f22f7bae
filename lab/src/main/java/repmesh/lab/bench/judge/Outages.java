package repmesh.lab.bench.judge;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import repmesh.lab.bench.recording.Recording.Outage;

/** When each node was not connected: by a fault of its own, or because no majority was left. */
final class Outages {
  private static final int FEWEST_TO_ACKNOWLEDGE = 3;

  record Span(long fromMillis, long untilMillis) {}

  private final List<Outage> own;
  private final List<Span> meshWide = new ArrayList<>();
  private final Map<Integer, List<Span>> bySensor = new HashMap<>();

  Outages(List<Outage> outages, int seats) {
    own = outages;
    long[] edges =
        outages.stream()
            .flatMapToLong(outage -> LongStream.of(outage.fromMillis(), outage.untilMillis()))
            .sorted()
            .distinct()
            .toArray();
    for (int i = 0; i + 1 < edges.length; i++) {
      long left = seats - countOut(edges[i]);
      if (left * 2 <= seats || left < FEWEST_TO_ACKNOWLEDGE) {
        meshWide.add(new Span(edges[i], edges[i + 1]));
      }
    }
  }

  /** The node's first outage that has not ended by the given time. */
  Optional<Span> next(int sensor, long atMillis) {
    for (Span span : bySensor.computeIfAbsent(sensor, this::spansOf)) {
      if (span.untilMillis() > atMillis) {
        return Optional.of(span);
      }
    }
    return Optional.empty();
  }

  /** The given time, or the end of the outage that the node is in then. */
  long connectedFrom(int sensor, long atMillis) {
    return next(sensor, atMillis)
        .filter(span -> span.fromMillis() <= atMillis)
        .map(Span::untilMillis)
        .orElse(atMillis);
  }

  private long countOut(long atMillis) {
    return own.stream()
        .filter(outage -> outage.fromMillis() <= atMillis && atMillis < outage.untilMillis())
        .map(Outage::sensor)
        .distinct()
        .count();
  }

  /** In order, with those that touch joined. */
  private List<Span> spansOf(int sensor) {
    var spans = new ArrayList<>(meshWide);
    own.stream()
        .filter(outage -> outage.sensor() == sensor)
        .forEach(outage -> spans.add(new Span(outage.fromMillis(), outage.untilMillis())));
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
