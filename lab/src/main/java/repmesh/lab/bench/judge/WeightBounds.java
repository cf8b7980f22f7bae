package repmesh.lab.bench.judge;

import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import repmesh.core.log.entry.Kind;
import repmesh.lab.bench.recording.Recording.Opinion;
import repmesh.lab.bench.recording.RunTerms;
import repmesh.lab.traffic.Event;
import repmesh.lab.traffic.Label.Truth;
import repmesh.lab.traffic.Sensor;
import repmesh.lab.traffic.Trace;

/**
 * The weights that the reference uses: bounds on those the honest nodes showed. An honest seat's
 * lower bound stops at what it deserves, so a mesh that wrongly sinks it still owes its blocks.
 */
final class WeightBounds {
  /** What ordinary errors may cost. A slow attack crosses even if every accuser has lost this. */
  private static final double ORDINARY_LOSS = 0.02;

  /**
   * In a trace from elsewhere, an honest sensor that is wrong one time in five deserves nothing.
   */
  private static final double LOSS_PER_ERROR_RATE = 5;

  /** A node may weigh a verdict until the deadline, and is only asked now and then. */
  private static final long AHEAD_MILLIS = RunTerms.DEADLINE_MILLIS + Opinion.ROUND_MILLIS;

  /** A node that was not asked lately may still use weights this old. */
  private static final long BEHIND_MILLIS = 30_000;

  private final double[] deserved;

  /** By round and sensor: the lowest weight shown up to then, and the highest from then on. */
  private final double[][] lowest;

  private final double[][] highest;

  WeightBounds(Trace trace, RunTerms terms, List<Opinion> opinions) {
    List<Sensor> sensors = trace.sensors();
    deserved = deserved(trace, terms);
    int rounds = opinions.stream().mapToInt(o -> roundOf(o.atMillis())).max().orElse(0) + 1;
    lowest = new double[rounds][sensors.size()];
    highest = new double[rounds][sensors.size()];
    Arrays.stream(lowest).forEach(round -> Arrays.fill(round, 1));
    for (Opinion opinion : opinions) {
      int round = roundOf(opinion.atMillis());
      for (int seat = 0; seat < opinion.lowest().length; seat++) {
        lowest[round][seat] = Math.min(lowest[round][seat], opinion.lowest()[seat] / 1000.0);
        highest[round][seat] = Math.max(highest[round][seat], opinion.highest()[seat] / 1000.0);
      }
    }
    for (Sensor sensor : sensors) {
      int number = sensor.number();
      if (opinions.isEmpty() || !sensor.isSeat()) {
        lowest[0][number] = sensor.isSeat() ? 1 : 0;
        highest[0][number] = lowest[0][number];
      }
      for (int early = 0, late = rounds - 1; late > 0; early++, late--) {
        lowest[early + 1][number] = Math.min(lowest[early + 1][number], lowest[early][number]);
        highest[late - 1][number] = Math.max(highest[late - 1][number], highest[late][number]);
      }
    }
  }

  double atLeast(int sensor, long atMillis) {
    return Math.max(deserved[sensor], lowest[clamped(atMillis + AHEAD_MILLIS)][sensor]);
  }

  double atMost(int sensor, long atMillis) {
    return Math.max(atLeast(sensor, atMillis), highest[clamped(atMillis - BEHIND_MILLIS)][sensor]);
  }

  /** The lowest weight that any node ever showed for a seat. */
  double lowestShown(int sensor) {
    return lowest[lowest.length - 1][sensor];
  }

  double highestShownLast(int sensor) {
    return highest[highest.length - 1][sensor];
  }

  private int clamped(long atMillis) {
    return Math.clamp(roundOf(atMillis), 0, lowest.length - 1);
  }

  private static int roundOf(long atMillis) {
    return (int) (atMillis / Opinion.ROUND_MILLIS);
  }

  private static double[] deserved(Trace trace, RunTerms terms) {
    int count = trace.sensors().size();
    double[] errorRates = terms.benchmark() ? new double[count] : errorRates(trace);
    return trace.sensors().stream()
        .mapToDouble(sensor ->
            sensor.isHonest()
                ? 1 - ORDINARY_LOSS - LOSS_PER_ERROR_RATE * errorRates[sensor.number()]
                : 0)
        .toArray();
  }

  private static double[] errorRates(Trace trace) {
    var wrong = new double[trace.sensors().size()];
    var all = new double[wrong.length];
    for (Iterator<Event> events = trace.events(_ -> true); events.hasNext(); ) {
      Event event = events.next();
      Kind kind = event.entry().kind();
      boolean accuses = kind == Kind.ATTACK || kind == Kind.CONFIRM_ATTACK;
      if (event.label().truth() != Truth.UNKNOWN) {
        all[event.sensor()]++;
        wrong[event.sensor()] += accuses == (event.label().truth() == Truth.ATTACKER) ? 0 : 1;
      }
    }
    Arrays.setAll(wrong, sensor -> wrong[sensor] / Math.max(1, all[sensor]));
    return wrong;
  }
}
