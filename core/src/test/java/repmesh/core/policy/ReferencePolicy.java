package repmesh.core.policy;

import static repmesh.core.policy.PolicyChange.ALLOW;
import static repmesh.core.policy.PolicyChange.REMOVE;

import java.util.ArrayList;
import java.util.List;
import repmesh.core.log.entry.Prefix;

/**
 * What docs/policy.md says is in force. It knows nothing of renewals and rosters, since a renewal
 * changes nothing, and nor does a roster that is published without {@code --drop-policy}.
 */
final class ReferencePolicy {
  /** A change, which ends the entries of its prefix that are dated up to {@code endsUpToMillis}. */
  record Change(
      String kind,
      Prefix prefix,
      boolean alone,
      long dateMillis,
      long untilMillis,
      long endsUpToMillis) {
    boolean repeats(Change old) {
      return kind.equals(ALLOW)
          && prefix.equals(old.prefix)
          && dateMillis > old.dateMillis
          && untilMillis >= old.untilMillis;
    }

    boolean ends(Change other) {
      return prefix.equals(other.prefix)
          && other.dateMillis <= endsUpToMillis
          && (!alone || other.alone);
    }
  }

  private final List<Change> published = new ArrayList<>();

  /** An allow by one key is kept by saying it again, so one that a later allow outlasts may go. */
  static List<Change> withoutRepeated(List<Change> entries) {
    return entries.stream()
        .filter(old -> !old.alone || entries.stream().noneMatch(it -> it.repeats(old)))
        .toList();
  }

  void publish(Change change) {
    if (!published.contains(change)) {
      published.add(change);
    }
  }

  boolean hasEnded(Change change, long nowMillis) {
    return nowMillis >= change.untilMillis || published.stream().anyMatch(it -> it.ends(change));
  }

  List<Change> inForce(long nowMillis) {
    return published.stream()
        .filter(it -> !it.kind.equals(REMOVE) && !hasEnded(it, nowMillis))
        .toList();
  }
}
