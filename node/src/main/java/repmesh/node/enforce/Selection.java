package repmesh.node.enforce;

import static repmesh.node.crypto.NodeSalt.SALT;

import it.unimi.dsi.fastutil.objects.Object2IntOpenCustomHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.state.Allowlist;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.SaltedMap;
import repmesh.core.table.SaltedSet;
import repmesh.node.config.Enforcing;

/**
 * What one device is to hold: the prefixes in the chosen states and those inherited from the last
 * run, as far as the cap admits them, in the pieces that the allowlist leaves.
 */
final class Selection {
  private final @Nullable Cap cap;
  private final Map<Prefix, State> decided = new SaltedMap<>(SALT);
  private Set<Prefix> inherited;

  /** By how many prefixes each piece is wanted: one's piece may be another prefix whole. */
  private final Object2IntOpenCustomHashMap<Prefix> pieces =
      new Object2IntOpenCustomHashMap<>(SALT);

  private Set<Prefix> flipped = new SaltedSet<>(SALT);
  private Allowlist allowlist = new Allowlist(List.of());

  record Difference(List<Prefix> added, List<Prefix> removed) {
    static final Difference NONE = new Difference(List.of(), List.of());

    boolean isEmpty() {
      return added.isEmpty() && removed.isEmpty();
    }
  }

  /** The first difference is taken against {@code inherited}. */
  Selection(int capacity, Collection<Prefix> inherited) {
    this.cap = capacity == Enforcing.NO_CAP ? null : new Cap(capacity, this::count);
    this.inherited = new SaltedSet<>(inherited, SALT);
    flipped.addAll(inherited);
    inherited.forEach(prefix -> rerank(prefix, State.NONE));
  }

  /** {@code state} is NONE for any that is not to be enforced. */
  void decide(Prefix prefix, State state) {
    State before = stateOf(prefix);
    if (state == State.NONE) {
      decided.remove(prefix);
    } else {
      decided.put(prefix, state);
    }
    rerank(prefix, before);
  }

  /** The device has turned out to hold these too. Call it when there is no difference to take. */
  void inherit(Collection<Prefix> strays) {
    List<Prefix> unknown = strays.stream().filter(stray -> !pieces.containsKey(stray)).toList();
    flipped.addAll(unknown);
    for (Prefix stray : unknown) {
      State before = stateOf(stray);
      inherited.add(stray);
      rerank(stray, before);
    }
  }

  /** Whether the allowlist covers some of the prefix. */
  boolean allowsAnyOf(Prefix prefix) {
    return !allowlist.subtractFrom(prefix).equals(List.of(prefix));
  }

  /** Whether it knows of this very prefix, allowed or not. */
  boolean knows(Prefix prefix) {
    return stateOf(prefix) != State.NONE;
  }

  /** From now on only what the node has decided counts. */
  void disinherit() {
    Set<Prefix> former = inherited;
    inherited = Set.of();
    former.forEach(prefix -> rerank(prefix, State.BLOCK));
  }

  void allow(Allowlist next) {
    var touched = new ArrayList<Prefix>();
    for (Prefix prefix : candidates()) {
      if (!allowlist.subtractFrom(prefix).equals(next.subtractFrom(prefix))) {
        touched.add(prefix);
        if (cap == null) {
          count(prefix, false);
        } else {
          cap.unseat(prefix);
        }
      }
    }
    allowlist = next;
    touched.forEach(prefix -> rerank(prefix, State.NONE));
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

  List<Prefix> candidates() {
    var all = new ArrayList<>(inherited);
    decided.keySet().stream().filter(prefix -> !inherited.contains(prefix)).forEach(all::add);
    return all;
  }

  private void settle() {
    if (cap != null) {
      cap.settle();
    }
  }

  private State stateOf(Prefix prefix) {
    State state = decided.getOrDefault(prefix, State.NONE);
    return state != State.DENIED && inherited.contains(prefix) ? State.BLOCK : state;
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
      cap.put(prefix, now, allowlist.subtractFrom(prefix).size());
    }
  }

  private void count(Prefix prefix, boolean wanted) {
    for (Prefix piece : allowlist.subtractFrom(prefix)) {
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
