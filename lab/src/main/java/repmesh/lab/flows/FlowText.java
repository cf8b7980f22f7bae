package repmesh.lab.flows;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.concurrent.atomic.AtomicInteger;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.read.Flow;
import repmesh.sensor.read.Flow.Fate;
import repmesh.sensor.read.FlowsReader;
import repmesh.sensor.read.Format;

/** Writes a completed or refused TCP flow as each kind of log would have it. */
final class FlowText {
  private static final DateTimeFormatter EVE_TIME =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSSSSZ").withZone(ZoneOffset.UTC);

  private static final AtomicInteger CONNECTIONS = new AtomicInteger();

  private FlowText() {}

  static String header(Format format) {
    return switch (format) {
      case FLOWS -> FlowsReader.HEADER + "\n";
      case EVE, NFDUMP -> "";
      case ZEEK ->
          ("#fields ts uid id.orig_h id.orig_p id.resp_h id.resp_p proto service duration orig_bytes"
                  + " resp_bytes conn_state local_orig local_resp missed_bytes history orig_pkts"
                  + " orig_ip_bytes resp_pkts resp_ip_bytes tunnel_parents ip_proto\n")
              .replace(' ', '\t');
    };
  }

  static String line(Format format, Flow flow) {
    return switch (format) {
          case FLOWS -> own(flow);
          case EVE -> eve(flow);
          case ZEEK -> zeek(flow);
          case NFDUMP -> nfdump(flow);
        }
        + "\n";
  }

  private static String own(Flow flow) {
    return join(
        ",",
        flow.atMillis(),
        address(flow.source()),
        address(flow.destination()),
        flow.port(),
        isRefused(flow) ? "refused" : "completed",
        flow.packets(),
        flow.bytes(),
        flow.durationMillis());
  }

  private static String zeek(Flow flow) {
    long payload = flow.bytes() - 44 * flow.packets();
    return join(
        "\t",
        seconds(flow.atMillis()),
        "CHhAvVGS1DHFjwGM9",
        address(flow.source()),
        nextSourcePort(),
        address(flow.destination()),
        flow.port(),
        "tcp\t-",
        seconds(flow.durationMillis()),
        payload,
        payload,
        isRefused(flow) ? "REJ\tF\tT\t0\tSr" : "SF\tF\tT\t0\tShADadFf",
        flow.packets(),
        flow.bytes(),
        flow.packets(),
        flow.bytes(),
        "-\t6");
  }

  private static String nfdump(Flow flow) {
    return "%s,%16s,6    ,%39s,%6d,%39s,%6d,%s,%8d,%8d"
        .formatted(
            seconds(flow.atMillis()),
            seconds(flow.durationMillis()),
            address(flow.source()),
            nextSourcePort(),
            address(flow.destination()),
            flow.port(),
            isRefused(flow) ? "......S." : "...AP.SF",
            flow.packets(),
            flow.bytes());
  }

  private static String eve(Flow flow) {
    String time = EVE_TIME.format(Instant.ofEpochMilli(flow.atMillis()));
    return """
    {"timestamp":"%s","flow_id":1790412235170443,"in_iface":"eth0","event_type":"flow",\
    "src_ip":"%s","src_port":%d,"dest_ip":"%s","dest_port":%d,"proto":"TCP",\
    "flow":{"pkts_toserver":%d,"pkts_toclient":%<d,"bytes_toserver":%d,"bytes_toclient":%<d,\
    "start":"%s","end":"%<s","age":%d,"state":"closed","reason":"timeout","alerted":false},\
    "tcp":{"tcp_flags":"1f","tcp_flags_ts":"%s","tcp_flags_tc":"%s","syn":true,"ack":true,\
    "state":"closed"}}\
    """
        .formatted(
            time,
            address(flow.source()),
            nextSourcePort(),
            address(flow.destination()),
            flow.port(),
            flow.packets(),
            flow.bytes(),
            time,
            flow.durationMillis() / 1000,
            isRefused(flow) ? "02" : "1b",
            isRefused(flow) ? "14" : "1b");
  }

  /** Records with the same ports and times would be copies of one connection. */
  private static int nextSourcePort() {
    return 32_768 + Math.floorMod(CONNECTIONS.getAndIncrement(), 28_232);
  }

  private static boolean isRefused(Flow flow) {
    return flow.fate() == Fate.REFUSED;
  }

  private static String address(Prefix host) {
    String text = host.toString();
    return text.substring(0, text.indexOf('/'));
  }

  static String seconds(long millis) {
    return Long.toString(millis / 1000) + "." + Long.toString(1000 + millis % 1000).substring(1);
  }

  static String join(String separator, Object... cells) {
    var line = new StringBuilder(128).append(cells[0]);
    for (int i = 1; i < cells.length; i++) {
      line.append(separator).append(cells[i]);
    }
    return line.toString();
  }
}
