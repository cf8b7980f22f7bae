package repmesh.node.enforce;

import static repmesh.node.crypto.NodeSalt.SALT;

import java.util.Comparator;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.SaltedMap;

/**
 * Admits the strongest prefixes, as far down the ranking as there is room. The state counts first,
 * then the support. Between equals the earlier stays, so a tie changes nothing in the device.
 */
final class Cap {
  private static final Comparator<Candidate> STRONGEST_FIRST =
      Comparator.comparing(Candidate::state)
          .thenComparingInt(Candidate::supportPercent)
          .reversed()
          .thenComparingLong(Candidate::arrival);

  private final int capacity;
  private final BiConsumer<Prefix, Boolean> onAdmission;
  private final Map<Prefix, Candidate> candidates = new SaltedMap<>(SALT);
  private final TreeSet<Candidate> admitted = new TreeSet<>(STRONGEST_FIRST);
  private final TreeSet<Candidate> waiting = new TreeSet<>(STRONGEST_FIRST);
  private long taken;
  private long arrivals;

  /** {@code size} is the room it takes: one, or as many pieces as the allowlist leaves of it. */
  private record Candidate(
      Prefix prefix, State state, int supportPercent, long arrival, int size) {}

  /** {@code onAdmission} hears of each prefix as it comes in (true) or goes out. */
  Cap(int capacity, BiConsumer<Prefix, Boolean> onAdmission) {
    this.capacity = capacity;
    this.onAdmission = onAdmission;
  }

  /** Enters a prefix, or changes its state or size. */
  void put(Prefix prefix, State state, int size) {
    Candidate old = candidates.get(prefix);
    enter(
        old == null
            ? new Candidate(prefix, state, 0, arrivals++, size)
            : new Candidate(prefix, state, old.supportPercent, old.arrival, size));
  }

  void weigh(Prefix prefix, int supportPercent) {
    Candidate old = candidates.get(prefix);
    if (old != null && old.supportPercent != supportPercent) {
      enter(new Candidate(prefix, old.state, supportPercent, old.arrival, old.size));
    }
  }

  void remove(Prefix prefix) {
    Candidate old = candidates.remove(prefix);
    if (old != null) {
      unseat(old);
      waiting.remove(old);
    }
  }

  /** Takes a prefix out until the next {@link #settle}, and keeps its place in the ranking. */
  void unseat(Prefix prefix) {
    Candidate candidate = candidates.get(prefix);
    if (candidate != null) {
      unseat(candidate);
    }
  }

  /** Admits and evicts until every admitted prefix outranks every waiting one. */
  void settle() {
    while (!waiting.isEmpty()) {
      Candidate next = waiting.first();
      if (taken + next.size <= capacity) {
        waiting.remove(next);
        admitted.add(next);
        taken += next.size;
        onAdmission.accept(next.prefix, true);
      } else if (STRONGEST_FIRST.compare(next, admitted.last()) < 0) {
        unseat(admitted.last());
      } else {
        return;
      }
    }
  }

  int leftOut() {
    return candidates.size() - admitted.size();
  }

  private void enter(Candidate candidate) {
    remove(candidate.prefix);
    candidates.put(candidate.prefix, candidate);
    // One that could never fit must not hold up those behind it.
    if (candidate.size <= capacity) {
      waiting.add(candidate);
    }
  }

  private void unseat(Candidate candidate) {
    if (admitted.remove(candidate)) {
      taken -= candidate.size;
      waiting.add(candidate);
      onAdmission.accept(candidate.prefix, false);
    }
  }
}
