package repmesh.lab.check.judge;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import repmesh.lab.check.history.FaultKind;
import repmesh.lab.check.history.HistoryEvent.Harmed;
import repmesh.lab.check.history.HistoryEvent.Healed;
import repmesh.lab.reference.Promises;

/** What was being done to each node at any time. */
final class FaultHistory {

  static final long STALE_AFTER_MILLIS = Promises.SURELY_STALE_MILLIS;

  /** A node is fresh so long after its start. */
  static final long START_MILLIS = 20_000;

  private final int seats;
  private final Map<Integer, FaultSpan> byNumber = new LinkedHashMap<>();
  private final Map<Integer, List<Integer>> numbersByNode = new HashMap<>();

  FaultHistory(int seats) {
    this.seats = seats;
  }

  void add(Harmed event) {
    byNumber.put(
        event.fault(),
        new FaultSpan(
            event.harm(),
            event.nodes(),
            event.from(),
            event.to(),
            FaultSpan.NEVER,
            FaultSpan.NEVER));
    for (int node : event.nodes()) {
      numbersByNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(event.fault());
    }
  }

  void add(Healed event) {
    byNumber.computeIfPresent(
        event.fault(),
        (_, open) ->
            new FaultSpan(
                open.harm(), open.nodes(), open.from(), open.sureFrom(), event.from(), event.to()));
  }

  List<FaultSpan> all() {
    return List.copyOf(byNumber.values());
  }

  Stream<FaultSpan> of(int node) {
    return numbersByNode.getOrDefault(node, List.of()).stream().map(byNumber::get);
  }

  boolean touches(int node, long from, long to) {
    return touches(node, from, to, _ -> true);
  }

  boolean touches(int node, long from, long to, Predicate<FaultKind> kind) {
    return of(node).anyMatch(fault -> fault.touches(from, to) && kind.test(fault.harm()));
  }

  /** The fault on this node that ended last before the time. */
  Optional<FaultSpan> lastBefore(int node, long at) {
    return of(node).filter(fault -> fault.to() <= at).max(Comparator.comparingLong(FaultSpan::to));
  }

  /** The cut that kept the node from most seats for all of this time. */
  Optional<FaultSpan> cutting(int node, long from, long to) {
    return of(node)
        .filter(fault -> fault.harm().cutsTheNetwork() && !hitsMost(fault))
        .filter(fault -> fault.covers(from, to))
        .findAny();
  }

  boolean mustBeStale(int node, long from, long to) {
    return cutting(node, from - STALE_AFTER_MILLIS, to).isPresent();
  }

  /** When a wait ends. If most of the mesh goes down during it, it ends once the mesh is back. */
  long deadline(long from, long waitMillis) {
    long deadline = from + waitMillis;
    for (FaultSpan fault : byNumber.values()) {
      if (hitsMost(fault) && fault.from() <= deadline && from <= fault.to()) {
        deadline = fault.to() + START_MILLIS + waitMillis;
      }
    }
    return deadline;
  }

  private boolean hitsMost(FaultSpan fault) {
    return fault.nodes().size() * 2 > seats;
  }
}
