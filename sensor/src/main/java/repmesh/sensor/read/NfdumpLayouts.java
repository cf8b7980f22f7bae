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
  /** What {@code -o 'fmt:%tsr,%td,%pr,%sa,%sp,%da,%dp,%flg,%pkt,%byt'} gives in every version. */
  private static final Columns PINNED = columns("ts,td,pr,sa,sp,da,dp,flg,ipkt,ibyt");

  /** What {@code -o csv} begins with up to version 1.7.4. */
  private static final Columns CSV = columns("ts,te,td,sa,da,sp,dp,pr,flg,fwd,stos,ipkt,ibyt");

  private static final Pattern TWO_DATES = Pattern.compile("\\d{4}-[^,]*,\\d{4}-");
  private static final Pattern CSV_HEADER = Pattern.compile("(ts|firstSeen),");
  private static final Pattern TOTALS = Pattern.compile("\\d+(,\\d+){5}$");
  private static final Pattern FRAME =
      Pattern.compile(
          "Date |Summary|Time window|Total (flows|records)|Sys:|flows,bytes|No match|[\\[\\], ]*$");

  /** The layouts {@code line}, {@code long} and {@code extended}. */
  private static final Pattern TEXT =
      Pattern.compile(
          """
          (?<ts>\\S++\\ \\S++) \\s++ (?:(?<days>\\d{1,5})d\\s*+)?
          (?:(?<hours>\\d\\d):(?<minutes>\\d\\d):)?(?<td>\\d{1,9}\\.\\d++) \\s++ (?<pr>\\S++) \\s++
          (?<from>\\S++) \\s++ -> \\s++ (?<to>\\S++) \\s++ (?:(?<flg>[.A-Z]{6,8}|0x\\w\\w) \\s++ \\d++ \\s++)?
          (?<ipkt>\\d++(?:\\.\\d++\\ [MGT])?) \\s++ (?<ibyt>\\d++(?:\\.\\d++\\ [MGT])?)
          """,
          Pattern.COMMENTS);

  private static final Pattern ENDPOINT = Pattern.compile("(\\d+(?:\\.\\d+){3}|.+(?=\\.))[:.](.+)");

  private static final Map<String, List<String>> IN_JSON =
      Map.of(
          "ts", List.of("first", "t_first"),
          "te", List.of("last", "t_last"),
          "pr", List.of("proto"),
          "sa", List.of("src4_addr", "src6_addr"),
          "da", List.of("dst4_addr", "dst6_addr"),
          "sp", List.of("src_port"),
          "dp", List.of("dst_port"),
          "flg", List.of("tcp_flags"),
          "ipkt", List.of("in_packets"),
          "ibyt", List.of("in_bytes"));

  private static final JsonFields JSON =
      new JsonFields(
          IN_JSON.values().stream().flatMap(List::stream).collect(Collectors.joining(" ")));
  private static final Pattern BETWEEN_OBJECTS = Pattern.compile("(?<=\\})\\s*,\\s*(?=\\{)");
  private static final int MAX_OBJECT_CHARS = 16_384;

  private final StringBuilder object = new StringBuilder();
  private @Nullable Columns named;
  private @Nullable String header;

  @Nullable String header() {
    return header;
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
    if (isNumeric ? TOTALS.matcher(line).lookingAt() : FRAME.matcher(line).lookingAt()) {
      return false;
    }
    if (!isNumeric && CSV_HEADER.matcher(line).lookingAt()) {
      named = columns(line);
      header = line;
      return false;
    }
    out.accept(line.contains("->") ? text(line) : csv(line));
    return true;
  }

  private Row csv(String line) {
    if (named != null) {
      return named.row(line);
    }
    return (TWO_DATES.matcher(line).lookingAt() ? CSV : PINNED).row(line);
  }

  private static Columns columns(String header) {
    return new Columns(
        header,
        ",",
        Map.of(
            "firstSeen",
            "ts",
            "duration",
            "td",
            "proto",
            "pr",
            "srcAddr",
            "sa",
            "srcPort",
            "sp",
            "dstAddr",
            "da",
            "dstPort",
            "dp",
            "flags",
            "flg",
            "packets",
            "ipkt",
            "bytes",
            "ibyt"));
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
          case "ts", "pr", "flg" -> fields.group(name);
          case "sa" -> from.group(1);
          case "sp" -> from.group(2);
          case "da" -> to.group(1);
          case "dp" -> to.group(2);
          case "td" -> Double.toString(seconds(fields));
          case "ipkt", "ibyt" -> unscaled(fields.group(name));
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

  private static double seconds(Matcher fields) {
    double hours = number(fields.group("days")) * 24 + number(fields.group("hours"));
    return (hours * 60 + number(fields.group("minutes"))) * 60 + number(fields.group("td"));
  }

  /** From {@code 1.5 M} to {@code 1500000}. */
  private static String unscaled(String count) {
    int power = "MGT".indexOf(count.charAt(count.length() - 1));
    return power < 0
        ? count
        : Long.toString(
            (long) (number(count.substring(0, count.length() - 2)) * Math.pow(1000, power + 2)));
  }

  private static double number(@Nullable String text) {
    return text == null ? 0 : Double.parseDouble(text);
  }
}
