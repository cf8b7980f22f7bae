package repmesh.core.credibility;

import java.util.Arrays;
import java.util.BitSet;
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
  private final int[] within;
  private final int[] unused;

  private int from;
  private int to;

  /**
   * @param rights in the order of their slots
   * @param keptSlots for how long a right claim can make an error good
   */
  OwnRights(List<Claim> rights, UnscoredConfirmers unscored, int keptSlots, Seats seats) {
    within = new int[seats.rows()];
    unused = new int[seats.rows()];
    this.unscored = unscored;
    this.rights = rights;
    this.keptSlots = keptSlots;
  }

  /** The confirmers that have no right claim left for it. Errors come in the order of slots. */
  int[] standingBy(Claim error) {
    for (; to < rights.size() && rights.get(to).slot() <= error.slot() + Slots.NEAR; to++) {
      for (int confirmer : rights.get(to).confirmers()) {
        within[confirmer] += rights.get(to).count();
        unused[confirmer] += rights.get(to).count();
      }
    }
    for (; from < to && rights.get(from).slot() < error.slot() - keptSlots; from++) {
      for (int confirmer : rights.get(from).confirmers()) {
        within[confirmer] -= rights.get(from).count();
        unused[confirmer] = Math.min(unused[confirmer], within[confirmer]);
      }
    }
    BitSet withoutRoom = unscored.at(error.slot());
    int[] rest = new int[error.confirmers().length];
    int size = 0;
    for (int confirmer : error.confirmers()) {
      rest[size] = confirmer;
      size += unused[confirmer] <= 0 && !withoutRoom.get(confirmer) ? 1 : 0;
    }
    return size == rest.length ? rest : Arrays.copyOf(rest, size);
  }

  /** Each of its other confirmers makes it good. */
  void useFor(Claim error) {
    for (int confirmer : error.confirmers()) {
      if (unused[confirmer] > 0) {
        unused[confirmer] -= Debt.RIGHTS_PER_ERROR;
      }
    }
  }
}
