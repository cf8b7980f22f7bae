package repmesh.core.sync;

import static repmesh.core.host.Timing.NEVER;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.Hash;
import repmesh.core.host.Timing;
import repmesh.core.membership.Quorums;
import repmesh.core.roster.Roster;

/**
 * Counts the seats' ceiling times. W seats have marked an acknowledged page, so any W seats include
 * an honest one whose ceiling has every page that was acknowledged by its time.
 */
final class CoveredTime {
  /** A seat's times whose ceilings this node does not hold yet. */
  private static final class Unmet {
    List<CeilingTime> newest = List.of();

    /** A node that is always a step behind meets these. */
    List<CeilingTime> earlier = List.of();
  }

  private final Int2ObjectMap<Unmet> unmet = new Int2ObjectOpenHashMap<>();

  /** By seat, its highest time whose ceiling this node holds. */
  private long[] met = {};

  private long millis = NEVER;

  long millis() {
    return millis;
  }

  long millisOf(int seat) {
    return seat < met.length ? met[seat] : NEVER;
  }

  void heard(int seat, List<CeilingTime> times) {
    if (seat >= met.length) {
      met = LongArrays.grow(met, seat + 1);
    }
    unmet.computeIfAbsent(seat, _ -> new Unmet()).newest = times;
  }

  void forgetSeats() {
    unmet.clear();
    Arrays.fill(met, NEVER);
  }

  /** Returns the seats that name a ceiling which this node has never seen. */
  IntList review(Roster roster, Function<Hash, @Nullable KnownCeiling> search, long nowMillis) {
    Function<Hash, @Nullable KnownCeiling> known = remembering(search);
    var ahead = new IntArrayList();
    unmet
        .int2ObjectEntrySet()
        .removeIf(entry -> {
          int seat = entry.getIntKey();
          Unmet times = entry.getValue();
          long beforeMillis = met[seat];
          boolean waitsForEarlier = meet(seat, times.earlier, known, nowMillis);
          boolean isWaiting = meet(seat, times.newest, known, nowMillis);
          if (met[seat] > beforeMillis || !waitsForEarlier) {
            times.earlier = times.newest;
          }
          if (isWaiting && !unknownCeilingOf(seat, known).equals(Hash.NONE)) {
            ahead.add(seat);
          }
          return !isWaiting;
        });
    long wideMillis = Quorums.reachedBy(Quorums.wide(roster), roster, this::millisOf);
    millis = Math.max(millis, Math.min(wideMillis, nowMillis));
    return ahead;
  }

  /** Thousands of seats name the same few. Hashes that collide here are only searched for again. */
  private static Function<Hash, @Nullable KnownCeiling> remembering(
      Function<Hash, @Nullable KnownCeiling> search) {
    @Nullable Hash[] hashes = new Hash[256];
    @Nullable KnownCeiling[] found = new KnownCeiling[hashes.length];
    return hash -> {
      int place = Math.floorMod(hash.a(), hashes.length);
      if (!hash.equals(hashes[place])) {
        hashes[place] = hash;
        found[place] = search.apply(hash);
      }
      return found[place];
    };
  }

  /** The first that the seat names and this node has never seen, or {@link Hash#NONE}. */
  Hash unknownCeilingOf(int seat, Function<Hash, @Nullable KnownCeiling> known) {
    for (CeilingTime time : unmet.getOrDefault(seat, new Unmet()).newest) {
      if (time.millis() > met[seat] && known.apply(time.ceiling()) == null) {
        return time.ceiling();
      }
    }
    return Hash.NONE;
  }

  /** Tells whether any of the times is still of use, and not met. */
  private boolean meet(
      int seat,
      List<CeilingTime> times,
      Function<Hash, @Nullable KnownCeiling> known,
      long nowMillis) {
    long highestMillis = NEVER;
    for (CeilingTime time : times) {
      highestMillis = Math.max(highestMillis, time.millis());
      KnownCeiling ceiling = known.apply(time.ceiling());
      if (ceiling != null) {
        ceiling.namedBy(seat);
        met[seat] = Math.max(met[seat], ceiling.isHeld() ? time.millis() : NEVER);
      }
    }
    return highestMillis > Math.max(met[seat], nowMillis - Timing.PROMISE_MILLIS);
  }
}
