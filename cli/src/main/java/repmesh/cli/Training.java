package repmesh.cli;

import repmesh.lab.bench.drive.Rehearsal;
import repmesh.node.CompilerPriority;

/** What {@code scripts/class-cache} records: the command {@code node}, and a {@link Rehearsal}. */
public final class Training {
  private Training() {}

  public static void main(String[] args) {
    Rehearsal.play(config -> {
      String[] check = {"node", "--check", "--config", config.toString()};
      Main.commandLine(check).execute(check);
    });
    // So that a start finds the classes of this call. Any sooner, and it would slow the training.
    CompilerPriority.lower();
    System.exit(0);
  }
}
