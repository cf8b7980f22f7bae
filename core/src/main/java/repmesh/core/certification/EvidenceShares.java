package repmesh.core.certification;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.evidence.EvidenceStore;
import repmesh.core.host.Disk;
import repmesh.core.host.Timing;
import repmesh.core.log.EvidenceBudget;
import repmesh.core.membership.Membership;
import repmesh.core.sync.Freshness;

/**
 * Sets each reporter's share of the evidence. A share rises at once, but falls only when all that
 * was written under the higher quota has expired, since an honest seat may have used that quota.
 */
public final class EvidenceShares {
  private static final String UNKNOWN_UNTIL = "quota-unknown-until";

  private final EvidenceStore evidence;
  private final Membership membership;
  private final Freshness freshness;
  private final long firstVersion;
  private EvidenceBudget newest;
  private boolean mayFall = true;

  EvidenceShares(EvidenceStore evidence, Membership membership, Freshness freshness, Disk history) {
    this.evidence = evidence;
    this.membership = membership;
    this.freshness = freshness;
    firstVersion = membership.inForce().version();
    newest = new EvidenceBudget(membership.directory().roster());
    membershipChanged();
    byte[] saved = history.load(UNKNOWN_UNTIL);
    if (saved != null) {
      evidence.doubtSharesUntil(ByteReader.decode(saved, ByteReader::number));
    }
  }

  /** Authors may have kept to another quota than the roster's until then. */
  public static void noteUnknownQuota(Disk history, long untilMillis) {
    history.save(UNKNOWN_UNTIL, ByteWriter.encode(out -> out.number(untilMillis)));
  }

  void membershipChanged() {
    if (!newest.isOf(membership.directory().roster())) {
      newest = new EvidenceBudget(membership.directory().roster());
      mayFall = true;
    }
    evidence.widenShares(newest);
  }

  void tick() {
    long version = membership.inForce().version();
    boolean knewTheRosterBefore =
        version != firstVersion && freshness.missedChangeMillis() == Timing.NEVER;
    if (membership.opening() != null && !knewTheRosterBefore) {
      evidence.doubtSharesUntil(membership.changedMillis() + Timing.PROMISE_MILLIS);
    }
    if (mayFall
        && version == membership.directory().roster().version()
        && evidence.keptFromMillis() > membership.changedMillis()) {
      mayFall = false;
      evidence.shareOut(newest);
    }
  }
}
