package repmesh.node.api;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Prefix;
import repmesh.core.status.Condition;

/**
 * The node's recent changes of state. The core's thread adds to them and never waits for a client;
 * the API's thread reads them, at each client's own position.
 */
public final class Events {
  /** Room for a burst of 400,000 prefixes that each pass through watch, local and block. */
  private static final int CAPACITY = 1_310_720;

  /** Readers also pass over the changes that they do not want, or the ring would overtake them. */
  private static final int MOST_UNREAD = 1_024;

  /** Ids start with this, so that one from an earlier run is never taken for a position in this. */
  private final String run = Long.toHexString(ThreadLocalRandom.current().nextLong()) + "-";

  /** Whoever has every change before that position is fresh until then. */
  private record Deadline(long position, long nanos) {}

  /** Those of the last 10 s. They pass by themselves, since a core that hangs says nothing. */
  private final ArrayDeque<Deadline> deadlines = new ArrayDeque<>();

  private final ChangeRing ring;
  private final LongSupplier clock;
  private final LongSupplier nanoTime;
  private final long[] prefixesByState = new long[State.values().length];
  private long blocksBegun;
  private long freshnessChanges;
  private Condition condition = Condition.SYNCING;
  private Set<State> awaited = Set.of();
  private @Nullable Runnable waiting;
  private Predicate<Prefix> isInDoubt = _ -> false;
  private Predicate<Prefix> isNewBlock = _ -> true;
  private Predicate<Prefix> awaitsCertificate = _ -> false;

  /** The node's state, and how many prefixes are in each, at one moment. */
  record Census(
      Condition condition, long[] prefixesByState, long blocksBegun, long freshnessChanges) {
    long prefixesIn(State state) {
      return prefixesByState[state.ordinal()];
    }

    /** Leaves out NONE and ALLOWED, which a prefix can be in without an event. */
    long prefixesIn(Set<State> states) {
      return states.stream()
          .filter(state -> state != State.NONE && state != State.ALLOWED)
          .mapToLong(this::prefixesIn)
          .sum();
    }
  }

  /** {@code clock} dates the changes, on the core's thread. */
  public Events(LongSupplier clock) {
    this(CAPACITY, clock, System::nanoTime);
  }

  Events(int capacity, LongSupplier clock, LongSupplier nanoTime) {
    this.clock = clock;
    this.nanoTime = nanoTime;
    ring = new ChangeRing(capacity);
  }

  public synchronized void changed(Prefix prefix, State from, State to) {
    boolean stale = condition == Condition.STALE || isInDoubt.test(prefix);
    boolean isQuorum = to == State.LOCAL && awaitsCertificate.test(prefix);
    var change = new Change(prefix, from, to, isQuorum, stale, clock.getAsLong());
    ring.add(change);
    prefixesByState[from.ordinal()]--;
    prefixesByState[to.ordinal()]++;
    // The end of an allow or a deny only uncovers a block.
    if (to == State.BLOCK
        && from != State.ALLOWED
        && from != State.DENIED
        && isNewBlock.test(prefix)) {
      blocksBegun++;
    }
    Runnable wake = waiting;
    if (wake != null && (change.entersOrLeaves(awaited) || ring.end() % MOST_UNREAD == 0)) {
      waiting = null;
      wake.run();
    }
  }

  /** A state that may be over is told as stale. The test runs on the core's thread. */
  public synchronized void takeDoubtsFrom(Predicate<Prefix> test) {
    isInDoubt = test;
  }

  /** A block that a start takes up again has not begun. The test runs on the core's thread. */
  public synchronized void countAsBegun(Predicate<Prefix> test) {
    isNewBlock = test;
  }

  /** A local state that rests on a quorum is told as such. The test runs on the core's thread. */
  public synchronized void takeQuorumsFrom(Predicate<Prefix> test) {
    awaitsCertificate = test;
  }

  public synchronized void conditionChanged(Condition condition) {
    freshnessChanges +=
        (condition == Condition.FRESH) != (this.condition == Condition.FRESH) ? 1 : 0;
    this.condition = condition;
  }

  /** The changes so far keep the node fresh for so long. */
  public synchronized void freshFor(long millis) {
    long nowNanos = nanoTime.getAsLong();
    deadlines.removeIf(it -> it.nanos - nowNanos <= 0);
    deadlines.add(new Deadline(ring.end(), nowNanos + TimeUnit.MILLISECONDS.toNanos(millis)));
  }

  /**
   * Runs {@code wake}, which must not block, once at the next change into or out of these states. A
   * burst costs one call.
   */
  synchronized void onNextChange(Set<State> states, Runnable wake) {
    awaited = states;
    waiting = wake;
  }

  synchronized boolean isStale() {
    return isStaleAt(ring.end());
  }

  /** Whether the node is stale, or would be without the changes from that position on. */
  synchronized boolean isStaleAt(long position) {
    if (condition != Condition.FRESH) {
      return condition == Condition.STALE;
    }
    long nowNanos = nanoTime.getAsLong();
    return deadlines.stream().noneMatch(it -> it.position <= position && it.nanos - nowNanos > 0);
  }

  synchronized Census census() {
    Condition now = isStale() ? Condition.STALE : condition;
    return new Census(now, prefixesByState.clone(), blocksBegun, freshnessChanges);
  }

  /** The position after the latest change. */
  synchronized long end() {
    return ring.end();
  }

  /** Up to {@code max} changes from a position on, or null if the first has been overwritten. */
  synchronized @Nullable List<Change> read(long position, int max) {
    if (!ring.reaches(position)) {
      return null;
    }
    var changes = new ArrayList<Change>();
    for (long number = position; number < ring.end() && changes.size() < max; number++) {
      changes.add(ring.get(number));
    }
    return changes;
  }

  String idOf(long position) {
    return run + position;
  }

  /** The position that an id names, if all changes since then can be replayed. */
  synchronized OptionalLong positionOf(String id) {
    if (!id.startsWith(run) || !id.substring(run.length()).matches("[0-9]{1,18}")) {
      return OptionalLong.empty();
    }
    long position = Long.parseLong(id.substring(run.length()));
    return ring.reaches(position) ? OptionalLong.of(position) : OptionalLong.empty();
  }
}
