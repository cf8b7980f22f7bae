package repmesh.sensor.detect;

import static repmesh.sensor.detect.SensorSalt.SALT;

import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import repmesh.core.table.SaltedMap;
import repmesh.sensor.detect.Detection.Subject;

/** What the sensor has said lately, so that an attack that goes on is not told for every packet. */
final class RecentReports {
  /** Half a verdict's life, so that a verdict on a lasting attack never lapses. */
  private static final long RENEWAL_MILLIS = 300_000;

  private static final int LEAST_RISE = 5;
  private static final int CAPACITY = 100_000;

  private record Said(int confidence, long atMillis) {}

  private final SequencedMap<Subject, Said> said = new SaltedMap<>(SALT);

  /** When an earlier run said each thing, by {@link #name}. It can only bring a renewal forward. */
  private final Map<String, Long> earlier = new TreeMap<>();

  boolean isNews(Detection finding) {
    Said before = said.get(finding.subject());
    return before == null
        || finding.entry().confidence() >= before.confidence() + LEAST_RISE
        || Math.abs(finding.atMillis() - before.atMillis()) >= RENEWAL_MILLIS;
  }

  /** Notes the finding if it is news, and says whether it was. */
  boolean tell(Detection finding) {
    if (!isNews(finding)) {
      return false;
    }
    put(finding.subject(), new Said(finding.entry().confidence(), finding.atMillis()));
    return true;
  }

  /**
   * An earlier run had the finding, so it said so then or up to a renewal before. With no saved
   * time, only its first alarm is sure to have been told.
   */
  void assume(Detection finding) {
    Said before = said.get(finding.subject());
    long firstMillis = before == null ? finding.atMillis() : before.atMillis();
    long atMillis = earlier.getOrDefault(name(finding.subject()), firstMillis);
    // What was found before the last verdict says nothing about how sure that was.
    boolean isReplaced =
        before != null && before.atMillis() < atMillis && atMillis <= finding.atMillis();
    int confidence =
        Math.max(
            finding.entry().confidence(), before == null || isReplaced ? 0 : before.confidence());
    put(finding.subject(), new Said(confidence, Math.min(atMillis, finding.atMillis())));
  }

  void recall(Map<String, Long> times) {
    earlier.putAll(times);
  }

  /** When each thing was said, as far as a later run can meet it again in the log. */
  Map<String, Long> times(long nowMillis) {
    long oldestMillis = nowMillis - Tries.WINDOW_MILLIS - RENEWAL_MILLIS;
    earlier.values().removeIf(atMillis -> atMillis < oldestMillis);
    var times = new TreeMap<>(earlier);
    said.forEach((subject, last) -> {
      if (last.atMillis() >= oldestMillis) {
        times.put(name(subject), last.atMillis());
      }
    });
    return times;
  }

  private void put(Subject subject, Said last) {
    said.putLast(subject, last);
    if (said.size() > CAPACITY) {
      said.pollFirstEntry();
    }
  }

  private static String name(Subject subject) {
    return subject.kind() + " " + subject.prefix() + " " + subject.category();
  }
}
