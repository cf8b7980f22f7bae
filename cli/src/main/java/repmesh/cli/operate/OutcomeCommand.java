package repmesh.cli.operate;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;
import repmesh.cli.client.RunningNode;
import repmesh.cli.print.Result;
import repmesh.cli.print.Show;
import repmesh.cli.print.Table;
import repmesh.core.log.entry.Prefix;
import repmesh.core.policy.PolicyChange;
import repmesh.core.policy.SignedChange;
import repmesh.node.config.PolicyFile;
import tools.jackson.databind.JsonNode;

/** {@code repmesh policy outcome}: how prefixes turned out, hours or days later. */
@Command(
    name = "outcome",
    description = {
      "Say what prefixes were during a time, up to 30 days back. It takes several keys.",
      "Every node then scores the verdicts of that time, and wrong ones cost their authors credibility."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  repmesh policy outcome 198.51.100.0/24 --outcome benign --from 2027-01-08T09:00:00Z --to 2027-01-08T11:00:00Z --with alice.key --with bob.key",
      "  repmesh policy outcome --file bots.txt --outcome attack --from 2027-01-07T00:00:00Z --to 2027-01-08T00:00:00Z --with alice.key --draft bots.json"
    })
final class OutcomeCommand implements Callable<Integer> {
  private static final int LOOKS = 20;
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(250);

  /** Not converted by picocli, which would call a mistyped one an unknown argument. */
  @Parameters(
      paramLabel = "PREFIX",
      description = "Prefixes or addresses, exactly as the verdicts name them.")
  private List<String> given = new ArrayList<>();

  @Option(
      names = "--file",
      paramLabel = "FILE",
      description = "More of them, one a line; - is stdin. # or ; begins a comment.")
  private @Nullable Path file;

  @Option(
      names = "--outcome",
      paramLabel = "WORD",
      converter = Words.Outcomes.class,
      completionCandidates = Words.Outcomes.class,
      required = true,
      description = "attack or benign.")
  private String outcome;

  @Option(
      names = "--from",
      paramLabel = "TIME",
      converter = TimeConverter.class,
      required = true,
      description = "Judge verdicts from this time on, such as 2027-01-08T09:00:00Z.")
  private Instant from;

  @Option(
      names = "--to",
      paramLabel = "TIME",
      converter = TimeConverter.class,
      required = true,
      description = "And up to this one, or to now if that is sooner.")
  private Instant to;

  @Option(
      names = "--note",
      converter = NoteConverter.class,
      paramLabel = "TEXT",
      description = "Why.")
  private String note = "";

  @Mixin private PolicyCommand.Signing signing;
  @Mixin private RunningNode node;
  @Mixin private Result result;

  @Override
  public Integer call() throws IOException, InterruptedException {
    signing.needSeveralFor("give an outcome");
    if (from.isAfter(to)) {
      throw signing.misuse("--from is after --to.");
    }
    SortedSet<Prefix> prefixes = prefixes();
    PolicyDrafting drafting = signing.begin(node, prefixes.size() == 1 ? prefixes.first() : null);
    List<PolicyChange> changes =
        prefixes.stream()
            .map(prefix -> drafting.outcome(prefix, outcome.equals("attack"), from, to, note))
            .toList();
    drafting.checkRoomFor(changes);
    signing.finish(drafting.sign(changes), node, result);
    return 0;
  }

  /** Waits a few seconds for the search, to tell of published outcomes that judge nothing. */
  static List<String> warnings(PolicyFile published, RunningNode node)
      throws IOException, InterruptedException {
    var ids =
        new TreeSet<>(
            published.changes().stream()
                .map(SignedChange::change)
                .filter(change -> change.kind().equals(PolicyChange.OUTCOME))
                .map(change -> change.id().toString())
                .toList());
    if (ids.isEmpty()) {
      return List.of();
    }
    Instant durable = Instant.parse(node.getJson("/v1/status").required("mesh_time").asString());
    for (int look = 0; look < LOOKS; look++) {
      Thread.sleep(BETWEEN_LOOKS);
      JsonNode answer = node.getJson("/v1/outcomes");
      if (Instant.parse(answer.required("searched_until").asString()).isAfter(durable)) {
        List<String> idle =
            answer
                .required("outcomes")
                .valueStream()
                .filter(row -> ids.contains(row.path("id").asString("")))
                .filter(row -> row.required("wrong").asInt() + row.required("right").asInt() == 0)
                .map(row -> row.required("prefix").asString())
                .toList();
        return idle.isEmpty()
            ? List.of()
            : List.of(
                "%,d of %,d judged nothing, such as %s: no verdict of that time was found on exactly that prefix."
                    .formatted(idle.size(), ids.size(), idle.getFirst()));
      }
    }
    return List.of("The logs are still being searched; see `repmesh policy outcomes`.");
  }

  static String table(JsonNode answer) {
    var table =
        new Table(
            "PREFIX",
            "OUTCOME",
            "FROM",
            "TO",
            "WRONG",
            "RIGHT",
            "COUNTS",
            "GIVEN",
            "BY",
            "WHO WAS WRONG",
            "NOTE");
    for (JsonNode row : answer.required("outcomes")) {
      table.row(
          row.required("prefix").asString(),
          row.required("outcome").asString(),
          Show.time(row.required("from")),
          Show.time(row.required("to")),
          row.required("wrong").asInt(),
          row.required("right").asInt(),
          row.required("counts").asBoolean() ? "yes" : "no",
          Show.time(row.required("since")),
          row.has("signers") ? joined(row.required("signers")) : "a quorum",
          joined(row.path("wrong_seats")),
          row.path("note").asString(""));
    }
    return (answer.required("stale").asBoolean() ? Show.STALE + System.lineSeparator() : "")
        + (answer.required("outcomes").isEmpty() ? "There are no outcomes." : table);
  }

  private static String joined(JsonNode names) {
    return names.valueStream().map(JsonNode::asString).collect(Collectors.joining(","));
  }

  private SortedSet<Prefix> prefixes() throws IOException {
    var prefixes = new TreeSet<Prefix>();
    try {
      given.stream().map(new PrefixConverter()::convert).forEach(prefixes::add);
    } catch (TypeConversionException e) {
      throw signing.misuse("Invalid PREFIX " + e.getMessage());
    }
    if (file != null) {
      prefixes.addAll(ListedPrefixes.split(Posting.networksIn(file)));
    }
    if (prefixes.isEmpty()) {
      throw signing.misuse("Give a prefix, or a --file of them.");
    }
    return prefixes;
  }
}
