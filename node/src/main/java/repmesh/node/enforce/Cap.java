package repmesh.node.enforce;

import static repmesh.node.crypto.NodeSalt.SALT;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.IntSupplier;
import java.util.function.ToIntFunction;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.SaltedMap;
import repmesh.core.table.SaltedSet;

/**
 * Goes down the ranking, and admits each prefix whose entries all fit. The state counts first, then
 * the support. Between equals the earlier stays, so a tie changes nothing in the device.
 */
final class Cap {
  private static final Comparator<Candidate> STRONGEST_FIRST =
      Comparator.comparing(Candidate::state)
          .thenComparingInt(Candidate::supportPercent)
          .reversed()
          .thenComparingLong(Candidate::arrival);

  private final int capacity;
  private final Entries entries;
  private final Map<Prefix, Candidate> candidates = new SaltedMap<>(SALT);
  private final TreeSet<Candidate> admitted = new TreeSet<>(STRONGEST_FIRST);
  private final TreeSet<Candidate> waiting = new TreeSet<>(STRONGEST_FIRST);
  private final SequencedSet<Prefix> outweighed = new SaltedSet<>(SALT);
  private boolean isSettled;
  private long arrivals;

  private record Candidate(Prefix prefix, State state, int supportPercent, long arrival) {}

  /** The entries of the admitted prefixes. One that several share takes room once. */
  record Entries(
      IntSupplier count, ToIntFunction<Prefix> lackedBy, BiConsumer<Prefix, Boolean> onAdmission) {}

  Cap(int capacity, Entries entries) {
    this.capacity = capacity;
    this.entries = entries;
  }

  /** Enters a prefix, or changes its state. */
  void put(Prefix prefix, State state) {
    Candidate old = candidates.get(prefix);
    enter(
        old == null
            ? new Candidate(prefix, state, 0, arrivals++)
            : new Candidate(prefix, state, old.supportPercent, old.arrival));
  }

  void weigh(Prefix prefix, int supportPercent) {
    Candidate old = candidates.get(prefix);
    if (old != null && old.supportPercent != supportPercent) {
      enter(new Candidate(prefix, old.state, supportPercent, old.arrival));
    }
  }

  void remove(Prefix prefix) {
    Candidate old = candidates.remove(prefix);
    if (old != null) {
      unseat(old);
      waiting.remove(old);
      outweighed.remove(prefix);
    }
  }

  /** Takes a prefix out until the next {@link #settle}, and keeps its place in the ranking. */
  void unseat(Prefix prefix) {
    Candidate candidate = candidates.get(prefix);
    if (candidate != null) {
      unseat(candidate);
    }
  }

  /** One that evicts all weaker ones and still does not fit is passed over, and they come back. */
  void settle() {
    Candidate next = isSettled || waiting.isEmpty() ? null : waiting.first();
    for (; next != null && (room() > 0 || outranksAny(next)); next = waiting.higher(next)) {
      int needed = entries.lackedBy.applyAsInt(next.prefix);
      while (needed > room() && needed <= capacity && outranksAny(next)) {
        while (needed > room() && outranksAny(next)) {
          Candidate weakest = admitted.last();
          unseat(weakest);
          if (weakest.state == next.state) {
            outweighed.add(weakest.prefix);
          }
        }
        needed = entries.lackedBy.applyAsInt(next.prefix);
      }
      if (needed <= room()) {
        waiting.remove(next);
        admitted.add(next);
        outweighed.remove(next.prefix);
        entries.onAdmission.accept(next.prefix, true);
      }
    }
    isSettled = true;
  }

  /** Some that were evicted for their support, which may have risen since it was weighed. */
  List<Prefix> takeOutweighed(int most) {
    var taken = new ArrayList<Prefix>();
    while (taken.size() < most && !outweighed.isEmpty()) {
      taken.add(outweighed.removeFirst());
    }
    return taken;
  }

  int leftOut() {
    return candidates.size() - admitted.size();
  }

  private int room() {
    return capacity - entries.count.getAsInt();
  }

  private boolean outranksAny(Candidate candidate) {
    return !admitted.isEmpty() && STRONGEST_FIRST.compare(candidate, admitted.last()) < 0;
  }

  private void enter(Candidate candidate) {
    remove(candidate.prefix);
    candidates.put(candidate.prefix, candidate);
    waiting.add(candidate);
    isSettled = false;
  }

  private void unseat(Candidate candidate) {
    if (admitted.remove(candidate)) {
      isSettled = false;
      waiting.add(candidate);
      entries.onAdmission.accept(candidate.prefix, false);
    }
  }
}
