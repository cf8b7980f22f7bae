package repmesh.sensor.detect;

import static repmesh.sensor.detect.SensorSalt.SALT;

import java.util.SequencedMap;
import repmesh.core.table.SaltedMap;
import repmesh.sensor.detect.Finding.Subject;

/** What the sensor has said lately, so that an attack that goes on is not told for every packet. */
final class Told {
  /** Half a verdict's life, so that a verdict on a lasting attack never lapses. */
  private static final long RENEWAL_MILLIS = 300_000;

  private static final int LEAST_RISE = 5;
  private static final int CAPACITY = 100_000;

  private record Said(int confidence, long atMillis) {}

  private final SequencedMap<Subject, Said> said = new SaltedMap<>(SALT);

  boolean isNews(Finding finding) {
    Said before = said.get(finding.subject());
    return before == null
        || finding.entry().confidence() >= before.confidence() + LEAST_RISE
        || Math.abs(finding.atMillis() - before.atMillis()) >= RENEWAL_MILLIS;
  }

  /** Notes the finding if it is news, and says whether it was. */
  boolean tell(Finding finding) {
    if (!isNews(finding)) {
      return false;
    }
    said.putLast(finding.subject(), new Said(finding.entry().confidence(), finding.atMillis()));
    if (said.size() > CAPACITY) {
      said.pollFirstEntry();
    }
    return true;
  }
}
