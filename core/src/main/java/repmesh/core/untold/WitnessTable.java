package repmesh.core.untold;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Self;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Reporter;

/** Remembers who witnesses which seat's log, since working that out takes a hash for each seat. */
final class WitnessTable {
  private final Self self;
  private final Int2ObjectMap<IntList> byLog = new Int2ObjectOpenHashMap<>();
  private final Int2IntMap inOwnCellByLog = new Int2IntOpenHashMap();
  private @Nullable IntList witnessedHere;
  private @Nullable Cells known;

  WitnessTable(Self self) {
    this.self = self;
  }

  IntList witnessesOf(int log) {
    Cells cells = cells();
    return byLog.computeIfAbsent(
        log,
        _ ->
            IntArrayList.toList(
                IntStream.range(0, cells.count()).map(cell -> cells.witness(cell, log))));
  }

  boolean isWitnessedHere(int log) {
    Cells cells = cells();
    return inOwnCellByLog.computeIfAbsent(log, (int _) -> cells.witness(self.witnessGroup(), log))
        == self.number();
  }

  /** The other seats' logs. */
  IntList witnessedHere() {
    cells();
    if (witnessedHere == null) {
      witnessedHere =
          IntArrayList.toList(
              self.roster().seats().stream()
                  .mapToInt(Reporter::number)
                  .filter(log -> log != self.number() && isWitnessedHere(log)));
    }
    return witnessedHere;
  }

  private Cells cells() {
    Cells cells = self.directory().witnessGroups();
    if (!cells.equals(known)) {
      known = cells;
      byLog.clear();
      witnessedHere = null;
      inOwnCellByLog.clear();
    }
    return cells;
  }
}
