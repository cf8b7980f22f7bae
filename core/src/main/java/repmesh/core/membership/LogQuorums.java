package repmesh.core.membership;

import repmesh.core.roster.Roster;

/**
 * Every count that a log rests on, among so many seats that count. A stolen key, or an author that
 * was put back, is one of the f that may lie. {@code LogQuorumsTest} states how the groups overlap.
 */
public record LogQuorums(int seats) {
  public static LogQuorums of(Roster roster) {
    return new LogQuorums(roster.seatCount());
  }

  /**
   * W marks prove a page, since no rival can have as many. The author's signature is its seat's
   * mark. A page is stored on so many receipts, and read on so many answers.
   */
  public int toProve() {
    return Quorums.wide(seats);
  }

  /** W + f receipts acknowledge a page at once: the honest ones among them can prove it alone. */
  public int toAcknowledge() {
    return toProve() + liars();
  }

  /**
   * So many seats besides the author make a head final by their endorsements, and acknowledge it
   * once they have synced it as final. They are also most of those seats, which matters only in a
   * mesh too small to allow for a liar.
   */
  public int toBeFinal(boolean isAuthorSeated) {
    return isAuthorSeated ? Math.max(toProve() - 1, (seats - 1) / 2 + 1) : toProve();
  }

  /** The word of so many seats besides the author shows that a head is final at an honest one. */
  public int toVouch() {
    return Math.max(1, liars()) + 1;
  }

  /** So many include an honest author, or an honest endorser of each final head. W at most. */
  public int toLearn(boolean isAuthorSeated) {
    return seats - toBeFinal(isAuthorSeated) + liars() + (isAuthorSeated ? 0 : 1);
  }

  /**
   * So many include an honest one of any that have stored a page. A log ends where they say so, to
   * a reader and to its author after a reboot. It is W, or fewer if those meet any majority.
   */
  public int toEnd() {
    return Math.min(toProve(), (seats - 1) / 2 + liars() + 1);
  }

  private int liars() {
    return Roster.liarsAmong(seats);
  }
}
