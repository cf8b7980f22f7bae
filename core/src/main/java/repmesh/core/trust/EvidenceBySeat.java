package repmesh.core.trust;

import repmesh.core.log.Prefix;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/** Names each verdict's seat in place of its key, since a seat answers for all its keys. */
final class EvidenceBySeat implements Evidence {
  private final Evidence byKey;
  private int[] seats = {};

  EvidenceBySeat(Evidence byKey) {
    this.byKey = byKey;
  }

  void admit(Roster roster) {
    seats = roster.rows().stream().mapToInt(Reporter::seat).toArray();
  }

  @Override
  public void forEachVerdict(Prefix prefix, Visitor visitor) {
    byKey.forEachVerdict(
        prefix,
        (reporter, attack, confidence, stampMillis) ->
            visitor.verdict(
                reporter < seats.length ? seats[reporter] : reporter,
                attack,
                confidence,
                stampMillis));
  }
}
