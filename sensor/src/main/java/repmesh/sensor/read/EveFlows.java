package repmesh.sensor.read;

import java.time.ZoneOffset;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.read.Flow.Fate;

/** What Suricata's flow events mean. */
final class EveFlows {
  /** Suricata counts whole frames. */
  private static final int ETHERNET_BYTES = 14;

  private static final int VLAN_TAG_BYTES = 4;

  /**
   * Ethernet pads a frame to this. Where Suricata sees no frames, it is the size of Linux's SYN.
   */
  private static final int PADDED_BYTES = 60;

  private static final int LEAST_TCP_FRAME_BYTES = 54;
  private static final int MOST_SYN_FRAME_BYTES = 94;

  /** The longest SYN that is padded. */
  private static final int HAND_MADE_SYN_BYTES = 44;

  private final Sampling sampling;
  private final TapSides tap;
  private final ConnectionCopies copies = new ConnectionCopies();
  private final Times ends = new Times(ZoneOffset.UTC);
  private boolean hasShownFrames;
  private boolean hasShownBarePackets;

  EveFlows(int statedRate, Consumer<String> caveats) {
    sampling = Sampling.ofOwnCounts(statedRate, caveats);
    tap = new TapSides(caveats);
  }

  void read(Row row, long atMillis, Consumer<Sighting> out) {
    Prefix source = row.address("src_ip");
    Prefix destination = row.address("dest_ip");
    long packets = row.count("flow.pkts_toserver");
    long answers = row.count("flow.pkts_toclient");
    row.text("proto");
    // ICMP errors count among the packets to the client, but leave the flow new.
    boolean isAnswered =
        answers > 0 && (row.find("icmp_type") != null || !"new".equals(row.find("flow.state")));
    Fate fate =
        EveReader.isTcp(row)
            ? ofTcp(row, packets, answers)
            : isQuestion(row, packets) ? tap.ofDatagrams(packets, isAnswered) : null;
    if (fate != null) {
      // Suricata logs all that it holds at once when it stops. Sessions, logged long after their
      // end, must stay news.
      long endMillis = row.find("flow.end") == null ? atMillis : ends.millis(row, "flow.end");
      long bytes =
          fate == Fate.REFUSED && packets > 0 && isPadded(row, source, packets, atMillis)
              ? packets * HAND_MADE_SYN_BYTES
              : bytes(row, packets, fate.isSession() ? row.count("vlan#") : 0);
      Flow flow =
          sampling.estimate(
              new Flow(
                      fate.gotThrough() ? atMillis : endMillis,
                      source,
                      destination,
                      row.port("dest_port"),
                      fate,
                      packets,
                      bytes,
                      row.millis("flow.age"))
                  .endedAt(endMillis)
                  .withPayload(mayHavePayload(row)),
              row.find("flow.age") != null);
      copies.passOnce(
          row.find("tunnel") == null ? flow : flow.induced(), row.port("src_port"), out);
    }
  }

  /**
   * A VLAN's tag is logged whether or not the frames still had it. Fewer bytes accuse a session
   * less, and a SYN or a datagram more.
   */
  private static long bytes(Row row, long packets, long tags) {
    long framing = ETHERNET_BYTES + tags * VLAN_TAG_BYTES;
    return Math.max(0, row.count("flow.bytes_toserver") - packets * framing);
  }

  /**
   * Whether these SYNs were shorter than their frames. A SYN has whole words, so other sizes show
   * what the log counts. Until they have, a source that keeps its port is no operating system.
   */
  private boolean isPadded(Row row, Prefix source, long packets, long atMillis) {
    long bytes = row.count("flow.bytes_toserver");
    long size = bytes % packets == 0 ? bytes / packets : 0;
    hasShownBarePackets |= size > 0 && size < LEAST_TCP_FRAME_BYTES;
    hasShownFrames |= size <= MOST_SYN_FRAME_BYTES && size % Integer.BYTES == 2;
    return size == PADDED_BYTES
        && !source.v6()
        && !hasShownBarePackets
        && (hasShownFrames || copies.reusesPort(source, row.port("src_port"), atMillis));
  }

  private static boolean mayHavePayload(Row row) {
    String flags = row.find("tcp.tcp_flags_ts");
    return flags == null || (Packets.hexFlags(flags) & Packets.PSH) != 0;
  }

  private static boolean isQuestion(Row row, long packets) {
    return row.find("icmp_type") != null
        ? Packets.isPing(row.count("icmp_type"))
        : row.find("dest_port") != null
            && !Ports.isDatagramAnswer(
                row.port("src_port"), row.port("dest_port"), packets, bytes(row, packets, 0));
  }

  private @Nullable Fate ofTcp(Row row, long packets, long answers) {
    int sourcePort = row.port("src_port");
    int port = row.neededPort("dest_port");
    if (Ports.isFtpData(sourcePort, port)) {
      return null;
    }
    String flags = row.find("tcp.tcp_flags_ts");
    if (flags == null) {
      boolean wentOn = answers > 1 || packets > TapSides.MOST_RETRIES;
      return wentOn ? Fate.CLAIMED : Packets.isAnswer(sourcePort, port) ? null : Fate.REFUSED;
    }
    int fromSource = Packets.hexFlags(flags);
    if (fromSource == 0) {
      return Fate.PARTIAL; // Suricata keeps no flags for a connection whose SYN it did not see.
    }
    Fate fate = Packets.fate(fromSource, Packets.hexFlags(row.textOr("tcp.tcp_flags_tc", "0")));
    tap.saw(fate, answers > 0);
    return fate;
  }
}
