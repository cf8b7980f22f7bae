package repmesh.core.certification;

import java.util.function.LongSupplier;
import java.util.function.Predicate;
import repmesh.core.log.entry.Prefix;

/**
 * The most quorums that a seat takes on. Posts are refused well before that, but liars heed no
 * refusal, and can top up far more verdicts than the heap holds as blocks.
 *
 * @param heapBytes what every node of the roster has, since a certificate binds them all
 * @param isHeld whether the prefix has a quorum already, which can always be renewed or lifted
 */
record QuorumLimit(LongSupplier heapBytes, LongSupplier heldBytes, Predicate<Prefix> isHeld) {
  boolean holds(Prefix prefix) {
    return isHeld.test(prefix);
  }

  long freeBytes() {
    return Math.max(0, heapBytes.getAsLong() / 3 * 2 - heldBytes.getAsLong());
  }

  boolean mayFind(Prefix prefix) {
    return freeBytes() > 0 || holds(prefix);
  }

  /** Seats stop finding at slightly different prefixes, and those last finds must not stay due. */
  boolean mayEndorse(Prefix prefix) {
    return heldBytes.getAsLong() < heapBytes.getAsLong() / 4 * 3 || holds(prefix);
  }
}
