package repmesh.core.decision;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Objects;
import repmesh.core.log.Prefix;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;

/** Members' rows in which the other stance leads, by a quorum that this node's row outdoes. */
final class OpposingRows {
  /** An honest member has a few, until it has caught up with this node. */
  private static final int MOST_FOR_A_SEAT = 2_048;

  private final SaltedMap<Prefix, Int2ObjectMap<Quorums>> byPrefix;
  private final Int2IntOpenHashMap counts = new Int2IntOpenHashMap();
  private final IntSet overflowed = new IntOpenHashSet();

  OpposingRows(Salt salt) {
    byPrefix = new SaltedMap<>(salt);
  }

  /** By seat. */
  Int2ObjectMap<Quorums> of(Prefix prefix) {
    return Objects.requireNonNullElse(byPrefix.get(prefix), Int2ObjectMaps.emptyMap());
  }

  void add(int seat, Quorums row) {
    remove(seat, row.prefix());
    if (counts.get(seat) < MOST_FOR_A_SEAT) {
      byPrefix
          .computeIfAbsent(row.prefix(), _ -> new Int2ObjectLinkedOpenHashMap<>(2))
          .put(seat, row);
      counts.addTo(seat, 1);
    } else {
      overflowed.add(seat);
    }
  }

  /** Whether a row of the seat has found no room, since this was last asked. */
  boolean hasDropped(int seat) {
    return overflowed.remove(seat);
  }

  void remove(int seat, Prefix prefix) {
    Int2ObjectMap<Quorums> rows = byPrefix.isEmpty() ? null : byPrefix.get(prefix);
    if (rows != null && rows.remove(seat) != null) {
      counts.addTo(seat, -1);
      if (rows.isEmpty()) {
        byPrefix.remove(prefix);
      }
    }
  }

  void removeAll(Prefix prefix) {
    of(prefix).keySet().forEach((int seat) -> counts.addTo(seat, -1));
    byPrefix.remove(prefix);
  }

  void clear() {
    byPrefix.clear();
    counts.clear();
    overflowed.clear();
  }
}
