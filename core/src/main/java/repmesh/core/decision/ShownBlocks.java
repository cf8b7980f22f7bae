package repmesh.core.decision;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.PooledBlocks.Shown;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;

/**
 * The pooled blocks, by prefix and by their ends. Each step down a large tree waits for memory, so
 * a block enters the two trees once, and is looked up, certified and renewed without them.
 */
final class ShownBlocks {
  private static final class Row implements Comparable<Row> {
    final Prefix prefix;
    long quorumMillis;
    long endMillis;
    long sinceMillis;
    boolean isLocal;

    /** Its place by time. It is never after its end, and catches up when it is reached. */
    long filedMillis = Long.MAX_VALUE;

    Row(Prefix prefix) {
      this.prefix = prefix;
    }

    Shown shown() {
      return new Shown(prefix, quorumMillis, endMillis, sinceMillis, isLocal);
    }

    @Override
    public int compareTo(Row other) {
      int order = Long.compare(filedMillis, other.filedMillis);
      return order != 0 ? order : prefix.compareTo(other.prefix);
    }
  }

  private final SaltedMap<Prefix, Row> rows;
  private final NavigableMap<Prefix, Row> inOrder = new TreeMap<>();
  private final NavigableSet<Row> byTime = new TreeSet<>();

  ShownBlocks(Salt salt) {
    rows = new SaltedMap<>(salt);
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
      inOrder.put(row.prefix, row);
    } else if (shown.endMillis() < row.filedMillis) {
      byTime.remove(row);
    }
    row.quorumMillis = shown.quorumMillis();
    row.endMillis = shown.endMillis();
    row.sinceMillis = shown.sinceMillis();
    row.isLocal = shown.isLocal();
    if (row.endMillis < row.filedMillis) {
      file(row);
    }
  }

  void remove(Prefix prefix) {
    Row row = rows.remove(prefix);
    if (row != null) {
      inOrder.remove(prefix);
      byTime.remove(row);
    }
  }

  Set<Prefix> snapshot() {
    return rows.keySnapshot();
  }

  /** In the order of the prefixes. */
  Stream<Shown> after(@Nullable Prefix prefix) {
    // A stream of the view itself would first count it.
    Iterator<Row> rest =
        (prefix == null ? inOrder : inOrder.tailMap(prefix, false)).values().iterator();
    return StreamSupport.stream(
            Spliterators.spliteratorUnknownSize(rest, Spliterator.ORDERED), false)
        .map(Row::shown);
  }

  /** Those that end by then, in that order. */
  List<Shown> endingBy(long millis) {
    var old = new ArrayList<Shown>();
    Row next = byTime.isEmpty() ? null : byTime.first();
    for (Row last = null; next != null && next.filedMillis <= millis; ) {
      if (next.filedMillis < next.endMillis) {
        byTime.remove(next);
        file(next);
      } else {
        old.add(next.shown());
        last = next;
      }
      next = last == null ? byTime.first() : byTime.higher(last);
    }
    return old;
  }

  private void file(Row row) {
    row.filedMillis = row.endMillis;
    byTime.add(row);
  }
}
