package repmesh.sensor.read;

import repmesh.core.log.entry.Prefix;

/**
 * One direction of a flow, as a router exports it.
 *
 * @param statedEndMillis by the router's own clock or uptime, which wraps, or 0. Only it orders
 *     flows, since {@code endMillis} counts from when a datagram was read
 * @param durationMillis negative if the router does not say, or ends the flow before its start
 * @param port for ICMP, the type times 256 plus the code
 * @param flags all that TCP's packets had, or 0 if the router does not say
 * @param sampling the rate that the router states, by which the counts are yet to be multiplied, or
 *     {@link Sampling#UNSTATED}
 * @param point the interface at which the router saw it, or 0
 */
public record RouterRecord(
    long endMillis,
    int statedEndMillis,
    long durationMillis,
    int protocol,
    Prefix source,
    int sourcePort,
    Prefix destination,
    int port,
    int flags,
    long packets,
    long bytes,
    int sampling,
    int point) {
  public static final int ICMP = 1;
  public static final int TCP = 6;
  public static final int UDP = 17;
  public static final int ICMP6 = 58;
  public static final long UNKNOWN_DURATION = -1;

  boolean statesRate() {
    return sampling != Sampling.UNSTATED;
  }

  RouterRecord unsampled() {
    return new RouterRecord(
        endMillis,
        statedEndMillis,
        durationMillis,
        protocol,
        source,
        sourcePort,
        destination,
        port,
        flags,
        packets,
        bytes,
        1,
        point);
  }
}
