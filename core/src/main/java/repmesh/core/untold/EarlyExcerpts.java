package repmesh.core.untold;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import repmesh.core.log.Excerpt;

/**
 * Excerpts that came over the links before this node saw that writing has stopped. Nodes see that
 * at different moments, and each sends an excerpt on only once.
 */
final class EarlyExcerpts {
  /** In {@link Excerpt#size}. Whoever has left the most here loses its oldest. */
  static final int MOST_ITEMS = 100 * ExcerptFlood.BATCH_ITEMS;

  /** If this node has seen pages for so long since, the sender has put them into one. */
  static final long LIFE_MILLIS = 30_000;

  private static final int MESSAGES_PER_TICK = 16;

  private record Arrival(List<Excerpt> excerpts, int items, long uptimeMillis) {}

  private static final class Sender {
    final ArrayDeque<Arrival> arrivals = new ArrayDeque<>();
    int items;
  }

  private final TreeMap<Integer, Sender> senders = new TreeMap<>();
  private int items;
  private int lastServed = -1;

  void add(int peer, List<Excerpt> excerpts, long uptimeMillis) {
    int size = 1 + excerpts.stream().mapToInt(Excerpt::size).sum();
    Sender sender = senders.computeIfAbsent(peer, _ -> new Sender());
    sender.arrivals.add(new Arrival(excerpts, size, uptimeMillis));
    sender.items += size;
    items += size;
    if (items > MOST_ITEMS) {
      Sender most = Collections.max(senders.values(), Comparator.comparingInt(it -> it.items));
      // The search is paid for by what it frees.
      int untilItems = Math.min(MOST_ITEMS, items - Math.min(most.items / 2, MOST_ITEMS / 100));
      while (items > untilItems && most.items > 0) {
        removeOldest(most);
      }
    }
  }

  void forget(long uptimeMillis) {
    for (Sender sender : senders.values()) {
      while (!sender.arrivals.isEmpty()
          && uptimeMillis - sender.arrivals.element().uptimeMillis() > LIFE_MILLIS) {
        removeOldest(sender);
      }
    }
    senders.values().removeIf(sender -> sender.arrivals.isEmpty());
  }

  /** Hands over a few messages, from their senders in turn. */
  void takeSome(BiConsumer<Integer, List<Excerpt>> taker) {
    for (int taken = 0; taken < MESSAGES_PER_TICK && !senders.isEmpty(); taken++) {
      var next = senders.higherEntry(lastServed);
      next = next == null ? senders.firstEntry() : next;
      lastServed = next.getKey();
      if (next.getValue().arrivals.isEmpty()) {
        senders.remove(lastServed);
      } else {
        taker.accept(lastServed, removeOldest(next.getValue()));
      }
    }
  }

  private List<Excerpt> removeOldest(Sender sender) {
    Arrival oldest = sender.arrivals.remove();
    sender.items -= oldest.items();
    items -= oldest.items();
    return oldest.excerpts();
  }
}
