package repmesh.sensor.read;

import java.time.ZoneOffset;
import java.util.function.Consumer;
import java.util.function.Predicate;
import repmesh.core.log.entry.Prefix;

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
  private final EveFlows flows;
  private final Times times = new Times(ZoneOffset.UTC);

  EveReader(Predicate<Prefix> isHome, Proxies proxies, EveFlows flows) {
    this.flows = flows;
    alerts = new EveAlerts(isHome, proxies);
  }

  @Override
  public boolean read(String line, Consumer<Sighting> out) {
    Row row = FIELDS.row(Syslog.withoutHeader(line));
    switch (row.text("event_type")) {
      case "alert" -> alerts.read(row, times.millis(row, "timestamp"), out);
      case "flow" -> flows.read(row, times.millis(row, "timestamp"), out);
      default -> {}
    }
    return true;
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
