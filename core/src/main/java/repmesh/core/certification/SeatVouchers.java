package repmesh.core.certification;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Heartbeat;

/**
 * What each seat has said of one claim, and the heartbeats that prove it. An honest seat's masks
 * only grow, except across a restart, so one heartbeat is the rule and takes no object of its own.
 */
final class SeatVouchers {
  record Voucher(Heartbeat heartbeat, SeatSupport support) {}

  /** By seat, side by side in the cache: the sum of its vouchers, and its newest heartbeat. */
  private @Nullable Object[] pairs;

  private final Int2ObjectMap<List<Voucher>> several = new Int2ObjectOpenHashMap<>(1);

  SeatVouchers(int seats) {
    pairs = new Object[2 * seats];
  }

  IntStream seats() {
    return IntStream.range(0, pairs.length / 2).filter(seat -> pairs[2 * seat] != null);
  }

  SeatSupport supportOf(int seat) {
    return 2 * seat < pairs.length && pairs[2 * seat] instanceof SeatSupport support
        ? support
        : SeatSupport.NONE;
  }

  int loadAhead(IntList seats) {
    int count = 0;
    for (int i = 0; i < seats.size(); i++) {
      int at = 2 * seats.getInt(i);
      count += at < pairs.length && pairs[at] != null ? 1 : 0;
    }
    return count;
  }

  /** Only of one of the {@link #seats}. */
  List<Voucher> of(int seat) {
    List<Voucher> all = several.get(seat);
    return all != null
        ? all
        : List.of(
            new Voucher((Heartbeat) Objects.requireNonNull(pairs[2 * seat + 1]), supportOf(seat)));
  }

  /** False if nothing of it is new, or if the seat would then need more heartbeats. */
  boolean add(Heartbeat heartbeat, SeatSupport support, int mostHeartbeats) {
    int seat = heartbeat.reporter();
    SeatSupport before = supportOf(seat);
    if (before.covers(support)) {
      return false;
    }
    if (2 * seat >= pairs.length) {
      pairs = Arrays.copyOf(pairs, 4 * seat + 2);
    }
    if (support.covers(before)) {
      several.remove(seat);
      pairs[2 * seat] = support;
    } else {
      var all = new ArrayList<>(of(seat));
      all.removeIf(older -> support.covers(older.support));
      all.add(new Voucher(heartbeat, support));
      if (all.size() > mostHeartbeats) {
        return false;
      }
      several.put(seat, all);
      pairs[2 * seat] = before.and(support);
    }
    pairs[2 * seat + 1] = heartbeat;
    return true;
  }
}
