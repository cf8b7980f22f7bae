package repmesh.cli.operate;

import java.io.IOException;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import repmesh.cli.client.RunningNode;
import repmesh.cli.print.Result;
import repmesh.cli.print.Show;
import repmesh.cli.print.Table;
import repmesh.core.bytes.MalformedException;
import repmesh.core.log.entry.Prefix;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * {@code repmesh blocks}: what the mesh blocks as one node sees it, and what that node blocks
 * alone.
 */
@Command(
    name = "blocks",
    description = "List the pooled blocks and the node's local ones, newest first.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  repmesh blocks",
      "  repmesh blocks --within 198.51.0.0/16 --all",
      "  repmesh blocks --state watch --min-sites 3",
      "  repmesh blocks --json | jq -r '.blocks[].prefix'"
    })
public final class BlocksCommand implements Callable<Integer> {
  private static final int SCREENFUL = 50;

  /** The most that a node picks out by itself. */
  private static final int MOST_NEWEST = 1_000;

  /** A list that the node leaves out while it is empty. */
  private record Section(String field, String heading, String noun) {}

  private static final List<Section> SECTIONS =
      List.of(
          new Section("early", "Blocked early at this node, short of a quorum:", "early block"),
          new Section("paused", "Not enforced while the policy's pause lasts:", "paused block"),
          new Section("limited", "Rate-limited at this node, not blocked:", "limit"),
          new Section("denied", "Denied by the policy:", "denied network"));

  /** The list that has each state. */
  private static final Map<String, String> FIELDS =
      Map.of(
          "block", "blocks", "local", "local", "early", "early", "paused", "paused", "limit",
          "limited", "denied", "denied");

  @Spec private CommandSpec command;

  @Option(names = "--within", paramLabel = "NETWORK", description = "Only those that overlap it.")
  private @Nullable String within;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Only the newest N. Default: " + SCREENFUL + ", but all with --json.")
  private @Nullable Integer limit;

  // Lists every block. Off, since 400,000 held up other requests for 74 to 124 ms, and the newest
  // 100 for 2 to 4. Use it for an export. journal/console.md.
  @Option(names = "--all", description = "All of them.")
  private boolean all;

  // Shows what the allowlist hides. Off, so that the list is what is in force. Use it to see
  // whether liars aim at a partner. The gain was not measured:
  // journal/bugs/o7-why-forgot-retired-accusers.md.
  @Option(names = "--allowed", description = "Also pooled blocks that the allowlist overrides.")
  private boolean allowed;

  @Option(
      names = "--state",
      paramLabel = "STATE",
      description = "Only those in it: block, local, early, paused, limit, denied or watch.")
  private @Nullable String state;

  @Option(
      names = "--min-sites",
      paramLabel = "K",
      description = "With --state watch: only what so many sites accuse.")
  private @Nullable Integer leastSites;

  @Mixin private RunningNode node;
  @Mixin private Result result;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (limit != null && (limit < 1 || all)) {
      throw new ParameterException(command.commandLine(), "Give --limit from 1 up, or --all.");
    }
    int most = limit != null ? limit : all || result.isJson() ? Integer.MAX_VALUE : SCREENFUL;
    Prefix network = network();
    if (state != null && !state.equals("watch") && !FIELDS.containsKey(state)) {
      throw new ParameterException(
          command.commandLine(), "--state is block, local, early, paused, limit, denied or watch.");
    }
    if (leastSites != null && (leastSites < 1 || !"watch".equals(state))) {
      throw new ParameterException(
          command.commandLine(), "Give --min-sites from 1 up, with --state watch.");
    }
    if ("watch".equals(state)) {
      new WatchReport(node, leastSites == null ? 1 : leastSites, network, most).print(result);
      return 0;
    }
    JsonNode answer =
        most <= MOST_NEWEST && !allowed
            ? node.getJson(
                "/v1/blocks/newest?local=true&limit="
                    + most
                    + (network == null ? "" : "&within=" + network))
            : newest(node.getJson("/v1/blocks?local=true&allowed=" + allowed), network, most);
    if (state == null) {
      result.print(result.isJson() ? "" : text(answer) + comparison(answer), answer);
    } else {
      printOnly(FIELDS.getOrDefault(state, state), answer);
    }
    return 0;
  }

  private void printOnly(String field, JsonNode answer) {
    boolean stale = answer.required("stale").asBoolean();
    long total = answer.path(field.equals("blocks") ? "total" : field + "_total").asLong(0);
    ObjectNode only = JsonNodeFactory.instance.objectNode().put("stale", stale).put("total", total);
    JsonNode rows = only.putArray("blocks").addAll(answer.path(field).valueStream().toList());
    result.print(
        result.isJson()
            ? ""
            : (stale ? Show.STALE + System.lineSeparator() : "") + list(rows, total, "block"),
        only);
  }

  private String comparison(JsonNode answer) throws IOException, InterruptedException {
    if (within != null || allowed) {
      return "";
    }
    long prefixes = node.getJson("/v1/mesh").required("blocks").asLong();
    return prefixes == answer.required("total").asLong()
        ? ""
        : ("%n`status` counts %s. This list has a row for each piece that an allow leaves of one,"
                + " and for each quorum that lacks its certificate.")
            .formatted(Show.count(prefixes, "blocked prefix", "blocked prefixes"));
  }

  private @Nullable Prefix network() {
    try {
      return within == null ? null : Prefix.parseAnyLengthOrAddress(within);
    } catch (MalformedException e) {
      throw new ParameterException(
          command.commandLine(), "--within '%s': %s.".formatted(within, e.getMessage()));
    }
  }

  private static JsonNode newest(JsonNode answer, @Nullable Prefix network, int most) {
    keepNewest((ObjectNode) answer, "blocks", "total", network, most);
    keepNewest((ObjectNode) answer, "local", "local_total", network, most);
    for (Section section : SECTIONS) {
      if (answer.has(section.field)) {
        keepNewest((ObjectNode) answer, section.field, section.field + "_total", network, most);
      }
    }
    return answer;
  }

  private static void keepNewest(
      ObjectNode answer, String list, String total, @Nullable Prefix network, int most) {
    List<JsonNode> blocks =
        answer
            .required(list)
            .valueStream()
            .filter(block -> network == null || overlaps(network, block))
            .map(block -> Map.entry(Instant.parse(block.required("since").asString()), block))
            .sorted(Map.Entry.comparingByKey(Comparator.reverseOrder()))
            .map(Map.Entry::getValue)
            .toList();
    answer.put(total, blocks.size());
    answer.putArray(list).addAll(blocks.subList(0, Math.min(most, blocks.size())));
  }

  private static boolean overlaps(Prefix network, JsonNode block) {
    return network.overlaps(Prefix.parse(block.required("prefix").asString()));
  }

  static String text(JsonNode answer) {
    var lines = new StringJoiner(System.lineSeparator());
    if (answer.required("stale").asBoolean()) {
      lines.add(Show.STALE);
    }
    long localTotal = answer.required("local_total").asLong();
    long total = answer.required("total").asLong();
    String pooled = localTotal == 0 ? "block" : "pooled block";
    lines.add(list(answer.required("blocks"), total, pooled));
    if (localTotal > 0) {
      lines.add("").add("Blocked at this node, and not by the mesh:");
      lines.add(list(answer.required("local"), localTotal, "local block"));
    }
    for (Section section : SECTIONS) {
      if (answer.has(section.field)) {
        long count = answer.required(section.field + "_total").asLong();
        lines.add("").add(section.heading);
        lines.add(list(answer.required(section.field), count, section.noun));
      }
    }
    return lines.toString();
  }

  private static String list(JsonNode blocks, long total, String noun) {
    var lines = new StringJoiner(System.lineSeparator());
    Instant now = Instant.now();
    var table = new Table("PREFIX", "SINCE", "UNTIL", "", "");
    for (JsonNode block : blocks) {
      JsonNode until = block.required("until");
      table.row(
          block.required("prefix").asString(),
          Show.time(block.required("since")),
          Show.until(block),
          until.isNull() ? "" : Show.fromNow(until, now),
          block.path("certified").asBoolean(true) ? "" : "a quorum, not yet certified");
    }
    if (!blocks.isEmpty()) {
      lines.add(table.toString());
    }
    String count = Show.count(total, noun, noun + "s");
    return lines
        .add(
            total > blocks.size()
                ? "The newest %,d of %s. --all lists the rest.".formatted(blocks.size(), count)
                : count + ".")
        .toString();
  }
}
