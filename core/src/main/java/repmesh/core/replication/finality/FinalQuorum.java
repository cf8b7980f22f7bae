package repmesh.core.replication.finality;

import repmesh.core.membership.Quorums;
import repmesh.core.roster.Roster;

/**
 * How many endorsements a head of one log takes.
 *
 * @param toBeFinal seats besides its author. Two such groups share an honest seat. And each has an
 *     honest seat of those that acknowledged any page, so a stolen key cannot displace that page
 *     with the help of the seats that missed it
 * @param toLearn so many seats include an honest author, or an honest endorser of each final head
 */
record FinalQuorum(int toBeFinal, int toLearn) {
  enum Author {
    SEATED,
    /** It is one of the f, so one fewer of the others can lie. */
    SEATED_AND_FORKED,
    UNSEATED
  }

  static FinalQuorum of(Roster roster, Author author) {
    int others = roster.seatCount() - (author == Author.UNSEATED ? 0 : 1);
    int liars = roster.liarsAtMost();
    int acknowledging = Quorums.acknowledging(roster.seatCount());
    int otherLiars = author == Author.SEATED_AND_FORKED ? Math.max(0, liars - 1) : liars;
    int toBeFinal = Math.max((others + otherLiars) / 2, others - acknowledging + liars) + 1;
    return new FinalQuorum(toBeFinal, others - (others + liars) / 2 + liars);
  }

  /** No log's head is learnt from fewer. */
  static int leastToLearn(Roster roster) {
    return of(roster, Author.SEATED).toLearn;
  }
}
