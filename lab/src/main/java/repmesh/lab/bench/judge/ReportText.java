package repmesh.lab.bench.judge;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** A report in words. Each name in braces stands for that figure of the JSON. */
final class ReportText {
  private static final Pattern FIGURE = Pattern.compile("\\{([a-z0-9_/]+)}");

  private static final String FIGURES =
      """
      time to block everywhere  p50 {p50_ms} ms, p99 {p99_ms} ms, max {max_ms} ms \
      ({timed_blocks} blocks, {early_blocks} early)
        of the slow ones        p50 {slow/p50_ms} ms, p99 {slow/p99_ms} ms, \
      max {slow/max_ms} ms ({slow/timed_blocks} blocks)
        at half of the nodes    p50 {median_node/p50_ms} ms, p99 {median_node/p99_ms} ms \
      (a sample of {median_node/count})
        at 99% of them          p50 {p99_node/p50_ms} ms, p99 {p99_node/p99_ms} ms
        to enforcement          p50 {enforced_p50_ms} ms, p99 {enforced_p99_ms} ms, \
      max {enforced_max_ms} ms
        from first sighting     p50 {first_sighting_p50_ms} ms, p99 {first_sighting_p99_ms} ms
      blocks                    {missing_blocks} missing, {late_blocks} late, {false_blocks} false
      against the truth         {attackers_blocked} of {attackers} attackers blocked, \
      {benign_blocked} of {benign} benign
      verdicts                  {verdicts_per_s}/s, acknowledged in {ack_p99_ms} ms at p99, \
      {unacknowledged} never
      worst node                {cores} cores, {rss_mib} MiB, {mbit_in} Mbit/s in, {mbit_out} out, \
      {segments_per_s} segments/s sent, {disk_write_mb_s} MB/s to disk
      mean node                 {mean/cores} cores, {mean/rss_mib} MiB, {mean/mbit_in} Mbit/s in, \
      {mean/mbit_out} out, {mean/segments_per_s} segments/s sent, {mean/disk_write_mb_s} MB/s to disk
      credibility               honest at least {honest_credibility_min}, \
      liars {liar_credibility_mean} at the end
      driver                    {driver/late_p99_ms} ms late at p99, {driver/cores} cores
      """;

  private static final String RIG =
      """
      news                      {pages_per_s} pages/s, {items_per_s} items/s; the node relays \
      in {relay_p99_ms} ms at p99
      floor                     signatures {floor/signature_cores} cores, headers \
      {floor/header_mbit} Mbit/s, news {floor/news_mbit}, the least news {floor/least_news_mbit}
      support within 2 points   {support/uniform/within_2_points} of prefixes, \
      {support/by_traffic/within_2_points} by traffic, \
      {support/by_traffic_unblocked/within_2_points} by traffic and not blocked
      disk                      {disk/gib_per_day} GiB a day, and {disk/rolling_mib} MiB that roll
      resident MiB              {series/rss_mib}
      cores                     {series/cores}
      from a wipe to fresh      {wiped_to_fresh_s} s (from a restart {restarted_to_fresh_s}, and {restarted_to_whole_s} to all its evidence)
      throttled                 to {throttle/cores} cores: blocks within {throttle/blocks/max_ms} ms, \
      lifts within {throttle/lifts/max_ms}; recovered in {throttle/recovered_s} s
      the rig kept up           {rig/kept_up} (late at p99: authors {rig/authors_late_p99_ms} ms, \
      wire {rig/wire_late_p99_ms}, view {rig/view_late_p99_ms})
      All times are those of ONE real node, not of the last among {nodes}.
      """;
  private static final String ROW = "%-18s %10s %9s %9s %9s %8s %8s %8s %6s%n";

  private ReportText() {}

  static String of(JsonNode report) {
    var text = new StringBuilder();
    text.append(
        FIGURE
            .matcher(
                report.has("rig") ? FIGURES.replace("everywhere ", "at one node") + RIG : FIGURES)
            .replaceAll(name -> Matcher.quoteReplacement(figure(report, name.group(1)))));
    text.append('\n');
    text.append(
        ROW.formatted(
            "tag",
            "prefixes",
            "blocked",
            "timed",
            "p50 ms",
            "p99 ms",
            "max ms",
            "missing",
            "false"));
    report.path("tags").forEachEntry((tag, found) -> text.append(row(tag, found)));
    text.append('\n');
    if (report.has("time")) {
      text.append(TimeTables.of(report));
    }
    report.path("broken").forEach(what -> text.append("BROKEN: " + what.asString() + "\n"));
    return text.append(report.path("broken").isEmpty() ? "every promise was kept\n" : "")
        .toString();
  }

  private static String row(String tag, JsonNode found) {
    return ROW.formatted(
        tag,
        found.path("attackers").asLong() + found.path("benign").asLong(),
        found.path("attackers_blocked").asLong() + found.path("benign_blocked").asLong(),
        figure(found, "timed_blocks"),
        figure(found, "p50_ms"),
        figure(found, "p99_ms"),
        figure(found, "max_ms"),
        figure(found, "missing_blocks"),
        figure(found, "false_blocks"));
  }

  static String figure(JsonNode in, String path) {
    JsonNode value = in.at("/" + path);
    return value.isNull() || value.isMissingNode()
        ? "-"
        : value.toString().replace(Report.INFINITE, "infinite");
  }
}
