package repmesh.core.decision;

import java.util.function.Consumer;
import java.util.stream.Stream;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedSet;

/**
 * The prefixes that have joined or left the allowlist since their state was last announced. One
 * change can move millions, which are too many to announce in one step.
 */
final class UnannouncedAllows {
  static final int MOST_PER_STEP = 20_000;

  private final Salt salt;

  /** Those of the latest change first. */
  private SaltedSet<Prefix> prefixes;

  UnannouncedAllows(Salt salt) {
    this.salt = salt;
    prefixes = new SaltedSet<>(salt);
  }

  /** One that was waiting is now back in its announced state. A prefix may be named twice. */
  void flip(Stream<Prefix> moved) {
    var distinct = new SaltedSet<>(moved.toList(), salt);
    if (prefixes.isEmpty()) {
      prefixes = distinct;
      return;
    }
    for (Prefix prefix : distinct) {
      if (!prefixes.remove(prefix)) {
        prefixes.addAndMoveToFirst(prefix);
      }
    }
  }

  boolean take(Prefix prefix) {
    return !prefixes.isEmpty() && prefixes.remove(prefix);
  }

  void takeSome(Consumer<Prefix> announce) {
    for (int left = MOST_PER_STEP; left > 0 && !prefixes.isEmpty(); left--) {
      announce.accept(prefixes.removeFirst());
    }
  }
}
