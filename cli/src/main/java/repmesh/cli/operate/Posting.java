package repmesh.cli.operate;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;
import repmesh.cli.client.NodeClient;
import repmesh.cli.client.RunningNode;
import repmesh.cli.print.Progress;
import repmesh.cli.print.Result;
import repmesh.core.log.entry.Prefix;
import repmesh.node.config.ConfigException;
import repmesh.node.config.NetworkList;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The prefixes that a command says one thing of, and their way into the node's log. */
@Command
final class Posting {
  private static final int BATCH = 1_000;
  private static final int OVER_ALLOWANCE = 429;
  private static final int NOT_NOW = 503;
  private static final int TRIES = 120;
  private static final Duration BETWEEN_TRIES = Duration.ofMillis(500);

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  /** Not converted by picocli, which would call a mistyped one an unknown argument. */
  @Parameters(paramLabel = "PREFIX", description = "Prefixes or addresses.")
  private List<String> given = new ArrayList<>();

  @Option(
      names = "--file",
      paramLabel = "FILE",
      description = "More of them, one a line; - is stdin. # or ; begins a comment.")
  private @Nullable Path file;

  @Option(
      names = "--idempotency-key",
      paramLabel = "KEY",
      description = "A second run with the same key and prefixes logs nothing twice.")
  private @Nullable String key;

  // Takes a list as it is. Off, since public blocklists also name private ranges, which may be your
  // own. Use it for a list that you made. Not measured; no journal entry.
  @Option(
      names = "--keep-private",
      description = "Accuse the private addresses in a file that has public ones too.")
  private boolean keepsPrivate;

  @Mixin private RunningNode node;
  @Mixin private Result result;

  /** Logs an entry with these fields for each prefix. Nothing is sent unless all can be read. */
  void post(String path, ObjectNode fields, boolean accuses)
      throws IOException, InterruptedException {
    List<Prefix> prefixes = prefixes(accuses);
    if (key == null) {
      // The id shows a seat's new key that this is no retry from before.
      key = node.client().getJson("/v1/status").path("id").asString("") + UUID.randomUUID();
    }
    var receipts = new ArrayList<JsonNode>();
    try (var progress = new Progress("entries", command.commandLine().getErr())) {
      for (int done = 0; done < prefixes.size(); done += BATCH) {
        List<Prefix> batch = prefixes.subList(done, Math.min(prefixes.size(), done + BATCH));
        ArrayNode entries = JsonNodeFactory.instance.arrayNode();
        batch.forEach(prefix -> entries.add(fields.deepCopy().put("prefix", prefix.toString())));
        receipts.add(send(path, entries.toString(), done));
        progress.at(done + batch.size(), prefixes.size());
      }
    }
    long firstSeq = receipts.getFirst().required("first_seq").asLong();
    long lastSeq = receipts.getLast().required("last_seq").asLong();
    List<String> unmatched =
        receipts.stream()
            .flatMap(it -> it.path("judged_nothing").valueStream())
            .map(JsonNode::asString)
            .toList();
    var fieldsShown =
        new TreeMap<String, Object>(
            Map.of(
                "reporter",
                receipts.getFirst().required("reporter"),
                "first_seq",
                firstSeq,
                "last_seq",
                lastSeq,
                "count",
                prefixes.size()));
    String text =
        prefixes.size() == 1
            ? "Acknowledged as entry %d.".formatted(firstSeq)
            : "Acknowledged %,d entries, from %d to %d."
                .formatted(prefixes.size(), firstSeq, lastSeq);
    if (receipts.stream().anyMatch(it -> it.has("expired"))) {
      fieldsShown.put("expired", true);
      text +=
          "%nAn earlier try had logged some, which count no more. Post what still holds anew."
              .formatted();
    }
    if (!unmatched.isEmpty()) {
      fieldsShown.put("judged_nothing", unmatched);
      text +=
          ("%n%,d judged nothing, such as %s: there is no verdict of the last 10 minutes. If a quorum confirms the same,"
                  + " any of the day before are scored: see `repmesh policy outcomes`.")
              .formatted(unmatched.size(), unmatched.getFirst());
    }
    result.print(text, fieldsShown);
  }

  /** A long list goes only as fast as the seat's allowance lets it. */
  private JsonNode send(String path, String entries, int before)
      throws IOException, InterruptedException {
    for (int tries = 1; ; tries++) {
      try {
        return node.client().postOnce(path, entries, key + "/" + before);
      } catch (NodeClient.Refusal e) {
        if (e.status() != OVER_ALLOWANCE || tries == TRIES) {
          throw e.status() == NOT_NOW || before > 0 ? unfinished(e, before) : e;
        }
        Thread.sleep(BETWEEN_TRIES);
      } catch (IOException e) {
        throw unfinished(e, before);
      }
    }
  }

  private IOException unfinished(IOException cause, int acknowledged) {
    return new IOException(
        "%s %sRun it again with --idempotency-key %s."
            .formatted(
                String.valueOf(cause.getMessage()).replaceFirst("(?<![.?])$", "."),
                acknowledged == 0
                    ? ""
                    : "The first %,d were acknowledged. ".formatted(acknowledged),
                key),
        cause);
  }

  private List<Prefix> prefixes(boolean accuses) throws IOException {
    if (key != null && !key.matches("[!-~]{1,200}")) {
      throw new ParameterException(
          command.commandLine(), "--idempotency-key is 1 to 200 characters with no spaces.");
    }
    var prefixes = new ArrayList<Prefix>();
    try {
      given.stream().map(new PrefixConverter()::convert).forEach(prefixes::add);
    } catch (TypeConversionException e) {
      throw new ParameterException(command.commandLine(), "Invalid PREFIX " + e.getMessage());
    }
    if (file != null) {
      prefixes.addAll(listedIn(file, accuses && !keepsPrivate));
    }
    if (prefixes.isEmpty()) {
      throw new ParameterException(
          command.commandLine(),
          file == null ? "Give a prefix, or a --file of them." : "The file has no prefix to send.");
    }
    return prefixes;
  }

  private List<Prefix> listedIn(Path list, boolean sparesPrivate) throws IOException {
    try {
      List<Prefix> networks = networksIn(list);
      return ListedPrefixes.split(
          sparesPrivate ? ListedPrefixes.toAccuse(networks, this::warn) : networks);
    } catch (ConfigException e) {
      throw new ConfigException(e.getMessage() + "; nothing was sent");
    }
  }

  static List<Prefix> networksIn(Path list) throws IOException {
    return list.toString().equals("-")
        ? NetworkList.networks(System.in.readAllBytes())
        : NetworkList.read("prefixes", list);
  }

  private void warn(String text) {
    command.commandLine().getErr().println("Warning: " + text);
  }
}
