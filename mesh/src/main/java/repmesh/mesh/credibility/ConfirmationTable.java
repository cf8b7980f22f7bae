package repmesh.mesh.credibility;

import static repmesh.mesh.host.Timing.NEVER;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Prefix;
import repmesh.mesh.evidence.Stance;

/**
 * The confirmations since the horizon, by prefix. Each seat has its own room, so a flood costs only
 * the flooder its confirmations.
 */
final class ConfirmationTable {
  private static final int ROOM_IN_ALL = 1 << 19;
  private static final int LEAST_ROOM_PER_SEAT = 1 << 10;
  private static final int WORK_PER_PREFIX = 10;

  /** What became of a confirmation. */
  enum Filing {
    NEW,
    REPEAT,
    NO_ROOM
  }

  /** A tree grows without a pause, and can be walked in steps while it changes. */
  private final NavigableMap<Prefix, Confirmers> byPrefix = new TreeMap<>();

  private final Int2IntOpenHashMap heldBySeat = new Int2IntOpenHashMap();
  private long horizonMillis = NEVER;
  private @Nullable Prefix nextToSweep;

  Filing add(Prefix prefix, int seat, Stance stance, long stampMillis, int seatCount) {
    if (heldBySeat.get(seat) >= Math.max(LEAST_ROOM_PER_SEAT, ROOM_IN_ALL / seatCount)) {
      return Filing.NO_ROOM;
    }
    if (!byPrefix.computeIfAbsent(prefix, _ -> new Confirmers()).add(seat, stance, stampMillis)) {
      return Filing.REPEAT;
    }
    heldBySeat.addTo(seat, 1);
    return Filing.NEW;
  }

  Confirmers of(Prefix prefix) {
    Confirmers confirmers = byPrefix.get(prefix);
    return confirmers == null ? new Confirmers() : confirmers;
  }

  @Nullable Prefix first() {
    return byPrefix.isEmpty() ? null : byPrefix.firstKey();
  }

  @Nullable Prefix after(Prefix prefix) {
    return byPrefix.higherKey(prefix);
  }

  /** Drops some of what is stamped before the horizon, and tells whether there is more. */
  boolean expire(long nextHorizonMillis) {
    if (nextToSweep == null && nextHorizonMillis > horizonMillis) {
      horizonMillis = nextHorizonMillis;
      nextToSweep = first();
    }
    for (int work = 0; nextToSweep != null && work < WorkBudget.PER_STEP; ) {
      Prefix prefix = nextToSweep;
      Confirmers confirmers = of(prefix);
      work += WORK_PER_PREFIX + confirmers.count() / WorkBudget.GLANCES_PER_WORK;
      confirmers.dropBefore(horizonMillis, seat -> heldBySeat.addTo(seat, -1));
      if (confirmers.count() == 0) {
        byPrefix.remove(prefix);
      }
      nextToSweep = after(prefix);
    }
    return nextToSweep != null;
  }
}
