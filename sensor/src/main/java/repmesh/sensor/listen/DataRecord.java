package repmesh.sensor.listen;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.read.MergedFlags;
import repmesh.sensor.read.Ports;
import repmesh.sensor.read.RouterRecord;
import repmesh.sensor.read.RouterRecord.Wrapping;
import repmesh.sensor.read.Sampling;

/** The values of one record of NetFlow v9 or IPFIX. It is used again for the next. */
@SuppressWarnings("EnumOrdinal") // An EnumMap would box every value.
final class DataRecord {
  /** No count or time is larger, and no sum or product of two here overflows. */
  private static final long MAX_VALUE = 1L << 48;

  private static final int V4_BYTES = 20;
  private static final int V6_BYTES = 40;
  private static final int HEADER_BYTES = 52;
  private static final int FULL_PACKET_BYTES = 1_500;
  private static final int MOST_PROBES = 2;
  private static final long NTP_TO_UNIX_SECONDS = 2_208_988_800L;

  private final long[] values = new long[Element.values().length];
  private final Set<Element> present = EnumSet.noneOf(Element.class);

  /** What was read before a tunnel's inner addresses, until the inner header states its own. */
  private final Set<Element> ofOuterHeader = EnumSet.noneOf(Element.class);

  private @Nullable Prefix source;
  private @Nullable Prefix destination;
  private @Nullable PacketHeader packet;
  private boolean mayWrap;

  /** The size of a tunnel's IP header, if the record has the inner one's fields after its own. */
  private int outerBytes;

  void clear() {
    present.clear();
    ofOuterHeader.clear();
    source = null;
    destination = null;
    packet = null;
    mayWrap = false;
    outerBytes = 0;
  }

  /**
   * A template can have fields for both families, or both protocols, with zero in those unused. It
   * can also have a tunnel's header and then the inner one, which is the flow's.
   */
  void read(Element element, ByteBuffer in, int length) {
    switch (element) {
      case IGNORED -> Octets.skip(in, length);
      case SOURCE_V4 -> readSource(Octets.v4(in));
      case SOURCE_V6 -> readSource(Octets.v6(in));
      case DESTINATION_V4 -> destination = unlessZero(Octets.v4(in), destination);
      case DESTINATION_V6 -> destination = unlessZero(Octets.v6(in), destination);
      case FRAME, IP_PACKET -> {
        present.add(element);
        PacketHeader header = PacketHeader.parse(Octets.take(in, length), element == Element.FRAME);
        packet = header == null ? packet : header;
      }
      case PROBABILITY -> {
        double share = length == Float.BYTES ? in.getFloat() : in.getDouble();
        put(element, share > 0 ? Math.round(1 / share) : 0, false);
      }
      case PROTOCOL, SOURCE_PORT, PORT, FLAGS -> {
        if (ofOuterHeader.remove(element)) {
          present.remove(element);
        }
        put(element, Octets.unsigned(in, length), true);
      }
      default -> {
        mayWrap |=
            length <= Integer.BYTES
                && (element == Element.BYTES
                    || element == Element.OTHER_BYTES
                    || element == Element.OUT_BYTES
                    || element == Element.PAYLOAD_BYTES);
        put(element, Octets.unsigned(in, length), false);
      }
    }
  }

  private void put(Element element, long value, boolean replaces) {
    if (present.add(element) || (replaces ? value != 0 : values[element.ordinal()] == 0)) {
      values[element.ordinal()] = value;
    }
  }

  private void readSource(Prefix address) {
    if (source != null && !isZero(source) && !isZero(address) && !address.equals(source)) {
      outerBytes = source.v6() ? V6_BYTES : V4_BYTES;
      ofOuterHeader.addAll(present);
    }
    source = unlessZero(address, source);
  }

  boolean has(Element element) {
    return present.contains(element);
  }

  /** Zero if it is absent. */
  long get(Element element) {
    return has(element) ? Math.clamp(values[element.ordinal()], 0, MAX_VALUE) : 0;
  }

  /** The rate of sampling that the record itself states, in any of the forms of RFC 5477. */
  int rate() {
    long taken = get(Element.PACKETS_TAKEN);
    long micros = get(Element.MICROS_TAKEN);
    long rate;
    if (get(Element.POPULATION) > 0) {
      // IOS XR may repeat the population as the interval.
      rate = get(Element.POPULATION) / Math.max(1, get(Element.SAMPLE_SIZE));
    } else if (taken > 0) {
      // Some routers give the rate as the interval, with nothing to compare it to.
      rate = has(Element.PACKETS_SKIPPED) ? (taken + get(Element.PACKETS_SKIPPED)) / taken : taken;
    } else if (micros > 0) {
      rate = (micros + get(Element.MICROS_SKIPPED)) / micros;
    } else {
      rate = get(Element.PROBABILITY);
    }
    return (int) Math.min(Math.max(plainRate(), rate), Sampling.MAX_RATE);
  }

  /** Whether it speaks of a rate, if only to end one. */
  boolean hasRate() {
    return rate() != Sampling.UNSTATED
        || has(Element.RATE)
        || has(Element.PACKETS_TAKEN)
        || has(Element.SAMPLE_SIZE);
  }

  /** RouterOS 6 puts the rate in each flow, with its bytes reversed. */
  private long plainRate() {
    long rate = get(Element.RATE);
    return hasAddresses() && (rate & 0xffff) == 0 ? Integer.reverseBytes((int) rate) : rate;
  }

  /** Whether it is one sampled packet, as in sFlow, and no flow. */
  boolean isPacketSample() {
    return (has(Element.FRAME) || has(Element.IP_PACKET)) && !(hasAddresses() && hasService());
  }

  @Nullable PacketHeader packet() {
    return packet;
  }

  boolean isEgress() {
    return get(Element.DIRECTION) == 1;
  }

  /** A router that meters both ways sees a packet twice, with the same interfaces. */
  int point() {
    return (int) (isEgress() ? ~get(Element.INTERFACE) : get(Element.INTERFACE));
  }

  boolean hasAddresses() {
    return source != null && destination != null;
  }

  /** Whether it has what tells one service's traffic from another's. */
  boolean hasService() {
    long protocol = get(Element.PROTOCOL);
    return has(Element.PROTOCOL)
        && ((protocol != RouterRecord.TCP && protocol != RouterRecord.UDP)
            || (has(Element.PORT) && has(Element.SOURCE_PORT)));
  }

  /** How long before its export the flow ended, by the router's clock or its uptime. */
  long ageMillis(long exportMillis, @Nullable Integer uptimeMillis, long statedBootMillis) {
    if (uptimeMillis != null && hasEndUptime()) {
      return (int) (uptimeMillis - get(Element.END_UPTIME));
    }
    long bootMillis = has(Element.BOOT_MILLIS) ? get(Element.BOOT_MILLIS) : statedBootMillis;
    if (endMillis() == 0 && bootMillis > 0 && hasEndUptime()) {
      return (int) (exportMillis - bootMillis - get(Element.END_UPTIME));
    }
    return endMillis() == 0 ? 0 : exportMillis - endMillis();
  }

  RouterRecord toFlow(long endMillis, int rate) {
    int protocol = (int) get(Element.PROTOCOL);
    long packets = packets();
    long bytes = firstOf(Element.BYTES, Element.OTHER_BYTES, Element.OUT_BYTES);
    // Exporters differ in whether they count the outer header.
    bytes -= bytes >= packets * (outerBytes + V4_BYTES + V4_BYTES) ? packets * outerBytes : 0;
    long type = get(Element.ICMP_TYPE_AND_CODE) | get(Element.ICMP_TYPE) << 8;
    // Beside a type, the ports hold a ping's number, if anything.
    boolean hasType =
        (protocol == RouterRecord.ICMP || protocol == RouterRecord.ICMP6)
            && (type != 0 || has(Element.ICMP_TYPE));
    long port = hasType ? type : get(Element.PORT);
    var flow =
        new RouterRecord(
            endMillis,
            (int) (endMillis() > 0 ? endMillis() : get(Element.END_UPTIME)),
            durationMillis(),
            protocol,
            requireNonNull(source),
            hasType ? 0 : (char) get(Element.SOURCE_PORT),
            requireNonNull(destination),
            (char) port,
            (int) get(Element.FLAGS) & 0xff,
            packets,
            bytes > 0 ? bytes : get(Element.PAYLOAD_BYTES) + packets * unstatedBytes(protocol),
            rate,
            point(),
            mayWrap,
            outerBytes > 0 ? Wrapping.TUNNEL : Wrapping.NONE);
    return get(Element.PACKETS) > 0
        ? MergedFlags.apply(flow, get(Element.OUT_PACKETS), get(Element.OUT_BYTES))
        : flow;
  }

  /** The other direction of a biflow. */
  RouterRecord reverseOf(RouterRecord flow) {
    return new RouterRecord(
        flow.endMillis(),
        flow.statedEndMillis(),
        flow.durationMillis(),
        flow.protocol(),
        flow.destination(),
        flow.port(),
        flow.source(),
        flow.sourcePort(),
        (int) get(Element.REVERSE_FLAGS) & 0xff,
        get(Element.REVERSE_PACKETS),
        get(Element.REVERSE_BYTES),
        flow.sampling(),
        flow.point(),
        flow.mayWrap(),
        flow.wrapping());
  }

  /** For each packet. Datagrams of unknown size may be a stream's or a reflector's. */
  private int unstatedBytes(int protocol) {
    boolean mayBeLarge =
        protocol == RouterRecord.UDP
            && !has(Element.PAYLOAD_BYTES)
            && (packets() > MOST_PROBES
                || Ports.sendsLargeAnswers((char) get(Element.SOURCE_PORT)));
    return mayBeLarge ? FULL_PACKET_BYTES : HEADER_BYTES;
  }

  private long durationMillis() {
    long startMillis = unixMillis(Element.START_MILLIS, Element.START_NTP, Element.START_SECONDS);
    long byUptime =
        has(Element.START_UPTIME) && hasEndUptime()
            ? (int) (get(Element.END_UPTIME) - get(Element.START_UPTIME))
            : RouterRecord.UNKNOWN_DURATION;
    long between = startMillis > 0 && endMillis() > 0 ? endMillis() - startMillis : byUptime;
    long stated =
        has(Element.DURATION_MILLIS) ? get(Element.DURATION_MILLIS) : RouterRecord.UNKNOWN_DURATION;
    return Math.min(Math.max(stated, between), Integer.MAX_VALUE);
  }

  /** A router that keeps no times leaves both at 0. */
  private boolean hasEndUptime() {
    return has(Element.END_UPTIME) && get(Element.START_UPTIME) + get(Element.END_UPTIME) > 0;
  }

  private long endMillis() {
    return unixMillis(Element.END_MILLIS, Element.END_NTP, Element.END_SECONDS);
  }

  private long unixMillis(Element millis, Element ntp, Element seconds) {
    if (has(millis) || !has(ntp)) {
      return has(millis) ? get(millis) : get(seconds) * 1000;
    }
    long stamp = values[ntp.ordinal()];
    long unixSeconds = Integer.toUnsignedLong((int) ((stamp >>> 32) - NTP_TO_UNIX_SECONDS));
    return unixSeconds * 1000 + ((Integer.toUnsignedLong((int) stamp) * 1000) >>> 32);
  }

  private long packets() {
    return firstOf(Element.PACKETS, Element.OTHER_PACKETS, Element.OUT_PACKETS);
  }

  private long firstOf(Element usual, Element other, Element last) {
    return get(usual) > 0 ? get(usual) : get(other) > 0 ? get(other) : get(last);
  }

  private static Prefix unlessZero(Prefix address, @Nullable Prefix other) {
    return other != null && isZero(address) ? other : address;
  }

  private static boolean isZero(Prefix address) {
    return address.high() == 0 && address.low() == 0;
  }
}
