package repmesh.core.certification;

import static repmesh.core.host.Timing.NEVER;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.evidence.EvidenceStore;
import repmesh.core.host.Disk;
import repmesh.core.host.Timing;
import repmesh.core.log.Allowance;
import repmesh.core.log.EvidenceBudget;
import repmesh.core.membership.Membership;
import repmesh.core.roster.Lineage;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/**
 * Sets each reporter's share of the evidence. An author keeps to the quota of the roster that it
 * has in force, and may learn of the next one late. So a share rises at once, but falls only when
 * all that was written within {@link Allowance#ROSTER_GRACE_MILLIS} of the change has expired. A
 * node that has not seen each roster take effect doubts its shares for as long.
 */
public final class EvidenceShares {
  private static final String NAME = "evidence-shares";

  /**
   * @param version of the last roster that this node had in force
   */
  private record Known(long version, long ofSeat, long doubtedUntilMillis) {
    static Known read(ByteReader in) {
      return new Known(in.number(), in.number(), in.number());
    }

    void saveTo(Disk history) {
      history.save(
          NAME,
          ByteWriter.encode(out -> {
            out.number(version);
            out.number(ofSeat);
            out.number(doubtedUntilMillis);
          }));
    }
  }

  private final EvidenceStore evidence;
  private final Membership membership;
  private final Disk history;
  private Known known;

  // By the newest roster, or the one in force if that gives more.
  private long dueOfSeat;
  private long ofGuest;

  EvidenceShares(EvidenceStore evidence, Membership membership, Disk history) {
    this.evidence = evidence;
    this.membership = membership;
    this.history = history;
    byte[] saved = history.load(NAME);
    known = saved == null ? new Known(0, 0, NEVER) : ByteReader.decode(saved, Known::read);
    membershipChanged();
  }

  /** Authors may have kept to another quota than the roster's until then. */
  public static void noteUnknownQuota(Disk history, long untilMillis) {
    new Known(0, 0, untilMillis).saveTo(history);
  }

  void membershipChanged() {
    var newest = new EvidenceBudget(membership.directory().roster());
    var inForce = new EvidenceBudget(membership.inForce());
    evidence.admitBy(inForce);
    dueOfSeat = Math.max(newest.shareOf(0), inForce.shareOf(0));
    ofGuest = newest.shareOf(Reporter.FIRST_GUEST);
    take(new Known(known.version, Math.max(known.ofSeat, dueOfSeat), known.doubtedUntilMillis));
  }

  void tick(long nowMillis) {
    Roster inForce = membership.inForce();
    long knownToAllMillis = membership.changedMillis() + Allowance.ROSTER_GRACE_MILLIS;
    if (membership.proof() != null && inForce.version() != known.version) {
      boolean sawItAll =
          membership.opening() == null
              || (followsTheKnown(inForce)
                  && nowMillis - membership.changedMillis() <= Timing.PROMISE_MILLIS);
      long doubtedMillis = Math.max(known.doubtedUntilMillis, sawItAll ? NEVER : knownToAllMillis);
      take(new Known(inForce.version(), known.ofSeat, doubtedMillis));
    }
    if (dueOfSeat < known.ofSeat
        && membership.proof() != null
        && evidence.keptFromMillis() > knownToAllMillis) {
      take(new Known(known.version, dueOfSeat, known.doubtedUntilMillis));
    }
  }

  /** Whether no other roster can have been in force in between. */
  private boolean followsTheKnown(Roster next) {
    return known.version > 0
        && (next.version() == known.version + 1 || Lineage.baseVersionOf(next) == known.version);
  }

  /** It needs no sync: a start that finds an older record has not seen the change, and doubts. */
  private void take(Known next) {
    if (!next.equals(known)) {
      next.saveTo(history);
    }
    known = next;
    evidence.shareOut(known.ofSeat, ofGuest);
    evidence.doubtSharesUntil(known.doubtedUntilMillis);
  }
}
