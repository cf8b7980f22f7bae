package repmesh.sensor.read;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The ways in which nfdump prints a record, all read under the names of its CSV. */
final class NfdumpLayouts {
  /** The names of columns from version 1.7.5 on, and those before. */
  private static final Map<String, String> SYNONYMS =
      Map.ofEntries(
          Map.entry("firstseen", "ts"),
          Map.entry("lastseen", "te"),
          Map.entry("duration", "td"),
          Map.entry("proto", "pr"),
          Map.entry("srcaddr", "sa"),
          Map.entry("srcport", "sp"),
          Map.entry("dstaddr", "da"),
          Map.entry("dstport", "dp"),
          Map.entry("flags", "flg"),
          Map.entry("routerip", "ra"),
          Map.entry("packets", "ipkt"),
          Map.entry("inpackets", "ipkt"),
          Map.entry("bytes", "ibyt"),
          Map.entry("inbytes", "ibyt"));

  /** What a header must have, each with the name that newer versions give it. */
  private static final Map<String, String> NEEDED =
      Map.of(
          "ts",
          "firstSeen",
          "pr",
          "proto",
          "sa",
          "srcAddr",
          "sp",
          "srcPort",
          "da",
          "dstAddr",
          "dp",
          "dstPort",
          "ipkt",
          "packets",
          "ibyt",
          "bytes");

  /** What {@code -o 'fmt:%tsr,%td,%pr,%sa,%sp,%da,%dp,%flg,%pkt,%byt'} gives in every version. */
  private static final TableHeader PINNED = columns("ts,td,pr,sa,sp,da,dp,flg,ipkt,ibyt");

  /** The same with {@code ,%ra} after it, which names the router. */
  private static final TableHeader PINNED_WITH_ROUTER =
      columns(String.join(",", PINNED.names()) + ",ra");

  /** What {@code -o csv} begins with up to version 1.7.4. */
  private static final TableHeader CSV = columns("ts,te,td,sa,da,sp,dp,pr,flg,fwd,stos,ipkt,ibyt");

  private static final Pattern TWO_DATES = Pattern.compile("\\d{4}-[^,]*,\\d{4}-");
  private static final Pattern CSV_HEADER =
      Pattern.compile("(?i)(^|[,;|\\t])[\" ]*(ts|firstSeen|sa|srcAddr)[\" ]*[,;|\\t]");
  private static final Pattern TOTALS = Pattern.compile("\\d+(,\\d+){5}$");
  private static final Pattern FRAME =
      Pattern.compile(
          "Date |Summary|Time window|Total (flows|records)|Sys:|flows,bytes,packets,avg|No match|[\\[\\], ]*$");

  /** The layouts {@code line}, {@code long} and {@code extended}. */
  private static final Pattern TEXT =
      Pattern.compile(
          """
          (?<ts>\\S++\\ \\S++) \\s++
          (?<td>(?:-?\\d++d\\s*+)?(?:-?\\d++:-?\\d++:)?-?\\d++\\.\\d++) \\s++ (?<pr>\\S++) \\s++
          (?<from>\\S++) \\s++ -> \\s++ (?<to>\\S++) \\s++ (?:(?<flg>[.A-Z]{6,8}|0x\\w\\w|\\d{1,5}) \\s++ \\d++ \\s++)?
          (?<ipkt>\\d++(?:\\.\\d++\\ ?[KMGT])?) \\s++ (?<ibyt>\\d++(?:\\.\\d++\\ ?[KMGT])?)
          """,
          Pattern.COMMENTS);

  /** A dot follows an IPv6 address, which may end in an IPv4 one. ICMP's "port" has a dot too. */
  private static final Pattern ENDPOINT =
      Pattern.compile("(\\d+(?:\\.\\d+){3}(?=:)|[^.]+(?:\\.\\d+){3}(?=\\.)|[^.]+(?=\\.))[:.](.+)");

  private static final Map<String, List<String>> IN_JSON =
      Map.ofEntries(
          Map.entry("icmptype", List.of("icmp_type")),
          Map.entry("event_id", List.of("event_id")),
          Map.entry("xevent_id", List.of("xevent_id")),
          Map.entry("ra", List.of("ip4_router", "ip6_router")),
          Map.entry("ts", List.of("first", "t_first")),
          Map.entry("te", List.of("last", "t_last")),
          Map.entry("pr", List.of("proto")),
          Map.entry("sa", List.of("src4_addr", "src6_addr")),
          Map.entry("da", List.of("dst4_addr", "dst6_addr")),
          Map.entry("sp", List.of("src_port")),
          Map.entry("dp", List.of("dst_port")),
          Map.entry("flg", List.of("tcp_flags")),
          Map.entry("ipkt", List.of("in_packets")),
          Map.entry("opkt", List.of("out_packets")),
          Map.entry("obyt", List.of("out_bytes")),
          Map.entry("ibyt", List.of("in_bytes")));

  private static final JsonFields JSON =
      new JsonFields(
          IN_JSON.values().stream().flatMap(List::stream).collect(Collectors.joining(" ")));
  private static final Pattern BETWEEN_OBJECTS = Pattern.compile("(?<=\\})\\s*,\\s*(?=\\{)");
  private static final int MAX_OBJECT_CHARS = 16_384;

  private final StringBuilder object = new StringBuilder();
  private @Nullable TableHeader named;
  private @Nullable String header;

  @Nullable String header() {
    return header;
  }

  boolean mayHideACut() {
    return named != null && !named.beginsWith("ts");
  }

  boolean isInsideRecord() {
    return !object.isEmpty();
  }

  /** Tells whether the line ended a record. */
  boolean read(String line, Consumer<Row> out) {
    boolean goesOn = line.startsWith("\"") || line.startsWith("}");
    if (!object.isEmpty() && (!goesOn || object.length() > MAX_OBJECT_CHARS)) {
      object.setLength(0);
      read(line, out);
      throw new BadLine("the JSON object before it was never closed");
    }
    if (line.startsWith("{") || line.startsWith("[{") || !object.isEmpty()) {
      return readJson(line, out);
    }
    boolean isNumeric = !line.isEmpty() && Character.isDigit(line.charAt(0));
    if (Csv.isFiller(line) || (isNumeric ? TOTALS : FRAME).matcher(line).lookingAt()) {
      return false;
    }
    if (!isNumeric && CSV_HEADER.matcher(line).find()) {
      TableHeader columns = columns(line);
      named = columns;
      header = line;
      BadLine.requireColumns(
          NEEDED.keySet().stream()
              .filter(name -> !columns.has(name))
              .map(name -> "%s (%s)".formatted(NEEDED.get(name), name))
              .sorted()
              .toList());
      return false;
    }
    out.accept(line.contains("->") ? text(line) : csv(line));
    return true;
  }

  private Row csv(String line) {
    if (named != null) {
      return named.row(line);
    }
    if (TWO_DATES.matcher(line).lookingAt()) {
      return CSV.row(line);
    }
    long commas = line.chars().filter(c -> c == ',').count();
    return (commas < PINNED.names().size() ? PINNED : PINNED_WITH_ROUTER).row(line);
  }

  private static TableHeader columns(String header) {
    return new TableHeader(header, Csv.like(header)::cells, SYNONYMS);
  }

  /** An object has no others inside it, so the first line that closes one ends it. */
  private boolean readJson(String line, Consumer<Row> out) {
    object.append(line);
    boolean ends = line.contains("}");
    if (ends) {
      String text = object.toString();
      object.setLength(0);
      String objects = text.substring(text.startsWith("[") ? 1 : 0, text.lastIndexOf('}') + 1);
      for (String each : BETWEEN_OBJECTS.splitAsStream(objects).toList()) {
        out.accept(renamed(JSON.row(each)));
      }
    }
    return ends;
  }

  private static Row renamed(Row json) {
    return name -> {
      for (String key : IN_JSON.getOrDefault(name, List.of())) {
        String text = json.find(key);
        if (text != null) {
          return text;
        }
      }
      return null;
    };
  }

  private static Row text(String line) {
    Matcher fields = TEXT.matcher(line);
    if (!fields.lookingAt()) {
      throw new BadLine("it is not in nfdump's line, long or extended layout; give it -o long");
    }
    Matcher from = endpoint(fields.group("from"));
    Matcher to = endpoint(fields.group("to"));
    return name ->
        switch (name) {
          case "ts", "td", "pr", "flg", "ipkt", "ibyt" -> fields.group(name);
          case "sa" -> from.group(1);
          case "sp" -> from.group(2);
          case "da" -> to.group(1);
          case "dp" -> to.group(2);
          default -> null;
        };
  }

  private static Matcher endpoint(String text) {
    Matcher parts = ENDPOINT.matcher(text);
    if (text.contains("..") || !parts.matches()) {
      throw BadLine.of("an endpoint", text, "a whole address and a port; run nfdump with -6");
    }
    return parts;
  }
}
