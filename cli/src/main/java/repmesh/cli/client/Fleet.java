package repmesh.cli.client;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import repmesh.cli.print.Result;
import repmesh.node.config.ConfigException;
import repmesh.node.config.TextFile;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Puts one request to one node, or with {@code --fleet} to many. One that fails stops no other. */
@Command
public final class Fleet {
  private static final int AT_ONCE = 128;
  private static final String SHAPE =
      "a fleet is {\"nodes\": [{\"name\": ..., \"api\": ..., \"token\": ...}]}";

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Mixin private RunningNode node;
  @Mixin private Result result;

  @Option(
      names = "--fleet",
      paramLabel = "FILE",
      description =
          "Or all the nodes in this file, each with a name, an api and a token, as in a local"
              + " cluster's cluster.json. Exit 1 unless all of them answer.")
  private @Nullable Path file;

  public interface Call {
    JsonNode at(NodeClient node) throws IOException, InterruptedException;
  }

  private record Member(String name, RunningNode.Endpoint endpoint) {}

  private record Reply(String name, @Nullable JsonNode answer, String text) {}

  /** Prints the outcome, and returns the exit status. */
  public int ask(Call call, Function<JsonNode, String> say)
      throws IOException, InterruptedException {
    if (file == null) {
      JsonNode answer = call.at(node.client());
      result.print(say.apply(answer), answer);
      return 0;
    }
    List<Reply> replies =
        TextFile.read("fleet", file, this::parse).stream()
            .gather(Gatherers.mapConcurrent(AT_ONCE, member -> ask(member, call, say)))
            .toList();
    var answers = new LinkedHashMap<String, JsonNode>();
    var failures = new LinkedHashMap<String, String>();
    for (Reply reply : replies) {
      if (reply.answer == null) {
        failures.put(reply.name, reply.text);
        command.commandLine().getErr().println("repmesh: " + reply.name + ": " + reply.text);
      } else {
        answers.put(reply.name, reply.answer);
      }
    }
    result.print(summary(replies), Map.of("nodes", answers, "failed", failures));
    return failures.isEmpty() ? 0 : 1;
  }

  private static Reply ask(Member member, Call call, Function<JsonNode, String> say) {
    try (var client = new NodeClient(member.endpoint)) {
      JsonNode answer = call.at(client);
      return new Reply(member.name, answer, say.apply(answer));
    } catch (IOException | InterruptedException e) {
      return new Reply(member.name, null, String.valueOf(e.getMessage()));
    }
  }

  /** Nodes that say the same are shown together, so that the odd ones stand out. */
  private static String summary(List<Reply> replies) {
    var namesByText = new LinkedHashMap<String, List<String>>();
    for (Reply reply : replies) {
      String text = reply.answer == null ? "Failed." : reply.text;
      namesByText.computeIfAbsent(text, _ -> new ArrayList<>()).add(reply.name);
    }
    return namesByText.entrySet().stream()
        .map(same -> heading(same.getValue(), replies.size()) + "\n" + same.getKey().indent(2))
        .collect(Collectors.joining())
        .stripTrailing();
  }

  private static String heading(List<String> names, int all) {
    String which = 2 * names.size() > all ? "" : " (" + String.join(", ", names) + ")";
    return "At %d of %d nodes%s:".formatted(names.size(), all, which);
  }

  private List<Member> parse(String json) {
    var members = new ArrayList<Member>();
    try {
      for (JsonNode row : JsonMapper.shared().readTree(json).path("nodes")) {
        String api = row.path("api").stringValue();
        members.add(
            new Member(
                row.path("name").stringValue(api),
                node.inFleet(api, row.path("token").stringValue(null))));
      }
    } catch (JacksonException _) {
      throw new ConfigException(SHAPE);
    }
    if (members.isEmpty()) {
      throw new ConfigException(SHAPE);
    }
    return members;
  }
}
