package repmesh.sensor.listen;

import static repmesh.sensor.listen.Octets.skip;
import static repmesh.sensor.listen.Octets.u16;
import static repmesh.sensor.listen.Octets.u8;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.read.RouterRecord;
import repmesh.sensor.read.Sampling;

/** The outer IP and transport headers of one packet. */
record PacketHeader(
    int protocol,
    Prefix source,
    Prefix destination,
    int sourcePort,
    int port,
    int flags,
    long bytes) {
  private static final int V4 = 0x0800;
  private static final int V6 = 0x86dd;
  private static final int VLAN = 0x8100;
  private static final int OUTER_VLAN = 0x88a8;
  private static final int OLD_OUTER_VLAN = 0x9100;
  private static final int MPLS = 0x8847;
  private static final int LAST_LABEL = 0x100;
  private static final int PPPOE = 0x8864;
  private static final int PPP_V4 = 0x21;
  private static final int PPP_V6 = 0x57;
  private static final int HOP_BY_HOP = 0;
  private static final int ROUTING = 43;
  private static final int FRAGMENT = 44;
  private static final int DESTINATION_OPTIONS = 60;

  /** The sequence numbers and the header's length. */
  private static final int BYTES_BEFORE_FLAGS = 9;

  /** Null if it is not IP, is a later fragment, or was cut before its ports. */
  static @Nullable PacketHeader parse(ByteBuffer in, boolean isEthernet) {
    try {
      if (isEthernet && !skipToIp(in)) {
        return null;
      }
      int first = u8(in);
      return switch (first >> 4) {
        case 4 -> ofV4(in, (first & 0xf) * 4);
        case 6 -> ofV6(in);
        default -> null;
      };
    } catch (BufferUnderflowException _) {
      return null;
    }
  }

  RouterRecord sampledAt(long atMillis, int rate, int point) {
    return new RouterRecord(
        atMillis,
        0,
        0,
        protocol,
        source,
        sourcePort,
        destination,
        port,
        flags,
        1,
        bytes,
        rate == 1 ? Sampling.EACH_PACKET : rate,
        point);
  }

  private static boolean skipToIp(ByteBuffer in) {
    skip(in, 12); // The hardware addresses.
    int type = u16(in);
    while (type == VLAN || type == OUTER_VLAN || type == OLD_OUTER_VLAN) {
      skip(in, 2);
      type = u16(in);
    }
    if (type == PPPOE) {
      skip(in, 6);
      int inner = u16(in);
      return inner == PPP_V4 || inner == PPP_V6;
    }
    for (boolean isLabel = type == MPLS; isLabel; ) {
      isLabel = (in.getInt() & LAST_LABEL) == 0;
    }
    return type == V4 || type == V6 || type == MPLS;
  }

  private static @Nullable PacketHeader ofV4(ByteBuffer in, int headerBytes) {
    skip(in, 1);
    int bytes = u16(in);
    boolean isLaterFragment = (in.getInt() & 0x1fff) != 0;
    skip(in, 1);
    int protocol = u8(in);
    skip(in, 2);
    Prefix source = Octets.v4(in);
    Prefix destination = Octets.v4(in);
    skip(in, headerBytes - 20L);
    return isLaterFragment ? null : transport(in, protocol, source, destination, bytes);
  }

  private static @Nullable PacketHeader ofV6(ByteBuffer in) {
    skip(in, 3);
    int bytes = 40 + u16(in);
    int next = u8(in);
    skip(in, 1);
    Prefix source = Octets.v6(in);
    Prefix destination = Octets.v6(in);
    while (next == HOP_BY_HOP
        || next == ROUTING
        || next == FRAGMENT
        || next == DESTINATION_OPTIONS) {
      boolean isFragment = next == FRAGMENT;
      next = u8(in);
      int moreWords = u8(in);
      if (u16(in) >> 3 != 0 && isFragment) {
        return null;
      }
      skip(in, 4 + (isFragment ? 0 : 8L * moreWords));
    }
    return transport(in, next, source, destination, bytes);
  }

  private static PacketHeader transport(
      ByteBuffer in, int protocol, Prefix source, Prefix destination, int bytes) {
    boolean hasPorts = protocol == RouterRecord.TCP || protocol == RouterRecord.UDP;
    boolean isIcmp = protocol == RouterRecord.ICMP || protocol == RouterRecord.ICMP6;
    int sourcePort = hasPorts ? u16(in) : 0;
    int port = hasPorts || isIcmp ? u16(in) : 0;
    int flags = 0;
    if (protocol == RouterRecord.TCP && in.remaining() > BYTES_BEFORE_FLAGS) {
      skip(in, BYTES_BEFORE_FLAGS);
      flags = u8(in);
    }
    return new PacketHeader(protocol, source, destination, sourcePort, port, flags, bytes);
  }
}
