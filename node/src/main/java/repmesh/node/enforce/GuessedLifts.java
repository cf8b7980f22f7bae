package repmesh.node.enforce;

import static repmesh.node.crypto.NodeSalt.SALT;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.SaltedSet;

/**
 * Lifts of bans that a bouncer may hold from before a ledger was lost. Nearly all are for nothing,
 * and a bouncer may run a program for each before it adds any ban, so they are paced.
 */
final class GuessedLifts {
  private static final int MOST_AT_ONCE = 1_000;
  private static final long MILLIS_EACH = 50;

  private final SaltedSet<Prefix> waiting = new SaltedSet<>(SALT);
  private long paidUntilMillis = Long.MIN_VALUE;

  /** A few go ahead of all that wait. Of many, only those of the lengths that sensors report do. */
  void add(List<Prefix> guesses) {
    for (Prefix guess : guesses) {
      boolean isUsual = (guess.v6() ? Set.of(48, 64) : Set.of(24)).contains(guess.length());
      if (isUsual || guesses.size() <= MOST_AT_ONCE) {
        waiting.addAndMoveToFirst(guess);
      } else {
        waiting.add(guess);
      }
    }
    if (!guesses.isEmpty()) {
      paidUntilMillis = Long.MIN_VALUE;
    }
  }

  List<Prefix> takeDue(long nowMillis) {
    paidUntilMillis = Math.max(paidUntilMillis, nowMillis - MOST_AT_ONCE * MILLIS_EACH);
    var due = new ArrayList<Prefix>();
    for (; !waiting.isEmpty() && paidUntilMillis < nowMillis; paidUntilMillis += MILLIS_EACH) {
      due.add(waiting.removeFirst());
    }
    return due;
  }

  long dueMillis() {
    return waiting.isEmpty() ? Long.MAX_VALUE : paidUntilMillis + 1_000;
  }
}
