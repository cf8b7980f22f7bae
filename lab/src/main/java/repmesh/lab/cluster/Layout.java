package repmesh.lab.cluster;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import repmesh.core.roster.Roster;
import repmesh.lab.traffic.Sensor;

/**
 * What a new mesh is made of.
 *
 * @param settings keys of the config file, the same on every node
 * @param jvmFlags flags for every node's JVM, after the usual ones
 */
public record Layout(List<Seat> seats, Map<String, String> settings, List<String> jvmFlags) {
  public Layout {
    seats = List.copyOf(seats);
    settings = Map.copyOf(settings);
    jvmFlags = List.copyOf(jvmFlags);
    if (seats.size() < Roster.MIN_SEATS) {
      throw new ClusterException("a mesh needs at least 3 seats, not " + seats.size());
    }
    if (seats.stream().map(Seat::name).distinct().count() < seats.size()) {
      throw new ClusterException("two seats have the same name");
    }
  }

  public Layout(List<Seat> seats, Map<String, String> settings) {
    this(seats, settings, List.of());
  }

  /** Site k has about 1/sqrt(k+1) as many nodes as site 0, and at least one. */
  public static Layout uneven(int nodes, int sites) {
    if (sites < 1 || sites > nodes) {
      throw new ClusterException(
          "%d nodes cannot be spread over %d sites: each site needs a node"
              .formatted(nodes, sites));
    }
    int[] sizes = new int[sites];
    Arrays.fill(sizes, 1);
    Comparator<Integer> byFullness =
        Comparator.comparingDouble(site -> sizes[site] * Math.sqrt(site + 1.0));
    for (int placed = sites; placed < nodes; placed++) {
      sizes[IntStream.range(0, sites).boxed().min(byFullness).orElseThrow()]++;
    }
    var seats = new ArrayList<Seat>();
    for (int site = 0; site < sites; site++) {
      for (int i = 0; i < sizes[site]; i++) {
        seats.add(new Seat("sensor-" + seats.size(), "site-" + site));
      }
    }
    return new Layout(seats, Map.of());
  }

  /** A trace's sensors, but for the sybils, which have no seat. */
  public static Layout of(List<Sensor> sensors) {
    return new Layout(
        sensors.stream().filter(Sensor::isSeat).map(s -> new Seat(s.name(), s.site())).toList(),
        Map.of());
  }

  public Layout with(String key, String value) {
    var next = new TreeMap<>(settings);
    next.put(key, value);
    return new Layout(seats, next, jvmFlags);
  }

  public Layout withJvmFlags(List<String> flags) {
    return new Layout(seats, settings, flags);
  }

  /**
   * For a mesh that lives briefly and carries little, where optimising code costs more than it
   * saves.
   */
  public Layout forLightLoad() {
    return withJvmFlags(List.of("-XX:TieredStopAtLevel=1"));
  }
}
