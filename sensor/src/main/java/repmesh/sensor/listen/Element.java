package repmesh.sensor.listen;

/** The information elements that the sensor uses, by IANA's numbers, which NetFlow v9 shares. */
enum Element {
  IGNORED,
  BYTES,
  PACKETS,
  /** Totals, where a record has no others. */
  OTHER_BYTES,
  OTHER_PACKETS,
  /** Counts on the way out. nProbe has the answers' there. */
  OUT_BYTES,
  OUT_PACKETS,
  /** A firewall's count of what the client sent, without headers. */
  PAYLOAD_BYTES,
  /** The other direction of a biflow (RFC 5103). */
  REVERSE_BYTES,
  REVERSE_PACKETS,
  REVERSE_FLAGS,
  PROTOCOL,
  FLAGS,
  SOURCE_PORT,
  PORT,
  SOURCE_V4,
  DESTINATION_V4,
  SOURCE_V6,
  DESTINATION_V6,
  ICMP_TYPE_AND_CODE,
  ICMP_TYPE,
  BOOT_MILLIS,
  START_UPTIME,
  END_UPTIME,
  START_SECONDS,
  END_SECONDS,
  START_MILLIS,
  END_MILLIS,
  START_NTP,
  END_NTP,
  DURATION_MILLIS,
  /** The first bytes of a sampled packet. */
  FRAME,
  IP_PACKET,
  FIREWALL_EVENT,
  FIREWALL_REASON,
  INTERFACE,
  OUT_INTERFACE,
  DIRECTION,
  SAMPLER,
  /** What an options record is about, if not an interface, a sampler or the whole exporter. */
  TEMPLATE_SCOPE,
  DOMAIN_SCOPE,
  PROCESS_SCOPE,
  OTHER_SCOPE,
  RATE,
  PACKETS_TAKEN,
  PACKETS_SKIPPED,
  MICROS_TAKEN,
  MICROS_SKIPPED,
  SAMPLE_SIZE,
  POPULATION,
  PROBABILITY;

  private static final int V6_BYTES = 16;

  /** An element of a length that it cannot have is ignored. */
  static Element of(int number, int length) {
    Element element = of(number);
    boolean fits =
        switch (element) {
          case SOURCE_V6, DESTINATION_V6 -> length == V6_BYTES;
          case SOURCE_V4, DESTINATION_V4 -> length == Integer.BYTES;
          case FRAME, IP_PACKET -> true;
          case PROBABILITY -> length == Float.BYTES || length == Double.BYTES;
          default -> length > 0 && length <= Long.BYTES;
        };
    return fits ? element : IGNORED;
  }

  /** A field that says what an options record is about. NetFlow v9 has its own numbers for them. */
  static Element ofScope(int number, int length, boolean isIpfix) {
    Element scope =
        isIpfix
            ? switch (number) {
              case 130, 131, 144 -> IGNORED;
              case 143 -> PROCESS_SCOPE;
              case 149 -> DOMAIN_SCOPE;
              case 145 -> TEMPLATE_SCOPE;
              case 14, 61 -> OTHER_SCOPE;
              default -> of(number, length) == IGNORED ? OTHER_SCOPE : of(number, length);
            }
            : switch (number) {
              case 1 -> IGNORED;
              case 2 -> INTERFACE;
              case 5 -> TEMPLATE_SCOPE;
              default -> OTHER_SCOPE;
            };
    return length > 0 && length <= Long.BYTES ? scope : IGNORED;
  }

  Element reversed() {
    return switch (this) {
      case BYTES, OTHER_BYTES, OUT_BYTES -> REVERSE_BYTES;
      case PACKETS, OTHER_PACKETS, OUT_PACKETS -> REVERSE_PACKETS;
      case FLAGS -> REVERSE_FLAGS;
      default -> IGNORED;
    };
  }

  private static Element of(int number) {
    return switch (number) {
      case 1 -> BYTES;
      case 2 -> PACKETS;
      case 23 -> OUT_BYTES;
      case 24 -> OUT_PACKETS;
      case 85 -> OTHER_BYTES;
      case 86, 298 -> OTHER_PACKETS;
      case 231 -> PAYLOAD_BYTES;
      case 4 -> PROTOCOL;
      case 6 -> FLAGS;
      case 7, 180, 182 -> SOURCE_PORT;
      case 11, 181, 183 -> PORT;
      case 8 -> SOURCE_V4;
      case 12 -> DESTINATION_V4;
      case 27 -> SOURCE_V6;
      case 28 -> DESTINATION_V6;
      case 32, 139 -> ICMP_TYPE_AND_CODE;
      case 176, 178 -> ICMP_TYPE;
      case 22 -> START_UPTIME;
      case 21 -> END_UPTIME;
      case 150 -> START_SECONDS;
      case 151 -> END_SECONDS;
      case 152 -> START_MILLIS;
      case 153, 323 -> END_MILLIS;
      case 154, 156 -> START_NTP;
      case 155, 157 -> END_NTP;
      case 160 -> BOOT_MILLIS;
      case 161 -> DURATION_MILLIS;
      case 233, 40_005 -> FIREWALL_EVENT;
      case 33_002 -> FIREWALL_REASON;
      case 10 -> INTERFACE;
      case 14 -> OUT_INTERFACE;
      case 61 -> DIRECTION;
      case 48, 302 -> SAMPLER;
      case 34, 50 -> RATE;
      case 305 -> PACKETS_TAKEN;
      case 306 -> PACKETS_SKIPPED;
      case 313 -> IP_PACKET;
      case 315 -> FRAME;
      case 307 -> MICROS_TAKEN;
      case 308 -> MICROS_SKIPPED;
      case 309 -> SAMPLE_SIZE;
      case 310 -> POPULATION;
      case 311 -> PROBABILITY;
      default -> IGNORED;
    };
  }
}
