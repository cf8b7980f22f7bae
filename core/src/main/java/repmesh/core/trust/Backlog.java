package repmesh.core.trust;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Predicate;
import repmesh.core.log.Prefix;

/** Confirmations that wait to be heard. Seats take turns, so a flood delays only itself. */
final class Backlog {
  private static final long LEAST_WAIT_MILLIS = 300;
  private static final long MOST_WAIT_MILLIS = 30_000;
  private static final int MOST_PER_SEAT = 1 << 14;

  record Confirmation(int seat, Prefix prefix, boolean attack, long stampMillis, long dueMillis) {}

  private final Int2ObjectLinkedOpenHashMap<Queue<Confirmation>> bySeat =
      new Int2ObjectLinkedOpenHashMap<>();

  /** One that comes late waits longer: the verdicts that it judges are probably late too. */
  void add(int seat, Prefix prefix, boolean attack, long stampMillis, long nowMillis) {
    long waitMillis =
        Math.clamp((nowMillis - stampMillis) / 2, LEAST_WAIT_MILLIS, MOST_WAIT_MILLIS);
    Queue<Confirmation> queue = bySeat.computeIfAbsent(seat, _ -> new ArrayDeque<>());
    if (queue.size() < MOST_PER_SEAT) {
      queue.add(new Confirmation(seat, prefix, attack, stampMillis, nowMillis + waitMillis));
    }
  }

  /** Hands over those that are due, each seat's in order, until {@code hear} returns false. */
  void drain(long nowMillis, Predicate<Confirmation> hear) {
    for (int passedOver = 0; passedOver < bySeat.size(); ) {
      int seat = bySeat.firstIntKey();
      Queue<Confirmation> queue = bySeat.getAndMoveToLast(seat);
      long waitMillis = queue.element().dueMillis() - nowMillis;
      boolean isClockSetBack = waitMillis > MOST_WAIT_MILLIS;
      if (waitMillis > 0 && !isClockSetBack) {
        passedOver++;
        continue;
      }
      passedOver = 0;
      Confirmation next = queue.remove();
      if (queue.isEmpty()) {
        bySeat.remove(seat);
      }
      if (!hear.test(next)) {
        return;
      }
    }
  }
}
