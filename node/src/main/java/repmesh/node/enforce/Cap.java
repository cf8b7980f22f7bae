package repmesh.node.enforce;

import static repmesh.node.crypto.NodeSalt.SALT;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.IntSupplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.SaltedMap;

/**
 * Goes down the ranking, and admits each prefix whose entries all fit. The state counts first, then
 * the support. Between equals the earlier stays, so a tie changes nothing in the device. None is
 * evicted for a support that was weighed before its rival's, since it may have risen.
 */
final class Cap {
  private static final Comparator<Candidate> STRONGEST_FIRST =
      Comparator.comparing((Candidate it) -> it.state)
          .thenComparingInt(it -> it.supportPercent)
          .reversed()
          .thenComparingLong(it -> it.arrival);

  private final int capacity;
  private final Entries entries;
  private final Map<Prefix, Candidate> candidates = new SaltedMap<>(SALT);
  private final TreeSet<Candidate> admitted = new TreeSet<>(STRONGEST_FIRST);
  private final TreeSet<Candidate> waiting = new TreeSet<>(STRONGEST_FIRST);
  private boolean isSettled;
  private long arrivals;

  /** The number of the weighing that is under way. */
  private long turn;

  /** The strongest that waits for a weaker one to be weighed again. */
  private @Nullable Candidate stalled;

  private static final class Candidate {
    final Prefix prefix;
    final State state;
    final int supportPercent;
    final long arrival;

    /** The weighings that first and last found that support. */
    long firstTurn;

    long lastTurn;

    Candidate(Prefix prefix, State state, int supportPercent, long arrival) {
      this.prefix = prefix;
      this.state = state;
      this.supportPercent = supportPercent;
      this.arrival = arrival;
    }

    boolean outranks(Candidate other) {
      return STRONGEST_FIRST.compare(this, other) < 0;
    }

    boolean mayEvict(Candidate other) {
      return outranks(other) && (state != other.state || other.lastTurn >= firstTurn);
    }
  }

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

  /** What is weighed from now on is newer than all before. */
  void beginWeighing() {
    turn++;
  }

  void weigh(Prefix prefix, int supportPercent) {
    Candidate candidate = candidates.get(prefix);
    if (candidate == null) {
      return;
    }
    if (candidate.supportPercent != supportPercent) {
      boolean wasAdmitted = admitted.remove(candidate);
      waiting.remove(candidate);
      candidate = new Candidate(prefix, candidate.state, supportPercent, candidate.arrival);
      candidate.firstTurn = turn;
      candidates.put(prefix, candidate);
      (wasAdmitted ? admitted : waiting).add(candidate);
    }
    candidate.lastTurn = turn;
    isSettled = false;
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

  /** One that evicts all weaker ones and still does not fit is passed over, and they come back. */
  void settle() {
    stalled = isSettled ? stalled : null;
    Candidate next = isSettled || waiting.isEmpty() ? null : waiting.first();
    for (; next != null && (room() > 0 || evictsAny(next)); next = waiting.higher(next)) {
      int needed = entries.lackedBy.applyAsInt(next.prefix);
      while (needed > room() && needed <= capacity && evictsAny(next)) {
        while (needed > room() && evictsAny(next)) {
          unseat(admitted.last());
        }
        needed = entries.lackedBy.applyAsInt(next.prefix);
      }
      if (needed <= room()) {
        waiting.remove(next);
        admitted.add(next);
        entries.onAdmission.accept(next.prefix, true);
      }
    }
    isSettled = true;
  }

  /** Some that are to be evicted, unless their support has risen since it was weighed. */
  List<Prefix> outweighed(int most) {
    var found = new ArrayList<Prefix>();
    Iterator<Candidate> weakest = admitted.descendingIterator();
    for (Candidate rival : stalled == null ? List.<Candidate>of() : waiting.tailSet(stalled)) {
      for (int left = entries.lackedBy.applyAsInt(rival.prefix); left > 0; ) {
        Candidate next = weakest.hasNext() ? weakest.next() : null;
        if (next == null || found.size() == most || !rival.outranks(next)) {
          return found;
        }
        if (!rival.mayEvict(next)) {
          found.add(next.prefix);
          left--;
        }
      }
    }
    return found;
  }

  int leftOut() {
    return candidates.size() - admitted.size();
  }

  private int room() {
    return capacity - entries.count.getAsInt();
  }

  private boolean evictsAny(Candidate candidate) {
    if (admitted.isEmpty() || !candidate.outranks(admitted.last())) {
      return false;
    }
    boolean mayEvict = candidate.mayEvict(admitted.last());
    stalled = stalled == null && !mayEvict ? candidate : stalled;
    return mayEvict;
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
