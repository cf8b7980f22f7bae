package repmesh.cli.lab;

import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import repmesh.lab.demo.Demo;
import tools.jackson.databind.json.JsonMapper;

@Command(
    name = "demo",
    description = "Show the main job on a small local mesh with liars in it, then clean up.")
public final class DemoCommand implements Runnable {
  // Gives a result that a script can parse; use it there. Off, since people read text. Not
  // measured; no journal entry.
  @Option(names = "--json", description = "End with the figures as one JSON object.")
  private boolean json;

  // Leaves a mesh to look at. Off, so that the demo cleans up. Use it to try the console. Not
  // measured; no journal entry.
  @Option(names = "--stay", description = "Do not end: keep the mesh up, to see its console.")
  private boolean stay;

  @Override
  public void run() {
    Demo.Figures figures = Demo.run(System.out, stay);
    if (json) {
      System.out.println(
          JsonMapper.shared()
              .createObjectNode()
              .put("block_ms", figures.blockMillis())
              .put("liars_credibility", figures.liarsCredibility())
              .put("checks", figures.checks()));
    }
  }
}
