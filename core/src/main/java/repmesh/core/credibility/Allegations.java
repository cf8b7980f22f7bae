package repmesh.core.credibility;

import repmesh.core.evidence.EvidenceStore;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Reporter;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;

/**
 * The claims that any confirmer holds against a seat, each once. One is taken back when it turns
 * out to be right, or to be shared by more seats than can be liars.
 */
final class Allegations {
  /** The verdicts on a prefix that any confirmer has blamed, and when the last did. */
  private record Blamed(ScoredClaims claims, int minute) {}

  /** No more than the table's prefixes and their verdicts. */
  private final SaltedMap<Prefix, Blamed> blamed;

  private final Ledger ledger;
  private final EvidenceStore evidence;
  private int minutesRun;

  Allegations(Ledger ledger, EvidenceStore evidence, Salt salt) {
    this.ledger = ledger;
    this.evidence = evidence;
    blamed = new SaltedMap<>(salt);
  }

  boolean areOn(Prefix prefix) {
    return blamed.containsKey(prefix);
  }

  /**
   * Takes {@link Score}s. Right ones only cancel errors, since the ledger has them from quorums.
   */
  void add(Prefix prefix, long[] scores, Seats seats) {
    if (scores.length == 0) {
      return;
    }
    Blamed earlier = blamed.get(prefix);
    ScoredClaims claims = earlier == null ? new ScoredClaims() : earlier.claims;
    var _ = claims.merge(scores, seats, Slots.firstOpen(evidence.horizonMillis()), this::book);
    blamed.putAndMoveToLast(prefix, new Blamed(claims, minutesRun));
  }

  void meshRan() {
    minutesRun++;
    while (!blamed.isEmpty()
        && minutesRun - blamed.firstEntry().getValue().minute > Minutes.JUDGED) {
      blamed.removeFirst();
    }
  }

  private void book(long score, int lag, int sign) {
    if (Score.isWrong(score)
        && lag == ScoredClaims.UNSHARED
        && !Reporter.isGuest(Score.seat(score))) {
      ledger.add(score, lag, sign);
    }
  }
}
