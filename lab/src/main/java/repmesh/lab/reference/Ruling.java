package repmesh.lab.reference;

import java.util.ArrayList;
import java.util.List;
import repmesh.lab.reference.Phase.Block;
import repmesh.lab.traffic.Label;

/**
 * The right answers for one prefix.
 *
 * @param firstSeenMillis when the first accusation was due, or -1 if there was none
 * @param amplyClearedMillis when its clears first certainly needed no liar, or the largest long if
 *     they never did
 * @param isContested whether a quorum may have cleared it
 * @param changes the phases, but for the end of a hold
 */
public record Ruling(
    Label label,
    long firstSeenMillis,
    long amplyClearedMillis,
    boolean isContested,
    List<Phase> changes,
    long holdMillis) {
  /** In order, from a forbidden one at time 0. A block is owed for no longer than the hold. */
  public List<Phase> phases(long endMillis) {
    var all = new ArrayList<Phase>();
    for (int i = 0; i < changes.size(); i++) {
      Phase phase = changes.get(i);
      all.add(phase);
      long lapseMillis = phase.fromMillis() + holdMillis;
      long nextMillis = i + 1 < changes.size() ? changes.get(i + 1).fromMillis() : endMillis;
      if (phase.block() == Block.OWED && lapseMillis < nextMillis) {
        all.add(new Phase(lapseMillis, Block.ALLOWED, false));
      }
    }
    return all;
  }
}
