package repmesh.core.certification;

import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.MalformedException;
import repmesh.core.membership.Membership;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;

/**
 * How long after its quorum's time a new block ends: a life and a hold. It goes by the newest
 * roster, so that seats agree whether or not they have restarted under it.
 */
final class BlockSpan {
  private final Rules rules;
  private final Membership membership;
  private @Nullable Roster read;
  private long millis;

  BlockSpan(Rules rules, Membership membership) {
    this.rules = rules;
    this.membership = membership;
  }

  @SuppressWarnings("ReferenceEquality") // The newest roster is one object.
  long millis() {
    Roster roster = membership.directory().roster();
    if (roster != read) {
      read = roster;
      millis =
          stated(roster, "verdict_life_seconds", rules.lifeMillis())
              + stated(roster, "block_hold_seconds", rules.holdMillis());
    }
    return millis;
  }

  /** Whether that block had another span, and had run out when the roster took effect. */
  boolean hasChangedSince(QuorumTimes.Attack attack) {
    return attack.endMillis() <= membership.changedMillis()
        && attack.endMillis() - attack.millis() != millis();
  }

  /** No node starts on a bad value, and a running one warns of it. */
  private static long stated(Roster roster, String name, long otherwiseMillis) {
    try {
      return roster.wholeSetting(name, Integer.MAX_VALUE).stream()
          .map(seconds -> seconds * 1_000)
          .findAny()
          .orElse(otherwiseMillis);
    } catch (MalformedException _) {
      return otherwiseMillis;
    }
  }
}
