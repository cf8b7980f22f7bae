package repmesh.sensor.detect;

import static repmesh.sensor.detect.SensorSalt.SALT;

import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.SaltedMap;
import repmesh.core.table.SaltedSet;

/**
 * The strangers that have begun what looks like an attack, for this sensor's own node. It limits
 * those that are watched. They are no verdicts, so they cannot add to what liars say.
 *
 * <p>Liars can put anything on watch, and customers fail now and then. So a prefix that has had an
 * ordinary conversation here within the hour is never suspected, and needs the evidence of a
 * verdict.
 *
 * <p>One thread notes, and another takes.
 */
public final class Suspicions {
  /** Five failed tries, or three logins. */
  static final int LEAST_CONFIDENCE = 15;

  /** A third of the time for which a node keeps one. */
  private static final long RENEWAL_MILLIS = 20_000;

  private static final int MOST_DUE = 1_000;
  private static final int MOST_REMEMBERED = 20_000;

  private final LastSeen customers = new LastSeen();
  private final SequencedMap<Prefix, Long> notedMillis = new SaltedMap<>(SALT);
  private final SequencedSet<Prefix> due = new SaltedSet<>(SALT);

  void conversed(Prefix prefix, long atMillis) {
    customers.add(prefix.hash(SALT), atMillis);
  }

  /** Tells whether the node will hear of it. One that finds no room is noted with its next flow. */
  boolean note(Prefix prefix, long atMillis) {
    Long lastMillis = notedMillis.get(prefix);
    if ((lastMillis == null || Math.abs(atMillis - lastMillis) >= RENEWAL_MILLIS)
        && !customers.has(prefix.hash(SALT), atMillis)
        && offer(prefix)) {
      notedMillis.putLast(prefix, atMillis);
      if (notedMillis.size() > MOST_REMEMBERED) {
        notedMillis.pollFirstEntry();
      }
      return true;
    }
    return false;
  }

  /** Those that the node has yet to hear of. */
  public synchronized List<Prefix> take() {
    List<Prefix> taken = List.copyOf(due);
    due.clear();
    return taken;
  }

  private synchronized boolean offer(Prefix prefix) {
    return due.size() < MOST_DUE && due.add(prefix);
  }
}
