package repmesh.core.credibility;

import static repmesh.core.host.Timing.NEVER;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import repmesh.core.evidence.Stance;
import repmesh.core.log.entry.Prefix;

/**
 * The confirmations since the horizon, by prefix, and the room for what scoring keeps of them. A
 * node refuses its clients well before its seat's share is full, unless the common room is far from
 * full too. So a flood costs other seats nothing of their shares.
 */
final class ConfirmationTable {
  /** With its place in the queue of the opinions, whose map may be a quarter full. */
  private static final int PREFIX_BYTES = 240;

  private static final int CONFIRMATION_BYTES = 16;

  /** What scoring keeps of a prefix with few claims. */
  private static final int SCORED_BYTES = 600;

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

  private final ConfirmationRoom room = new ConfirmationRoom();
  private final ConfirmationRoom roomForScores = new ConfirmationRoom();
  private final UnscoredConfirmers unscored = new UnscoredConfirmers();
  private long horizonMillis = NEVER;
  private @Nullable Prefix nextToSweep;

  /** Until then it has no room. What it holds stays until it expires. */
  void resize(long bytes, int seats) {
    room.resize(bytes / 2, seats);
    roomForScores.resize(bytes / 2, seats);
  }

  long takenBytes() {
    return room.takenBytes() + roomForScores.takenBytes();
  }

  ConfirmationRoom roomForScores() {
    return roomForScores;
  }

  UnscoredConfirmers unscored() {
    return unscored;
  }

  /** Whether every node would keep so many more of that seat, each on a new prefix. */
  boolean mayAcknowledge(int seat, int confirmations) {
    long bytes = (long) confirmations * (PREFIX_BYTES + CONFIRMATION_BYTES);
    return room.fitsWellInShare(seat, bytes)
        || (room.fitsWellInCommon(seat, bytes)
            && roomForScores.fitsWellInCommon(seat, (long) confirmations * SCORED_BYTES));
  }

  /** The first to confirm a prefix pays for it. */
  Filing add(Prefix prefix, int seat, Stance stance, long stampMillis) {
    Confirmers confirmers = of(prefix);
    boolean isFirst = confirmers.count() == 0;
    int bytes =
        confirmers.has(seat, stance) ? 0 : CONFIRMATION_BYTES + (isFirst ? PREFIX_BYTES : 0);
    if (!room.fits(seat, bytes)) {
      unscored.addConfirmation(seat, stampMillis);
      return Filing.NO_ROOM;
    }
    room.charge(seat, bytes);
    if (isFirst) {
      confirmers.chargeTo(seat);
      byPrefix.put(prefix, confirmers);
    }
    Opened known = recent[placeOf(prefix)];
    if (known == null || !known.prefix.equals(prefix)) {
      recent[placeOf(prefix)] = new Opened(prefix, confirmers);
    }
    return confirmers.add(seat, stance, stampMillis) ? Filing.NEW : Filing.REPEAT;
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

  /**
   * Drops some of what is stamped before the horizon, and tells whether there is more.
   *
   * @param onGone is told of each prefix that has no confirmation left
   */
  boolean expire(long nextHorizonMillis, Consumer<Prefix> onGone) {
    if (nextToSweep == null && nextHorizonMillis > horizonMillis) {
      horizonMillis = nextHorizonMillis;
      unscored.expire(horizonMillis);
      nextToSweep = first();
    }
    for (int work = 0; nextToSweep != null && work < WorkBudget.PER_STEP; ) {
      Prefix prefix = nextToSweep;
      Confirmers confirmers = of(prefix);
      work += WORK_PER_PREFIX + confirmers.count() / WorkBudget.GLANCES_PER_WORK;
      confirmers.dropBefore(horizonMillis, seat -> room.charge(seat, -CONFIRMATION_BYTES));
      int payer = confirmers.payer();
      if (!confirmers.has(payer, Stance.ATTACK) && !confirmers.has(payer, Stance.CLEAR)) {
        passOnTheCharge(confirmers);
      }
      if (confirmers.count() == 0) {
        byPrefix.remove(prefix);
        recent[placeOf(prefix)] = null;
        onGone.accept(prefix);
      }
      nextToSweep = after(prefix);
    }
    return nextToSweep != null;
  }

  /** Otherwise a liar's repeats would keep a prefix at the cost of the seat that was first. */
  private void passOnTheCharge(Confirmers confirmers) {
    room.charge(confirmers.payer(), -PREFIX_BYTES);
    if (confirmers.count() > 0) {
      confirmers.chargeTo(room.payerAmong(confirmers));
      if (room.fits(confirmers.payer(), PREFIX_BYTES)) {
        room.charge(confirmers.payer(), PREFIX_BYTES);
      } else {
        confirmers.forEach((seat, _, stampMillis) -> unscored.addConfirmation(seat, stampMillis));
        confirmers.dropBefore(Long.MAX_VALUE, seat -> room.charge(seat, -CONFIRMATION_BYTES));
      }
    }
  }

  private int placeOf(Prefix prefix) {
    return Math.floorMod(prefix.hashCode(), recent.length);
  }
}
