package repmesh.core.credibility;

import static repmesh.core.host.Timing.NEVER;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import repmesh.core.evidence.Stance;
import repmesh.core.log.entry.Prefix;

/**
 * The confirmations since the horizon, by prefix. All seats share the room. Once half is taken, a
 * node refuses its clients more than half of its seat's share. So what it acknowledges is kept, and
 * a flood costs only the flooder its confirmations.
 */
final class ConfirmationTable {
  static final long ROOM_BYTES = 512L << 20;

  // With what scoring keeps of them.
  private static final int PREFIX_BYTES = 400;
  private static final int CONFIRMATION_BYTES = 24;

  /** The room for which seats get one more confirmation between them. */
  private static final int SHARED_BYTES = 1 << 10;

  private static final int LEAST_SHARE = 1 << 10;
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
  private final long roomBytes;
  private long held;
  private long horizonMillis = NEVER;
  private @Nullable Prefix nextToSweep;

  ConfirmationTable(long roomBytes) {
    this.roomBytes = roomBytes;
  }

  /** Whether every node would keep so many more of that seat. */
  boolean mayAcknowledge(int seat, int confirmations, int seatCount) {
    return takenBytes() < roomBytes / 2
        || heldBySeat.get(seat) + confirmations <= shareOf(seatCount) / 2;
  }

  Filing add(Prefix prefix, int seat, Stance stance, long stampMillis, int seatCount) {
    if (takenBytes() >= roomBytes && heldBySeat.get(seat) >= shareOf(seatCount)) {
      return Filing.NO_ROOM;
    }
    if (!opened(prefix).add(seat, stance, stampMillis)) {
      return Filing.REPEAT;
    }
    count(seat, 1);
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
      confirmers.dropBefore(horizonMillis, seat -> count(seat, -1));
      if (confirmers.count() == 0) {
        byPrefix.remove(prefix);
        recent[placeOf(prefix)] = null;
      }
      nextToSweep = after(prefix);
    }
    return nextToSweep != null;
  }

  private void count(int seat, int change) {
    heldBySeat.addTo(seat, change);
    held += change;
  }

  private long takenBytes() {
    return (long) byPrefix.size() * PREFIX_BYTES + held * CONFIRMATION_BYTES;
  }

  /** In confirmations. A seat keeps so many even when the room is full. */
  private long shareOf(int seatCount) {
    return Math.max(LEAST_SHARE, roomBytes / SHARED_BYTES / seatCount);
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
