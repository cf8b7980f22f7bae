package repmesh.sensor.detect;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import repmesh.core.log.Entry;
import repmesh.core.log.Prefix;
import repmesh.core.pool.Allowlist;
import repmesh.sensor.detect.Finding.Strength;

/** Confirms as benign the partners that the mesh suspects. Thread-safe. */
public final class Vouching {
  private static final int ROOM = 10_000;

  private final Allowlist partners;
  private final LinkedHashSet<Prefix> due = new LinkedHashSet<>();

  /** Liars can accuse every address of a partner, so this is apart from the second look's. */
  private final Budget budget = new Budget(10, 200);

  Vouching(Allowlist partners) {
    this.partners = partners;
  }

  /** The node says that the prefix is watched or blocked. */
  public void accused(Prefix prefix) {
    if (partners.covers(prefix)) {
      synchronized (this) {
        if (due.size() < ROOM) {
          due.add(prefix);
        }
      }
    }
  }

  synchronized List<Finding> release(long nowMillis) {
    var released = new ArrayList<Finding>();
    while (!due.isEmpty() && budget.take(nowMillis)) {
      released.add(
          new Finding(Entry.confirmation(due.removeFirst(), false), Strength.ALARM, nowMillis));
    }
    return released;
  }
}
