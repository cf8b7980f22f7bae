package repmesh.sensor.listen;

import static repmesh.sensor.listen.Octets.skip;
import static repmesh.sensor.listen.Octets.take;
import static repmesh.sensor.listen.Octets.u32;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.read.RouterRecord;
import repmesh.sensor.read.RouterRecord.Wrapping;
import repmesh.sensor.read.Sampling;

/** sFlow version 5, in which each record is one sampled packet. */
final class Sflow {
  private static final int VERSION = 5;
  private static final int FLOW_SAMPLE = 1;
  private static final int EXPANDED_FLOW_SAMPLE = 3;
  private static final int RAW_HEADER = 1;
  private static final int V4_SUMMARY = 3;
  private static final int V6_SUMMARY = 4;
  private static final int FROM_ETHERNET = 1;
  private static final int FROM_V4 = 11;
  private static final int FROM_V6 = 12;

  /** Ethernet's header, two VLAN tags and the checksum. */
  private static final int MAX_FRAMING_BYTES = 26;

  private Sflow() {}

  /** Reads on after the high half of the version. */
  static Export parse(Datagram datagram) {
    ByteBuffer in = datagram.bytes();
    ByteReader.require(Octets.u16(in) == VERSION, "it is not version 5 of sFlow");
    int agentBytes =
        switch (in.getInt()) {
          case 1 -> 4;
          case 2 -> 16;
          default -> 0;
        };
    // A relay sends for many agents from one address.
    long agent = (long) take(in, agentBytes).hashCode() << 32;
    Scope device = Scope.ofDomain(datagram, 0, agent).inRun(0);
    Scope subAgent = device.inDomain(agent | u32(in));
    int sequence = in.getInt();
    skip(in, 4); // The uptime.
    var records = new ArrayList<RouterRecord>();
    int unread = 0;
    for (long left = u32(in); left > 0; left--) {
      int kind = in.getInt();
      ByteBuffer sample = take(in, u32(in));
      boolean isExpanded = kind == EXPANDED_FLOW_SAMPLE;
      if (kind == FLOW_SAMPLE || isExpanded) {
        RouterRecord record = sample(sample, isExpanded, datagram.atMillis());
        if (record == null) {
          unread++;
        } else {
          records.add(record);
        }
      }
    }
    return new Export(subAgent, device, sequence, 1, false, false, records, unread);
  }

  private static @Nullable RouterRecord sample(ByteBuffer in, boolean isExpanded, long atMillis) {
    skip(in, isExpanded ? 8 : 4); // Its sequence number, and its source's type.
    int point = in.getInt();
    int rate = Math.clamp(u32(in), 1, Sampling.MAX_RATE);
    skip(in, isExpanded ? 24 : 16); // The pool, the drops and the interfaces.
    for (long left = u32(in); left > 0; left--) {
      int kind = in.getInt();
      ByteBuffer record = take(in, u32(in));
      PacketHeader packet =
          switch (kind) {
            case RAW_HEADER -> raw(record);
            case V4_SUMMARY, V6_SUMMARY -> summary(record, kind == V6_SUMMARY);
            default -> null;
          };
      if (packet != null) {
        return packet.sampledAt(atMillis, rate, point);
      }
    }
    return null;
  }

  private static @Nullable PacketHeader raw(ByteBuffer in) {
    int layer = in.getInt();
    long frameBytes = u32(in);
    skip(in, 4); // What was stripped from it.
    ByteBuffer header = take(in, u32(in));
    return switch (layer) {
      case FROM_ETHERNET -> ofFrame(header, frameBytes);
      case FROM_V4, FROM_V6 -> PacketHeader.parse(header, false);
      default -> null;
    };
  }

  /** Some agents call a bare IP packet a frame. Its own length then bears that out. */
  private static @Nullable PacketHeader ofFrame(ByteBuffer header, long frameBytes) {
    PacketHeader framed = PacketHeader.parse(header, true);
    if (framed != null) {
      return framed;
    }
    PacketHeader bare = PacketHeader.parse(header.rewind(), false);
    return bare != null
            && bare.bytes() <= frameBytes
            && frameBytes <= bare.bytes() + MAX_FRAMING_BYTES
        ? bare
        : null;
  }

  private static PacketHeader summary(ByteBuffer in, boolean isV6) {
    long bytes = u32(in);
    int protocol = in.getInt();
    Prefix source = isV6 ? Octets.v6(in) : Octets.v4(in);
    Prefix destination = isV6 ? Octets.v6(in) : Octets.v4(in);
    return new PacketHeader(
        protocol,
        source,
        destination,
        (char) in.getInt(),
        (char) in.getInt(),
        in.getInt() & 0xff,
        bytes,
        Wrapping.NONE);
  }
}
