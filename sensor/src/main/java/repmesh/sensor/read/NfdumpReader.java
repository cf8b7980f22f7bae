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

  /** Negative, or longer than 27 years. */
  private static final Pattern ENDLESS = Pattern.compile("-|\\d{10}|\\d{5,}d");

  private static final Pattern TYPE_AND_CODE = Pattern.compile("(\\d{1,3})\\.(\\d{1,3})");
  private static final int OTHER_PROTOCOL = 255;

  /** For a time that it cannot work out, nfdump has zero or the router's uptime, in any zone. */
  private static final long NO_DATE_BEFORE_MILLIS = Duration.ofDays(51).toMillis();

  private final NfdumpLayouts layouts = new NfdumpLayouts();
  private final Times times;
  private final NfdumpCounts counts;
  private final RouterFlows flows;
  private final Consumer<String> caveats;

  NfdumpReader(ZoneId localZone, RouterFlows flows, Consumer<String> caveats) {
    this.caveats = caveats;
    counts = new NfdumpCounts(caveats);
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
    long durationMillis = durationMillis(row, startMillis);
    long endMillis = startMillis + Math.max(0, durationMillis);
    int protocol = protocol(row.text("pr"));
    boolean hasPorts = protocol == RouterRecord.TCP || protocol == RouterRecord.UDP;
    NfdumpCounts.Counts counted = counts.read(row, durationMillis == 0);
    if (startMillis < NO_DATE_BEFORE_MILLIS) {
      caveats.accept(
          "records that nfdump dates 1970 are passed over; if most are, use sense --listen");
      return;
    }
    var stated =
        new RouterRecord(
            endMillis,
            (int) endMillis,
            durationMillis,
            protocol,
            row.address("sa"),
            hasPorts ? row.neededPort("sp") : row.port("sp"),
            row.address("da"),
            hasPorts ? row.neededPort("dp") : icmpTypeAndCode(row),
            protocol == RouterRecord.TCP ? Packets.flags(row.textOr("flg", "")) : 0,
            counted.packets(),
            counted.bytes(),
            Sampling.UNSTATED,
            row.textOr("ra", "").hashCode(),
            true,
            RouterRecord.Wrapping.NONE);
    RouterRecord record =
        FirewallEvents.apply(stated, row.count("event_id"), row.count("xevent_id"));
    if (record != null) {
      flows.read(
          MergedFlags.apply(
              record, NfdumpCounts.exact(row, "opkt"), NfdumpCounts.exact(row, "obyt")),
          out);
    }
  }

  private static int protocol(String text) {
    return switch (text.toUpperCase(Locale.ROOT)) {
      case "TCP", "6" -> RouterRecord.TCP;
      case "UDP", "17" -> RouterRecord.UDP;
      case "ICMP", "1" -> RouterRecord.ICMP;
      case "ICMP6", "58" -> RouterRecord.ICMP6;
      case "IPIP", "4" -> RouterRecord.IPV4;
      case "IPV6", "41" -> RouterRecord.IPV6;
      case "GRE", "47" -> RouterRecord.GRE;
      case "MPLS", "137" -> RouterRecord.MPLS;
      case "143" -> RouterRecord.ETHERNET;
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

  /** Where a record has no end, nfdump takes 1970, and some versions subtract without a sign. */
  private long durationMillis(Row row, long startMillis) {
    long millis = RouterRecord.UNKNOWN_DURATION;
    if (row.find("td") != null) {
      millis = ENDLESS.matcher(row.text("td")).lookingAt() ? millis : statedMillis(row);
    } else if (row.find("te") != null) {
      millis = times.millis(row, "te") - startMillis;
    }
    return Math.max(millis, RouterRecord.UNKNOWN_DURATION);
  }

  /** Seconds, or days and a clock's time, which some versions print even with {@code -N}. */
  private static long statedMillis(Row row) {
    String text = row.text("td");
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
}
