package repmesh.core.credibility;

import static repmesh.core.host.Timing.NEVER;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import repmesh.core.evidence.Stance;
import repmesh.core.log.entry.Prefix;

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

  private record Opened(Prefix prefix, Confirmers confirmers) {}

  /** A tree grows without a pause, and can be walked in steps while it changes. */
  private final NavigableMap<Prefix, Confirmers> byPrefix = new TreeMap<>();

  /** Hundreds confirm one prefix within seconds. Prefixes that collide here only miss. */
  private final @Nullable Opened[] recent = new Opened[1 << 12];

  private final Int2IntOpenHashMap heldBySeat = new Int2IntOpenHashMap();
  private long horizonMillis = NEVER;
  private @Nullable Prefix nextToSweep;

  Filing add(Prefix prefix, int seat, Stance stance, long stampMillis, int seatCount) {
    if (heldBySeat.get(seat) >= Math.max(LEAST_ROOM_PER_SEAT, ROOM_IN_ALL / seatCount)) {
      return Filing.NO_ROOM;
    }
    if (!opened(prefix).add(seat, stance, stampMillis)) {
      return Filing.REPEAT;
    }
    heldBySeat.addTo(seat, 1);
    return Filing.NEW;
  }

  Confirmers of(Prefix prefix) {
    Opened known = recent[placeOf(prefix)];
    Confirmers confirmers =
        known != null && known.prefix.equals(prefix) ? known.confirmers : byPrefix.get(prefix);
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
        recent[placeOf(prefix)] = null;
      }
      nextToSweep = after(prefix);
    }
    return nextToSweep != null;
  }

  private Confirmers opened(Prefix prefix) {
    Opened known = recent[placeOf(prefix)];
    if (known == null || !known.prefix.equals(prefix)) {
      known = new Opened(prefix, byPrefix.computeIfAbsent(prefix, _ -> new Confirmers()));
      recent[placeOf(prefix)] = known;
    }
    return known.confirmers;
  }

  private int placeOf(Prefix prefix) {
    return Math.floorMod(prefix.hashCode(), recent.length);
  }
}
