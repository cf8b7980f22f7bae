package repmesh.sensor.read;

import java.time.ZoneOffset;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Category;
import repmesh.core.log.Prefix;
import repmesh.sensor.read.Flow.Fate;

/** Suricata's EVE: its alerts and its flows. Other events say nothing. */
final class EveReader implements LogReader {
  private static final JsonFields FIELDS =
      new JsonFields(
          """
          event_type timestamp src_ip src_port dest_ip dest_port proto app_proto icmp_type direction
          alert.signature alert.category alert.severity alert.source.ip
          flow.src_ip flow.pkts_toserver flow.pkts_toclient flow.bytes_toserver flow.age
          flow.bytes_toclient tcp.tcp_flags_ts tcp.tcp_flags_tc
          """);
  private static final int DNS_PORT = 53;

  /** A SYN-ACK with the usual options, over IPv6 and a VLAN. */
  private static final int MAX_BARE_FRAME_BYTES = 98;

  private final Predicate<Prefix> isHome;
  private final Times times = new Times(ZoneOffset.UTC);

  EveReader(Predicate<Prefix> isHome) {
    this.isHome = isHome;
  }

  @Override
  public boolean read(String line, Consumer<Sighting> out) {
    Row row = FIELDS.row(line);
    switch (row.text("event_type")) {
      case "alert" -> alert(row, out);
      case "flow" -> flow(row, out);
      default -> {}
    }
    return true;
  }

  private void flow(Row row, Consumer<Sighting> out) {
    long atMillis = times.millis(row, "timestamp");
    Prefix source = row.address("src_ip");
    Prefix destination = row.address("dest_ip");
    Fate fate = fate(row);
    if (fate != null) {
      out.accept(
          new Flow(
              atMillis,
              source,
              destination,
              row.port("dest_port"),
              fate,
              row.count("flow.pkts_toserver"),
              row.count("flow.bytes_toserver"),
              row.millis("flow.age")));
    }
  }

  private static @Nullable Fate fate(Row row) {
    long answers = row.count("flow.pkts_toclient");
    if (!isTcp(row)) {
      boolean isTry =
          row.find("icmp_type") != null
              ? Packets.isPing(row.count("icmp_type"))
              : row.find("dest_port") != null && !isAnswer(row);
      return isTry && answers == 0 ? Fate.REFUSED : null;
    }
    String fromSource = row.find("tcp.tcp_flags_ts");
    if (fromSource == null) {
      return answers > 1 ? Fate.CLAIMED : isAnswer(row) ? null : Fate.REFUSED;
    }
    return Packets.fate(
        Packets.hexFlags(fromSource), Packets.hexFlags(row.textOr("tcp.tcp_flags_tc", "0")));
  }

  private void alert(Row row, Consumer<Sighting> out) {
    long atMillis = times.millis(row, "timestamp");
    String name = row.textOr("alert.signature", "");
    String ruleClass = row.textOr("alert.category", "");
    // The engine's notes on odd packets fire on every busy, honest server.
    if (name.startsWith("SURICATA ") || ruleClass.equals("Not Suspicious Traffic")) {
      return;
    }
    Category category = Categories.of(ruleClass, name);
    Prefix attacker = attacker(row, category, name);
    if (attacker != null) {
      Prefix destination = row.find("dest_ip") == null ? null : row.address("dest_ip");
      boolean isFromVictim = attacker.equals(destination);
      Prefix victim = isFromVictim ? row.address("src_ip") : destination;
      String victimsWay = isFromVictim == isAnswer(row) ? "toclient" : "toserver";
      int confidence = gravity(row, category) * proofPercent(row, victimsWay) / 100;
      out.accept(new Alert(atMillis, attacker, victim, category, confidence));
    }
  }

  /** {@code src_ip} sent the packet that matched, and may be the victim. */
  private @Nullable Prefix attacker(Row row, Category category, String name) {
    Prefix source = row.address("src_ip");
    if (row.find("alert.source.ip") != null) {
      return row.address("alert.source.ip");
    }
    if (category == Category.C2
        && (row.port("dest_port") == DNS_PORT || row.port("src_port") == DNS_PORT)) {
      return null; // A resolver was asked for a bad name.
    }
    boolean isAnswer = isAnswer(row);
    boolean fromVictim =
        name.contains("ATTACK_RESPONSE")
            || (category == Category.BRUTEFORCE && isAnswer)
            || (isHome.test(source) && (isAnswer || category == Category.C2));
    return fromVictim ? row.address("dest_ip") : source;
  }

  private static boolean isAnswer(Row row) {
    String direction = row.find("direction");
    if (direction != null) {
      return direction.equals("to_client");
    }
    String client = row.find("flow.src_ip");
    return client != null
        ? !client.equals(row.find("src_ip"))
        : Packets.isAnswer(row.port("src_port"), row.port("dest_port"));
  }

  private static int gravity(Row row, Category category) {
    long severity = row.count("alert.severity");
    if (severity == 1) {
      return 90;
    }
    if (category == Category.OTHER) {
      return severity == 2 ? 40 : Alert.VAGUE;
    }
    return severity == 2 ? 75 : 60;
  }

  /**
   * One forged packet can raise an alert, unless the victim took part in a conversation. Whatever
   * came from the accused may be forged too, a request that Suricata has parsed included.
   */
  private static int proofPercent(Row row, String victimsWay) {
    if (!isTcp(row)) {
      return 70;
    }
    String packetsField = "flow.pkts_" + victimsWay;
    if (row.find(packetsField) == null) {
      return 80;
    }
    long packets = row.count(packetsField);
    // Each forged packet is answered too, but with no data.
    boolean sentData = row.count("flow.bytes_" + victimsWay) > packets * MAX_BARE_FRAME_BYTES;
    boolean spokeAProtocol = !row.textOr("app_proto", "failed").equals("failed");
    if (packets < 2 || (!sentData && !spokeAProtocol)) {
      return 70;
    }
    return sentData && spokeAProtocol ? 100 : 80;
  }

  private static boolean isTcp(Row row) {
    return row.textOr("proto", "").equalsIgnoreCase("TCP");
  }
}
