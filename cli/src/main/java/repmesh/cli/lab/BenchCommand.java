package repmesh.cli.lab;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import repmesh.lab.adversary.Trick;
import repmesh.lab.bench.Bench;
import repmesh.lab.bench.GrowthPlot;
import repmesh.lab.bench.HostPlan;
import repmesh.lab.bench.HostRun;
import repmesh.lab.bench.Merge;
import repmesh.lab.bench.PartCollector;
import repmesh.lab.bench.PartUpload;
import repmesh.lab.bench.RigBench;
import repmesh.lab.cluster.Cluster;
import repmesh.lab.cluster.Member;
import repmesh.lab.traffic.BenchScenario;

/** {@code repmesh bench}: the time to block everywhere, with every answer checked. */
@Command(
    name = "bench",
    description = "Start a mesh, load it, check every answer, and stop it.",
    subcommands = {
      CentralCommand.class,
      DropCommand.class,
      SenseBenchCommand.class,
      ListenBenchCommand.class,
      CarrierDayCommand.class,
      FewSitesCommand.class,
      SpreadCommand.class
    })
public final class BenchCommand {
  /** What every scenario on one machine takes. */
  @Command
  static final class Run {
    @Mixin private WorkloadOptions traffic;
    @Mixin private ReportOptions report;

    @Option(names = "--jvm-flag", paramLabel = "FLAG", description = "For each node's JVM.")
    private List<String> jvmFlags = new ArrayList<>();

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "For each node's config.")
    private Map<String, String> settings = new LinkedHashMap<>();

    // Shows whether hostile peers slow the mesh. Off, since the benchmark's liars only lie in
    // verdicts. Use it after changing gossip or links. The gain was not measured: journal/links.md.
    @Option(
        names = "--tricks",
        split = ",",
        paramLabel = "TRICK",
        description = "Make the liars' nodes hostile: any of ${COMPLETION-CANDIDATES}.")
    private List<Trick> tricks = new ArrayList<>();

    // Shows what an open console costs: a p99 of 70 ms with it, and 70 to 71 without. Off, since
    // the benchmark has no console. Use it after changing one. journal/console.md.
    @Option(names = "--console", description = "Keep a console's requests going to one node.")
    private boolean console;

    int of(BenchScenario scenario) throws IOException, InterruptedException {
      return report.show(
          Bench.run(
              traffic.workload(scenario),
              tricks,
              settings,
              jvmFlags,
              console,
              System.err::println));
    }
  }

  /** One host's share of a run over many. */
  @Command
  static final class Share {
    @Option(names = "--cluster", required = true, paramLabel = "DIR", description = "The plan.")
    private Path cluster;

    @Option(
        names = "--host",
        required = true,
        paramLabel = "HOST",
        description = "This host, as the plan names it.")
    private String host;

    @Option(
        names = "--start",
        required = true,
        paramLabel = "TIME",
        description = "When to begin, in Unix seconds: the same on every host.")
    private long startEpochSeconds;

    @Option(names = "--out", required = true, paramLabel = "FILE", description = "For the result.")
    private Path out;

    @Option(
        names = "--send-to",
        paramLabel = "URL",
        description = "Send the result to `bench collect` too, as in http://judge:7398.")
    private @Nullable URI collector;

    @Option(
        names = "--clock-port",
        paramLabel = "PORT",
        description = "The first host's UDP port for comparing clocks. Default: 7399.")
    private int clockPort = 7399;

    @Option(
        names = "--start-nodes",
        paramLabel = "S",
        description = "Start this host's nodes so many seconds before the load, and time that.")
    private @Nullable Integer leadSeconds;
  }

  @Command(description = "Everyday traffic, with attacks and liars.")
  int steady(@Mixin Run run) throws IOException, InterruptedException {
    return run.of(BenchScenario.STEADY);
  }

  @Command(description = "The same, with a minute of new prefixes that few sensors see.")
  int burst(@Mixin Run run) throws IOException, InterruptedException {
    return run.of(BenchScenario.BURST);
  }

  @Command(name = "all-cross", description = "A burst in which every prefix reaches the threshold.")
  int allCross(@Mixin Run run) throws IOException, InterruptedException {
    return run.of(BenchScenario.ALL_CROSS);
  }

  @Command(name = "crash-at-peak", description = "A burst in which a whole site dies and returns.")
  int crashAtPeak(@Mixin Run run) throws IOException, InterruptedException {
    return run.of(BenchScenario.CRASH_AT_PEAK);
  }

  @Command(name = "hot-prefix", description = "Two thirds of all verdicts accuse one prefix.")
  int hotPrefix(@Mixin Run run) throws IOException, InterruptedException {
    return run.of(BenchScenario.HOT_PREFIX);
  }

  @Command(
      description = "A burst in which a site loses power; then a cut of 30%%, and wiped disks.")
  int outages(@Mixin Run run) throws IOException, InterruptedException {
    return run.of(BenchScenario.OUTAGES);
  }

  @Command(
      name = "outages-and-restart",
      description = "The same, and then a restart of every node.")
  int outagesAndRestart(@Mixin Run run) throws IOException, InterruptedException {
    return run.of(BenchScenario.OUTAGES_AND_RESTART);
  }

  @Command(description = "One real node among simulated peers, at the full rate of --nodes.")
  int rig(@Mixin WorkloadOptions traffic, @Mixin RigOptions rig, @Mixin ReportOptions report)
      throws IOException, InterruptedException {
    return report.show(RigBench.run(rig.plan(traffic), System.err::println));
  }

  @Command(description = "Plot time and cost against nodes, from the --json output of some runs.")
  void plot(
      @Parameters(arity = "1..*", paramLabel = "FILE", description = "One for each run.")
          List<Path> files,
      @Option(names = "--out", required = true, paramLabel = "PNG", description = "The plot.")
          Path png)
      throws IOException {
    GrowthPlot.draw(files, png);
  }

  @Command(description = "Lay a scenario's mesh out over hosts, in a folder to copy to each.")
  void plan(
      @Parameters(
              paramLabel = "SCENARIO",
              converter = WorkloadOptions.ScenarioConverter.class,
              description = "What the hosts will play.")
          BenchScenario scenario,
      @Mixin WorkloadOptions traffic,
      @Option(
              names = "--cluster",
              required = true,
              paramLabel = "DIR",
              description = "For the plan.")
          Path dir,
      @Option(
              names = "--hosts",
              required = true,
              split = ",",
              paramLabel = "HOST",
              description = "Names or addresses.")
          List<String> hosts,
      // Off, as the benchmark's liars only lie in verdicts. Use it to test a large mesh against
      // hostile peers: journal/full-size.md.
      @Option(
              names = "--selfish",
              description = "Have the liars' nodes drop or delay what they should pass on.")
          boolean isSelfish,
      @Option(names = "--set", paramLabel = "KEY=VALUE", description = "For each node's config.")
          @Nullable Map<String, String> settings,
      @Option(names = "--jvm-flag", paramLabel = "FLAG", description = "For each node's JVM.")
          @Nullable List<String> jvmFlags) {
    Cluster cluster =
        HostPlan.write(
            dir,
            traffic.workload(scenario),
            hosts,
            isSelfish,
            Objects.requireNonNullElse(settings, Map.of()),
            Objects.requireNonNullElse(jvmFlags, List.of()));
    List<Member> members = cluster.members();
    for (String host : hosts) {
      List<String> sites =
          members.stream().filter(node -> node.address().equals(host)).map(Member::site).toList();
      System.out.printf(
          "%s: %d nodes of %s%n", host, sites.size(), String.join(", ", new TreeSet<>(sites)));
    }
  }

  @Command(description = "Load and watch one host's share of a mesh that `bench plan` laid out.")
  void drive(
      @Parameters(
              paramLabel = "SCENARIO",
              converter = WorkloadOptions.ScenarioConverter.class,
              description = "The same on every host, like the options that choose the traffic.")
          BenchScenario scenario,
      @Mixin WorkloadOptions traffic,
      @Mixin Share share)
      throws IOException, InterruptedException {
    Cluster cluster = Cluster.open(share.cluster);
    Optional<PartUpload> upload = Optional.ofNullable(share.collector).map(PartUpload::new);
    new HostRun(
            traffic.workload(scenario),
            cluster,
            share.host,
            Instant.ofEpochSecond(share.startEpochSeconds),
            share.clockPort)
        .drive(
            share.out,
            share.leadSeconds == null ? null : Duration.ofSeconds(share.leadSeconds),
            System.err::println);
    if (upload.isPresent()) {
      upload.get().send(share.out, cluster.member(cluster.namesOn(share.host).getFirst()));
    }
  }

  @Command(description = "Take every host's file from `bench drive --send-to`, and list them.")
  void collect(
      @Option(names = "--cluster", required = true, paramLabel = "DIR", description = "The plan.")
          Path plan,
      @Option(names = "--out", required = true, paramLabel = "DIR", description = "For the files.")
          Path folder,
      @Option(
              names = "--port",
              paramLabel = "PORT",
              defaultValue = "7398",
              description = "To listen on.")
          int port,
      @Option(
              names = "--wait",
              paramLabel = "S",
              defaultValue = "3600",
              description = "Fail after so many seconds.")
          long seconds)
      throws IOException, InterruptedException {
    List<Member> nodes = Cluster.open(plan).members();
    Consumer<String> progress = System.err::println;
    try (var collector = new PartCollector(nodes, new InetSocketAddress(port), folder, progress)) {
      collector.await(Duration.ofSeconds(seconds)).forEach(System.out::println);
    }
  }

  @Command(description = "Judge a run over many hosts from the files that `bench drive` wrote.")
  int merge(
      @Parameters(arity = "1..*", paramLabel = "FILE", description = "Every host's file.")
          List<Path> files,
      @Mixin ReportOptions report)
      throws IOException {
    return report.show(Merge.judge(files));
  }
}
