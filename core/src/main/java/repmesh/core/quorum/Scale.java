package repmesh.core.quorum;

import java.util.BitSet;
import repmesh.core.log.Entry;

/**
 * The weights that one tally uses.
 *
 * @param bySeat the weights of the seats whose verdicts are looked up
 * @param granted what every tally starts from, for verdicts that are assumed
 */
public record Scale(int[] bySeat, long granted) {
  /**
   * Grants each forker a certain verdict. Any node may have counted one from a branch that this
   * node will never see, and a liar could have given it to everyone anyway.
   */
  static Scale granting(int[] weights, BitSet forkers) {
    int[] bySeat = weights.clone();
    long granted = 0;
    for (int seat : forkers.get(0, bySeat.length).stream().toArray()) {
      granted += (long) bySeat[seat] * Entry.CERTAIN;
      bySeat[seat] = 0;
    }
    return new Scale(bySeat, granted);
  }

  /** The same, but those seats weigh nothing. */
  public Scale without(BitSet seats) {
    int[] rest = bySeat.clone();
    seats.stream().filter(seat -> seat < rest.length).forEach(seat -> rest[seat] = 0);
    return new Scale(rest, granted);
  }

  public int of(int seat) {
    return seat < bySeat.length ? bySeat[seat] : 0;
  }
}
