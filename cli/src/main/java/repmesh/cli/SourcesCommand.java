package repmesh.cli;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import repmesh.cli.operate.AllowCommand;
import repmesh.cli.operate.TimeSpanOptions;
import repmesh.cli.print.Result;
import repmesh.cli.print.Table;
import repmesh.core.log.entry.Prefix;
import repmesh.node.config.TextFile;
import repmesh.sensor.SourceLog;
import tools.jackson.databind.JsonNode;

/** {@code repmesh sources}: what this machine's sensors saw, when they accused a prefix. */
@Command(
    name = "sources",
    description = "Show the alerts and flows behind this machine's verdicts. It needs no node.",
    footerHeading = "%nExamples:%n",
    footer = {"  sudo repmesh sources 198.51.100.7 --since 7d"})
final class SourcesCommand implements Callable<Integer> {
  private static final Path OF_THE_SERVICE = Path.of("/var/lib/repmesh-sensor");
  private static final int MOST_SHOWN = 1_000;
  private static final Comparator<JsonNode> BY_TIME =
      Comparator.comparing(entry -> Instant.parse(entry.required("time").asString()));

  @Parameters(
      paramLabel = "PREFIX|ADDRESS",
      converter = AllowCommand.Network.class,
      description = "Verdicts on any prefix that overlaps it are shown.")
  private Prefix network;

  @Option(
      names = "--state",
      paramLabel = "FILE",
      description = "As given to `sense`. Default: the service's sensors, and this user's.")
  private List<Path> stateFiles = new ArrayList<>();

  @Mixin private TimeSpanOptions times;
  @Mixin private Result result;

  private final PriorityQueue<JsonNode> newest = new PriorityQueue<>(BY_TIME);
  private long total;

  @Override
  public Integer call() throws IOException {
    try {
      for (Path folder : folders()) {
        SourceLog.find(folder, network, times.since(), times.until(), this::keep);
      }
    } catch (FileSystemException e) {
      throw TextFile.failure("read", Path.of(String.valueOf(e.getFile())), e);
    }
    List<JsonNode> found = newest.stream().sorted(BY_TIME).toList();
    var text = new StringJoiner(System.lineSeparator().repeat(2));
    text.setEmptyValue("No sensor here has a record of such a verdict.");
    found.forEach(entry -> text.add(describe(entry)));
    if (total > found.size()) {
      text.add("These are the newest of %,d. Narrow the time or the prefix.".formatted(total));
    }
    result.print(text.toString(), Map.of("total", total, "entries", found));
    return 0;
  }

  private void keep(JsonNode entry) {
    newest.add(entry);
    if (++total > MOST_SHOWN) {
      newest.remove();
    }
  }

  private List<Path> folders() throws IOException {
    if (!stateFiles.isEmpty()) {
      return stateFiles.stream().map(file -> Path.of(file + SourceLog.FOLDER_SUFFIX)).toList();
    }
    var folders = new ArrayList<Path>();
    for (Path parent : new TreeSet<>(List.of(OF_THE_SERVICE, SenseCommand.stateFolder()))) {
      if (!Files.notExists(parent)) {
        try (var inside = Files.newDirectoryStream(parent, "*" + SourceLog.FOLDER_SUFFIX)) {
          inside.forEach(folders::add);
        }
      }
    }
    if (folders.isEmpty()) {
      throw new IOException(
          "no sensor has kept records in %s or %s; name its state file with --state"
              .formatted(OF_THE_SERVICE, SenseCommand.stateFolder()));
    }
    return folders;
  }

  /** An attacker wrote parts of an alert, and must not get to write to a terminal. */
  private static String describe(JsonNode entry) {
    var lines = new StringJoiner(System.lineSeparator());
    lines.add(
        "%s  %s  %s  %s  %s"
            .formatted(
                Stream.of("time", "prefix", "said", "category", "confidence")
                    .map(name -> entry.path(name).asString())
                    .toArray()));
    lines.add(
        "  from "
            + entry.path("source").asString()
            + (entry.has("line") ? ", line " + entry.required("line").asLong() : ""));
    if (entry.has("alert")) {
      lines.add(
          "  " + entry.required("alert").asString().replace('\t', ' ').replaceAll("\\p{C}", "?"));
    }
    var flows = new Table("", "FLOW ENDED", "FROM", "TO", "PORT", "READ AS", "PACKETS", "BYTES");
    for (JsonNode flow : entry.path("flows")) {
      flows.row(Stream.concat(Stream.of(""), flow.valueStream().map(JsonNode::asString)).toArray());
    }
    return (entry.path("flows").isEmpty() ? lines : lines.add(flows.toString())).toString();
  }
}
