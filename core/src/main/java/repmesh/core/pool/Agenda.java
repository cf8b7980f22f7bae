package repmesh.core.pool;

import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import org.jspecify.annotations.Nullable;

/** When each case is next reviewed. Those due at one time are linked in a ring. */
final class Agenda {
  private final Long2ObjectSortedMap<Case> rings = new Long2ObjectRBTreeMap<>();

  void schedule(Case open, long dueMillis) {
    if (dueMillis != open.dueMillis) {
      unlink(open);
      open.dueMillis = dueMillis;
      link(open);
    }
  }

  /** The case that has been due for longest. It stays so until it is scheduled again. */
  @Nullable Case due(long nowMillis) {
    return rings.isEmpty() || rings.firstLongKey() > nowMillis
        ? null
        : rings.get(rings.firstLongKey());
  }

  private void link(Case open) {
    if (open.dueMillis == Case.NOT_DUE) {
      return;
    }
    Case first = rings.putIfAbsent(open.dueMillis, open);
    if (first != null) {
      open.next = first;
      open.previous = first.previous;
      first.previous.next = open;
      first.previous = open;
    }
  }

  private void unlink(Case open) {
    if (open.next.equals(open)) {
      rings.remove(open.dueMillis);
      return;
    }
    rings.replace(open.dueMillis, open, open.next);
    open.previous.next = open.next;
    open.next.previous = open.previous;
    open.next = open;
    open.previous = open;
  }
}
