package repmesh.core.certification;

import static repmesh.core.host.Timing.NEVER;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.evidence.EvidenceStore;
import repmesh.core.host.Disk;
import repmesh.core.log.Allowance;
import repmesh.core.log.EarlierShares;
import repmesh.core.log.EvidenceBudget;
import repmesh.core.membership.Membership;
import repmesh.core.roster.Lineage;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/**
 * Sets each reporter's share of the evidence. An author keeps to the quota of the roster that it
 * has in force, and may learn of the next one late. So a share rises at once, but falls only when
 * all that was written within {@link Allowance#ROSTER_GRACE_MILLIS} of the change has expired. A
 * roster states the {@link EarlierShares} for a node that has missed them.
 */
public final class EvidenceShares {
  private static final String NAME = "evidence-shares";

  /**
   * @param version of the last roster that this node had in force
   * @param unknownUntilMillis what was written until then is held to no share, or NEVER
   */
  private record Known(long version, long ofSeat, long unknownUntilMillis) {
    static Known read(ByteReader in) {
      return new Known(in.number(), in.number(), in.number());
    }

    void saveTo(Disk disk) {
      disk.save(
          NAME,
          ByteWriter.encode(out -> {
            out.number(version);
            out.number(ofSeat);
            out.number(unknownUntilMillis);
          }));
    }
  }

  private final EvidenceStore evidence;
  private final Membership membership;
  private final Disk history;

  /** It has a copy for the seat's next key. */
  private final Disk data;

  private Known known;

  // By the newest roster, or one since that of the record if that gives more.
  private long dueOfSeat;
  private long ofGuest;

  EvidenceShares(EvidenceStore evidence, Membership membership, Disk history, Disk data) {
    this.evidence = evidence;
    this.membership = membership;
    this.history = history;
    this.data = data;
    byte[] saved = history.load(NAME);
    saved = saved == null ? data.load(NAME) : saved;
    known = saved == null ? new Known(0, 0, NEVER) : ByteReader.decode(saved, Known::read);
    known.saveTo(history);
    known.saveTo(data);
    membershipChanged();
  }

  /** Authors may have kept to another quota than the roster's until then. */
  public static void noteUnknownQuota(Disk history, long untilMillis) {
    new Known(0, 0, untilMillis).saveTo(history);
  }

  void membershipChanged() {
    Roster inForce = membership.inForce();
    Roster newest = membership.directory().roster();
    var budget = new EvidenceBudget(inForce);
    var newestBudget = new EvidenceBudget(newest);
    evidence.admitBy(budget);
    ofGuest = newestBudget.shareOf(Reporter.FIRST_GUEST);
    long stated = EarlierShares.largestAfter(known.version, newest);
    boolean hasChanged = membership.proof() != null && inForce.version() != known.version;
    long version = hasChanged ? inForce.version() : known.version;
    dueOfSeat =
        Math.max(
            Math.max(newestBudget.shareOf(0), budget.shareOf(0)),
            EarlierShares.largestAfter(version, newest));
    take(
        new Known(
            version,
            Math.max(Math.max(known.ofSeat, stated), dueOfSeat),
            hasChanged && mayHideAShare(inForce) ? knownToAllMillis() : known.unknownUntilMillis));
  }

  void tick() {
    if (membership.proof() == null) {
      return;
    }
    if (membership.inForce().version() != known.version) {
      membershipChanged();
    }
    long keptFromMillis = evidence.keptFromMillis();
    var next =
        new Known(
            known.version,
            keptFromMillis > knownToAllMillis() ? dueOfSeat : known.ofSeat,
            keptFromMillis > known.unknownUntilMillis ? NEVER : known.unknownUntilMillis);
    if (!next.equals(known)) {
      take(next);
    }
  }

  private long knownToAllMillis() {
    return membership.changedMillis() + Allowance.ROSTER_GRACE_MILLIS;
  }

  /** An earlier release's tool made it, and this node may have missed a roster before it. */
  private boolean mayHideAShare(Roster next) {
    boolean followsTheKnown =
        known.version > 0
            && (next.version() == known.version + 1
                || Lineage.baseVersionOf(next) == known.version);
    return membership.opening() != null && !EarlierShares.areStatedBy(next) && !followsTheKnown;
  }

  /** It needs no sync: a start that finds an older record goes by what the roster states. */
  private void take(Known next) {
    if (!next.equals(known)) {
      next.saveTo(history);
      next.saveTo(data);
    }
    known = next;
    evidence.shareOut(known.unknownUntilMillis == NEVER ? known.ofSeat : Long.MAX_VALUE, ofGuest);
  }
}
