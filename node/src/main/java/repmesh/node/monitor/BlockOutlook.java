package repmesh.node.monitor;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import repmesh.core.roster.Reporter;

/** Tells whether the seats that are heard can block anything: now, and once waiting seats count. */
public final class BlockOutlook {
  private static final long ALREADY = 0;

  private BlockOutlook() {}

  /** A warning about the first roster in force under which they cannot. */
  public static Optional<String> warning(List<Roll.Seat> listed, double threshold) {
    TreeMap<Long, List<Roll.Seat>> joining =
        listed.stream()
            .collect(
                Collectors.groupingBy(BlockOutlook::joinMillis, TreeMap::new, Collectors.toList()));
    int seats = 0;
    int present = 0;
    double credibility = 0;
    for (var group : joining.entrySet()) {
      for (Roll.Seat seat : group.getValue()) {
        seats++;
        present += seat.isPresent() ? 1 : 0;
        credibility += seat.isHeard() ? seat.standing().credibility() : 0;
      }
      if (2 * present <= seats) {
        return Optional.of(
            describe(
                group.getKey(),
                "only %d of the %d seats are heard, and it takes more than half"
                    .formatted(present, seats)));
      }
      if (credibility < threshold * seats) {
        return Optional.of(
            describe(
                group.getKey(),
                "the seats that are heard can give a prefix only %.1f%% support"
                    .formatted(100 * credibility / seats)));
      }
    }
    return Optional.empty();
  }

  private static String describe(long fromMillis, String reason) {
    return fromMillis == ALREADY
        ? "A block is out of reach: %s. Start the silent seats, or retire them.".formatted(reason)
        : "A block will be out of reach from %s, when new seats count: %s. Start them before then, or put that off with `repmesh roster schedule`."
            .formatted(Instant.ofEpochSecond(fromMillis / 1_000), reason);
  }

  private static long joinMillis(Roll.Seat seat) {
    Reporter reporter = seat.standing().reporter();
    return reporter.waiting() ? reporter.countsFromMillis() : ALREADY;
  }
}
