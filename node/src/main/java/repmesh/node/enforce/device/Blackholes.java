package repmesh.node.enforce.device;

import static repmesh.node.crypto.NodeSalt.SALT;

import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.SaltedMap;
import repmesh.core.table.SaltedSet;

/**
 * The routes that put the blocks in force during one BGP session. A longer prefix always wins, so
 * each route of the router's that lies within a block gets a blackhole of its own.
 *
 * <p>The router tells only of its best routes, and not of ours. So it withdraws a route that our
 * blackhole has beaten, and one that it does not withdraw has beaten our blackhole.
 */
final class Blackholes {
  /** For the router to take a blackhole, and to withdraw what it replaces. */
  private static final long PATIENCE_MILLIS = 5_000;

  private final SaltedSet<Prefix> blocks = new SaltedSet<>(SALT);
  private final RouteSet routes = new RouteSet();

  /** Each stays as long as a block holds it, since the route beneath it can no longer be seen. */
  private final NavigableSet<Prefix> overrides = new TreeSet<>();

  /** Since when each blackhole has had a rival, oldest first. */
  private final SaltedMap<Prefix, Long> contested = new SaltedMap<>(SALT);

  private SaltedSet<Prefix> unsent = new SaltedSet<>(SALT);
  private boolean hasOverflowed;

  record Update(List<Prefix> announced, List<Prefix> withdrawn) {}

  void block(Prefix prefix, long nowMillis) {
    unsent.add(prefix);
    if (blocks.add(prefix)) {
      routes.within(prefix).forEach(route -> override(route, nowMillis));
    }
  }

  void lift(Prefix prefix) {
    blocks.remove(prefix);
    unsent.add(prefix);
    for (Prefix route : RouteSet.within(overrides, prefix)) {
      if (!isBlocked(route)) {
        overrides.remove(route);
        contested.remove(route);
        unsent.add(route);
      }
    }
  }

  void routeAnnounced(Prefix route, long nowMillis) {
    hasOverflowed |= !routes.add(route);
    if (isBlocked(route)) {
      override(route, nowMillis);
    }
  }

  void routeWithdrawn(Prefix route) {
    routes.remove(route);
    contested.remove(route);
  }

  /** What the router has yet to be told. */
  Update takeUpdate() {
    Map<Boolean, List<Prefix>> byWanted =
        unsent.stream()
            .collect(
                Collectors.partitioningBy(one -> blocks.contains(one) || overrides.contains(one)));
    unsent = new SaltedSet<>(SALT);
    return new Update(
        byWanted.getOrDefault(true, List.of()), byWanted.getOrDefault(false, List.of()));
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

  private void override(Prefix route, long nowMillis) {
    contested.putIfAbsent(route, nowMillis);
    if (overrides.add(route)) {
      unsent.add(route);
    }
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
