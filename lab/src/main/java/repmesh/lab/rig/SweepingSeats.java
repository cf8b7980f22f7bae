package repmesh.lab.rig;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import repmesh.core.gossip.GossipMessage;
import repmesh.core.gossip.ItemSums;
import repmesh.core.host.Timing;

/** The seats that sweep the real node: as many as it draws itself, and those that it has drawn. */
final class SweepingSeats {
  private static final int DRAWN = 6;
  private static final long PERIOD_MILLIS = 2 * Timing.TICK_MILLIS;
  private static final long LOOK_MILLIS = 10;
  private static final long ROTATE_MILLIS = 10_000;
  private static final long RETURNED_MILLIS = 1_500;
  private static final long TIMEOUT_MILLIS = 2 * PERIOD_MILLIS;

  private static final class Follower {
    boolean hasDrawnNode;
    long untilMillis;
    long cursor;
    long dueMillis;
  }

  private final RigSeats cast;
  private final SeatSockets exchange;
  private final int[] seats;
  private final SplittableRandom random = new SplittableRandom();
  private final Map<Integer, Follower> followers = new HashMap<>();
  private long lastSalt;

  SweepingSeats(RigSeats cast, SeatSockets exchange) {
    this.cast = cast;
    this.exchange = exchange;
    seats = cast.simulated().toArray();
  }

  void start(Supplier<ItemSums> sums) {
    for (int i = 1; i < DRAWN; i++) {
      drawNodeFor(i * ROTATE_MILLIS);
    }
    exchange.wire().every(0, ROTATE_MILLIS, () -> drawNodeFor(DRAWN * ROTATE_MILLIS));
    exchange.wire().every(0, LOOK_MILLIS, () -> sweep(sums.get()));
  }

  void swept(int seat, GossipMessage.Sweep sweep) {
    if (sweep.wantsReturn()) {
      follow(seat, RETURNED_MILLIS);
    }
  }

  void offered(int seat, GossipMessage.Offer offer) {
    Follower follower = followers.get(seat);
    if (follower != null) {
      follower.cursor = offer.cursor();
      follower.dueMillis = 0;
    }
  }

  private void drawNodeFor(long millis) {
    follow(seats[random.nextInt(seats.length)], millis).hasDrawnNode = true;
  }

  private Follower follow(int seat, long millis) {
    Follower follower = followers.computeIfAbsent(seat, _ -> new Follower());
    follower.untilMillis = Math.max(follower.untilMillis, cast.clock.uptimeMillis() + millis);
    return follower;
  }

  /** They sweep when the core that they share does, since its sums are of that moment. */
  private void sweep(ItemSums sums) {
    if (sums.salt() == lastSalt) {
      return;
    }
    lastSalt = sums.salt();
    long now = cast.clock.uptimeMillis();
    followers.values().removeIf(follower -> follower.untilMillis <= now);
    followers.forEach((seat, follower) -> {
      if (now >= follower.dueMillis) {
        follower.dueMillis = now + TIMEOUT_MILLIS;
        exchange.send(
            seat,
            new GossipMessage.Sweep(random.nextLong(), follower.cursor, follower.hasDrawnNode, sums)
                .toFrame());
      }
    });
  }
}
