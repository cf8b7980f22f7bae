package repmesh.cli.lab;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import repmesh.lab.arena.Arena;
import repmesh.lab.arena.Study;
import repmesh.lab.arena.StudyTable;
import tools.jackson.databind.json.JsonMapper;

@Command(
    name = "arena",
    description = "Runs attacks on credibility through the real core, beside rival rules.")
public final class ArenaCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      defaultValue = "500",
      description = "Seats in the mesh, 20 to 3000 (default: ${DEFAULT-VALUE}).")
  int nodes;

  @Option(
      names = "--seeds",
      paramLabel = "K",
      defaultValue = "1",
      description = "Run each trial with seeds 1 to K (default: ${DEFAULT-VALUE}).")
  int seeds;

  @Option(
      names = "--study",
      paramLabel = "NAME",
      split = ",",
      description = "Any of ${COMPLETION-CANDIDATES} (default: attacks, promise, caught).")
  @Nullable List<Study> studies;

  @Option(
      names = "--threads",
      paramLabel = "T",
      description = "Trials to run at once (default: as cores and memory allow).")
  int threads = Arena.threadsAvailable();

  @Option(
      names = "--plots",
      paramLabel = "DIR",
      description = "Draw the studies attacks, camouflage and sparse into this folder.")
  @Nullable Path plots;

  // Gives a result that a script can parse; use it there. Off, since people read text. Not
  // measured; no journal entry.
  @Option(names = "--json", description = "End with all the tables as one JSON object.")
  boolean json;

  @Override
  public Integer call() throws IOException {
    Arena arena = arena();
    PrintWriter out = spec.commandLine().getOut();
    if (plots != null) {
      System.setProperty("java.awt.headless", "true");
      Files.createDirectories(plots);
    }
    var broken = new ArrayList<String>();
    var summary = new LinkedHashMap<String, Object>();
    summary.put("nodes", nodes);
    summary.put("seeds", seeds);
    out.printf("%d seats, %s%n%n", nodes, seeds == 1 ? "seed 1" : "seeds 1 to " + seeds);
    for (Study study : studies == null ? Study.USUAL : studies) {
      StudyTable table = study.run(arena);
      out.println(table);
      summary.put(study.toString(), table.records());
      broken.addAll(table.broken());
      if (plots != null) {
        study.plot(table, plots);
      }
    }
    broken.forEach(promise -> out.println("BROKEN: " + promise));
    summary.put("broken", broken);
    if (json) {
      out.println(new JsonMapper().writeValueAsString(summary));
    }
    return broken.isEmpty() ? 0 : 1;
  }

  private Arena arena() {
    if (nodes < Arena.LEAST_NODES || nodes > Arena.MOST_NODES) {
      throw new ParameterException(
          spec.commandLine(),
          "--nodes must be from %d to %d".formatted(Arena.LEAST_NODES, Arena.MOST_NODES));
    }
    if (seeds < 1 || threads < 1) {
      throw new ParameterException(spec.commandLine(), "--seeds and --threads must be 1 or more");
    }
    return new Arena(nodes, seeds, threads);
  }
}
