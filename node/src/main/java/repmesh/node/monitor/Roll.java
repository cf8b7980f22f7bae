package repmesh.node.monitor;

import java.util.List;
import repmesh.core.Status;
import repmesh.core.credibility.Standing;
import repmesh.node.seam.Core;

/** The seats as a node sees them at one moment. Summing them up is left to another thread. */
public record Roll(String mesh, List<Seat> seats, long newsItems) {
  /** Several heartbeats, and the time within which a block must have reached everyone. */
  private static final long HEARD_MILLIS = 10_000;

  /**
   * Its silence is the age of its last page here, or {@link Long#MAX_VALUE} if there is none. One
   * that cannot write is silent, and may still be present.
   */
  public record Seat(Standing standing, long silenceMillis, boolean isPresent) {
    String name() {
      return standing.reporter().name();
    }

    String site() {
      return standing.reporter().site();
    }

    boolean isHeard() {
      return silenceMillis <= HEARD_MILLIS;
    }
  }

  /** The seats that count and those that wait. On the core's thread. */
  public static List<Seat> listed(Core node) {
    return node.standings().stream()
        .filter(standing -> !standing.reporter().isGuest())
        .map(standing -> {
          int number = standing.reporter().number();
          return new Seat(standing, node.silenceMillis(number), node.isPresent(number));
        })
        .toList();
  }

  /** On the core's thread. */
  public static Roll call(Core node, Status status) {
    return new Roll(
        node.directory().roster().charter().name(),
        listed(node).stream().filter(seat -> seat.standing.reporter().isSeated()).toList(),
        status.counts().getOrDefault("news_items", 0L));
  }
}
