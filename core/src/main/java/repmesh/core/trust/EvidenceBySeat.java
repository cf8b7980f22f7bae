package repmesh.core.trust;

import java.util.List;
import java.util.function.Supplier;
import repmesh.core.log.Prefix;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/** Names each verdict's seat in place of its key, since a seat answers for all its keys. */
record EvidenceBySeat(Evidence byKey, Supplier<Roster> roster) implements Evidence {
  @Override
  public void forEachVerdict(Prefix prefix, Visitor visitor) {
    List<Reporter> rows = roster.get().rows();
    byKey.forEachVerdict(
        prefix,
        (reporter, attack, confidence, stampMillis) ->
            visitor.verdict(
                reporter < rows.size() ? rows.get(reporter).seat() : reporter,
                attack,
                confidence,
                stampMillis));
  }
}
