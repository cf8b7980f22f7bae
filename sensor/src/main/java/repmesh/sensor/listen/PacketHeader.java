package repmesh.sensor.listen;

import static repmesh.sensor.listen.Octets.skip;
import static repmesh.sensor.listen.Octets.u16;
import static repmesh.sensor.listen.Octets.u8;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.read.Ports;
import repmesh.sensor.read.RouterRecord;
import repmesh.sensor.read.RouterRecord.Wrapping;
import repmesh.sensor.read.Sampling;

/** The IP and transport headers of one packet: the innermost that its sample holds. */
record PacketHeader(
    int protocol,
    Prefix source,
    Prefix destination,
    int sourcePort,
    int port,
    int flags,
    long bytes,
    Wrapping wrapping) {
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
  private static final int BRIDGED = 0x6558;
  private static final int MOST_TUNNELS = 3;
  private static final int GRE_OPTIONS = 0xb000;
  private static final int GTP_OPTIONS = 0x07;
  private static final int GTP_EXTENDED = 0x04;
  private static final int GTP_PACKET = 0xff;
  private static final int HOP_BY_HOP = 0;
  private static final int ROUTING = 43;
  private static final int FRAGMENT = 44;
  private static final int DESTINATION_OPTIONS = 60;

  /** The sequence numbers and the header's length. */
  private static final int BYTES_BEFORE_FLAGS = 9;

  /** Null if it is not IP, is a later fragment, or was cut before its ports. */
  static @Nullable PacketHeader parse(ByteBuffer in, boolean isEthernet) {
    return parse(in, isEthernet ? BRIDGED : V4, 0);
  }

  /** {@code type} is Ethernet's number for what comes next, within so many tunnels. */
  private static @Nullable PacketHeader parse(ByteBuffer in, int type, int tunnels) {
    try {
      int inner = skipLink(in, type);
      if (inner == MPLS) {
        // A pseudowire may carry labels again.
        while (inner == MPLS) {
          inner = skipLink(in, skipLabels(in));
        }
        PacketHeader carried = inner == V4 || inner == V6 ? parse(in, inner, tunnels) : null;
        return carried == null || carried.wrapping == Wrapping.TUNNEL
            ? carried
            : carried.labelled();
      }
      if (inner != V4 && inner != V6) {
        return null;
      }
      int first = u8(in);
      return switch (first >> 4) {
        case 4 -> ofV4(in, (first & 0xf) * 4, tunnels);
        case 6 -> ofV6(in, tunnels);
        default -> null;
      };
    } catch (BufferUnderflowException _) {
      return null;
    }
  }

  private PacketHeader labelled() {
    return new PacketHeader(
        protocol, source, destination, sourcePort, port, flags, bytes, Wrapping.LABELS);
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
        point,
        false,
        wrapping);
  }

  /** Gives the type of what follows. */
  private static int skipLink(ByteBuffer in, int first) {
    int type = first;
    if (type == BRIDGED) {
      skip(in, 12); // The hardware addresses.
      type = u16(in);
    }
    while (type == VLAN || type == OUTER_VLAN || type == OLD_OUTER_VLAN) {
      skip(in, 2);
      type = u16(in);
    }
    if (type == PPPOE) {
      skip(in, 6);
      int inner = u16(in);
      return inner == PPP_V4 || inner == PPP_V6 ? V4 : 0;
    }
    return type;
  }

  /**
   * Labels do not say what follows them: IP, or a pseudowire's frame with or without a control word
   * (RFC 4448). A hardware address may begin as either of the others does.
   */
  private static int skipLabels(ByteBuffer in) {
    for (boolean isLabel = true; isLabel; ) {
      isLabel = (in.getInt() & LAST_LABEL) == 0;
    }
    ByteBuffer rest = in.slice();
    if (rest.hasRemaining() && (rest.get(0) & 0xf0) == 0 && isFrameAt(rest, 4)) {
      skip(in, 4);
      return BRIDGED;
    }
    return isFrameAt(rest, 0) && !isSurelyIp(rest) ? BRIDGED : V4;
  }

  private static boolean isFrameAt(ByteBuffer bytes, int start) {
    ByteBuffer in = bytes.duplicate();
    try {
      skip(in, start);
      int type = skipLink(in, BRIDGED);
      int version = u8(in) >> 4;
      return type == MPLS
          || (type == V4 && (version == 4 || version == 6))
          || (type == V6 && version == 6);
    } catch (BufferUnderflowException _) {
      return false;
    }
  }

  /** By IPv4's checksum, or since both of IPv6's addresses are global. */
  private static boolean isSurelyIp(ByteBuffer bytes) {
    int first = bytes.get(0) & 0xff;
    if (first >> 4 == 6) {
      return bytes.limit() > 24 && (bytes.get(8) & 0xf0) == 0x20 && (bytes.get(24) & 0xf0) == 0x20;
    }
    int headerBytes = (first & 0xf) * 4;
    if (first >> 4 != 4 || headerBytes < 20 || headerBytes > bytes.limit()) {
      return false;
    }
    int sum = 0;
    for (int at = 0; at < headerBytes; at += 2) {
      sum += bytes.getChar(at);
    }
    return sum % 0xffff == 0;
  }

  private static @Nullable PacketHeader ofV4(ByteBuffer in, int headerBytes, int tunnels) {
    skip(in, 1);
    int bytes = u16(in);
    boolean isLaterFragment = (in.getInt() & 0x1fff) != 0;
    skip(in, 1);
    int protocol = u8(in);
    skip(in, 2);
    Prefix source = Octets.v4(in);
    Prefix destination = Octets.v4(in);
    skip(in, headerBytes - 20L);
    return isLaterFragment ? null : transport(in, protocol, source, destination, bytes, tunnels);
  }

  private static @Nullable PacketHeader ofV6(ByteBuffer in, int tunnels) {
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
    return transport(in, next, source, destination, bytes, tunnels);
  }

  private static PacketHeader transport(
      ByteBuffer in, int protocol, Prefix source, Prefix destination, int bytes, int tunnels) {
    boolean hasPorts = protocol == RouterRecord.TCP || protocol == RouterRecord.UDP;
    boolean isIcmp = protocol == RouterRecord.ICMP || protocol == RouterRecord.ICMP6;
    int sourcePort = hasPorts ? u16(in) : 0;
    int port = hasPorts || isIcmp ? u16(in) : 0;
    int flags = 0;
    if (protocol == RouterRecord.TCP && in.remaining() > BYTES_BEFORE_FLAGS) {
      skip(in, BYTES_BEFORE_FLAGS);
      flags = u8(in);
    }
    PacketHeader inner = tunnels < MOST_TUNNELS ? within(in, protocol, port, tunnels + 1) : null;
    return inner != null
        ? inner
        : new PacketHeader(
            protocol,
            source,
            destination,
            sourcePort,
            port,
            flags,
            bytes,
            tunnels > 0 ? Wrapping.TUNNEL : Wrapping.NONE);
  }

  private static @Nullable PacketHeader within(ByteBuffer in, int protocol, int port, int tunnels) {
    try {
      int type =
          switch (protocol) {
            case RouterRecord.IPV4, RouterRecord.IPV6 -> V4;
            case RouterRecord.MPLS -> MPLS;
            case RouterRecord.ETHERNET -> BRIDGED;
            case RouterRecord.GRE -> skipGre(in);
            case RouterRecord.UDP -> skipUdpTunnel(in, port);
            default -> 0;
          };
      return parse(in, type, tunnels);
    } catch (BufferUnderflowException _) {
      return null;
    }
  }

  /** Its checksum, its key and its sequence number each take a word, if it has them. */
  private static int skipGre(ByteBuffer in) {
    int words = Integer.bitCount(u16(in) & GRE_OPTIONS);
    int type = u16(in);
    skip(in, 4L * words);
    return type;
  }

  /** Reads on after the ports, and gives the type of what the tunnel carries, or 0. */
  private static int skipUdpTunnel(ByteBuffer in, int port) {
    if (!Ports.isTunnel(port)) {
      return 0;
    }
    skip(in, 4);
    if (port == Ports.MPLS) {
      return MPLS;
    }
    int first = u8(in);
    int second = u8(in);
    int type = u16(in);
    skip(in, 4);
    return switch (port) {
      case Ports.VXLAN, Ports.LINUX_VXLAN -> BRIDGED;
      case Ports.GENEVE -> {
        skip(in, 4L * (first & 0x3f));
        yield type;
      }
      case Ports.GTP -> {
        int next = (first & GTP_OPTIONS) == 0 ? 0 : in.getInt() & 0xff;
        for (; next != 0 && (first & GTP_EXTENDED) != 0; next = u8(in)) {
          skip(in, 4L * u8(in) - 2);
        }
        yield second == GTP_PACKET ? V4 : 0;
      }
      default -> 0;
    };
  }
}
