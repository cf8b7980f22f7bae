package repmesh.sensor.read;

/** What honest traffic does at which ports. */
public final class Ports {
  public static final int FTP_DATA = 20;
  public static final int GTP = 2_152;
  public static final int VXLAN = 4_789;
  public static final int GENEVE = 6_081;
  public static final int MPLS = 6_635;
  public static final int LINUX_VXLAN = 8_472;

  private static final int LEAST_LARGE_ANSWER_BYTES = 400;

  private Ports() {}

  /** FTP, SSH, Telnet, SQL Server, SSH again, MySQL, RDP, PostgreSQL and VNC. */
  public static boolean asksForPassword(int port) {
    return switch (port) {
      case 21, 22, 23, 1_433, 2_222, 3_306, 3_389, 5_432, 5_900 -> true;
      default -> false;
    };
  }

  public static boolean isPrivileged(int port) {
    return port < 1_024;
  }

  /** Where scanners look for services. */
  public static boolean isUsualForServices(int port) {
    return switch (port) {
      case 1_433, 1_521, 2_222, 2_323, 2_375, 3_128, 3_306, 3_389, 5_060, 5_432, 5_555 -> true;
      case 5_900, 6_379, 7_547, 8_000, 8_080, 8_081, 8_291, 8_443, 8_888, 9_200, 27_017 -> true;
      default -> isPrivileged(port) || isAmplifier(port);
    };
  }

  /**
   * Whether the source seems to be the client. That mostly has the higher port, but a carrier's NAT
   * gives out ports from 1024, below some services.
   */
  public static boolean isClient(int sourcePort, int port) {
    return sourcePort > port || (isUsualForServices(port) && !isUsualForServices(sourcePort));
  }

  public static boolean isEphemeral(int port) {
    return port >= 32_768;
  }

  /** Where honest hosts try strangers and mostly fail: ident, BitTorrent and Windows' updates. */
  public static boolean isOftenClosed(int port) {
    return port == 113 || (port >= 6_881 && port <= 6_889) || port == 7_680 || port == 51_413;
  }

  /** Datagrams that get no answer from a healthy network. */
  public static boolean expectsSilence(int port) {
    return switch (port) {
      // Traps, QUIC that falls back to TCP, syslog, flow export, StatsD and GELF.
      case 162, 443, 514, 2_055, 4_739, 6_343, 8_125, 9_995, 9_996, 12_201 -> true;
      default -> isTunnel(port) || isTraceroute(port);
    };
  }

  /** OpenVPN, L2TP, GTP, IPsec, VXLAN, CAPWAP, Geneve, MPLS, Tailscale and WireGuard. */
  public static boolean isTunnel(int port) {
    return switch (port) {
      case 1_194, 1_701, 4_500, 5_247, 41_641, 51_820 -> true;
      default -> isOpenTunnel(port);
    };
  }

  /** Those of the tunnels that carry packets in the clear: GTP, VXLAN, Geneve and MPLS. */
  static boolean isOpenTunnel(int port) {
    return port == GTP || port == VXLAN || port == LINUX_VXLAN || port == GENEVE || port == MPLS;
  }

  /** UDP services that reflect floods, and that nobody honest asks of many hosts of a stranger. */
  public static boolean isAmplifier(int port) {
    return switch (port) {
      case 17, 19, 69, 111, 137, 389, 623, 1_434, 1_900, 3_283, 3_702, 5_353, 10_001, 11_211 ->
          true;
      default -> false;
    };
  }

  /** RDP and Dahua's discovery, which reflect floods from ports that clients have too. */
  public static boolean sendsLargeAnswers(int port) {
    return port == 3_389 || port == 37_810;
  }

  /**
   * Whether UDP is a service's answer, or a later fragment, which has no ports. Whoever forges a
   * question chooses the port that the answer goes to, and a reflector is no attacker.
   */
  static boolean isDatagramAnswer(int sourcePort, int port, long packets, long bytes) {
    if (sendsLargeAnswers(sourcePort)) {
      // No bytes means that the record has no count.
      return bytes == 0 || bytes / Math.max(1, packets) >= LEAST_LARGE_ANSWER_BYTES;
    }
    return switch (sourcePort) {
      case 0 -> port == 0;
      // DNS, NTP, SNMP, QUIC; the media relays of calls; CoAP.
      case 53, 123, 161, 443, 3_478, 3_479, 3_480, 3_481, 8_801, 19_302, 19_305, 5_683 -> true;
      // Mitel, Steam and Plex, which reflect too.
      case 10_074, 27_015, 32_410, 32_414 -> true;
      default ->
          isAmplifier(sourcePort) || isTunnel(sourcePort) || Packets.isAnswer(sourcePort, port);
    };
  }

  /** An FTP server that calls its client back, which a NAT often refuses. */
  static boolean isFtpData(int sourcePort, int port) {
    return sourcePort == FTP_DATA && !isPrivileged(port);
  }

  /** The classic program counts up from 33,434, and mtr from 33,000 for as long as it runs. */
  private static boolean isTraceroute(int port) {
    return port >= 33_000;
  }
}
