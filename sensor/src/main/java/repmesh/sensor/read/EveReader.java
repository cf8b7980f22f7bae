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
          flow.bytes_toclient flow.state flow.end tcp.tcp_flags_ts tcp.tcp_flags_tc vlan#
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
        : mayBeAnAnswer(row, row.port("src_port"), row.port("dest_port"));
  }

  /** For a version that does not say. An answer accuses far less often, so doubt counts as one. */
  private static boolean mayBeAnAnswer(Row row, int sourcePort, int port) {
    String asked = row.textOr("http.http_port", "");
    return Packets.isAnswer(sourcePort, port)
        || (!Ports.isUsualForServices(port)
            && !asked.equals(String.valueOf(port))
            && sourcePort > 0
            && (Ports.isEphemeral(port)
                || Ports.isUsualForServices(sourcePort)
                || asked.equals(String.valueOf(sourcePort))));
  }

  /** Where /etc/protocols is missing, older versions write the number. */
  static boolean isTcp(Row row) {
    String protocol = row.textOr("proto", "");
    return protocol.equalsIgnoreCase("TCP") || protocol.equals("6") || protocol.equals("006");
  }
}
