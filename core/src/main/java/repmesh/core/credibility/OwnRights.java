package repmesh.core.credibility;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;
import repmesh.core.credibility.TrimmedCount.Claim;

/**
 * What each confirmer has itself found right of one seat's claims. It makes good the errors that
 * the same confirmer has found, so liars cannot pick those out of an honest seat's confirmations,
 * and a liar's friends can take back only their own word.
 */
final class OwnRights {
  private final List<Claim> rights;
  private final UnscoredConfirmers unscored;
  private final int keptSlots;

  // By confirmer: its right claims within reach, and those that no error has used.
  private final Int2IntOpenHashMap within = new Int2IntOpenHashMap();
  private final Int2IntOpenHashMap unused = new Int2IntOpenHashMap();

  private int from;
  private int to;

  /**
   * @param rights in the order of their slots
   * @param keptSlots for how long a right claim can make an error good
   */
  OwnRights(List<Claim> rights, UnscoredConfirmers unscored, int keptSlots) {
    this.unscored = unscored;
    this.rights = rights;
    this.keptSlots = keptSlots;
  }

  /** The confirmers that have no right claim left for it. Errors come in the order of slots. */
  int[] standingBy(Claim error) {
    for (; to < rights.size() && rights.get(to).slot() <= error.slot() + Slots.NEAR; to++) {
      for (int confirmer : rights.get(to).confirmers()) {
        within.addTo(confirmer, 1);
        unused.addTo(confirmer, 1);
      }
    }
    for (; from < to && rights.get(from).slot() < error.slot() - keptSlots; from++) {
      for (int confirmer : rights.get(from).confirmers()) {
        unused.mergeInt(confirmer, within.addTo(confirmer, -1) - 1, Math::min);
      }
    }
    return Arrays.stream(error.confirmers())
        .filter(it -> unused.get(it) <= 0 && !unscored.has(it, error.slot()))
        .toArray();
  }

  /** Each of its other confirmers makes it good. */
  void useFor(Claim error) {
    for (int confirmer : error.confirmers()) {
      if (unused.get(confirmer) > 0) {
        unused.addTo(confirmer, -Debt.RIGHTS_PER_ERROR);
      }
    }
  }
}
