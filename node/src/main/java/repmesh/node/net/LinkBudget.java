package repmesh.node.net;

import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import repmesh.core.host.Timing;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Reporter;

/** Says which links to close early. One that is in use never is, so a fault can take more. */
final class LinkBudget {
  /** For sweeps, both ways, and a few fetches. */
  private static final int SPARE_LINKS = 16;

  /** Even a late node beats and sweeps in less, and a handshake costs more than that wait. */
  private static final long IDLE_MILLIS = Timing.PROMISE_MILLIS;

  private LinkBudget() {}

  /** Its cell, a relay in each cell, about as many authors, and some spare. */
  static int of(Directory directory, Reporter self) {
    Cells cells = directory.cells();
    return cells.members(cells.cellOf(self)).size() + 2 * cells.count() + SPARE_LINKS;
  }

  /** The idle links beyond the budget, the longest idle first. */
  static <L> List<L> surplus(List<L> links, int budget, ToLongFunction<L> unusedMillis) {
    return links.stream()
        .filter(link -> unusedMillis.applyAsLong(link) > IDLE_MILLIS)
        .sorted(Comparator.comparingLong(unusedMillis).reversed())
        .limit(Math.max(0, links.size() - budget))
        .toList();
  }
}
