package repmesh.sensor.read;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.read.Flow.Fate;

/** What the records of Zeek's conn log mean. */
final class ZeekConnections {
  static final List<String> NEEDED =
      List.of("ts", "id.orig_h", "id.resp_h", "id.resp_p", "conn_state");

  private static final List<String> UDP_STATES = List.of("S0", "SF", "SHR", "OTH");

  private final Sampling sampling;
  private final TapSides tap;
  private final ConnectionCopies copies = new ConnectionCopies();
  private final Consumer<String> caveats;

  ZeekConnections(int statedRate, Consumer<String> caveats) {
    sampling = Sampling.ofOwnCounts(statedRate, caveats);
    this.caveats = caveats;
    tap = new TapSides(caveats);
  }

  void read(Row row, long startMillis, Consumer<Sighting> out) {
    Prefix source = row.address("id.orig_h");
    Prefix destination = row.address("id.resp_h");
    int port = row.neededPort("id.resp_p");
    long durationMillis = row.millis("duration");
    long packets = row.count("orig_pkts");
    Fate fate = fate(row, port, packets);
    boolean isTunnelled = !row.textOr("tunnel_parents", "(empty)").equals("(empty)");
    if (fate == Fate.COMPLETED && isTunnelled) {
      caveats.accept(
          "a connection within a tunnel proves no handshake, since both its directions can be forged");
      fate = Fate.CLAIMED;
    }
    if (fate != null) {
      Flow flow =
          sampling.estimate(
              new Flow(
                      startMillis + durationMillis,
                      source,
                      destination,
                      "icmp".equals(row.find("proto")) ? 0 : port,
                      fate,
                      packets,
                      bytes(row),
                      durationMillis)
                  .withPayload(row.textOr("history", "D").contains("D")),
              row.find("duration") != null);
      copies.passOnce(isTunnelled ? flow.induced() : flow, row.port("id.orig_p"), out);
    }
  }

  /** The count of payload comes from sequence numbers, and is wild where packets are missing. */
  private static long bytes(Row row) {
    return row.count(row.find("orig_ip_bytes") == null ? "orig_bytes" : "orig_ip_bytes");
  }

  private @Nullable Fate fate(Row row, int port, long packets) {
    String state = row.text("conn_state");
    int sourcePort = row.port("id.orig_p");
    boolean mayBeUdp = UDP_STATES.contains(state) && !row.textOr("history", "").contains("S");
    String protocol = row.textOr("proto", mayBeUdp ? "" : "tcp");
    if (protocol.isEmpty() || (!protocol.equals("tcp") && row.find("id.orig_p") == null)) {
      caveats.accept("some records lack proto or id.orig_p, and accuse nobody");
      return state.equals("SF") ? Fate.ANSWERED : null;
    }
    return switch (protocol) {
      case "tcp" -> Ports.isFtpData(sourcePort, port) ? null : ofTcp(row, state);
      case "udp" ->
          // In the state SHR, only the answer was seen.
          Ports.isDatagramAnswer(sourcePort, port, packets, bytes(row)) || state.equals("SHR")
              ? null
              : tap.ofDatagrams(packets, !state.equals("S0"));
      // ICMP's type stands in for the source's port.
      case "icmp" ->
          Packets.isPing(sourcePort) ? tap.ofDatagrams(packets, row.count("resp_pkts") > 0) : null;
      case "unknown_transport" -> null;
      default -> throw BadLine.of("proto", protocol, "tcp, udp, icmp or unknown_transport");
    };
  }

  private @Nullable Fate ofTcp(Row row, String state) {
    String history = row.find("history");
    if (history != null && !history.contains("S")) {
      // Zeek came in late, and has guessed who began it.
      return history.chars().anyMatch(letter -> "hHrR".indexOf(letter) >= 0) ? null : Fate.PARTIAL;
    }
    return switch (state) {
      case "REJ" -> Fate.REFUSED;
      case "S0", "RSTOS0", "SH" -> seen(withNoAnswerSeen(row, state, history), false);
      case "SF", "S1", "S2", "S3", "RSTO", "RSTR" -> seen(ofAccepted(row, state, history), true);
      case "OTH" -> Fate.PARTIAL;
      case "SHR", "RSTRH" -> null;
      default -> throw BadLine.of("conn_state", state, "one of Zeek's states");
    };
  }

  private Fate seen(Fate fate, boolean hasAnswer) {
    tap.saw(fate, hasAnswer);
    return fate;
  }

  /** A source that acknowledges, or sends data and closes, has had its answer by another path. */
  private static Fate withNoAnswerSeen(Row row, String state, @Nullable String history) {
    boolean wentOn =
        history == null
            ? state.equals("SH") || row.count("orig_bytes") > 0
            : history.contains("D") || history.contains("F");
    if (wentOn) {
      return Fate.CLAIMED;
    }
    if (state.equals("RSTOS0")) {
      return Fate.ABORTED;
    }
    return history != null && history.contains("A") ? Fate.CLAIMED : Fate.REFUSED;
  }

  /**
   * It is completed if the responder sent data or a FIN. Zeek works out {@code resp_bytes} from
   * sequence numbers, which a forged acknowledgement moves, so that shows nothing.
   */
  private static Fate ofAccepted(Row row, String state, @Nullable String history) {
    if (history == null
        ? state.equals("SF")
        : history.contains("h") && (history.contains("d") || history.contains("f"))) {
      return Fate.COMPLETED;
    }
    boolean sentNothing =
        row.find("orig_bytes") != null
            ? row.count("orig_bytes") == 0
            : history != null && !history.contains("D");
    if (state.equals("RSTO") && sentNothing) {
      return Fate.ABORTED;
    }
    return history == null || history.contains("A") ? Fate.CLAIMED : Fate.REFUSED;
  }
}
