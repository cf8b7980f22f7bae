package repmesh.sensor.read;

import java.time.ZoneOffset;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Prefix;
import repmesh.sensor.read.Flow.Fate;

/** Suricata's EVE: its alerts and its flows. Other events say nothing. */
final class EveReader implements LogReader {
  private static final JsonFields FIELDS =
      new JsonFields(
          """
          event_type timestamp src_ip src_port dest_ip dest_port proto app_proto icmp_type direction
          flow.src_ip flow.pkts_toserver flow.pkts_toclient flow.bytes_toserver flow.age
          flow.bytes_toclient tcp.tcp_flags_ts tcp.tcp_flags_tc
          """
              + EveAlerts.FIELDS);

  private final EveAlerts alerts;
  private final Times times = new Times(ZoneOffset.UTC);

  EveReader(Predicate<Prefix> isHome) {
    alerts = new EveAlerts(isHome);
  }

  @Override
  public boolean read(String line, Consumer<Sighting> out) {
    Row row = FIELDS.row(line);
    switch (row.text("event_type")) {
      case "alert" -> alerts.read(row, times.millis(row, "timestamp"), out);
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

  static boolean isAnswer(Row row) {
    String direction = row.find("direction");
    if (direction != null) {
      return direction.equals("to_client");
    }
    String client = row.find("flow.src_ip");
    return client != null
        ? !client.equals(row.find("src_ip"))
        : Packets.isAnswer(row.port("src_port"), row.port("dest_port"));
  }

  static boolean isTcp(Row row) {
    return row.textOr("proto", "").equalsIgnoreCase("TCP");
  }
}
