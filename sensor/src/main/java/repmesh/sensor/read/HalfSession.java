package repmesh.sensor.read;

import repmesh.core.log.entry.Prefix;

/**
 * One direction of a TCP connection whose sender took part in a handshake, by its own flags. Alone
 * it proves nothing, since anyone can set them.
 *
 * @param durationMillis negative if it is not known
 * @param wentOn whether the sender also sent data or closed in good order
 */
public record HalfSession(
    long atMillis,
    long durationMillis,
    Prefix source,
    int sourcePort,
    Prefix destination,
    int port,
    boolean wentOn)
    implements Sighting {}
