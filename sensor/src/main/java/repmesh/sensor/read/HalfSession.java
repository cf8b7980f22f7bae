package repmesh.sensor.read;

import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Prefix;

/**
 * One direction of a TCP connection whose sender took part in a handshake, by its own flags. Alone
 * it proves nothing, since anyone can set them.
 *
 * @param durationMillis negative if it is not known
 * @param wentOn whether the sender also sent data or closed in good order
 * @param start null if the router or its time is not known
 */
public record HalfSession(
    long atMillis,
    long durationMillis,
    Prefix source,
    int sourcePort,
    Prefix destination,
    int port,
    boolean wentOn,
    @Nullable Start start)
    implements Sighting {
  /** By that exporter's own clock, which wraps. */
  public record Start(int exporter, int millis) {}
}
