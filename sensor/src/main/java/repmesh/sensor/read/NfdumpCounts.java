package repmesh.sensor.read;

import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads nfdump's counts, which it rounds unless it is given {@code -N}. Only counts that a rate
 * divides show that they are multiplied samples, so rounded ones are put back on such a multiple.
 */
final class NfdumpCounts {
  private static final Pattern SCALED = Pattern.compile("(\\d{1,9}(?:\\.\\d+)?)( ?)([KMGT])");

  /** Two numbers, each rounded to one decimal. */
  private static final double MOST_ERROR = 0.1;

  record Counts(long packets, long bytes) {}

  private final Consumer<String> caveats;

  /** The packets of the last record of one instant, which may be one sample. */
  private long rate = 1;

  NfdumpCounts(Consumer<String> caveats) {
    this.caveats = caveats;
  }

  Counts read(Row row, boolean isInstant) {
    long packets = count(row, "ipkt");
    long bytes = count(row, "ibyt");
    if (bytes > 0 && bytes < packets) {
      throw new BadLine("it has more packets than bytes; are its columns in another order?");
    }
    boolean mayBeASample = isInstant && packets > 1;
    rate = mayBeASample ? packets : rate;
    if (!isRounded(row.text("ipkt")) && !isRounded(row.text("ibyt"))) {
      return new Counts(packets, bytes);
    }
    if (mayBeASample) {
      caveats.accept("rounded counts may hide a rate of sampling; run nfdump with -N");
    }
    return (double) Math.abs(nearest(packets) - packets) <= MOST_ERROR * (double) packets
        ? new Counts(nearest(packets), nearest(bytes))
        : new Counts(packets, bytes);
  }

  /** Or 0, if the row lacks it or has it rounded. */
  static long exact(Row row, String name) {
    return isRounded(row.textOr(name, "")) ? 0 : row.count(name);
  }

  private long nearest(long count) {
    return (count + rate / 2) / rate * rate;
  }

  private static boolean isRounded(String text) {
    return !text.isEmpty() && !Character.isDigit(text.charAt(text.length() - 1));
  }

  /** Older versions print 1500000 as {@code 1.5 M}, and newer ones as {@code 1.4M}. */
  private static long count(Row row, String name) {
    String text = row.text(name);
    Matcher scaled = isRounded(text) ? SCALED.matcher(text) : null;
    if (scaled == null || !scaled.matches()) {
      return row.count(name);
    }
    int base = scaled.group(2).isEmpty() ? 1_024 : 1_000;
    return (long)
        (Double.parseDouble(scaled.group(1)) * Math.pow(base, "KMGT".indexOf(scaled.group(3)) + 1));
  }
}
