package repmesh.node.enforce.device;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * What the connections of one client's polls show. A second poll on a connection acknowledges the
 * first one's answer. Replicas take turns, so two polls in a row on one connection show that there
 * are none, and a return to an older connection shows that there are.
 */
final class BouncerConnections {
  static final long UNKNOWN = -1;
  private static final int MOST_CONNECTIONS = 256;
  private static final long SHARED_MILLIS = 600_000;

  /** The last change in the last answer on each, oldest first. The node numbers them itself. */
  private final SequencedMap<Long, Long> sent = new LinkedHashMap<>();

  private long acknowledgedChange;
  private long sharedUntilMillis = Long.MIN_VALUE;
  private boolean isAlone;

  /**
   * Notes a poll that will be answered up to {@code change}. Returns up to which change this very
   * bouncer has been answered before, or {@link #UNKNOWN}.
   *
   * @param mostInDoubt so many of the changes that were sent on a lost connection count as unsent
   */
  long polled(long connection, long change, int mostInDoubt, long nowMillis) {
    var last = sent.lastEntry();
    Long own = sent.remove(connection);
    sent.put(connection, change);
    if (sent.size() > MOST_CONNECTIONS) {
      sent.pollFirstEntry();
    }
    if (connection <= Bouncers.NO_CONNECTION || last == null) {
      isAlone = false;
      return UNKNOWN;
    }
    if (own == null) {
      return isAlone ? Math.max(acknowledgedChange, last.getValue() - mostInDoubt) : UNKNOWN;
    }
    if (last.getKey() != connection) {
      sharedUntilMillis = nowMillis + SHARED_MILLIS;
      if (isAlone) {
        // The others were taken for this one, and were not sent what it had.
        sent.keySet().removeIf(other -> other != connection);
      }
    }
    isAlone = nowMillis >= sharedUntilMillis;
    acknowledgedChange = own;
    return own;
  }

  boolean isUsed(long connection) {
    return connection > Bouncers.NO_CONNECTION && sent.containsKey(connection);
  }

  boolean isAlone() {
    return isAlone;
  }

  /** A bouncer has started, which has nothing, and may be one more replica. */
  void started(long connection) {
    sent.remove(connection);
    acknowledgedChange = 0;
    isAlone = false;
  }

  void goBackTo(long change) {
    acknowledgedChange = Math.min(acknowledgedChange, change);
    sent.replaceAll((_, last) -> Math.min(last, change));
  }
}
