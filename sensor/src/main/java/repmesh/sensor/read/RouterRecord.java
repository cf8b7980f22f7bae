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
 * @param mayWrap whether the count of bytes may have had only 32 bits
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
    int point,
    boolean mayWrap,
    Wrapping wrapping) {
  public static final int ICMP = 1;
  public static final int TCP = 6;
  public static final int UDP = 17;
  public static final int ICMP6 = 58;

  // What tunnels carry.
  public static final int IPV4 = 4;
  public static final int IPV6 = 41;
  public static final int GRE = 47;
  public static final int MPLS = 137;
  public static final int ETHERNET = 143;

  public static final long UNKNOWN_DURATION = -1;

  /** What the flow was unpacked from. */
  public enum Wrapping {
    NONE,
    /** MPLS alone. It may carry a private network, but a stranger cannot label a packet. */
    LABELS,
    /** One over IP, where anyone can forge both directions. */
    TUNNEL
  }

  public boolean isTunnelled() {
    return wrapping != Wrapping.NONE;
  }

  /** Whether it is a tunnel's, and says nothing of the flows within. */
  boolean hidesFlows() {
    return switch (protocol) {
      case IPV4, IPV6, GRE, MPLS, ETHERNET -> true;
      default -> protocol == UDP && Ports.isOpenTunnel(port);
    };
  }

  boolean statesRate() {
    return sampling != Sampling.UNSTATED;
  }

  RouterRecord unsampled() {
    return with(flags, packets, bytes, 1);
  }

  RouterRecord withFlags(int own) {
    return with(own, packets, bytes, sampling);
  }

  /** For a record that counts nothing, and stands for one packet. */
  RouterRecord withPacket(int itsFlags, int itsBytes) {
    return with(itsFlags, 1, itsBytes, sampling);
  }

  private RouterRecord with(int otherFlags, long otherPackets, long otherBytes, int rate) {
    return new RouterRecord(
        endMillis,
        statedEndMillis,
        durationMillis,
        protocol,
        source,
        sourcePort,
        destination,
        port,
        otherFlags,
        otherPackets,
        otherBytes,
        rate,
        point,
        mayWrap,
        wrapping);
  }
}
