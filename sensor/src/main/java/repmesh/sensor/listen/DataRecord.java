package repmesh.sensor.listen;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.read.Ports;
import repmesh.sensor.read.RouterRecord;
import repmesh.sensor.read.Sampling;

/** The values of one record of NetFlow v9 or IPFIX. It is used again for the next. */
@SuppressWarnings("EnumOrdinal") // An EnumMap would box every value.
final class DataRecord {
  /** No count or time is larger, and no sum or product of two here overflows. */
  private static final long MAX_VALUE = 1L << 48;

  private static final int HEADER_BYTES = 52;
  private static final int FULL_PACKET_BYTES = 1_500;
  private static final int MOST_PROBES = 2;
  private static final long NTP_TO_UNIX_SECONDS = 2_208_988_800L;

  private final long[] values = new long[Element.values().length];
  private final Set<Element> present = EnumSet.noneOf(Element.class);
  private @Nullable Prefix source;
  private @Nullable Prefix destination;
  private @Nullable PacketHeader packet;

  void clear() {
    present.clear();
    source = null;
    destination = null;
    packet = null;
  }

  /** A template can have fields for both families, or both protocols, with zero in those unused. */
  void read(Element element, ByteBuffer in, int length) {
    switch (element) {
      case IGNORED -> Octets.skip(in, length);
      case SOURCE_V4 -> source = unlessZero(Octets.v4(in), source);
      case SOURCE_V6 -> source = unlessZero(Octets.v6(in), source);
      case DESTINATION_V4 -> destination = unlessZero(Octets.v4(in), destination);
      case DESTINATION_V6 -> destination = unlessZero(Octets.v6(in), destination);
      case FRAME, IP_PACKET -> {
        present.add(element);
        PacketHeader header = PacketHeader.parse(Octets.take(in, length), element == Element.FRAME);
        packet = header == null ? packet : header;
      }
      default -> {
        long value = Octets.unsigned(in, length);
        if (present.add(element) || values[element.ordinal()] == 0) {
          values[element.ordinal()] = value;
        }
      }
    }
  }

  boolean has(Element element) {
    return present.contains(element);
  }

  /** Zero if it is absent. */
  long get(Element element) {
    return has(element) ? Math.clamp(values[element.ordinal()], 0, MAX_VALUE) : 0;
  }

  /** The rate of sampling that the record itself states. */
  int rate() {
    long taken = get(Element.PACKETS_TAKEN);
    long among =
        has(Element.POPULATION) ? get(Element.POPULATION) : taken + get(Element.PACKETS_SKIPPED);
    // Some routers give the rate as the interval, with nothing to compare it to.
    boolean isRatio = has(Element.POPULATION) || has(Element.PACKETS_SKIPPED);
    long rate = Math.max(plainRate(), isRatio && taken > 0 ? among / taken : taken);
    return (int) Math.min(rate, Sampling.MAX_RATE);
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

  int point() {
    return (int) get(Element.INTERFACE);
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
    long packets = firstOf(Element.PACKETS, Element.OTHER_PACKETS);
    long bytes = firstOf(Element.BYTES, Element.OTHER_BYTES);
    long port = get(Element.PORT);
    if (protocol == RouterRecord.ICMP || protocol == RouterRecord.ICMP6) {
      port |= get(Element.ICMP_TYPE_AND_CODE) | get(Element.ICMP_TYPE) << 8;
    }
    return new RouterRecord(
        endMillis,
        (int) (endMillis() > 0 ? endMillis() : get(Element.END_UPTIME)),
        durationMillis(),
        protocol,
        requireNonNull(source),
        (char) get(Element.SOURCE_PORT),
        requireNonNull(destination),
        (char) port,
        (int) get(Element.FLAGS) & 0xff,
        packets,
        bytes > 0 ? bytes : get(Element.PAYLOAD_BYTES) + packets * unstatedBytes(protocol),
        rate,
        point());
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
        flow.point());
  }

  /** For each packet. Datagrams of unknown size may be a stream's or a reflector's. */
  private int unstatedBytes(int protocol) {
    boolean mayBeLarge =
        protocol == RouterRecord.UDP
            && !has(Element.PAYLOAD_BYTES)
            && (firstOf(Element.PACKETS, Element.OTHER_PACKETS) > MOST_PROBES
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

  private long firstOf(Element usual, Element other) {
    return get(usual) > 0 ? get(usual) : get(other);
  }

  private static Prefix unlessZero(Prefix address, @Nullable Prefix other) {
    return other != null && address.high() == 0 && address.low() == 0 ? other : address;
  }
}
