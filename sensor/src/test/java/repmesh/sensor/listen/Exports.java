package repmesh.sensor.listen;

import java.util.HexFormat;
import java.util.List;

/** Datagrams, in hexadecimal. The flow in each is a SYN from 198.51.100.7 to 203.0.113.5:23. */
final class Exports {
  static final String ENDS = "c6336407 cb007105";
  static final String PORTS = "9c40 0017";

  /** Addresses, ports, protocol, flags, packets and bytes, and a record of them. */
  static final String FIELDS =
      "0008 0004 000c 0004 0007 0002 000b 0002 0004 0001 0006 0001 0002 0004 0001 0008";

  static final String FLOW = ENDS + PORTS + "06 02 00000001 000000000000002c";
  static final String TEMPLATE = "0100 0008" + FIELDS;
  static final String TCP = PORTS + "00000000 00000000 6002 0400 00000000";
  static final String IP_PACKET = "4500 002c 00000000 4006 0000" + ENDS + TCP;

  private Exports() {}

  static String netflow5(int sequence, int rate) {
    return "0005 0001 00001000 00000000 00000000 %08x 0000 %04x".formatted(sequence, rate)
        + ENDS
        + "00000000 00000000 00000001 0000002c 00001000 00001000"
        + PORTS
        + "00 02 06 00 00000000 00000000";
  }

  static String netflow9(int domain, String sets) {
    return "0009 0001 00001000 00000000 00000000 %08x".formatted(domain) + sets;
  }

  static String ipfix(int domain, String sets) {
    return "000a %04x 00000064 00000000 %08x".formatted(16 + bytes(sets).length, domain) + sets;
  }

  static String set(int id, String body) {
    return "%04x %04x".formatted(id, 4 + bytes(body).length) + body;
  }

  /** A sample of counters, and then one of this frame at 1 in 1,000. */
  static String sflow(String afterHardwareAddresses) {
    String frame = "00".repeat(12) + afterHardwareAddresses;
    return sflowOf("00000001" + sized("00000001 00000040 00000004" + sized(frame)));
  }

  static String sflowOf(String record) {
    return "00000005 00000001 c0000201 00000000 00000001 00000000 00000002 00000002"
        + sized("00000000")
        + "00000001"
        + sized("00000001 00000001 000003e8 00000000 00000000 00000001 00000002 00000001" + record);
  }

  /** One of each protocol, each with all that is needed to read it. */
  static List<String> ofEachKind() {
    return List.of(
        netflow5(0, 0x4000 | 1_000),
        netflow9(
            1,
            set(1, "0101 0004 0004 0001 0004 0022 0004 0000")
                + set(257, "00000000 000003e8")
                + set(0, TEMPLATE)
                + set(256, FLOW + "0000")),
        ipfix(
            1,
            set(3, "0101 0003 0001 0095 0004 0131 0004 0132 0004")
                + set(257, "00000001 00000001 000003e7")
                + set(2, TEMPLATE)
                + set(256, FLOW)),
        ipfix(
            1,
            set(2, "0100 000b 8001 0004 00000009 0060 ffff 0022 0002" + FIELDS)
                + set(256, "ffffffff ff0002 6162 03e8" + FLOW)),
        ipfix(
            1,
            set(2, "0100 0002 0022 0002 013b ffff")
                + set(256, "03e8 3a" + "00".repeat(12) + "0800" + IP_PACKET + "00000000")),
        ipfix(1, set(2, "0100 0002 0022 0002 0139 0028") + set(256, "03e8" + IP_PACKET)),
        // RouterOS 6 reverses the bytes of the rate.
        netflow9(1, set(0, "0100 0009 0022 0004" + FIELDS) + set(256, "e8030000" + FLOW)),
        // Cut after the ports.
        sflow("0800 4500 002c 00000000 4006 0000" + ENDS + PORTS),
        // Said to be Ethernet.
        sflowOf("00000001" + sized("00000001 00000030 00000004" + sized(IP_PACKET))),
        sflow("0800" + IP_PACKET),
        sflow("88a8 0001 8100 0002 0800" + IP_PACKET),
        sflow("8847 00010040 00020140" + IP_PACKET),
        sflow("8864 1100 0001 002e 0021" + IP_PACKET),
        sflowOf(
            "00000003"
                + sized("0000002c 00000006" + ENDS + "00009c40 00000017 00000002 00000000")));
  }

  static byte[] bytes(String hex) {
    return HexFormat.of().parseHex(hex.replace(" ", ""));
  }

  private static String sized(String body) {
    int length = bytes(body).length;
    return "%08x".formatted(length) + body + "00".repeat(-length & 3);
  }
}
