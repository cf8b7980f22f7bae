package repmesh.lab.check.judge;

import static repmesh.lab.check.history.HistoryEvent.Condition.STALE;
import static repmesh.lab.check.history.HistoryEvent.Condition.SYNCING;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import repmesh.lab.check.history.FaultKind;
import repmesh.lab.check.history.HistoryEvent.FreshnessChanges;
import repmesh.lab.check.history.HistoryEvent.Look;

/**
 * The times in which one node was surely not fresh. A node can be fresh for a moment between two
 * looks, so a spell lasts only while its own count of such changes stands still.
 */
final class UnfreshSpells {
  private final FaultHistory faults;

  /** The end of each, by its start. */
  private final TreeMap<Long, Long> spells = new TreeMap<>();

  /** The first reading of the present count. */
  private @Nullable FreshnessChanges first;

  private boolean lastLookWasUnfresh;

  UnfreshSpells(FaultHistory faults) {
    this.faults = faults;
  }

  void look(Look look) {
    lastLookWasUnfresh = look.status() == STALE || look.status() == SYNCING;
  }

  void counted(FreshnessChanges reading) {
    if (first == null
        || first.count() != reading.count()
        || faults.touches(reading.node(), first.from(), reading.to(), FaultKind::endsTheProcess)) {
      first = reading;
    } else if (lastLookWasUnfresh) {
      // Nothing changed between the two readings, and a look between them found it not fresh.
      spells.put(first.to(), reading.from());
    }
  }

  boolean cover(long from, long to) {
    Map.Entry<Long, Long> spell = spells.floorEntry(from);
    return spell != null && to <= spell.getValue();
  }
}
