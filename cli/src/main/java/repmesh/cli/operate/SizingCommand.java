package repmesh.cli.operate;

import java.time.Duration;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import repmesh.cli.print.Result;
import repmesh.cli.print.Table;
import repmesh.core.gossip.PagePace;
import repmesh.core.roster.Roster;

/** {@code repmesh sizing}: what to buy for each node. */
@Command(
    name = "sizing",
    description = "Estimate the cores, memory, disk and traffic of one node, from measurements.",
    footerHeading = "%nExample:%n",
    footer = "  repmesh sizing --seats 300 --rate 150 --retain 90d")
public final class SizingCommand implements Runnable {
  private static final int MOST_SEATS = 10_000;
  private static final int YEAR_DAYS = 365;

  // How many times the calm figure real nodes took in their worst minute: docs/sizing.md.
  private static final int CORES_IN_AN_OUTAGE = 4;
  private static final int TRAFFIC_IN_AN_OUTAGE = 6;

  /** The compilers take as much as the node then: journal/restart-of-all.md. */
  private static final int CORES_IN_A_START = 2;

  /** {@code diskGb} is null if logs are kept for good. */
  record Estimate(
      int seats,
      double rate,
      double cores,
      long usualMib,
      long machineMib,
      int logsKept,
      @Nullable Double diskGb,
      double diskGbPerYear,
      double diskWriteMbS,
      double writtenTbPerYear,
      double mbitIn,
      boolean extrapolated) {}

  @Spec private CommandSpec command;

  @Option(names = "--seats", required = true, paramLabel = "N", description = "The mesh's size.")
  private int seats;

  @Option(
      names = "--rate",
      defaultValue = "150",
      paramLabel = "R",
      description = "Verdicts a second from each seat. Default: ${DEFAULT-VALUE}.")
  private double rate;

  @Option(
      names = "--retain",
      paramLabel = "DAYS",
      description = "How long logs are kept, as 90 or 90d. Default: for good.")
  private @Nullable String retain;

  @Option(
      names = "--page-gap-ms",
      paramLabel = "MS",
      description = "The nodes' page_gap_ms, for the disk's size. Default: as a node has it.")
  private long pageGapMillis;

  @Mixin private Result result;

  @Override
  public void run() {
    require(seats >= Roster.MIN_SEATS && seats <= MOST_SEATS, "--seats is from 3 to 10,000.");
    require(rate > 0, "--rate is above 0.");
    require(
        pageGapMillis >= 0 && pageGapMillis <= PagePace.MOST_SET_MILLIS,
        "--page-gap-ms is from 0 to %d.".formatted(PagePace.MOST_SET_MILLIS));
    require(
        retain == null || retain.matches("[1-9][0-9]{0,4}d?"),
        "--retain is a number of days, such as 90 or 90d.");
    var sizing = new Sizing(seats, rate, pageGapMillis);
    require(
        rate <= sizing.quotaPerSecond(),
        "--rate is over a seat's quota, which is %d at that size."
            .formatted(sizing.quotaPerSecond()));
    double yearSeconds = (double) Duration.ofDays(YEAR_DAYS).toSeconds();
    var estimate =
        new Estimate(
            seats,
            rate,
            rounded(sizing.cores()),
            Math.round(sizing.usualMib()),
            (long) Math.ceil(sizing.machineMib()),
            sizing.logsKept(),
            retain == null
                ? null
                : rounded(sizing.vaultBytes(Integer.parseInt(retain.replace("d", ""))) / 1e9),
            rounded(sizing.vaultBytes(YEAR_DAYS) / 1e9),
            rounded(sizing.writtenMbPerSecond()),
            rounded(sizing.writtenMbPerSecond() * yearSeconds / 1e6),
            rounded(sizing.mbitIn()),
            sizing.isExtrapolated());
    result.print(text(estimate), estimate);
    result.note(
        "The first figures are a calm node's costs, mostly among simulated peers. Give a node the second.");
    if (estimate.extrapolated) {
      result.warn("nothing so large or so fast has been measured");
    }
  }

  private String text(Estimate it) {
    return new Table()
        .row(
            "cores",
            String.format(
                Locale.ROOT,
                "%.2f in use; %.0f with room for an outage",
                it.cores,
                Math.ceil(Math.max(CORES_IN_A_START, CORES_IN_AN_OUTAGE * it.cores))))
        .row(
            "memory",
            String.format(
                Locale.ROOT,
                "%.1f GiB in use; %.1f GiB with room for a flood",
                it.usualMib / 1_024.0,
                Math.ceilDiv(10 * it.machineMib, 1_024) / 10.0))
        .row(
            "disk",
            it.diskGb == null
                ? String.format(
                    Locale.ROOT,
                    "%,.0f GB in the first year, for %d logs",
                    it.diskGbPerYear,
                    it.logsKept)
                : String.format(Locale.ROOT, "%,.1f GB, for %d logs", it.diskGb, it.logsKept))
        .row(
            "writes",
            String.format(
                Locale.ROOT, "%.1f MB/s, or %,.0f TB a year", it.diskWriteMbS, it.writtenTbPerYear))
        .row(
            "traffic",
            String.format(
                Locale.ROOT,
                "%.1f Mbit/s in; %.0f each way with room for an outage",
                it.mbitIn,
                Math.ceil(TRAFFIC_IN_AN_OUTAGE * it.mbitIn)))
        .toString();
  }

  private void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new ParameterException(command.commandLine(), otherwise);
    }
  }

  private static double rounded(double value) {
    return Math.round(value * 100) / 100.0;
  }
}
