package repmesh.sensor.listen;

import java.nio.ByteBuffer;
import repmesh.core.log.entry.Prefix;

/** What an exporter sent, from which port, and when it arrived by the sensor's clock. */
public record Datagram(Prefix exporter, int port, ByteBuffer bytes, long atMillis) {
  /** The longest that softflowd keeps a flow. */
  private static final long MAX_AGE_MILLIS = 7 * 86_400_000L;

  private static final long ROUNDING_MILLIS = 1_100;

  /**
   * When a flow ended, from its age at export. Only differences of a router's times are used, so
   * its clock may be wrong. An age that no timeout explains counts as none.
   */
  long endMillis(long ageMillis) {
    return atMillis - (ageMillis > 0 && ageMillis < MAX_AGE_MILLIS ? ageMillis : 0);
  }

  /** A header has whole seconds. A clock that agrees with ours keeps the order of its flows. */
  long exportMillis(long seconds) {
    long lagMillis = atMillis - seconds * 1000;
    return lagMillis >= 0 && lagMillis < ROUNDING_MILLIS ? atMillis : seconds * 1000;
  }
}
