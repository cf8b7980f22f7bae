package repmesh.cli.lab;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import repmesh.lab.adversary.Trick;
import repmesh.lab.cluster.Cluster;
import repmesh.lab.cluster.Faults;
import repmesh.lab.cluster.Growth;
import repmesh.lab.cluster.Hosts;
import repmesh.lab.cluster.Layout;
import repmesh.lab.cluster.Member;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code repmesh cluster}: meshes for trying things out. */
@Command(name = "cluster", description = "Run a mesh of real processes, here or over many hosts.")
public final class ClusterCommand {
  @Spec private CommandSpec spec;

  /** What every subcommand takes. */
  @Command
  static final class Target {
    @Parameters(index = "0", paramLabel = "DIR", description = "The cluster's folder.")
    private Path dir;

    // Gives a result that a script can parse; use it there. Off, since people read text. Not
    // measured; no journal entry.
    @Option(names = "--json", description = "Print the result as one JSON object.")
    private boolean json;
  }

  @Command(description = "Start one process per node, and return when all are fresh.")
  void up(@Mixin Target target, @Mixin LayoutOptions options) throws IOException {
    Layout layout = options.layout();
    System.err.printf("Starting %d nodes in %s%n", layout.seats().size(), target.dir);
    Cluster cluster = Cluster.up(target.dir, layout);
    show(target, cluster, cluster.members());
    System.err.printf(
        "Tokens are in %s. To stop: repmesh cluster down %s%n",
        target.dir.resolve("cluster.json"), target.dir);
  }

  @Command(description = "Start dead nodes again, and return once they listen.")
  void start(
      @Mixin Target target,
      @Parameters(index = "1..*", paramLabel = "NAME", description = "The nodes to start.")
          @Nullable List<String> names,
      @Option(names = "--host", paramLabel = "HOST", description = "Start this host's share.")
          @Nullable String host,
      @Option(names = "--data", paramLabel = "ROOT", description = "Keep data under this folder.")
          @Nullable Path dataRoot) {
    require("start", (names == null) != (host == null), "Give either names of nodes or --host.");
    Cluster cluster = Cluster.open(target.dir);
    List<String> wanted = names != null ? names : cluster.namesOn(String.valueOf(host));
    require("start", !wanted.isEmpty(), "No node in cluster.json has the address " + host + ".");
    if (dataRoot != null) {
      cluster.keepDataUnder(dataRoot, wanted);
    }
    cluster.start(wanted);
    show(target, cluster, cluster.members(wanted));
  }

  @Command(description = "Restart nodes as hostile peers, to see the mesh withstand them.")
  void corrupt(
      @Mixin Target target,
      @Parameters(index = "1..*", arity = "1..*", paramLabel = "NAME", description = "The liars.")
          List<String> names,
      @Option(
              names = "--tricks",
              required = true,
              split = ",",
              paramLabel = "TRICK",
              description = "Any of ${COMPLETION-CANDIDATES}.")
          List<Trick> tricks) {
    Cluster cluster = Cluster.open(target.dir);
    cluster.corrupt(names, tricks);
    show(target, cluster, cluster.members(names));
  }

  @Command(description = "Start guests of a seat, and return when they are fresh.")
  void add(
      @Mixin Target target,
      @Option(names = "--sponsor", required = true, paramLabel = "NAME", description = "The seat.")
          String sponsor,
      @Option(names = "--count", defaultValue = "1", paramLabel = "K", description = "Default: 1.")
          int count) {
    require("add", count >= 1, "--count must be 1 or more.");
    Cluster cluster = Cluster.open(target.dir);
    show(target, cluster, cluster.addGuests(sponsor, count));
  }

  @Command(
      description = "Publish a roster with more seats, start them, and return when all are fresh.")
  void grow(
      @Mixin Target target,
      @Option(
              names = "--seats",
              required = true,
              paramLabel = "K",
              description = "How many to add.")
          int seats,
      @Option(
              names = "--counts-after",
              paramLabel = "SECONDS",
              description =
                  "When they begin to count, but not before all have caught up. Default: 0.")
          int seconds) {
    require("grow", seats >= 1, "--seats must be 1 or more.");
    require("grow", seconds >= 0, "--counts-after must be 0 or more.");
    Cluster cluster = Cluster.open(target.dir);
    show(target, cluster, new Growth(cluster).addSeats(seats, Duration.ofSeconds(seconds)));
  }

  @Command(description = "Stop the nodes on this machine and heal all cuts. The files stay.")
  void down(@Mixin Target target) {
    Cluster.open(target.dir).down();
    System.out.println(target.json ? "{\"running\":0}" : "No node is left running.");
  }

  @Command(description = "Kill nodes, and start them again as if their machines had booted.")
  void reboot(
      @Mixin Target target,
      @Parameters(
              index = "1..*",
              arity = "1..*",
              paramLabel = "NAME",
              description = "The nodes to reboot.")
          List<String> names) {
    Cluster cluster = Cluster.open(target.dir);
    try (var faults = new Faults(cluster)) {
      faults.reboot(names);
    }
    cluster.start(names);
    show(target, cluster, cluster.members(names));
  }

  @Command(description = "List the nodes: fresh, syncing, stale, paused, silent or dead.")
  void status(@Mixin Target target) {
    Cluster cluster = Cluster.open(target.dir);
    show(target, cluster, cluster.members());
  }

  @Command(description = "Lay a mesh out over hosts, in a folder to copy to each. Starts nothing.")
  void plan(
      @Mixin Target target,
      @Mixin LayoutOptions options,
      @Option(
              names = "--hosts",
              split = ",",
              arity = "1..*",
              paramLabel = "HOST",
              description = "Names or addresses, for the sites that are not pinned. Or @FILE.")
          @Nullable List<String> hosts,
      @Option(
              names = "--pin",
              paramLabel = "SITE=HOST,...",
              description = "Put a site, such as site-0, on these hosts. May be repeated.")
          @Nullable Map<String, String> pins)
      throws IOException {
    require("plan", hosts != null || pins != null, "Give --hosts, or --pin for every site.");
    var pinned = new LinkedHashMap<String, List<String>>();
    if (pins != null) {
      pins.forEach((site, list) -> pinned.put(site, List.of(list.split(",", -1))));
    }
    var where = new Hosts(hosts != null ? hosts : List.of(), pinned);
    List<Member> members = Cluster.plan(target.dir, options.layout(), where).members();
    long used = members.stream().map(Member::address).distinct().count();
    System.out.printf(
        target.json ? "{\"nodes\":%d,\"hosts\":%d}%n" : "Laid out %d nodes over %d hosts.%n",
        members.size(),
        used);
    System.err.println(
        "Copy the folder to each host, and run there: repmesh cluster start DIR --host HOST");
  }

  @Command(name = "wait", description = "Return when every node, on whatever host, is fresh.")
  void awaitFresh(
      @Mixin Target target,
      @Option(
              names = "--seconds",
              defaultValue = "300",
              paramLabel = "S",
              description = "Fail after this long. Default: 300.")
          int seconds) {
    Cluster cluster = Cluster.open(target.dir);
    List<String> names = cluster.names();
    cluster.awaitFresh(names, Duration.ofSeconds(seconds));
    System.out.printf(target.json ? "{\"fresh\":%d}%n" : "All %d nodes are fresh.%n", names.size());
  }

  private void require(String subcommand, boolean condition, String problem) {
    if (!condition) {
      throw new ParameterException(spec.subcommands().get(subcommand), problem);
    }
  }

  private static void show(Target target, Cluster cluster, List<Member> members) {
    List<String> conditions = cluster.conditions(members);
    ObjectNode json = JsonMapper.shared().createObjectNode();
    ArrayNode rows = json.putArray("nodes");
    var table = new ArrayList<String>();
    String columns = "%-12s %-8s %-8s %8s  %s";
    table.add(columns.formatted("NAME", "SITE", "STATE", "PID", "API"));
    for (int i = 0; i < members.size(); i++) {
      Member node = members.get(i);
      String state = conditions.get(i);
      table.add(columns.formatted(node.name(), node.site(), state, node.pid(), node.api()));
      rows.addObject()
          .put("name", node.name())
          .put("site", node.site())
          .put("state", state)
          .put("pid", node.pid())
          .put("api", node.api().toString());
    }
    System.out.println(target.json ? json.toString() : String.join("\n", table));
  }
}
