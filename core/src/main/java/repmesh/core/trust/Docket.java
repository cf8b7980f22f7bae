package repmesh.core.trust;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import repmesh.core.log.Prefix;
import repmesh.core.table.Salt;

/**
 * The confirmations of the open minutes, by prefix. Each seat has its own room, so a flood costs
 * only the flooder its confirmations.
 */
final class Docket {
  private static final int ROOM_IN_ALL = 1 << 19;
  private static final int LEAST_ROOM_PER_SEAT = 1 << 10;

  /** Small tables grow, and are swept, without a long pause. */
  private static final int SHARDS = 256;

  private static final long[] NOBODY = {};

  /** What became of a confirmation. */
  enum Filing {
    NEW,
    REPEAT,
    NO_ROOM
  }

  private final List<Long2ObjectMap<long[]>> shards =
      Stream.<Long2ObjectMap<long[]>>generate(() -> new Long2ObjectOpenHashMap<>(0))
          .limit(SHARDS)
          .toList();
  private final Salt salt;
  private int[] heldBySeat = {};
  private int roomPerSeat;
  private int nextToSweep;

  Docket(Salt salt) {
    this.salt = salt;
  }

  void resize(int rows, int seatCount) {
    heldBySeat = Arrays.copyOf(heldBySeat, rows);
    roomPerSeat = Math.max(LEAST_ROOM_PER_SEAT, ROOM_IN_ALL / seatCount);
  }

  Filing add(Prefix prefix, int seat, boolean attack, long stampMillis) {
    if (heldBySeat[seat] >= roomPerSeat) {
      return Filing.NO_ROOM;
    }
    long key = key(prefix);
    long[] before = shard(key).getOrDefault(key, NOBODY);
    int countBefore = Confirmers.count(before);
    long[] after = Confirmers.with(before, Confirmers.pack(seat, attack, stampMillis));
    int added = Confirmers.count(after) - countBefore;
    heldBySeat[seat] += added;
    if (after.length != before.length) {
      shard(key).put(key, after);
    }
    return added > 0 ? Filing.NEW : Filing.REPEAT;
  }

  /** To be read with {@link Confirmers}. */
  long[] confirmers(Prefix prefix) {
    long key = key(prefix);
    return shard(key).getOrDefault(key, NOBODY);
  }

  /** Drops confirmations from before a time, in the next shard. */
  void sweep(long beforeMillis) {
    nextToSweep = (nextToSweep + 1) % SHARDS;
    var cases = Long2ObjectMaps.fastIterator(shards.get(nextToSweep));
    while (cases.hasNext()) {
      var next = cases.next();
      long[] kept = since(next.getValue(), beforeMillis);
      if (kept.length == 0) {
        cases.remove();
      } else if (kept.length != next.getValue().length) {
        next.setValue(kept);
      }
    }
  }

  private long[] since(long[] confirmers, long millis) {
    int kept = 0;
    int count = Confirmers.count(confirmers);
    for (int i = 0; i < count; i++) {
      long confirmation = confirmers[i];
      if (Confirmers.stampMillis(confirmation) >= millis) {
        confirmers[kept++] = confirmation;
      } else {
        heldBySeat[Confirmers.seat(confirmation)]--;
      }
    }
    return kept == confirmers.length ? confirmers : Arrays.copyOf(confirmers, kept);
  }

  private Long2ObjectMap<long[]> shard(long key) {
    return shards.get((int) HashCommon.murmurHash3(key) & (SHARDS - 1));
  }

  /**
   * Salted, so that nobody can choose keys that collide in a table. No two IPv4 prefixes share one,
   * and any other two do only by a chance of one in 2^64.
   */
  long key(Prefix prefix) {
    return prefix.v6() ? salt.mix(prefix.hash(salt)) : salt.mix(prefix.high() | prefix.length());
  }
}
