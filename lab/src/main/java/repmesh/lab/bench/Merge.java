package repmesh.lab.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import repmesh.lab.bench.Part.Comparison;
import repmesh.lab.bench.judge.Report;
import repmesh.lab.bench.recording.Recording;
import repmesh.lab.bench.recording.RunTerms;
import repmesh.lab.traffic.Generator;
import repmesh.lab.traffic.Sensor;
import repmesh.lab.traffic.Trace;
import repmesh.lab.traffic.Workload;
import tools.jackson.databind.node.ObjectNode;

/** Judges a run over many hosts from the parts that their drivers wrote. */
public final class Merge {
  private Merge() {}

  public static Report judge(List<Path> files) throws IOException {
    List<Part> parts;
    try {
      parts = files.parallelStream().map(Merge::read).toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    Workload workload = parts.getFirst().workload();
    var trace = new Generator(workload);
    checkWhole(parts, trace);
    ObjectNode heading = Bench.heading(workload).put("hosts", parts.size());
    long errorMillis = putClocks(heading.putObject("clocks"), parts);
    putLaunch(heading, parts);
    List<Recording> recordings = parts.stream().map(Part::recording).toList();
    return Bench.judge(heading, trace, RunTerms.of(workload), recordings, errorMillis);
  }

  private static Part read(Path file) {
    try {
      return Part.read(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void putLaunch(ObjectNode into, List<Part> parts) {
    List<Part.Launch> all = parts.stream().map(Part::launch).filter(Objects::nonNull).toList();
    if (all.size() == parts.size()) {
      long fromMillis = all.stream().mapToLong(Part.Launch::fromMillis).min().orElseThrow();
      long freshMillis = all.stream().mapToLong(Part.Launch::freshMillis).max().orElseThrow();
      Report.put(into, "started_to_fresh_s", (freshMillis - fromMillis) / 1000.0);
    }
  }

  /** A host that is left out could be the slow one. */
  private static void checkWhole(List<Part> parts, Trace trace) {
    Part first = parts.getFirst();
    var played = new HashSet<Integer>();
    for (Part part : parts) {
      if (!part.workload().equals(first.workload())
          || part.startEpochSeconds() != first.startEpochSeconds()) {
        throw new IllegalArgumentException(
            "%s and %s were given different options".formatted(first.host(), part.host()));
      }
      if (!part.recording().sensors().stream().allMatch(played::add)) {
        throw new IllegalArgumentException("the part of " + part.host() + " is given twice");
      }
    }
    for (Sensor sensor : trace.sensors()) {
      if (!played.contains(sensor.number())) {
        throw new IllegalArgumentException("no part has " + sensor.name() + "; give every host's");
      }
    }
  }

  /** Returns how far any two drivers' clocks can have been apart, of those that were compared. */
  private static long putClocks(ObjectNode into, List<Part> parts) {
    List<Comparison> compared = parts.stream().map(Part::clock).filter(Objects::nonNull).toList();
    double worst = compared.stream().mapToDouble(Comparison::errorMillis).max().orElse(0);
    double wall =
        compared.stream().mapToDouble(clock -> Math.abs(clock.wallOffsetMillis())).max().orElse(0);
    long errorMillis = (long) Math.ceil(2 * worst);
    into.put("method", "fastest of 20 UDP round trips to the first host, before and after the run")
        .put("error_ms", errorMillis)
        .put("corrected_ms", (long) Math.ceil(wall))
        .put("hosts_not_compared", parts.size() - compared.size());
    return errorMillis;
  }
}
