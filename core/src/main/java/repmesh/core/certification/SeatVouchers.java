package repmesh.core.certification;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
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

  /** By seat, the sum of its vouchers. */
  private @Nullable SeatSupport[] supports;

  private @Nullable Heartbeat[] newest;
  private final Int2ObjectMap<List<Voucher>> several = new Int2ObjectOpenHashMap<>(1);

  SeatVouchers(int seats) {
    supports = new SeatSupport[seats];
    newest = new Heartbeat[seats];
  }

  IntStream seats() {
    return IntStream.range(0, supports.length).filter(seat -> supports[seat] != null);
  }

  SeatSupport supportOf(int seat) {
    SeatSupport support = seat < supports.length ? supports[seat] : null;
    return support == null ? SeatSupport.NONE : support;
  }

  /** Only of one of the {@link #seats}. */
  List<Voucher> of(int seat) {
    List<Voucher> all = several.get(seat);
    return all != null
        ? all
        : List.of(new Voucher(Objects.requireNonNull(newest[seat]), supportOf(seat)));
  }

  /** False if nothing of it is new, or if the seat would then need more heartbeats. */
  boolean add(Heartbeat heartbeat, SeatSupport support, int mostHeartbeats) {
    int seat = heartbeat.reporter();
    SeatSupport before = supportOf(seat);
    if (before.covers(support)) {
      return false;
    }
    if (seat >= supports.length) {
      supports = Arrays.copyOf(supports, 2 * seat + 1);
      newest = Arrays.copyOf(newest, supports.length);
    }
    if (support.covers(before)) {
      several.remove(seat);
      supports[seat] = support;
    } else {
      var all = new ArrayList<>(of(seat));
      all.removeIf(older -> support.covers(older.support));
      all.add(new Voucher(heartbeat, support));
      if (all.size() > mostHeartbeats) {
        return false;
      }
      several.put(seat, all);
      supports[seat] = before.and(support);
    }
    newest[seat] = heartbeat;
    return true;
  }
}
