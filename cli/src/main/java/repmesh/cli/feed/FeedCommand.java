package repmesh.cli.feed;

import java.io.Flushable;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import repmesh.cli.client.NodeClient;
import repmesh.cli.client.RunningNode;
import repmesh.core.bytes.ByteReader;
import repmesh.core.decision.state.State;
import repmesh.node.config.TextFile;
import repmesh.node.http.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** {@code repmesh feed}: each decision with its reason, as it is made. */
@Command(
    name = "feed",
    description = "Follow a node's decisions with their reasons, as JSON lines or syslog.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  repmesh feed --state feed.position >> decisions.jsonl",
      "  repmesh feed --syslog tcp://siem.example.net:514"
    })
public final class FeedCommand implements Callable<Integer> {
  private static final int BATCH = 64;
  private static final Duration PAUSE = Duration.ofSeconds(1);

  @Spec private CommandSpec command;

  @Option(
      names = "--states",
      split = ",",
      paramLabel = "STATE",
      defaultValue = "block,local,denied,early,limit,paused",
      description = "Tell of prefixes that enter or leave these. Default: ${DEFAULT-VALUE}.")
  private List<State> states;

  @Option(
      names = "--syslog",
      paramLabel = "URL",
      description = "Send to udp://HOST:PORT or tcp://HOST:PORT, and not to stdout.")
  private @Nullable URI syslog;

  @Option(
      names = "--state",
      paramLabel = "FILE",
      description = "Where it keeps its place, to go on from there at its next start.")
  private @Nullable Path stateFile;

  @Mixin private RunningNode node;

  private String lastId = EventFollower.FROM_SCRATCH;
  private final AllowedNetworks allowed = new AllowedNetworks();
  private Set<String> toldAllowed = new TreeSet<>();
  private ToldStates told = new ToldStates(null);
  private String saved = "";
  private long saveAtNanos = System.nanoTime();
  private String complaint = "";

  /** How many of the collector's failures a reset has made good. */
  private int failuresMended;

  private final Flushable syncOutput;

  public FeedCommand() {
    this(StdoutFile::sync);
  }

  FeedCommand(Flushable syncOutput) {
    this.syncOutput = syncOutput;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (syslog != null && !SyslogSender.isTarget(syslog)) {
      throw new ParameterException(
          command.commandLine(), "--syslog is udp://HOST:PORT or tcp://HOST:PORT.");
    }
    NodeClient client = node.client();
    told = new ToldStates(stateFile == null ? null : Path.of(stateFile + ".told"));
    if (stateFile != null && Files.isRegularFile(stateFile)) {
      List<String> lines = TextFile.read("position", stateFile, FeedCommand::position);
      lastId = lines.getFirst();
      toldAllowed.addAll(lines.subList(1, lines.size()));
      told.load();
      // The last run may have stopped before it could learn of one.
      failuresMended = -1;
    }
    savePosition();
    if (syslog == null && StdoutFile.endsInALine()) {
      command.commandLine().getOut().print("\n");
    }
    try (SyslogSender sender = syslog == null ? null : new SyslogSender(syslog)) {
      while (!isOutputClosed()) {
        try {
          follow(client, sender);
        } catch (IOException e) {
          if (e instanceof NodeClient.Refusal refusal && refusal.status() != 503) {
            throw e;
          }
          complain("feed: will retry, since " + e.getMessage());
          Thread.sleep(PAUSE);
        }
      }
    }
    throw new IOException("cannot write to stdout any more");
  }

  private void follow(NodeClient client, @Nullable SyslogSender sender)
      throws IOException, InterruptedException {
    String name = client.getJson("/v1/status").required("name").asString();
    String wanted = states.stream().map(Json::word).collect(Collectors.joining(","));
    try (var events = new EventFollower(client, wanted, lastId)) {
      if (events.startsOver()) {
        startOver(events, name, client, sender);
      }
      while (!isOutputClosed()) {
        if (System.nanoTime() - saveAtNanos >= 0) {
          tellOfAllows(client, name, sender);
          if (isOutputClosed()) {
            return;
          }
          savePosition();
          saveAtNanos = System.nanoTime() + PAUSE.toNanos();
        }
        List<EventFollower.Event> some = events.take(BATCH);
        if (!some.isEmpty()) {
          tell(decisions(some, name, client), name, client, sender);
          lastId = some.getLast().id();
        }
        if (sender != null && some.size() < BATCH) {
          sender.check();
          // A reset skips the changes that are still to be told, so it waits for them.
          if (sender.failures() > failuresMended && events.hasCaughtUp()) {
            lastId = EventFollower.FROM_SCRATCH;
            return;
          }
        }
      }
    }
  }

  /** The node sends all that is in force. Only what differs is told, unless lines may be lost. */
  private void startOver(
      EventFollower events, String name, NodeClient client, @Nullable SyslogSender sender)
      throws IOException, InterruptedException {
    lastId = EventFollower.FROM_SCRATCH;
    JsonNode status = client.getJson("/v1/status");
    String time = status.required("mesh_time").asString();
    boolean stale = !status.required("state").asString().equals("fresh");
    boolean resets = !told.isWhole() || (sender != null && sender.failures() > failuresMended);
    if (resets) {
      told.beginReset();
      savePosition();
      ObjectNode reset =
          line("reset", name)
              .put("time", time)
              .put("stale", stale)
              .put("reason", "All that is in force follows. Anything else has ended.");
      emit(List.of(reset), name, sender);
      toldAllowed = Set.of();
      failuresMended = sender == null ? 0 : sender.failures();
    }
    tellOfAllows(client, name, sender);
    var inForce = new TreeSet<String>();
    String id = lastId;
    for (int left = events.resent(); left > 0 && !isOutputClosed(); ) {
      List<EventFollower.Event> some = events.take(Math.min(BATCH, left));
      left -= some.size();
      id = some.isEmpty() ? id : some.getLast().id();
      List<ObjectNode> lines = decisions(some, name, client);
      for (ObjectNode line : lines) {
        inForce.add(prefixOf(line));
        if (told.has(prefixOf(line), toldAs(line))) {
          line.put("repeated", true);
        }
      }
      lines.removeIf(line -> !resets && line.has("repeated"));
      tell(lines, name, client, sender);
    }
    if (isOutputClosed()) {
      return;
    }
    if (resets) {
      syncOutput.flush();
      told.endReset(inForce);
    }
    for (List<String> some :
        told.allBut(inForce).stream().gather(Gatherers.windowFixed(BATCH)).toList()) {
      List<ObjectNode> ended =
          some.stream()
              .map(prefix ->
                  line("decision", name)
                      .put("prefix", prefix)
                      .put("state", "none")
                      .put("stale", stale)
                      .put("time", time))
              .toList();
      takeMilderStates(ended, client);
      tell(ended, name, client, sender);
    }
    lastId = id;
  }

  /** An event would have said so of a prefix that is still watched, or is allowed now. */
  private void takeMilderStates(List<ObjectNode> ended, NodeClient client)
      throws IOException, InterruptedException {
    Iterator<JsonNode> reasons = reasonsOf(ended, client).required("reasons").iterator();
    for (ObjectNode line : ended) {
      String now = reasons.next().required("state").asString();
      if (!isWanted(now)) {
        line.put("state", now);
      }
    }
  }

  private boolean isWanted(String state) {
    return !state.equals("none") && states.stream().map(Json::word).anyMatch(state::equals);
  }

  private static JsonNode reasonsOf(List<ObjectNode> lines, NodeClient client)
      throws IOException, InterruptedException {
    String prefixes = lines.stream().map(FeedCommand::prefixOf).collect(Collectors.joining(","));
    return client.getJson("/v1/reasons?prefixes=" + prefixes);
  }

  private void tell(
      List<ObjectNode> lines, String name, NodeClient client, @Nullable SyslogSender sender)
      throws IOException, InterruptedException {
    if (lines.isEmpty()) {
      return;
    }
    var next = new TreeMap<String, String>();
    lines.forEach(line -> next.put(prefixOf(line), toldAs(line)));
    explain(lines, client);
    told.intend(next);
    emit(lines, name, sender);
    told.told(next);
  }

  private String toldAs(ObjectNode line) {
    String state = line.required("state").asString();
    return isWanted(state) ? state + line.path("certified").asString("") : ToldStates.LEFT;
  }

  private static String prefixOf(ObjectNode line) {
    return line.required("prefix").asString();
  }

  private static List<ObjectNode> decisions(
      List<EventFollower.Event> events, String name, NodeClient client) throws IOException {
    var lines = new ArrayList<ObjectNode>();
    for (EventFollower.Event event : events) {
      lines.add(line("decision", name).setAll((ObjectNode) client.parse(event.data())));
    }
    return lines;
  }

  private static void explain(List<ObjectNode> lines, NodeClient client)
      throws IOException, InterruptedException {
    JsonNode answer = reasonsOf(lines, client);
    Iterator<JsonNode> reasons = answer.required("reasons").iterator();
    for (ObjectNode line : lines) {
      var reason = (ObjectNode) reasons.next();
      String then = line.required("state").asString();
      String now = reason.remove("state").asString();
      if (now.equals(then) || (then.equals("local") && now.equals("block"))) {
        line.setAll(reason);
        if (answer.path("stale").asBoolean(false)) {
          line.put("stale", true);
        }
      } else {
        line.put("reason", "Its state has changed again. Run: repmesh why PREFIX --at TIME");
      }
    }
  }

  private static ObjectNode line(String event, String name) {
    return JsonNodeFactory.instance.objectNode().put("event", event).put("node", name);
  }

  private void emit(List<ObjectNode> lines, String name, @Nullable SyslogSender sender)
      throws IOException {
    if (sender == null) {
      lines.forEach(line -> command.commandLine().getOut().print(line + "\n"));
    } else {
      sender.send(name, lines);
    }
    complaint = "";
  }

  /** This also flushes it, which must come before the position is saved. */
  private boolean isOutputClosed() {
    return command.commandLine().getOut().checkError() || System.out.checkError();
  }

  private void tellOfAllows(NodeClient client, String name, @Nullable SyslogSender sender)
      throws IOException, InterruptedException {
    Map<String, String> reasons = allowed.fetch(client);
    if (reasons.keySet().equals(toldAllowed)) {
      return;
    }
    String time = client.getJson("/v1/status").required("mesh_time").asString();
    String ended =
        allowed.isStale()
            ? "This node no longer knows of its allow. It is not fresh, so the allow may still be in force."
            : "Its allow has ended.";
    emit(
        Stream.concat(toldAllowed.stream(), reasons.keySet().stream())
            .filter(network -> toldAllowed.contains(network) != reasons.containsKey(network))
            .map(network ->
                line("allow", name)
                    .put("prefix", network)
                    .put("allowed", reasons.containsKey(network))
                    .put("stale", allowed.isStale())
                    .put("time", time)
                    .put("reason", reasons.getOrDefault(network, ended)))
            .toList(),
        name,
        sender);
    toldAllowed = reasons.keySet();
  }

  /** The id of the last event, and then the networks that were allowed. */
  private static List<String> position(String text) {
    List<String> lines = text.lines().toList();
    ByteReader.require(
        !lines.isEmpty() && lines.getFirst().matches("0|[0-9a-f]{1,16}-[0-9]{1,18}"),
        "it is no position of a feed; name another file");
    return lines;
  }

  private void savePosition() throws IOException {
    String text = (lastId + "\n" + String.join("\n", toldAllowed)).strip() + "\n";
    if (stateFile != null && (!text.equals(saved) || told.hasUncommitted())) {
      syncOutput.flush();
      told.commit();
      TextFile.replaceOutput("position", stateFile, text);
      saved = text;
    }
  }

  private void complain(String next) {
    if (!next.equals(complaint)) {
      command.commandLine().getErr().println(next);
    }
    complaint = next;
  }
}
