package repmesh.core.certification;

import static repmesh.core.host.Timing.NEVER;

import org.jspecify.annotations.Nullable;

/** One of the {@link FoundLifts}. */
final class Lift {
  final long foundMillis;
  final long sinceMillis;

  /** The newest quorum under test, and when this node first saw it. */
  long quorumMillis;

  long seenMillis;

  /** The newest quorum that may lift, and when there first was one. */
  long provenMillis = NEVER;

  long provenAtMillis = Long.MAX_VALUE;

  long reviewedMillis = NEVER;

  /** Whether its alert is off, since there are clears or a certificate that no review has seen. */
  boolean hasNews;

  /** When its last alert came, and a time at which those clears were not yet in reach. */
  long alertedMillis;

  long newsSinceMillis;

  /** As of the last review. */
  long newerAccusers;

  boolean needsNoLiar;

  /** Null until it has waited for a life, or through a restart. */
  @Nullable LiftEvidence copy;

  /** Only for the disk while there is no copy, since the next start may have a shorter life. */
  @Nullable LiftEvidence snapshot;

  Lift(long quorumMillis, long nowMillis, long sinceMillis) {
    this.quorumMillis = quorumMillis;
    this.seenMillis = nowMillis;
    this.foundMillis = nowMillis;
    this.sinceMillis = sinceMillis;
    this.newsSinceMillis = sinceMillis;
  }

  long unreviewedSinceMillis() {
    return hasNews ? newsSinceMillis : Long.MAX_VALUE;
  }

  /** The proven quorum, or else the one under test. */
  long leadingMillis() {
    return provenMillis == NEVER ? quorumMillis : provenMillis;
  }

  void forgetProof() {
    provenMillis = NEVER;
    provenAtMillis = Long.MAX_VALUE;
  }

  /** Until its next review it is neither claimed, owed nor marked. */
  void setAside() {
    forgetProof();
    newerAccusers = Long.MAX_VALUE;
    needsNoLiar = false;
    snapshot = null;
  }

  boolean isSetAside() {
    return newerAccusers == Long.MAX_VALUE;
  }

  void test(long millis, long nowMillis) {
    quorumMillis = millis;
    seenMillis = nowMillis;
    copy = null;
  }
}
