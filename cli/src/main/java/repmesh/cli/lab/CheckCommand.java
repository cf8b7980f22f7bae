package repmesh.cli.lab;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import repmesh.lab.adversary.Trick;
import repmesh.lab.check.Check;
import repmesh.lab.check.CheckSpec;
import repmesh.lab.check.drive.FaultProfile;
import repmesh.lab.check.history.CheckHistory;
import repmesh.lab.check.judge.CheckFindings;
import repmesh.lab.check.judge.HistoryJudge;
import repmesh.lab.cluster.Cluster;
import repmesh.lab.cluster.Folder;

/** {@code repmesh check}: the promises, tested from outside. */
@Command(
    name = "check",
    description = "Start a mesh, harm it under load, and judge what it said against the promises.",
    showDefaultValues = true)
public final class CheckCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private Run run;

  @Option(names = "--nodes", paramLabel = "N", description = "The number of seats.")
  private int nodes = 12;

  @Option(
      names = "--liars",
      paramLabel = "K",
      description = "Hostile processes. Default: a seventh of the seats, and none for outages.")
  private @Nullable Integer liars;

  @Option(
      names = "--tricks",
      split = ",",
      paramLabel = "TRICK",
      description = "What every liar does, as in `cluster corrupt`. Default: each draws four.")
  private @Nullable List<Trick> tricks;

  @Option(names = "--faults", paramLabel = "PLAN", description = "${COMPLETION-CANDIDATES}.")
  private FaultProfile plan = FaultProfile.MIXED;

  @Option(names = "--gap", paramLabel = "S", description = "The mean time between mixed faults.")
  private int gapSeconds = 10;

  /** What every way of recording takes. */
  @Command
  static final class Run {
    interface Course {
      CheckFindings of(Check check) throws IOException;
    }

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Option(names = "--seconds", paramLabel = "S", description = "How long to go on.")
    private int seconds = 120;

    @Option(names = "--rate", paramLabel = "R", description = "Verdicts a second at each node.")
    private int rate = 150;

    @Option(names = "--seed", paramLabel = "X", description = "Draws the load, liars and faults.")
    private long seed = 1;

    @Option(names = "--life", paramLabel = "S", description = "The mesh's verdict_life_seconds.")
    private int lifeSeconds = 600;

    @Option(names = "--hold", paramLabel = "S", description = "The mesh's block_hold_seconds.")
    private int holdSeconds = 3_600;

    @Option(
        names = "--out",
        paramLabel = "DIR",
        description = "Keep the history here. Otherwise it is kept only if the check fails.")
    private @Nullable Path out;

    @Mixin private ReportOptions report;

    CheckSpec.Terms terms() {
      return new CheckSpec.Terms(Duration.ofSeconds(lifeSeconds), Duration.ofSeconds(holdSeconds));
    }

    int take(Course course) throws IOException {
      if (seconds < 1 || rate < 1 || rate > 10_000) {
        throw new ParameterException(
            command.commandLine(), "--seconds must be 1 or more, and --rate from 1 to 10,000.");
      }
      Path folder = out != null ? out : Files.createTempDirectory("repmesh-check-");
      var check = new Check(folder, Duration.ofSeconds(seconds), rate, seed, System.err::println);
      CheckFindings findings = course.of(check);
      if (out == null && findings.isOk()) {
        Folder.deleteTree(folder);
      } else {
        System.err.println("To judge it again: repmesh check judge " + check.history());
      }
      return report.show(findings);
    }
  }

  /** A mesh that others run. */
  @Command
  static final class Target {
    @Parameters(paramLabel = "DIR", description = "The folder of the mesh's cluster.json.")
    private Path dir;

    @Option(
        names = "--patience",
        paramLabel = "S",
        description =
            "How long a fresh node may lag. Give 10 if no node will be cut off or paused.")
    private int patienceSeconds = 45;

    @Option(
        names = "--may-lose",
        paramLabel = "K",
        description = "Nodes that may be gone for good.")
    private int mayLose;

    Check.Outside outside(Run run) {
      return new Check.Outside(run.terms(), Duration.ofSeconds(patienceSeconds), mayLose);
    }
  }

  @Override
  public Integer call() throws IOException {
    CheckSpec trial = trial();
    return run.take(check -> check.run(trial));
  }

  @Command(
      showDefaultValues = true,
      description = "Load and judge a running test mesh, while you inject the faults.")
  int load(@Mixin Target target, @Mixin Run options) throws IOException {
    Cluster cluster = Cluster.open(target.dir);
    return options.take(check -> check.load(cluster, target.outside(options)));
  }

  @Command(showDefaultValues = true, description = "Judge a live mesh, and post nothing to it.")
  int watch(@Mixin Target target, @Mixin Run options) throws IOException {
    Cluster cluster = Cluster.open(target.dir);
    return options.take(check -> check.watch(cluster, target.outside(options)));
  }

  @Command(description = "Judge a recorded history, even one that is still growing.")
  int judge(
      @Parameters(paramLabel = "FILE", description = "A history.jsonl.") Path file,
      @Mixin ReportOptions report) {
    return report.show(HistoryJudge.judge(CheckHistory.in(file)));
  }

  private CheckSpec trial() {
    int usualLiars = plan == FaultProfile.OUTAGES ? 0 : nodes / 7;
    try {
      return new CheckSpec(
          nodes,
          liars != null ? liars : usualLiars,
          tricks != null ? tricks : List.of(),
          plan,
          Duration.ofSeconds(gapSeconds),
          run.terms());
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage());
    }
  }
}
