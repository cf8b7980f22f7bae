package repmesh.node.enforce.device;

import static repmesh.node.crypto.NodeSalt.SALT;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.state.Allowlist;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.SaltedMap;
import repmesh.core.table.SaltedSet;

/**
 * The routes that put the blocks in force during one BGP session. A longer prefix always wins, so
 * each route of the router's that lies within a block is reported, to be blocked itself.
 *
 * <p>The router tells only of its best routes, and not of ours. So it withdraws a route that our
 * blackhole has beaten, and one that it does not withdraw has beaten our blackhole.
 */
final class Blackholes {
  /** For the router to take a blackhole, and to withdraw what it replaces. */
  private static final long PATIENCE_MILLIS = 5_000;

  private final SaltedSet<Prefix> blocks = new SaltedSet<>(SALT);
  private final RouteSet routes = new RouteSet();

  private SaltedSet<Prefix> unreported = new SaltedSet<>(SALT);

  /** Since when each blackhole has had a rival, oldest first. */
  private final SaltedMap<Prefix, Long> contested = new SaltedMap<>(SALT);

  private SaltedSet<Prefix> unsent = new SaltedSet<>(SALT);
  private boolean hasOverflowed;

  /**
   * In the order of sending, so that the router neither exceeds a cap nor lets a packet pass.
   *
   * @param replaced are withdrawn too, but overlap what is announced
   */
  record Update(List<Prefix> withdrawn, List<Prefix> announced, List<Prefix> replaced) {}

  void block(Prefix prefix, long nowMillis) {
    unsent.add(prefix);
    if (blocks.add(prefix)) {
      routes.within(prefix).forEach(route -> contest(route, nowMillis));
    }
  }

  void lift(Prefix prefix) {
    blocks.remove(prefix);
    unsent.add(prefix);
    for (Prefix route : routes.within(prefix)) {
      if (!isBlocked(route)) {
        contested.remove(route);
      }
    }
  }

  void routeAnnounced(Prefix route, long nowMillis) {
    hasOverflowed |= !routes.add(route);
    if (isBlocked(route)) {
      contest(route, nowMillis);
    }
  }

  void routeWithdrawn(Prefix route) {
    routes.remove(route);
    contested.remove(route);
  }

  /** What the router has yet to be told. */
  Update takeUpdate() {
    var update =
        new Update(
            new ArrayList<>(),
            unsent.stream().filter(blocks::contains).toList(),
            new ArrayList<>());
    if (update.announced.size() < unsent.size()) {
      var coming = new Allowlist(update.announced);
      for (Prefix gone : unsent) {
        if (!blocks.contains(gone)) {
          (coming.overlaps(gone) ? update.replaced : update.withdrawn).add(gone);
        }
      }
    }
    unsent = new SaltedSet<>(SALT);
    return update;
  }

  /** The router's routes that have turned out to lie within a block since the last call. */
  List<Prefix> takeLongerRoutes() {
    List<Prefix> taken = List.copyOf(unreported);
    unreported = new SaltedSet<>(SALT);
    return taken;
  }

  @Nullable String complaint(long nowMillis) {
    if (!contested.isEmpty() && nowMillis - contested.firstEntry().getValue() > PATIENCE_MILLIS) {
      return "BIRD prefers another route to %,d of the blackholes; see `birdc show route all %s`"
          .formatted(contested.size(), contested.firstKey());
    }
    return hasOverflowed
        ? "BIRD exports more routes than the node compares with its blocks; export fewer to it"
        : null;
  }

  private void contest(Prefix route, long nowMillis) {
    contested.putIfAbsent(route, nowMillis);
    unreported.add(route);
  }

  private boolean isBlocked(Prefix route) {
    for (Prefix around = route; around.isReportable(); around = around.wider()) {
      if (blocks.contains(around)) {
        return true;
      }
    }
    return false;
  }
}
