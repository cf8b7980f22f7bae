package repmesh.lab.flows;

import java.util.List;
import java.util.stream.IntStream;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.read.Flow;
import repmesh.sensor.read.Flow.Fate;

/** What one sensor sees of one prefix at one moment: {@code count} flows of one kind. */
public record Visit(int sensor, long atMillis, Prefix prefix, Act act, int count) {
  /** What the visitor does. */
  public enum Act {
    /** Short SSH sessions: a guesser's, or a backup job's. */
    LOG_IN,
    /** Refused tries, each at another port. */
    PROBE,
    /** Ordinary HTTPS. */
    BROWSE
  }

  private static final int HOME = 203 << 24 | 113 << 8;

  /** The flows, as of that time. The prefix must be an IPv4 /24. */
  public List<Flow> flows(long stampMillis) {
    return IntStream.range(0, count).mapToObj(number -> flow(number, stampMillis)).toList();
  }

  Flow flow(int number, long stampMillis) {
    Prefix source = Prefix.v4((int) (prefix.high() >>> 32) + 1 + number % 3, 32);
    Prefix host = Prefix.v4(HOME + 1 + sensor % 250, 32);
    return switch (act) {
      case LOG_IN -> new Flow(stampMillis, source, host, 22, Fate.COMPLETED, 14, 1_900, 2_400);
      case PROBE -> new Flow(stampMillis, source, host, 1_000 + number, Fate.REFUSED, 1, 44, 0);
      case BROWSE -> new Flow(stampMillis, source, host, 443, Fate.COMPLETED, 61, 9_400, 5_200);
    };
  }
}
