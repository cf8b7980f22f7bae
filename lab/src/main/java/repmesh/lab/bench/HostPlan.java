package repmesh.lab.bench;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import repmesh.lab.adversary.SelfishRelay;
import repmesh.lab.bench.drive.Sybils;
import repmesh.lab.cluster.Cluster;
import repmesh.lab.cluster.ClusterException;
import repmesh.lab.cluster.Hosts;
import repmesh.lab.cluster.Layout;
import repmesh.lab.traffic.Fault;
import repmesh.lab.traffic.Generator;
import repmesh.lab.traffic.Sensor;
import repmesh.lab.traffic.Trace;
import repmesh.lab.traffic.Workload;

/** Lays a benchmark's mesh out over hosts, so that every cut runs between hosts. */
public final class HostPlan {
  private HostPlan() {}

  /**
   * The sites that the same cuts strike share some hosts, in proportion to their nodes. Those that
   * none strikes get the first.
   *
   * @param isSelfish whether half the liars drop what they should pass on, and the others delay it
   */
  public static Cluster write(
      Path dir,
      Workload workload,
      List<String> hosts,
      boolean isSelfish,
      Map<String, String> settings,
      List<String> jvmFlags) {
    var trace = new Generator(workload);
    Layout layout = new Layout(Layout.of(trace.sensors()).seats(), settings, jvmFlags);
    Map<String, Integer> guests = guests(trace);
    var where = new Hosts(List.of(), pins(trace, hosts, guests), guests);
    Cluster cluster = Cluster.plan(dir, layout, where);
    List<Sensor> liars = trace.liars();
    for (int i = 0; i < liars.size() && isSelfish; i++) {
      cluster.makeHostile(
          List.of(liars.get(i).name()),
          "--selfish=" + (i % 2 == 0 ? SelfishRelay.Way.DROP : SelfishRelay.Way.DELAY));
    }
    return cluster;
  }

  /** Refuses a host whose seats a cut would part. */
  static void checkTogether(Trace trace, List<Sensor> ofHost) {
    if (sides(trace, ofHost).size() > 1) {
      throw new ClusterException(
          "the scenario cuts between nodes of this host; lay the mesh out with `bench plan`");
    }
  }

  /** A guest costs its sponsor's host as much as a seat, and the sponsors are in a few sites. */
  private static Map<String, Integer> guests(Trace trace) {
    return trace.sensors().stream()
        .filter(sensor -> !sensor.isSeat())
        .flatMap(sybil -> Sybils.sponsorOf(trace, sybil).stream())
        .collect(Collectors.toMap(Sensor::name, _ -> 1, Integer::sum));
  }

  private static Map<String, List<String>> pins(
      Trace trace, List<String> hosts, Map<String, Integer> guests) {
    List<List<Sensor>> sides = sides(trace, trace.sensors());
    if (hosts.stream().distinct().count() < Math.max(sides.size(), hosts.size())) {
      throw new ClusterException("give %d hosts or more, and each once".formatted(sides.size()));
    }
    var shares = new int[sides.size()];
    Arrays.fill(shares, 1);
    int[] nodes =
        sides.stream()
            .mapToInt(
                side -> side.stream().mapToInt(s -> 1 + guests.getOrDefault(s.name(), 0)).sum())
            .toArray();
    Comparator<Integer> byLoad =
        Comparator.comparingDouble(side -> (double) nodes[side] / shares[side]);
    for (int given = shares.length; given < hosts.size(); given++) {
      shares[IntStream.range(0, shares.length).boxed().max(byLoad).orElseThrow()]++;
    }
    var pins = new HashMap<String, List<String>>();
    for (int side = 0, first = 0; side < shares.length; first += shares[side++]) {
      for (Sensor seat : sides.get(side)) {
        pins.put(seat.site(), hosts.subList(first, first + shares[side]));
      }
    }
    return pins;
  }

  private static List<List<Sensor>> sides(Trace trace, List<Sensor> sensors) {
    List<Fault> cuts = trace.faults().stream().filter(f -> f.action().dropsPackets()).toList();
    Function<Sensor, String> sideOf =
        seat -> cuts.stream().map(cut -> cut.targets().contains(seat.number())).toList().toString();
    return List.copyOf(
        sensors.stream()
            .filter(Sensor::isSeat)
            .collect(Collectors.groupingBy(sideOf, TreeMap::new, Collectors.toList()))
            .values());
  }
}
