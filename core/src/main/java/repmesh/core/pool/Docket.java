package repmesh.core.pool;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Prefix;

/** The open cases, by prefix and by when they are due. Trees never stop to grow. */
final class Docket {
  private static final Prefix BEFORE_ALL = Prefix.v4(0, 0);

  private final List<TreeMap<Prefix, Case>> parts =
      Stream.generate(TreeMap<Prefix, Case>::new).limit(Pool.SNAPSHOT_PARTS).toList();
  private final TreeSet<Case> agenda =
      new TreeSet<>(Comparator.<Case>comparingLong(c -> c.dueMillis).thenComparing(c -> c.prefix));
  private int patrolPart;
  private Prefix patrolled = BEFORE_ALL;

  /** The same on every node. */
  static int partOf(Prefix prefix) {
    return Long.bitCount(prefix.high() ^ prefix.low()) % Pool.SNAPSHOT_PARTS;
  }

  @Nullable Case find(Prefix prefix) {
    return parts.get(partOf(prefix)).get(prefix);
  }

  Case open(Prefix prefix) {
    return parts.get(partOf(prefix)).computeIfAbsent(prefix, Case::new);
  }

  void close(Case done) {
    schedule(done, Case.NOT_DUE);
    parts.get(partOf(done.prefix)).remove(done.prefix);
  }

  void schedule(Case open, long dueMillis) {
    if (dueMillis == open.dueMillis) {
      return;
    }
    if (open.dueMillis != Case.NOT_DUE) {
      agenda.remove(open);
    }
    open.dueMillis = dueMillis;
    if (dueMillis != Case.NOT_DUE) {
      agenda.add(open);
    }
  }

  /** Has the case reviewed by then at the latest. */
  void hasten(Case open, long dueMillis) {
    schedule(open, Math.min(open.dueMillis, dueMillis));
  }

  /** The case that has been due for longest. It stays so until it is scheduled again. */
  @Nullable Case due(long nowMillis) {
    return agenda.isEmpty() || agenda.first().dueMillis > nowMillis ? null : agenda.first();
  }

  /** In the order of their prefixes. */
  Collection<Case> part(int part) {
    return parts.get(part).values();
  }

  Stream<Case> all() {
    return parts.stream().flatMap(part -> part.values().stream());
  }

  /** Visits the next few cases of a round, and tells whether the round is over. */
  boolean patrol(int most, Consumer<Case> visitor) {
    int left = most;
    for (; patrolPart < parts.size(); patrolPart++) {
      for (Case next : parts.get(patrolPart).tailMap(patrolled, false).values()) {
        if (left-- == 0) {
          return false;
        }
        visitor.accept(next);
        patrolled = next.prefix;
      }
      patrolled = BEFORE_ALL;
    }
    patrolPart = 0;
    return true;
  }
}
