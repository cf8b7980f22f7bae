package repmesh.lab.bench.judge;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Where the time went, in Markdown. */
final class TimeTables {
  /** A figure's path in the report, and what a table calls it. */
  private record Caption(String path, String words, boolean isShare) {
    String of(JsonNode in, String at) {
      JsonNode value = in.at("/" + at);
      return isShare && value.isNumber()
          ? String.format(Locale.ROOT, "%.1f%%", 100 * value.asDouble())
          : ReportText.figure(in, at);
    }
  }

  private static final List<Caption> OF_AUTHOR =
      List.of(
          number("posted", "the deciding verdict is at its node's core"),
          number("signed", "its page is signed"),
          number("sent", "its page is synced and sent"));
  private static final List<Caption> OF_ALL =
      List.of(
          number("found", "quorum found"),
          number("claimed", "claim heard"),
          number("endorsed", "endorsed"),
          number("voted", "endorsement signed in a heartbeat"),
          number("certified", "certificate complete"),
          number("read", "`block` read by the driver"));
  private static final List<Caption> OF_NODES =
      List.of(
          share("core_user", "the core's thread: computing"),
          share("core_system", "in the kernel, as to send and receive"),
          share("core_cpu_wait", "waiting for a CPU"),
          share("core_disk", "waiting for the disk"),
          share("core_idle", "idle, waiting for timers and peers"),
          number("user", "all threads, in cores: computing"),
          number("system", "in the kernel"),
          number("cpu_wait", "threads waiting for a CPU"),
          number("disk", "threads waiting for the disk"));
  private static final List<Caption> OF_HOSTS =
      List.of(
          share("user", "user"),
          share("system", "system"),
          share("softirq", "interrupts"),
          share("steal", "steal"),
          share("iowait", "iowait"),
          share("idle", "idle"),
          share("cpu_pressure", "a task waits for a CPU"),
          share("io_pressure", "for the disk"),
          share("memory_pressure", "for memory"),
          number("driver_cores", "driver, cores"),
          number("probe_us", "probe, µs"),
          number("nodes", "nodes"));
  private static final List<Caption> OF_LAST_NODES =
      List.of(
          number("probe_us", "probe, µs"),
          share("core_user", "core computing"),
          share("core_system", "in the kernel"),
          share("core_cpu_wait", "waiting for a CPU"),
          number("disk", "threads on disk"),
          number("entries_per_s", "own entries/s"),
          number("peer_mbit_in", "Mbit/s in"),
          number("peer_mbit_out", "out"),
          number("out_s", "struck, s"),
          number("not_fresh_s", "not fresh, s"));
  private static final List<String> BEHIND = List.of("found", "claimed", "certified", "read");

  private final StringBuilder text = new StringBuilder();
  private final JsonNode time;

  private TimeTables(JsonNode time) {
    this.time = time;
  }

  static String of(JsonNode report) {
    var tables = new TimeTables(report.path("time"));
    tables.phases(report);
    tables.spread("a node's time", "nodes", OF_NODES);
    tables.threads();
    tables.spread("a host's time", "hosts", OF_HOSTS);
    tables.last("node", OF_LAST_NODES);
    if (report.path("hosts").asInt(1) > 1) {
      tables.last("host", OF_HOSTS);
    }
    return tables.text.toString();
  }

  private void phases(JsonNode report) {
    head(
        "ms from when the deciding verdict was due",
        Stream.of(
            "typical of %s blocks: half of the nodes".formatted(figure("typical/blocks")),
            "90%",
            "the last",
            "slowest 1%% (%s): half".formatted(figure("slowest/blocks")),
            "90%",
            "the last"));
    for (Caption step : OF_AUTHOR) {
      row(
          step.words,
          Stream.of(
              figure("typical/" + step.path), "", "", figure("slowest/" + step.path), "", ""));
    }
    for (Caption step : OF_ALL) {
      row(
          step.words,
          Stream.of("typical/", "slowest/")
              .flatMap(of ->
                  Stream.of("/half", "/p90", "/last").map(rank -> figure(of + step.path + rank))));
    }
    text.append(
        "%nOf all timed blocks, the typical took %s ms to the last node, and the p99 %s ms. The typical verdict took %s ms to be acknowledged, and the p99 %s ms.%n"
            .formatted(
                Stream.of("p50_ms", "p99_ms", "ack_p50_ms", "ack_p99_ms")
                    .map(name -> ReportText.figure(report, name))
                    .toArray()));
    if (time.path("gaps").asInt() > 0) {
      text.append(
          "Nodes had forgotten steps " + figure("gaps") + " times, so those show too late.\n");
    }
    text.append('\n');
  }

  private void spread(String title, String of, List<Caption> labels) {
    List<String> ranks = List.of("mean", "median", "p90", "max");
    head(title, ranks.stream());
    for (Caption label : labels) {
      row(
          label.words,
          ranks.stream().map(rank -> label.of(time, of + "/" + label.path + "/" + rank)));
    }
    text.append('\n');
  }

  private void threads() {
    text.append(
        time.path("threads")
            .propertyStream()
            .map(thread -> thread.getKey() + " " + thread.getValue())
            .collect(Collectors.joining(", ", "Cores of the mean node, by thread: ", ".\n\n")));
  }

  private void last(String kind, List<Caption> labels) {
    head(
        kind + "s most often last",
        Stream.concat(
            Stream.of("of the blocks", "ms behind the median node: " + String.join(", ", BEHIND)),
            labels.stream().map(Caption::words)));
    for (JsonNode it : time.path("last_" + kind + "s")) {
      String behind =
          BEHIND.stream()
              .map(step -> ReportText.figure(it, "behind_ms/" + step))
              .collect(Collectors.joining(", "));
      row(
          it.path("name").asString(),
          Stream.concat(
              Stream.of(share("last", "").of(it, "last"), behind),
              labels.stream().map(label -> label.of(it, label.path))));
    }
    row(
        "the median " + kind,
        Stream.concat(
            Stream.of("", ""),
            labels.stream().map(label -> label.of(time, kind + "s/" + label.path + "/median"))));
    text.append('\n');
  }

  private void head(String first, Stream<String> others) {
    List<String> columns = others.toList();
    row(first, columns.stream());
    text.append("|---|").append("--:|".repeat(columns.size())).append('\n');
  }

  private void row(String first, Stream<String> others) {
    text.append(others.collect(Collectors.joining(" | ", "| " + first + " | ", " |\n")));
  }

  private String figure(String path) {
    return ReportText.figure(time, path);
  }

  private static Caption number(String path, String words) {
    return new Caption(path, words, false);
  }

  private static Caption share(String path, String words) {
    return new Caption(path, words, true);
  }
}
