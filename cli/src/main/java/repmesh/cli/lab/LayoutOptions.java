package repmesh.cli.lab;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import repmesh.lab.cluster.ClusterException;
import repmesh.lab.cluster.Layout;
import repmesh.lab.traffic.TraceFolder;

/** The options that say what a new mesh is made of. */
@Command
final class LayoutOptions {
  private static final int USUAL_SITES = 4;

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(names = "--nodes", paramLabel = "N", description = "The number of seats, 3 or more.")
  private @Nullable Integer nodes;

  @Option(
      names = "--sites",
      paramLabel = "S",
      description = "The number of sites, which differ in size. Default: 4, or N if that is less.")
  private @Nullable Integer sites;

  @Option(
      names = "--sensors",
      paramLabel = "FILE",
      description = "Take the seats from a trace's sensors.csv instead. Sybils get none.")
  private @Nullable Path sensors;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "A setting for every node's config file. May be repeated.")
  private Map<String, String> settings = new LinkedHashMap<>();

  @Option(
      names = "--jvm",
      paramLabel = "FLAG",
      description = "A flag for every node's JVM, as in --jvm=-Xmx2g. May be repeated.")
  private List<String> jvmFlags = new ArrayList<>();

  Layout layout() throws IOException {
    return new Layout(seating().seats(), settings, jvmFlags);
  }

  private Layout seating() throws IOException {
    if (sensors != null && nodes == null && sites == null) {
      return Layout.of(TraceFolder.readSensors(sensors));
    }
    if (sensors != null || nodes == null) {
      throw new ParameterException(
          command.commandLine(), "Give either --nodes N --sites S, or --sensors FILE.");
    }
    try {
      return Layout.uneven(nodes, sites != null ? sites : Math.clamp(nodes, 1, USUAL_SITES));
    } catch (ClusterException e) {
      throw new ParameterException(command.commandLine(), e.getMessage());
    }
  }
}
