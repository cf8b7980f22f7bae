package repmesh.sensor.detect;

import static java.util.Objects.requireNonNull;
import static repmesh.sensor.detect.SensorSalt.SALT;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Predicate;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.SaltedMap;
import repmesh.core.table.SaltedSet;
import repmesh.sensor.detect.Detection.Strength;

/**
 * Holds the traces that are too weak to report, and lets one go when its prefix is watched.
 * Thread-safe.
 *
 * <p>Liars can put anything on watch. So a watch is never stored: it costs one lookup, and the
 * budget is spent only on what this sensor saw itself. A trace that comes after its watch is found
 * by asking the node. Traces that packets could forge wait behind the others, in their own room.
 */
public final class SecondLook {
  /** Innocent prefixes leave faint traces everywhere, which would add up to a quorum with liars. */
  static final int LEAST_CONFIDENCE = 50;

  static final int VERDICTS_PER_SECOND = 50;
  static final int BURST = 1_000;
  static final int ROOM = 20_000;

  private static final class Lane {
    final SequencedMap<Prefix, Detection> held = new SaltedMap<>(SALT);
    final SequencedSet<Prefix> unasked = new SaltedSet<>(SALT);

    /** Since when each has waited for the node to catch up, or 0. */
    final SequencedMap<Prefix, Long> due = new SaltedMap<>(SALT);
  }

  private final Lane proven = new Lane();
  private final Lane spoofable = new Lane();
  private final List<Lane> lanes = List.of(proven, spoofable);
  private final RateLimit budget = new RateLimit(VERDICTS_PER_SECOND, BURST);

  synchronized void hold(Detection trace) {
    Lane lane = trace.strength() == Strength.TRACE ? proven : spoofable;
    Prefix prefix = trace.entry().prefix();
    if (lane.held.putLast(prefix, trace) == null) {
      lane.unasked.add(prefix);
      notifyAll();
    }
    if (lane.held.size() > ROOM) {
      Prefix oldest = lane.held.pollFirstEntry().getKey();
      lane.unasked.remove(oldest);
      lane.due.remove(oldest);
    }
  }

  /** The node says that the prefix is on watch. */
  public synchronized void watched(Prefix prefix) {
    for (Lane lane : lanes) {
      if (lane.held.containsKey(prefix)) {
        lane.unasked.remove(prefix);
        lane.due.putIfAbsent(prefix, 0L);
      }
    }
  }

  /** The node is to be asked, if the prefix has left a trace. */
  public synchronized void mayBeWatched(Prefix prefix) {
    for (Lane lane : lanes) {
      if (lane.held.containsKey(prefix) && !lane.due.containsKey(prefix)) {
        lane.unasked.add(prefix);
        notifyAll();
      }
    }
  }

  /** Waits for a prefix that may have gone on watch before it left a trace here. */
  public synchronized Prefix awaitQuestion() throws InterruptedException {
    while (!hasQuestions()) {
      wait();
    }
    return (proven.unasked.isEmpty() ? spoofable : proven).unasked.getFirst();
  }

  /** The node's answer to a question. Until then it stays open. */
  public synchronized void answered(Prefix prefix, boolean isWatched) {
    lanes.forEach(lane -> lane.unasked.remove(prefix));
    if (isWatched) {
      watched(prefix);
    }
  }

  public synchronized boolean hasQuestions() {
    return lanes.stream().anyMatch(lane -> !lane.unasked.isEmpty());
  }

  /**
   * The traces of watched prefixes, as far as the budget goes. The rest wait, if they count. A node
   * that catches up can tell of a watch before the lift that followed, so an old trace then waits,
   * though not for a cut to heal.
   */
  synchronized List<Detection> release(
      long nowMillis, boolean areLiftsKnown, Predicate<Detection> stillCounts) {
    var released = new ArrayList<Detection>();
    for (Lane lane : lanes) {
      for (var due = lane.due.entrySet().iterator(); due.hasNext(); ) {
        Map.Entry<Prefix, Long> next = due.next();
        Prefix prefix = next.getKey();
        Detection trace = requireNonNull(lane.held.get(prefix));
        if (!areLiftsKnown && nowMillis - trace.endedMillis() > Timing.PROMISE_MILLIS) {
          if (next.getValue() == 0) {
            next.setValue(nowMillis);
          }
          if (Math.abs(nowMillis - next.getValue()) < Timing.PROMISE_MILLIS) {
            continue;
          }
        }
        if (nowMillis - trace.atMillis() <= Tries.WINDOW_MILLIS && stillCounts.test(trace)) {
          if (!budget.take(nowMillis)) {
            return released;
          }
          released.add(trace);
        }
        due.remove();
        lane.held.remove(prefix);
      }
    }
    return released;
  }
}
