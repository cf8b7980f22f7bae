package repmesh.node.enforce.device;

import static repmesh.node.crypto.NodeSalt.SALT;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.SaltedSet;

/**
 * The attributes with which each route of one session was announced, and which are outdated. A new
 * state is seen at once. Nothing tells of a new category, so all routes take turns as well.
 */
final class RouteLabels {
  static final long TURN_MILLIS = 1_000;

  /** A round of 400,000 takes 80 s. */
  private static final int ROUTES_PER_TURN = 5_000;

  private final Function<Prefix, Bgp.Attributes> wanted;
  private final NavigableMap<Prefix, Bgp.Attributes> sent = new TreeMap<>();
  private final SequencedSet<Prefix> touched = new SaltedSet<>(SALT);
  private @Nullable Prefix lastOfTurn;
  private long turnAtMillis = Long.MIN_VALUE;
  private int limits;

  RouteLabels(Function<Prefix, Bgp.Attributes> wanted) {
    this.wanted = wanted;
  }

  Bgp.Attributes announce(Prefix route) {
    Bgp.Attributes next = wanted.apply(route);
    limits += countOf(next) - countOf(sent.put(route, next));
    return next;
  }

  void withdraw(Prefix route) {
    limits -= countOf(sent.remove(route));
  }

  /** How many routes are rate limits. */
  int limits() {
    return limits;
  }

  void decided(Prefix prefix) {
    touched.add(prefix);
  }

  /** The routes to announce again. */
  List<Prefix> takeOutdated(long nowMillis) {
    var outdated = new ArrayList<Prefix>();
    while (!touched.isEmpty()) {
      Prefix outer = touched.removeFirst();
      for (var route = sent.ceilingEntry(outer);
          route != null && outer.contains(route.getKey());
          route = sent.higherEntry(route.getKey())) {
        check(route, outdated);
      }
    }
    if (nowMillis >= turnAtMillis) {
      turnAtMillis = nowMillis + TURN_MILLIS;
      var rest =
          (lastOfTurn == null ? sent : sent.tailMap(lastOfTurn, false)).entrySet().iterator();
      for (int i = 0; i < ROUTES_PER_TURN && rest.hasNext(); i++) {
        Map.Entry<Prefix, Bgp.Attributes> route = rest.next();
        check(route, outdated);
        lastOfTurn = route.getKey();
      }
      lastOfTurn = rest.hasNext() ? lastOfTurn : null;
    }
    return outdated;
  }

  private void check(Map.Entry<Prefix, Bgp.Attributes> route, List<Prefix> outdated) {
    if (!route.getValue().equals(wanted.apply(route.getKey()))) {
      outdated.add(route.getKey());
    }
  }

  private static int countOf(Bgp.@Nullable Attributes attributes) {
    return attributes != null && attributes.bytesPerSecond() > 0 ? 1 : 0;
  }
}
