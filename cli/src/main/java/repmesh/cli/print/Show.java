package repmesh.cli.print;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import tools.jackson.databind.JsonNode;

/** Writes the API's values for a person. Times are UTC, as in the logs of every node. */
public final class Show {
  public static final String STALE =
      "STALE: this node is cut off or far behind, so what follows may be out of date.";

  private Show() {}

  /** The end of a block or of an entry of the policy. A fresh node too can doubt a single row. */
  public static String until(JsonNode row) {
    return (row.hasNonNull("until") ? time(row.required("until")) : "for good")
        + (row.path("stale").asBoolean(false) ? " (STALE: it may be over)" : "");
  }

  public static String percent(JsonNode share) {
    return percent(share.asDouble());
  }

  /** Shares too small for one decimal get three, since one seat of 3,000 is 0.033%. */
  public static String percent(double share) {
    return String.format(
        Locale.ROOT, share > 0 && share < 0.001 ? "%.3f%%" : "%.1f%%", 100 * share);
  }

  public static String decimal(JsonNode number) {
    return String.format(Locale.ROOT, "%.2f", number.asDouble());
  }

  public static String count(long number, String one, String many) {
    return String.format(Locale.ROOT, "%,d %s", number, number == 1 ? one : many);
  }

  public static String time(JsonNode time) {
    return Instant.parse(time.asString()).truncatedTo(ChronoUnit.SECONDS).toString();
  }

  /** Such as "in 52 min" or "40 s ago". */
  public static String fromNow(JsonNode time, Instant now) {
    Duration gap = Duration.between(now, Instant.parse(time.asString()));
    String words = span(gap.abs());
    return gap.isPositive() ? "in " + words : words + " ago";
  }

  public static String span(Duration size) {
    return size.toSeconds() < 120
        ? size.toSeconds() + " s"
        : size.toMinutes() < 180 ? size.toMinutes() + " min" : size.toHours() + " h";
  }
}
