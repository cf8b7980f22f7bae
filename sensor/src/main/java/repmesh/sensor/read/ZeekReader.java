package repmesh.sensor.read;

import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Zeek's conn and notice logs, as TSV or JSON. A record's fields tell which log it is from. */
final class ZeekReader implements LogReader {
  private static final String FIELDS = "#fields\t";
  private static final JsonFields IN_JSON =
      new JsonFields(
          """
          ts id.orig_h id.orig_p id.resp_h id.resp_p proto duration conn_state history
          orig_bytes orig_ip_bytes orig_pkts resp_pkts note src dst tunnel_parents
          """);

  /** {@code Log::default_scope_sep} is often set so, for stores that allow no dots. */
  private static final Map<String, String> WITH_UNDERSCORES =
      Map.of(
          "id_orig_h",
          "id.orig_h",
          "id_orig_p",
          "id.orig_p",
          "id_resp_h",
          "id.resp_h",
          "id_resp_p",
          "id.resp_p");

  /** Zeek's test tool hides times so. Such a record is as old as can be. */
  private static final String MASKED_TIME = "XXXXXXXXXX.XXXXXX";

  private final ZeekConnections connections;
  private final Proxies proxies;
  private final Times times = new Times(ZoneOffset.UTC);
  private @Nullable TableHeader columns;
  private @Nullable String header;

  ZeekReader(ZeekConnections connections, Proxies proxies) {
    this.proxies = proxies;
    this.connections = connections;
  }

  @Override
  public boolean read(String line, Consumer<Sighting> out) {
    if (line.startsWith("#")) {
      if (line.startsWith(FIELDS)) {
        header = line;
        columns =
            new TableHeader(
                line.substring(FIELDS.length()),
                text -> Arrays.asList(text.split("\t", -1)),
                WITH_UNDERSCORES);
        if (columns.has("conn_state")) {
          BadLine.requireColumns(columns.missingOf(ZeekConnections.NEEDED));
        }
      }
      return false;
    }
    Row row = row(line);
    long atMillis = row.text("ts").equals(MASKED_TIME) ? 0 : times.millis(row, "ts");
    if (row.find("note") != null) {
      ZeekNotices.read(row, atMillis, proxies, out);
    } else if (row.find("conn_state") != null) {
      connections.read(row, atMillis, out);
    } else {
      throw new BadLine("it has no conn_state and no note; give a conn or a notice log");
    }
    return true;
  }

  @Override
  public @Nullable String header() {
    return header;
  }

  @Override
  public boolean mayHideACut() {
    return columns != null && !columns.beginsWith("ts");
  }

  private Row row(String line) {
    String message = columns == null ? Syslog.withoutHeader(line) : line;
    if (message.startsWith("{")) {
      return IN_JSON.row(message);
    }
    if (columns == null) {
      throw new BadLine("it is not JSON, and no #fields line came before it");
    }
    return columns.row(line);
  }
}
