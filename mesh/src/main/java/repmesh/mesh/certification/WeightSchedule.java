package repmesh.mesh.certification;

import java.util.ArrayDeque;
import java.util.Deque;
import repmesh.mesh.evidence.Weights;
import repmesh.mesh.host.Timing;

/**
 * Gives notice of each change of weights. Nodes learn of a change at different times, and without
 * notice a liar could tip a block at the last of them with a vote that the others no longer count.
 */
public final class WeightSchedule {
  /** For the change to reach every node, and for what they tallied before that to come back. */
  static final long NOTICE_MILLIS = 2 * Timing.SPREAD_MILLIS;

  private record Change(long dueUptimeMillis, Weights weights) {}

  private final Deque<Change> changes = new ArrayDeque<>();
  private Weights inForce;

  public WeightSchedule(Weights first) {
    inForce = first;
  }

  public Weights inForce() {
    return inForce;
  }

  /** The newest weights that this node knows of. */
  Weights coming() {
    return changes.isEmpty() ? inForce : changes.getLast().weights;
  }

  boolean isChanging() {
    return !changes.isEmpty();
  }

  void announce(Weights next, long uptimeMillis) {
    if (!next.tallyAs(coming())) {
      changes.add(new Change(uptimeMillis + NOTICE_MILLIS, next));
    }
  }

  /** Puts in force what is due by then, and tells whether there was any. */
  boolean advanceTo(long uptimeMillis) {
    boolean hasChanged = false;
    while (!changes.isEmpty() && changes.getFirst().dueUptimeMillis <= uptimeMillis) {
      inForce = changes.removeFirst().weights;
      hasChanged = true;
    }
    return hasChanged;
  }
}
