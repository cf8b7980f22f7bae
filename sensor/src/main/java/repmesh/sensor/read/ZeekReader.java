package repmesh.sensor.read;

import java.time.ZoneOffset;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Prefix;
import repmesh.sensor.read.Flow.Fate;

/** Zeek's conn and notice logs, as TSV or JSON. A record's fields tell which log it is from. */
final class ZeekReader implements LogReader {
  private static final String FIELDS = "#fields\t";
  private static final JsonFields IN_JSON =
      new JsonFields(
          """
          ts id.orig_h id.orig_p id.resp_h id.resp_p proto duration conn_state history
          orig_bytes orig_ip_bytes orig_pkts resp_pkts note src dst
          """);

  /** Zeek's test tool hides times so. Such a record is as old as can be. */
  private static final String MASKED_TIME = "XXXXXXXXXX.XXXXXX";

  private final Times times = new Times(ZoneOffset.UTC);
  private @Nullable Columns columns;
  private @Nullable String header;

  @Override
  public boolean read(String line, Consumer<Sighting> out) {
    if (line.startsWith("#")) {
      if (line.startsWith(FIELDS)) {
        header = line;
        columns = new Columns(line.substring(FIELDS.length()), "\t", Map.of());
      }
      return false;
    }
    Row row = row(line);
    long atMillis = row.text("ts").equals(MASKED_TIME) ? 0 : times.millis(row, "ts");
    if (row.find("note") != null) {
      ZeekNotices.read(row, atMillis, out);
    } else if (row.find("conn_state") != null) {
      connection(row, atMillis, out);
    } else {
      throw new BadLine("it has no conn_state and no note; give a conn or a notice log");
    }
    return true;
  }

  @Override
  public @Nullable String header() {
    return header;
  }

  private Row row(String line) {
    if (line.startsWith("{")) {
      return IN_JSON.row(line);
    }
    if (columns == null) {
      throw new BadLine("it is not JSON, and no #fields line came before it");
    }
    return columns.row(line);
  }

  private static void connection(Row row, long startMillis, Consumer<Sighting> out) {
    Prefix source = row.address("id.orig_h");
    Prefix destination = row.address("id.resp_h");
    int port = row.port("id.resp_p");
    long durationMillis = row.millis("duration");
    Fate fate = fate(row, port);
    if (fate != null) {
      out.accept(
          new Flow(
              startMillis + durationMillis,
              source,
              destination,
              port,
              fate,
              row.count("orig_pkts"),
              Math.max(row.count("orig_ip_bytes"), row.count("orig_bytes")),
              durationMillis));
    }
  }

  private static @Nullable Fate fate(Row row, int port) {
    String state = row.text("conn_state");
    int sourcePort = row.port("id.orig_p");
    return switch (row.textOr("proto", "tcp")) {
      case "tcp" -> ofTcp(row, state);
      case "udp" -> state.equals("S0") && !Packets.isAnswer(sourcePort, port) ? Fate.REFUSED : null;
      // ICMP's type stands in for the source's port.
      case "icmp" ->
          Packets.isPing(sourcePort) && row.count("resp_pkts") == 0 ? Fate.REFUSED : null;
      default -> null;
    };
  }

  private static @Nullable Fate ofTcp(Row row, String state) {
    String history = row.textOr("history", "ShA");
    return switch (state) {
      case "S0", "REJ", "RSTOS0", "SH" -> Fate.REFUSED;
      case "SF", "S1", "S2", "S3", "RSTO", "RSTR" -> {
        if (!history.contains("S")) {
          yield null; // Zeek came in late, and has guessed who began it.
        }
        if (responderWentOn(row, state)) {
          yield Fate.COMPLETED;
        }
        if (state.equals("RSTO") && row.count("orig_bytes") == 0) {
          yield Fate.ABORTED;
        }
        yield history.contains("A") ? Fate.CLAIMED : Fate.REFUSED;
      }
      default -> null;
    };
  }

  /**
   * Whether it accepted, and then sent data or a FIN. Zeek works out {@code resp_bytes} from
   * sequence numbers, which a forged acknowledgement moves, so that shows nothing.
   */
  private static boolean responderWentOn(Row row, String state) {
    String history = row.find("history");
    return history == null
        ? state.equals("SF")
        : history.contains("h") && (history.contains("d") || history.contains("f"));
  }
}
