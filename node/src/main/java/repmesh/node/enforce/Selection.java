package repmesh.node.enforce;

import static repmesh.node.crypto.NodeSalt.SALT;

import it.unimi.dsi.fastutil.objects.Object2IntOpenCustomHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.state.Allowlist;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.SaltedMap;
import repmesh.core.table.SaltedSet;
import repmesh.node.config.Enforcing;

/**
 * What one device is to hold: the prefixes in the chosen states and those inherited from the last
 * run, as far as the cap admits them, in the pieces that the allowlist leaves. A router's own
 * routes within those are pieces too, since a longer prefix would win.
 */
final class Selection {
  private final @Nullable Cap cap;
  private final Map<Prefix, State> decided = new SaltedMap<>(SALT);
  private Map<Prefix, State> inherited = new SaltedMap<>(SALT);

  /** Each stays as long as a candidate holds it, since a route that is beaten cannot be seen. */
  private final NavigableSet<Prefix> routes = new TreeSet<>();

  /** Whether what the node says of a prefix replaces what was inherited. */
  private boolean trustsDecisions;

  /** By how many prefixes each piece is wanted: one's piece may be another prefix whole. */
  private final Object2IntOpenCustomHashMap<Prefix> pieces =
      new Object2IntOpenCustomHashMap<>(SALT);

  private Set<Prefix> flipped = new SaltedSet<>(SALT);
  private Set<Prefix> ofNewOrigin = new SaltedSet<>(SALT);
  private Allowlist allowlist = new Allowlist(List.of());

  record Difference(List<Prefix> added, List<Prefix> removed) {
    static final Difference NONE = new Difference(List.of(), List.of());

    boolean isEmpty() {
      return added.isEmpty() && removed.isEmpty();
    }
  }

  Selection(int capacity, Collection<Prefix> held) {
    this(capacity, held, Map.of());
  }

  /** The first difference is taken against {@code held}. What has no origin is pooled. */
  Selection(int capacity, Collection<Prefix> held, Map<Prefix, Origin> origins) {
    var entries = new Cap.Entries(pieces::size, this::countLacking, this::count);
    this.cap = capacity == Enforcing.NO_CAP ? null : new Cap(capacity, entries);
    flipped.addAll(held);
    for (Prefix piece : held) {
      switch (origins.getOrDefault(piece, Origin.POOLED)) {
        case POOLED -> inherited.put(piece, State.BLOCK);
        case OWN -> inherited.put(piece, State.EARLY);
        case ROUTE -> routes.add(piece);
      }
    }
    inherited.keySet().forEach(prefix -> rerank(prefix, State.NONE));
  }

  /** {@code state} is NONE for any that is not to be enforced. */
  void decide(Prefix prefix, State state) {
    State before = stateOf(prefix);
    if (state == State.NONE) {
      decided.remove(prefix);
    } else {
      decided.put(prefix, state);
    }
    if (trustsDecisions) {
      inherited.remove(prefix);
    }
    rerank(prefix, before);
  }

  /** The router has these routes. Returns whether any is new. */
  boolean addRoutes(List<Prefix> found) {
    List<Prefix> unknown = found.stream().filter(it -> !routes.contains(it) && isHeld(it)).toList();
    var touched = new TreeSet<>(unknown.stream().flatMap(this::holdersOf).toList());
    touched.forEach(this::takeOut);
    routes.addAll(unknown);
    touched.forEach(prefix -> rerank(prefix, State.NONE));
    return !unknown.isEmpty();
  }

  Origin originOf(Prefix piece) {
    if (routes.contains(piece) && !knows(piece) && !allowlist.isPiece(piece)) {
      return Origin.ROUTE;
    }
    return holdersOf(piece).limit(1).anyMatch(holder -> isOwn(stateOf(holder)))
        ? Origin.OWN
        : Origin.POOLED;
  }

  /** The pieces whose origin may have changed since the last call. */
  List<Prefix> takeOfNewOrigin() {
    List<Prefix> taken = ofNewOrigin.stream().filter(pieces::containsKey).toList();
    ofNewOrigin = new SaltedSet<>(SALT);
    return taken;
  }

  /** The device has turned out to hold these too. Call it when there is no difference to take. */
  void inherit(Collection<Prefix> strays) {
    List<Prefix> unknown = strays.stream().filter(stray -> !pieces.containsKey(stray)).toList();
    flipped.addAll(unknown);
    for (Prefix stray : unknown) {
      State before = stateOf(stray);
      inherited.put(stray, State.EARLY);
      rerank(stray, before);
    }
  }

  /** Whether the allowlist covers some of the prefix. */
  boolean allowsAnyOf(Prefix prefix) {
    return allowlist.overlaps(prefix);
  }

  /** Whether it knows of this very prefix, allowed or not. */
  boolean knows(Prefix prefix) {
    return stateOf(prefix) != State.NONE;
  }

  /** From now on only what the node has decided counts. */
  void disinherit() {
    drop(_ -> true);
    inherited = new SaltedMap<>(SALT);
  }

  /** The same, but for those of the last run's own decisions that the node has yet to find. */
  void disinheritPooled() {
    drop(prefix -> decided.containsKey(prefix) || !isOwn(stateOf(prefix)));
  }

  void allow(Allowlist next) {
    var touched = new ArrayList<Prefix>();
    for (Prefix prefix : candidates()) {
      if (!allowlist.subtractFrom(prefix).equals(next.subtractFrom(prefix))) {
        touched.add(prefix);
        takeOut(prefix);
      }
    }
    allowlist = next;
    touched.forEach(prefix -> rerank(prefix, State.NONE));
  }

  void beginWeighing() {
    if (cap != null) {
      cap.beginWeighing();
    }
  }

  void weigh(Prefix prefix, int supportPercent) {
    if (cap != null) {
      cap.weigh(prefix, supportPercent);
    }
  }

  /** What has changed since the last call. */
  Difference takeDifference() {
    settle();
    var difference = new Difference(new ArrayList<>(), new ArrayList<>());
    for (Prefix piece : flipped) {
      (pieces.containsKey(piece) ? difference.added : difference.removed).add(piece);
    }
    flipped = new SaltedSet<>(SALT);
    return difference;
  }

  /** A view, good until the next change. */
  Set<Prefix> pieces() {
    settle();
    return pieces.keySet();
  }

  /** How many prefixes the cap keeps out. */
  int leftOut() {
    settle();
    return cap == null ? 0 : cap.leftOut();
  }

  List<Prefix> outweighed(int most) {
    settle();
    return cap == null ? List.of() : cap.outweighed(most);
  }

  List<Prefix> candidates() {
    var all = new ArrayList<>(inherited.keySet());
    decided.keySet().stream().filter(prefix -> !inherited.containsKey(prefix)).forEach(all::add);
    return all;
  }

  private void settle() {
    if (cap != null) {
      cap.settle();
    }
  }

  private State stateOf(Prefix prefix) {
    State state = decided.getOrDefault(prefix, State.NONE);
    State former = inherited.getOrDefault(prefix, State.NONE);
    return state.compareTo(former) > 0 ? state : former;
  }

  private static boolean isOwn(State state) {
    return state != State.BLOCK && state != State.DENIED;
  }

  /** The candidates that hold all of {@code inner}, narrowest first. */
  private Stream<Prefix> holdersOf(Prefix inner) {
    return IntStream.rangeClosed(0, inner.length())
        .mapToObj(bits -> inner.widenedTo(inner.length() - bits))
        .filter(this::knows);
  }

  private boolean isHeld(Prefix inner) {
    return holdersOf(inner).findAny().isPresent();
  }

  private void drop(Predicate<Prefix> isOutdated) {
    trustsDecisions = true;
    for (Prefix prefix : inherited.keySet().stream().filter(isOutdated).toList()) {
      decide(prefix, decided.getOrDefault(prefix, State.NONE));
    }
  }

  private void rerank(Prefix prefix, State before) {
    State now = stateOf(prefix);
    if (cap == null) {
      if ((before == State.NONE) != (now == State.NONE)) {
        count(prefix, now != State.NONE);
      }
    } else if (now == State.NONE) {
      cap.remove(prefix);
    } else {
      cap.put(prefix, now);
    }
    if (routes.contains(prefix) && before != now) {
      ofNewOrigin.add(prefix);
    }
    if (now == State.NONE) {
      routesWithin(prefix).filter(route -> !isHeld(route)).toList().forEach(routes::remove);
    } else if (before != State.NONE && isOwn(before) != isOwn(now)) {
      ofNewOrigin.addAll(allowlist.subtractFrom(prefix));
    }
  }

  /** Call it before the pieces of a prefix change, and rank it anew afterwards. */
  private void takeOut(Prefix prefix) {
    if (cap == null) {
      count(prefix, false);
    } else {
      cap.unseat(prefix);
    }
  }

  private List<Prefix> piecesOf(Prefix prefix) {
    List<Prefix> left = allowlist.subtractFrom(prefix);
    if (routes.isEmpty()) {
      return left;
    }
    var all = new ArrayList<>(left);
    left.forEach(piece -> routesWithin(piece).filter(it -> !it.equals(piece)).forEach(all::add));
    return all;
  }

  private Stream<Prefix> routesWithin(Prefix outer) {
    return Stream.iterate(
        routes.ceiling(outer), route -> route != null && outer.contains(route), routes::higher);
  }

  private int countLacking(Prefix prefix) {
    return (int) piecesOf(prefix).stream().filter(piece -> !pieces.containsKey(piece)).count();
  }

  private void count(Prefix prefix, boolean wanted) {
    for (Prefix piece : piecesOf(prefix)) {
      int before = pieces.addTo(piece, wanted ? 1 : -1);
      if (!wanted && before == 1) {
        pieces.removeInt(piece);
      }
      if (before == (wanted ? 0 : 1) && !flipped.remove(piece)) {
        flipped.add(piece);
      }
    }
  }
}
