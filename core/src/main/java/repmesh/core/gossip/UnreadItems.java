package repmesh.core.gossip;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * What one seat of the cell has relayed, and a late node has yet to check. Each relay has its own,
 * so that a liar's forgeries take the place of no other's items.
 */
final class UnreadItems {
  /** Over 10 s of an honest relay in the largest mesh. */
  private static final int MOST_BYTES = 1 << 20;

  private static final int OVERHEAD_BYTES = 200;

  /** An item as it came, until it is opened. */
  static final class Unread {
    final int author;
    final long stampMillis;
    final int bytes;
    long cameMillis;
    @Nullable CompactItem compact;
    @Nullable Item item;
    ItemIntake.Source source = ItemIntake.Source.RELAYED;

    Unread(Item item) {
      this(item.reporter(), item.signed().stampMillis(), item.wireBytes());
      this.item = item;
    }

    Unread(CompactItem compact) {
      this(compact.reporter(), compact.stampMillis(), compact.wireBytes());
      this.compact = compact;
    }

    private Unread(int author, long stampMillis, int bytes) {
      this.author = author;
      this.stampMillis = stampMillis;
      this.bytes = bytes;
    }
  }

  private final ArrayDeque<Unread> inOrder = new ArrayDeque<>();

  /** By author, the last that came. A newer heartbeat makes the older ones needless. */
  private final Int2ObjectLinkedOpenHashMap<Unread> newest = new Int2ObjectLinkedOpenHashMap<>();

  private long newestSinceMillis;
  private long bytes;

  void add(Unread unread, long uptimeMillis) {
    unread.cameMillis = uptimeMillis;
    newestSinceMillis = newest.isEmpty() ? uptimeMillis : newestSinceMillis;
    inOrder.add(unread);
    newest.put(unread.author, unread);
    bytes += unread.bytes + OVERHEAD_BYTES;
  }

  boolean isEmpty() {
    return inOrder.isEmpty();
  }

  boolean isFull() {
    return bytes > MOST_BYTES;
  }

  /** For how long the oldest item has waited. */
  long waitedMillis(long uptimeMillis) {
    return isEmpty() ? 0 : uptimeMillis - inOrder.element().cameMillis;
  }

  /** The same of the heartbeats that {@link #takeNewest} has yet to give. */
  long newestWaitedMillis(long uptimeMillis) {
    return newest.isEmpty() ? 0 : uptimeMillis - newestSinceMillis;
  }

  /** Gives each author's last item once. It stays in the queue. */
  Unread takeNewest() {
    return newest.removeFirst();
  }

  boolean hasNewest() {
    return !newest.isEmpty();
  }

  Unread takeOldest() {
    Unread unread = inOrder.remove();
    newest.remove(unread.author, unread);
    bytes -= unread.bytes + OVERHEAD_BYTES;
    return unread;
  }
}
