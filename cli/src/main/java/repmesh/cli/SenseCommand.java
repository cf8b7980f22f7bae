package repmesh.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import repmesh.cli.client.NodeClient;
import repmesh.cli.client.RunningNode;
import repmesh.cli.print.Result;
import repmesh.sensor.Figures;
import repmesh.sensor.RecordSource;
import repmesh.sensor.SensorPipeline;
import repmesh.sensor.SourceLog;
import repmesh.sensor.detect.Networks;
import repmesh.sensor.follow.Bookmark;
import repmesh.sensor.follow.LineSource;
import repmesh.sensor.listen.Receiver;
import repmesh.sensor.read.Format;
import repmesh.sensor.read.Sampling;
import repmesh.sensor.report.DurableOutbox;
import repmesh.sensor.report.Liveness;
import repmesh.sensor.report.NodeApi;
import repmesh.sensor.report.Outlet;
import repmesh.sensor.report.Printout;

/** {@code repmesh sense}: an IDS's or a router's log in, verdicts out. */
@Command(
    name = "sense",
    description = "Turn flow summaries and IDS alerts into verdicts, and post them to a node.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  repmesh sense --format zeek conn.log --dry-run",
      "  repmesh sense --format eve /var/log/suricata/eve.json --follow \\",
      "      --home 203.0.113.0/24,2001:db8::/32",
      "  nfdump -r FILE -o csv | repmesh sense --format nfdump -",
      "  repmesh sense --listen 192.0.2.10:2055 --exporters 192.0.2.1,192.0.2.2"
    })
final class SenseCommand implements Callable<Integer> {
  private static final Path STDIN = Path.of("-");
  private static final Duration TIDYING = Duration.ofSeconds(3);

  @Spec private CommandSpec command;

  @Parameters(
      paramLabel = "FILE",
      arity = "0..1",
      description = "The log, or - for stdin, which is the default.")
  private Path file = STDIN;

  @Option(names = "--format", paramLabel = "FORMAT", description = "eve, zeek, nfdump or flows.")
  private @Nullable Format format;

  @Option(
      names = "--sampling",
      paramLabel = "N",
      description =
          "One packet in N was sampled; 1 if all were seen. Default: what the exporter states, or the records show.")
  private @Nullable Integer sampling;

  // Reports attacks as they are logged. Off, so that a run on a finished file ends. Use it for a
  // live log. The gain was not measured: journal/sensor.md.
  @Option(names = "--follow", description = "Go on as the file grows and is rotated.")
  private boolean follow;

  @Option(
      names = "--olddir",
      paramLabel = "DIR",
      description = "As logrotate's olddir, unless that is directly below the log's folder.")
  private @Nullable Path oldDir;

  // Shows what a log would accuse. Off, since nothing reaches the mesh. Use it before connecting a
  // new source. Not measured; no journal entry.
  @Option(
      names = "--dry-run",
      description = "Print the verdicts, whatever the records' age, and use no node and no state.")
  private boolean dryRun;

  @Option(
      names = "--state",
      paramLabel = "FILE",
      description =
          "Where it keeps its place in the log. Default: a file under ~/.local/state/repmesh.")
  private @Nullable Path state;

  // Keeps weak evidence, and the prefixes of its traces, inside the sensor. Off, since the second
  // look took the mixed attackers blocked at 16 sites from 5% to 50%, and blocked none of 200
  // smeared prefixes. Use it where weak evidence is often wrong. That gain was not measured:
  // journal/second-look.md.
  @Option(
      names = "--no-second-look",
      description =
          "Keep weak evidence back, from the node too, even when the mesh watches its prefix.")
  private boolean noSecondLook;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description =
          "How `status` lists it, and misses it if it stops. Default, with --follow or --listen: its source.")
  private @Nullable String name;

  @Mixin private ListenOptions routers;
  @Mixin private NetworkOptions networks;
  @Mixin private RunningNode node;
  @Mixin private Result result;

  private final CompletableFuture<Void> tidied = new CompletableFuture<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkUsage();
    Networks known = networks.read();
    Figures figures;
    try (Receiver receiver = routers.open(this::note)) {
      figures = dryRun ? print(known, receiver) : post(known, receiver);
      show(figures);
    } finally {
      tidied.complete(null);
    }
    if (figures.records() == 0 && figures.badLines() > 0) {
      throw new IOException(
          "no line was a record; is --format %s right?"
              .formatted(String.valueOf(format).toLowerCase(Locale.ROOT)));
    }
    if (figures.waiting() > 0) {
      throw new IOException(
          "%d entries are not acknowledged; is the node fresh?".formatted(figures.waiting()));
    }
    return figures.dropped() > 0 ? 1 : 0;
  }

  private void checkUsage() {
    if (routers.isWanted() && (format != null || !file.equals(STDIN) || oldDir != null)) {
      throw misuse("--listen takes no FILE, --format or --olddir; run a sensor for each source.");
    }
    if (!routers.isWanted() && format == null) {
      throw misuse("Give --format for a log, or --listen for routers.");
    }
    if (name != null && !name.matches("[!-~]{1,200}")) {
      throw misuse("--name is 1 to 200 ASCII characters, with no space.");
    }
    if (follow && LineSource.isCompressed(file)) {
      throw misuse("A compressed file cannot be followed.");
    }
    if (sampling != null && (sampling < 1 || sampling > Sampling.MAX_RATE)) {
      throw misuse("--sampling is 1 to %d.".formatted(Sampling.MAX_RATE));
    }
  }

  private ParameterException misuse(String advice) {
    return new ParameterException(command.commandLine(), advice);
  }

  private Figures print(Networks known, @Nullable Receiver receiver)
      throws IOException, InterruptedException {
    try (var printout = new Printout(command.commandLine().getOut())) {
      return sensor(known, printout).dryRun(source(receiver, printout));
    }
  }

  private Figures post(Networks known, @Nullable Receiver receiver)
      throws IOException, InterruptedException {
    RunningNode.Endpoint endpoint = node.endpoint();
    var api = new NodeApi(endpoint.url(), endpoint.token(), node.client().http());
    try (var outbox = new DurableOutbox(api, stateFile(api), this::note)) {
      if (isLive()) {
        outbox.keepUp();
      }
      RecordSource source = source(receiver, outbox);
      greet();
      SensorPipeline sensor = sensor(known, outbox);
      if (isLive() || name != null) {
        sensor.announce(new Liveness(api, name == null ? sourceName() : name));
      }
      Path stateFile = requireNonNullElse(stateFile(api), defaultStateFile(api));
      sensor.keepSources(new SourceLog(stateFile, sourceName(), this::note));
      return sensor.run(source, api, !noSecondLook);
    }
  }

  private SensorPipeline sensor(Networks known, Outlet outlet) {
    var sensor = new SensorPipeline(known, outlet, this::note);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(sensor)));
    return sensor;
  }

  private boolean isLive() {
    return follow || routers.isWanted();
  }

  /**
   * A wrong token should not wait for the first attack to show. A node that is down may come up.
   */
  private void greet() throws IOException, InterruptedException {
    try {
      node.getJson("/v1/status");
    } catch (IOException e) {
      if (!isLive() || e instanceof NodeClient.Refusal) {
        throw e;
      }
      note(String.valueOf(e.getMessage()));
    }
  }

  private void stop(SensorPipeline sensor) {
    sensor.stop();
    tidied.completeOnTimeout(null, TIDYING.toMillis(), TimeUnit.MILLISECONDS).join();
  }

  private RecordSource source(@Nullable Receiver receiver, Outlet outlet) throws IOException {
    int rate = sampling == null ? Sampling.UNSTATED : sampling;
    return format == null
        ? new RecordSource.Routers(requireNonNull(receiver), rate)
        : new RecordSource.Log(format, feed(format, outlet), rate);
  }

  private LineSource feed(Format format, Outlet outlet) throws IOException {
    Bookmark from = outlet.bookmark();
    String header = from == null ? null : from.header();
    return file.equals(STDIN)
        ? LineSource.of(System.in)
        : LineSource.open(
            file,
            oldDir,
            lines -> format.middleMillis(header, lines),
            follow,
            dryRun,
            from,
            this::note);
  }

  /** None by default for a pipe that the next run cannot know again, or for a mistyped name. */
  private @Nullable Path stateFile(NodeApi api) throws IOException {
    if (state != null) {
      return state;
    }
    Path usual = defaultStateFile(api);
    if (file.equals(STDIN)) {
      return routers.isWanted() ? usual : null;
    }
    boolean goesOn = follow && (LineSource.isNamedPipe(file) || Files.exists(usual));
    return goesOn || Files.isRegularFile(file) ? usual : null;
  }

  /** One for each pair of a source and a node. */
  private Path defaultStateFile(NodeApi api) {
    String pair = sourceName() + " " + api.url().getAuthority();
    return stateFolder().resolve("sense-" + UUID.nameUUIDFromBytes(pair.getBytes(UTF_8)) + ".json");
  }

  private String sourceName() {
    if (routers.isWanted()) {
      return routers.name();
    }
    return file.equals(STDIN) ? "stdin" : file.toAbsolutePath().normalize().toString();
  }

  static Path stateFolder() {
    String ofService = System.getenv("STATE_DIRECTORY");
    String ofUser = System.getenv("XDG_STATE_HOME");
    if (ofService != null) {
      return Path.of(ofService);
    }
    return ofUser != null
        ? Path.of(ofUser, "repmesh")
        : Path.of(System.getProperty("user.home"), ".local", "state", "repmesh");
  }

  private void show(Figures figures) {
    String old =
        figures.oldRecords() == 0 ? "" : ", %d over 10 minutes old".formatted(figures.oldRecords());
    note(
        "%d records%s, %d bad lines; %d verdicts (%d on a second look), %d confirmations"
            .formatted(
                figures.records(),
                old,
                figures.badLines(),
                figures.verdicts(),
                figures.secondLooks(),
                figures.confirmations()));
    if (routers.isWanted()) {
      note(figures.losses().describe());
    }
    if (result.isJson()) {
      result.print("", figures);
    }
  }

  private void note(String line) {
    command.commandLine().getErr().println("sense: " + line);
  }
}
