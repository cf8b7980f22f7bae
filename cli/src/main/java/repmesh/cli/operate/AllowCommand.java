package repmesh.cli.operate;

import java.io.IOException;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import repmesh.cli.client.RunningNode;
import repmesh.cli.print.Result;
import repmesh.cli.print.Table;
import repmesh.core.bytes.MalformedException;
import repmesh.core.log.entry.Prefix;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** {@code repmesh allow}: the networks that a node never blocks. */
@Command(
    name = "allow",
    description = "Keep networks from being blocked at one node. For all nodes, see `policy`.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  repmesh allow add 198.51.100.64/26 --note 'partner, ticket 4711'",
      "  repmesh allow list",
      "  repmesh allow remove 198.51.100.64/26"
    })
public final class AllowCommand {
  private static final String PATH = "/v1/allowlist";

  public static final class Network implements CommandLine.ITypeConverter<Prefix> {
    @Override
    public Prefix convert(String text) {
      try {
        return Prefix.parseAnyLengthOrAddress(text);
      } catch (MalformedException e) {
        throw new CommandLine.TypeConversionException("'" + text + "': " + e.getMessage());
      }
    }
  }

  @Command(description = "Allow a network or an address, at once and for good.")
  void add(
      @Parameters(paramLabel = "NETWORK", converter = Network.class, description = "Of any width.")
          Prefix network,
      @Option(
              names = "--note",
              converter = NoteConverter.class,
              defaultValue = "",
              paramLabel = "TEXT",
              description = "Why.")
          String note,
      @Mixin RunningNode node,
      @Mixin Result result)
      throws IOException, InterruptedException {
    String body =
        JsonMapper.shared().writeValueAsString(Map.of("prefix", network.toString(), "note", note));
    JsonNode answer = node.client().parse(node.post(PATH, body));
    result.print(outcome(answer), answer);
  }

  @Command(description = "Take a network off the list. A block that is still held returns.")
  void remove(
      @Parameters(paramLabel = "NETWORK", converter = Network.class, description = "As listed.")
          Prefix network,
      @Mixin RunningNode node,
      @Mixin Result result)
      throws IOException, InterruptedException {
    JsonNode answer = node.client().parse(node.client().delete(PATH + "/" + network));
    result.print(network + " is off the list" + stillAllowed(answer) + ".", answer);
  }

  @Command(description = "Show the allowlist.")
  void list(@Mixin RunningNode node, @Mixin Result result)
      throws IOException, InterruptedException {
    JsonNode answer = node.getJson(PATH);
    result.print(table(answer), answer);
  }

  private static String outcome(JsonNode answer) {
    return answer.path("prefix").asString()
        + " is allowed."
        + answer
            .path("warnings")
            .valueStream()
            .map(warning -> "%nWARNING: %s".formatted(warning.asString()))
            .collect(Collectors.joining());
  }

  private static String stillAllowed(JsonNode answer) {
    return answer.path("allowed").asBoolean() ? ", but another entry still covers it" : "";
  }

  private static String table(JsonNode answer) {
    var table = new Table("NETWORK", "FROM", "NOTE");
    for (JsonNode entry : answer.path("allowlist")) {
      table.row(
          entry.path("prefix").asString(),
          entry.path("source").asString(),
          entry.path("note").asString());
    }
    String problem = answer.path("problem").stringValue(null);
    return (answer.path("allowlist").isEmpty() ? "Nothing is allowed." : table.toString())
        + (problem == null ? "" : "\nThis is the last good list: " + problem + ".");
  }
}
