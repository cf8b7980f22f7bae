package repmesh.sensor.read;

import repmesh.core.log.Prefix;

/**
 * One try at a connection, by {@code source}.
 *
 * @param port the destination's, or 0
 * @param packets what the source sent, as are {@code bytes}
 */
public record Flow(
    long atMillis,
    Prefix source,
    Prefix destination,
    int port,
    Fate fate,
    long packets,
    long bytes,
    long durationMillis)
    implements Sighting {

  /** How far it got. Only {@link #COMPLETED} shows that the source is who it says. */
  public enum Fate {
    /** Rejected, unanswered, or left half open. */
    REFUSED,
    /** Accepted, and then reset by the source with nothing sent. */
    ABORTED,
    /** The source went on as if connected, but nothing shows that the other side did. */
    CLAIMED,
    /** The other side sent data or closed in good order, which it does only after a handshake. */
    COMPLETED,
    /** Datagrams, from a log that does not say whether they were answered. */
    ONE_WAY
  }
}
