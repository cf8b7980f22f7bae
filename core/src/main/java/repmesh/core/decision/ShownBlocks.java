package repmesh.core.decision;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.PooledBlocks.Shown;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.CompactMap;
import repmesh.core.table.Salt;

/**
 * Blocks, by prefix and by the tick in which they end. Each step down a large tree waits for
 * memory, so only the ticks are in one.
 */
final class ShownBlocks {
  /** A link in the ring of the blocks that are filed under one tick. */
  private static class Link {
    Link previous = this;
    Link next = this;

    void unlink() {
      previous.next = next;
      next.previous = previous;
    }

    void linkBefore(Link other) {
      previous = other.previous;
      next = other;
      previous.next = this;
      other.previous = this;
    }
  }

  private static final class Row extends Link {
    final Prefix prefix;
    long quorumMillis;
    long endMillis;
    long sinceMillis;
    long beganMillis;
    boolean isLocal;
    boolean isLifted;

    /** It is never after its end, and catches up when it is reached. */
    long filedTick = Long.MAX_VALUE;

    Row(Prefix prefix) {
      this.prefix = prefix;
    }

    Shown shown() {
      return new Shown(
          prefix, quorumMillis, endMillis, sinceMillis, beganMillis, isLocal, isLifted);
    }
  }

  private final CompactMap<Prefix, Row> rows;
  private final NavigableMap<Long, Link> byTick = new TreeMap<>();

  ShownBlocks(Salt salt) {
    rows = new CompactMap<>(salt);
  }

  @Nullable Shown get(Prefix prefix) {
    Row row = rows.get(prefix);
    return row == null ? null : row.shown();
  }

  void put(Shown shown) {
    Row row = rows.get(shown.prefix());
    if (row == null) {
      row = new Row(shown.prefix());
      rows.put(row.prefix, row);
    }
    row.quorumMillis = shown.quorumMillis();
    row.endMillis = shown.endMillis();
    row.sinceMillis = shown.sinceMillis();
    row.beganMillis = shown.beganMillis();
    row.isLocal = shown.isLocal();
    row.isLifted = shown.isLifted();
    if (tickOf(row.endMillis) < row.filedTick) {
      file(row);
    }
  }

  void remove(Prefix prefix) {
    Row row = rows.remove(prefix);
    if (row != null) {
      row.unlink();
    }
  }

  int size() {
    return rows.size();
  }

  Set<Prefix> snapshot() {
    return rows.keySnapshot();
  }

  /** In the order in which they began here. */
  Stream<Shown> all() {
    return rows.values().stream().map(Row::shown);
  }

  /** Those that end by then. */
  List<Shown> endingBy(long millis) {
    var ending = new ArrayList<Shown>();
    for (var each = byTick.firstEntry();
        each != null && each.getKey() <= tickOf(millis);
        each = byTick.higherEntry(each.getKey())) {
      Link ring = each.getValue();
      for (Link link = ring.next; link instanceof Row row; ) {
        link = row.next;
        if (row.filedTick < tickOf(row.endMillis)) {
          file(row);
        } else if (row.endMillis <= millis) {
          ending.add(row.shown());
        }
      }
      if (!(ring.next instanceof Row)) {
        byTick.remove(each.getKey());
      }
    }
    return ending;
  }

  private void file(Row row) {
    row.unlink();
    row.filedTick = tickOf(row.endMillis);
    row.linkBefore(byTick.computeIfAbsent(row.filedTick, _ -> new Link()));
  }

  private static long tickOf(long millis) {
    return millis / Timing.TICK_MILLIS;
  }
}
