package repmesh.cli.lab;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import repmesh.cli.print.Result;
import repmesh.cli.print.Table;
import repmesh.lab.flows.Behaviour;
import repmesh.lab.flows.CarrierDay;
import repmesh.lab.flows.CarrierDay.Score;
import repmesh.lab.flows.CarrierDay.Share;
import repmesh.lab.flows.Vantage;

/** {@code repmesh bench carrier-day}: whom sensors accuse, against the truth. */
@Command(
    name = "carrier-day",
    description = "What sensors find, and whom they wrong, in a labelled day of generated traffic.")
final class CarrierDayCommand implements Callable<Integer> {
  @Spec private CommandSpec command;

  @Option(
      names = "--vantage",
      split = ",",
      paramLabel = "NAME",
      description = "${COMPLETION-CANDIDATES}. Default: all.")
  private List<Vantage> vantages = List.of(Vantage.values());

  @Option(names = "--hours", paramLabel = "H", description = "Default: 24.")
  private int hours = 24;

  @Option(names = "--seed", paramLabel = "X", description = "Default: 1.")
  private long seed = 1;

  @Mixin private Result result;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (hours < 1 || hours > 240) {
      throw new ParameterException(command.commandLine(), "--hours is 1 to 240.");
    }
    var day = new CarrierDay(hours, seed);
    var scores = new ArrayList<Score>();
    for (Vantage vantage : vantages) {
      scores.add(day.play(vantage));
      command
          .commandLine()
          .getErr()
          .printf("%s: %d records%n", vantage, scores.getLast().records());
    }
    result.print(
        "Prefixes blocked (and accused at any site)\n" + table(scores), Map.of("scores", scores));
    return scores.stream().allMatch(score -> score.falseBlocks() == 0) ? 0 : 1;
  }

  private Table table(List<Score> scores) {
    var table =
        new Table(
            Stream.concat(
                    Stream.of("BEHAVIOUR", "TRUTH", "PREFIXES"),
                    vantages.stream().map(Vantage::name))
                .toArray(String[]::new));
    for (Behaviour behaviour : Behaviour.values()) {
      List<Share> shares =
          scores.stream().map(score -> requireNonNull(score.shares().get(behaviour))).toList();
      var row = new ArrayList<Object>();
      row.add(behaviour.name().toLowerCase(Locale.ROOT));
      row.add(behaviour.isAttack() ? "attacker" : "benign");
      row.add(shares.getFirst().prefixes());
      shares.forEach(share -> row.add("%d (%d)".formatted(share.blocked(), share.accused())));
      table.row(row.toArray());
    }
    return table;
  }
}
