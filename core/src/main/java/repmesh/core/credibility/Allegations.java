package repmesh.core.credibility;

import java.util.function.LongConsumer;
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
  /** Until their slots have closed, which waits for the progress and for a whole minute. */
  private static final int KEPT_MINUTES = Minutes.JUDGED + 3;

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

  /** Visits the {@link Score}s of the prefix that are in the ledger. */
  void forEachErrorOn(Prefix prefix, LongConsumer visitor) {
    Blamed found = blamed.get(prefix);
    if (found != null) {
      found.claims.forEach((score, lag, _) -> {
        if (isBooked(score, lag)) {
          visitor.accept(score);
        }
      });
    }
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
    while (!blamed.isEmpty() && minutesRun - blamed.firstEntry().getValue().minute > KEPT_MINUTES) {
      blamed.removeFirst();
    }
  }

  private void book(long score, int lag, int sign) {
    if (isBooked(score, lag)) {
      ledger.add(score, lag, sign);
    }
  }

  private static boolean isBooked(long score, int lag) {
    return Score.isWrong(score)
        && lag == ScoredClaims.UNSHARED
        && !Reporter.isGuest(Score.seat(score));
  }
}
