package repmesh.sensor.read;

import java.time.Duration;
import java.time.ZoneId;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** nfdump's records. */
final class NfdumpReader implements LogReader {
  private static final Pattern CLOCK =
      Pattern.compile("(?:(\\d{1,5})d\\s*)?(\\d\\d):(\\d\\d):(\\d\\d(?:\\.\\d+)?)");
  private static final Pattern SCALED = Pattern.compile("(\\d{1,9}(?:\\.\\d+)?) ?([KMGT])");
  private static final Pattern TYPE_AND_CODE = Pattern.compile("(\\d{1,3})\\.(\\d{1,3})");
  private static final int OTHER_PROTOCOL = 255;

  /** For a time that it cannot work out, nfdump has zero or the router's uptime, in any zone. */
  private static final long NO_DATE_BEFORE_MILLIS = Duration.ofDays(51).toMillis();

  private final NfdumpLayouts layouts = new NfdumpLayouts();
  private final Times times;
  private final RouterFlows flows;
  private final Consumer<String> caveats;

  NfdumpReader(ZoneId localZone, RouterFlows flows, Consumer<String> caveats) {
    this.caveats = caveats;
    times = new Times(localZone);
    this.flows = flows;
  }

  @Override
  public boolean read(String line, Consumer<Sighting> out) {
    return layouts.read(line.strip(), row -> record(row, out));
  }

  @Override
  public @Nullable String header() {
    return layouts.header();
  }

  @Override
  public boolean mayHideACut() {
    return layouts.mayHideACut();
  }

  @Override
  public boolean isInsideRecord() {
    return layouts.isInsideRecord();
  }

  private void record(Row row, Consumer<Sighting> out) {
    long startMillis = times.millis(row, "ts");
    long endMillis =
        row.find("te") != null && row.find("td") == null
            ? times.millis(row, "te")
            : startMillis + durationMillis(row);
    int protocol = protocol(row.text("pr"));
    boolean hasPorts = protocol == RouterRecord.TCP || protocol == RouterRecord.UDP;
    long packets = count(row, "ipkt");
    long bytes = count(row, "ibyt");
    if (bytes > 0 && bytes < packets) {
      throw new BadLine("it has more packets than bytes; are its columns in another order?");
    }
    if (startMillis < NO_DATE_BEFORE_MILLIS) {
      caveats.accept(
          "records that nfdump dates 1970 are passed over; if most are, use sense --listen");
      return;
    }
    flows.read(
        new RouterRecord(
            endMillis,
            (int) endMillis,
            row.find("te") == null && row.find("td") == null
                ? RouterRecord.UNKNOWN_DURATION
                : endMillis - startMillis,
            protocol,
            row.address("sa"),
            hasPorts ? row.neededPort("sp") : 0,
            row.address("da"),
            hasPorts ? row.neededPort("dp") : icmpTypeAndCode(row),
            protocol == RouterRecord.TCP ? Packets.flags(row.textOr("flg", "")) : 0,
            packets,
            bytes,
            Sampling.UNSTATED,
            0),
        out);
  }

  private static int protocol(String text) {
    return switch (text.toUpperCase(Locale.ROOT)) {
      case "TCP", "6" -> RouterRecord.TCP;
      case "UDP", "17" -> RouterRecord.UDP;
      case "ICMP", "1" -> RouterRecord.ICMP;
      case "ICMP6", "58" -> RouterRecord.ICMP6;
      default -> {
        if (text.contains(".") || text.contains(":")) {
          throw BadLine.of("pr", text, "a protocol");
        }
        yield OTHER_PROTOCOL;
      }
    };
  }

  private static int icmpTypeAndCode(Row row) {
    if (row.find("icmptype") != null) {
      return row.port("icmptype") << 8;
    }
    Matcher parts = TYPE_AND_CODE.matcher(row.textOr("dp", ""));
    return parts.matches()
        ? Integer.parseInt(parts.group(1)) << 8 | Integer.parseInt(parts.group(2))
        : row.port("dp");
  }

  /** Seconds, or days and a clock's time, which some versions print even with {@code -N}. */
  private static long durationMillis(Row row) {
    String text = row.textOr("td", "");
    Matcher clock = text.contains(":") ? CLOCK.matcher(text) : null;
    if (clock == null || !clock.matches()) {
      return row.millis("td");
    }
    return Duration.ofDays(clock.group(1) == null ? 0 : Long.parseLong(clock.group(1)))
            .plusHours(Long.parseLong(clock.group(2)))
            .plusMinutes(Long.parseLong(clock.group(3)))
            .toMillis()
        + Math.round(Double.parseDouble(clock.group(4)) * 1000);
  }

  /** Without {@code -N}, 1500000 is printed as {@code 1.5 M}. */
  private static long count(Row row, String name) {
    String text = row.text(name);
    Matcher scaled =
        text.isEmpty() || Character.isDigit(text.charAt(text.length() - 1))
            ? null
            : SCALED.matcher(text);
    if (scaled == null || !scaled.matches()) {
      return row.count(name);
    }
    return (long)
        (Double.parseDouble(scaled.group(1)) * Math.pow(1000, "KMGT".indexOf(scaled.group(2)) + 1));
  }
}
