package repmesh.core.membership;

import java.util.List;
import java.util.function.Predicate;
import repmesh.core.host.Timing;
import repmesh.core.roster.Roster;

/**
 * A seat that has lost the folder beside its key may have signed a closing. So it acts as sealed
 * until enough other seats have no seal that it lacks.
 */
final class LostSeals {
  /** No closing or rival can then gain a signer on a word that this seat gave before its start. */
  private static final long WAIT_MILLIS = Membership.WORD_MILLIS + Timing.SPREAD_MILLIS / 2;

  private final int self;
  private final Terms terms;
  private final Seals seals;
  private final SeatWords words;
  private long sinceMillis = Long.MAX_VALUE;

  LostSeals(int self, Terms terms, Seals seals, SeatWords words) {
    this.self = self;
    this.terms = terms;
    this.seals = seals;
    this.words = words;
  }

  /** {@code startMillis} is when this node started, by the mesh's time. */
  void review(long startMillis) {
    if (seals.areInDoubt() && terms.proof() != null) {
      sinceMillis = startMillis + WAIT_MILLIS;
      // Once all have answered, no wait can show more.
      if (witnesses() >= needed() || othersWho(this::agrees).equals(others())) {
        seals.endDoubt();
      }
    }
  }

  String waitsFor() {
    return ("This seat has lost the folder beside its key, so it may have handed the roster over."
            + " It waits until %d other seats that still have theirs show that it has not, and %d do."
            + " Start or reach more seats, or see `repmesh recover --help`.")
        .formatted(needed(), witnesses());
  }

  /** So many include an honest one of the W - 1 others that signed with this seat. */
  private int needed() {
    Roster roster = terms.inForce();
    return roster.seatCount() - Quorums.certificate(roster) + 1;
  }

  private int witnesses() {
    return othersWho(said -> agrees(said) && !said.mayLackSeals()).size();
  }

  private boolean agrees(MembershipSection said) {
    return said.inForce().equals(terms.proven())
        && !said.hasOtherSeals()
        && (said.sealed().equals(Stage.NONE) || said.sealed().term().equals(seals.stage().term()));
  }

  private List<Integer> others() {
    return terms.inForce().seats().stream()
        .map(it -> it.number())
        .filter(it -> it != self)
        .toList();
  }

  private List<Integer> othersWho(Predicate<MembershipSection> test) {
    return others().stream().filter(seat -> words.says(seat, sinceMillis, test)).toList();
  }
}
