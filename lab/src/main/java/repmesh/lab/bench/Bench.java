package repmesh.lab.bench;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import repmesh.lab.adversary.Trick;
import repmesh.lab.bench.drive.ConsoleTraffic;
import repmesh.lab.bench.drive.Driver;
import repmesh.lab.bench.drive.SocketCounters;
import repmesh.lab.bench.judge.Judge;
import repmesh.lab.bench.judge.Report;
import repmesh.lab.bench.recording.Recording;
import repmesh.lab.bench.recording.RunTerms;
import repmesh.lab.cluster.Cluster;
import repmesh.lab.cluster.Layout;
import repmesh.lab.traffic.Generator;
import repmesh.lab.traffic.Sensor;
import repmesh.lab.traffic.Trace;
import repmesh.lab.traffic.Workload;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** A benchmark on this machine: starts a mesh, loads it, stops it, and judges every answer. */
public final class Bench {
  private Bench() {}

  /**
   * Leaves nothing running.
   *
   * @param tricks what the liars' nodes do, beyond posting lies
   * @param withConsole whether an honest node has a console open
   */
  public static Report run(
      Workload workload,
      List<Trick> tricks,
      Map<String, String> settings,
      List<String> jvmFlags,
      boolean withConsole,
      Consumer<String> progress)
      throws IOException, InterruptedException {
    var trace = new Generator(workload);
    RunTerms terms = RunTerms.of(workload);
    SocketCounters.read();
    progress.accept("starting " + workload.nodes() + " nodes");
    ObjectNode heading = heading(workload);
    Recording recording;
    try (Cluster cluster =
            Cluster.temporary(new Layout(Layout.of(trace.sensors()).seats(), settings, jvmFlags));
        var driver = new Driver(trace, terms, cluster, trace.sensors(), progress);
        var console = new ConsoleTraffic(cluster.api(lastHonest(trace).name()))) {
      if (!tricks.isEmpty()) {
        List<String> liars = trace.liars().stream().map(Sensor::name).toList();
        cluster.corrupt(liars, tricks);
      }
      if (withConsole) {
        console.open(progress);
      }
      recording = driver.drive(() -> 0);
      heading.setAll(console.figures());
    }
    progress.accept("judging");
    tricks.stream().map(Trick::toString).forEach(heading.putArray("tricks")::add);
    settings.forEach(heading.putObject("settings")::put);
    jvmFlags.forEach(heading.putArray("jvm_flags")::add);
    return judge(heading, trace, terms, List.of(recording), 0);
  }

  private static Sensor lastHonest(Trace trace) {
    return trace.sensors().stream().filter(Sensor::isHonest).toList().getLast();
  }

  static Report judge(
      ObjectNode heading,
      Trace trace,
      RunTerms terms,
      List<Recording> parts,
      long clockErrorMillis) {
    return new Report(
        heading, trace, terms, parts, new Judge(trace, terms, parts).judge(clockErrorMillis));
  }

  static ObjectNode heading(Workload workload) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("scenario", workload.scenario().word())
        .put("nodes", workload.nodes())
        .put("seconds", workload.seconds())
        .put("warmup_seconds", workload.warmupSeconds())
        .put("seed", workload.seed())
        .put("rate", workload.rate())
        .put("zipf", workload.zipf());
  }
}
