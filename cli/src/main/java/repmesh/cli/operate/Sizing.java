package repmesh.cli.operate;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import repmesh.core.gossip.PagePace;
import repmesh.core.host.Timing;
import repmesh.core.log.EvidenceBudget;
import repmesh.core.log.HeapBudget;
import repmesh.core.log.PageIndex;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Charter;
import repmesh.core.roster.Holders;
import repmesh.core.roster.Key;
import repmesh.core.roster.Roster;

/** What one node takes in a mesh of some size and rate. docs/sizing.md has the measurements. */
final class Sizing {
  private static final double DAY_SECONDS = 86_400;
  private static final int SITES = 40;

  // What a vault takes. Only a log's author and witnesses keep its request keys.
  private static final double PAGE_BYTES = 470;
  private static final double ENTRY_BYTES = 6.6;
  private static final double INDEX_BYTES = 1.9;
  private static final double REQUEST_KEY_BYTES = 10;

  /** The heap is three quarters of what the kernel leaves, which is 93% of a small machine. */
  private static final double HEAP_PER_MEMORY = 0.75 * 0.93;

  /** One node's cost when each seat posts {@link EvidenceBudget#USUAL_PER_SECOND}. */
  private record Measured(int seats, double cores, double mib, double mbitIn, double mbWritten) {}

  private static final List<Measured> MEASURED =
      List.of(
          new Measured(100, 0.24, 770, 4.8, 0.85),
          new Measured(300, 0.33, 1_350, 8.6, 1.5),
          new Measured(1_000, 0.49, 2_350, 15.7, 3.5),
          new Measured(3_000, 1.0, 3_500, 45, 10.2));

  /** The share of each cost that is left at a low rate. It follows the pages, not the verdicts. */
  private static final Measured LOW_RATE_SHARES = new Measured(1_000, 0.75, 0.68, 0.58, 0.58);

  private static final double LOW_RATE = 30;

  private final Roster roster;
  private final double rate;
  private final long pageMillis;

  Sizing(int seats, double rate, long pageGapMillis) {
    this.rate = rate;
    var pace = new PagePace(() -> seats, () -> 0);
    pace.set(pageGapMillis);
    pageMillis = pace.stretched(Timing.pageMillis(seats));
    roster =
        Roster.found(
            new Charter("sizing", List.of(key(-1)), 1),
            IntStream.range(0, seats)
                .mapToObj(n -> new Roster.Applicant(key(n), "seat-" + n, "site-" + n % SITES, "-"))
                .toList());
  }

  boolean isExtrapolated() {
    return roster.seatCount() > MEASURED.getLast().seats || rate > EvidenceBudget.USUAL_PER_SECOND;
  }

  int quotaPerSecond() {
    return new EvidenceBudget(roster).quotaPerSecond();
  }

  double cores() {
    return estimate(Measured::cores);
  }

  double usualMib() {
    return estimate(Measured::mib);
  }

  /** With the room for a flood that a roster has by default. */
  double machineMib() {
    return Math.max(
        usualMib(),
        HeapBudget.leastHeapBytes(new EvidenceBudget(roster)) / HEAP_PER_MEMORY / (1 << 20));
  }

  double mbitIn() {
    return estimate(Measured::mbitIn);
  }

  double writtenMbPerSecond() {
    return estimate(Measured::mbWritten);
  }

  int logsKept() {
    return Math.min(roster.seatCount(), Holders.withSpares(Holders.copiesNeeded(roster)));
  }

  /** What the logs of so many days take. */
  double vaultBytes(double days) {
    double pagesPerSecond = 1 / (pageMillis / 1_000.0 + 1 / rate);
    int witnessed = Math.min(roster.seatCount(), new Cells(roster).count() + 1);
    int logs = Math.max(logsKept(), witnessed);
    double bytesPerSecond =
        logs * (pagesPerSecond * PAGE_BYTES + rate * ENTRY_BYTES)
            + witnessed * rate * REQUEST_KEY_BYTES;
    double indexBytes = logs * rate * INDEX_BYTES * Math.min(days, PageIndex.KEPT_DAYS);
    return DAY_SECONDS * (bytesPerSecond * days + indexBytes);
  }

  /** On straight lines between the measurements. A smaller mesh costs what the smallest does. */
  private double estimate(ToDoubleFunction<Measured> cost) {
    int seats = Math.max(roster.seatCount(), MEASURED.getFirst().seats);
    int next = 1;
    while (next < MEASURED.size() - 1 && MEASURED.get(next).seats < seats) {
      next++;
    }
    Measured low = MEASURED.get(next - 1);
    Measured high = MEASURED.get(next);
    double atUsualRate =
        along(low.seats, cost.applyAsDouble(low), high.seats, cost.applyAsDouble(high), seats);
    double lowShare = cost.applyAsDouble(LOW_RATE_SHARES);
    return atUsualRate * along(LOW_RATE, lowShare, EvidenceBudget.USUAL_PER_SECOND, 1, rate);
  }

  private static double along(double x0, double y0, double x1, double y1, double x) {
    return y0 + (y1 - y0) * (x - x0) / (x1 - x0);
  }

  private static Key key(int number) {
    return new Key(ByteBuffer.allocate(Key.BYTES).putInt(number).array());
  }
}
