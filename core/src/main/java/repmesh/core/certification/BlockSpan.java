package repmesh.core.certification;

import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.MalformedException;
import repmesh.core.host.Timing;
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

  /**
   * That of a quorum on a prefix with those certificates. A renewal from before the roster has been
   * shown with the span of its block, so a shorter one does not apply to it.
   */
  long millis(QuorumTimes times, long quorumMillis) {
    return quorumMillis <= formerUntilMillis() ? longestMillis(times, quorumMillis) : millis();
  }

  /** Seats differ on when the roster took effect, and must still agree on some span. */
  boolean allows(QuorumTimes times, Finding.Quorum quorum) {
    return quorum.spanMillis() == millis()
        || (quorum.spanMillis() == longestMillis(times, quorum.millis())
            && quorum.millis() - Timing.PROMISE_MILLIS <= formerUntilMillis());
  }

  /** Until then a seat may have gone by the roster before the newest. */
  long formerUntilMillis() {
    return membership.inForce().version() < membership.directory().roster().version()
        ? Long.MAX_VALUE
        : membership.changedMillis() + Timing.SPREAD_MILLIS;
  }

  /** Whether it would have renewed a block of a shorter span, and run out before the roster. */
  boolean hadRunOut(QuorumTimes times, long quorumMillis) {
    long formerMillis = times.newest().spanMillis();
    return quorumMillis < times.endMillis()
        && formerMillis < millis()
        && quorumMillis + formerMillis <= membership.changedMillis();
  }

  private long longestMillis(QuorumTimes times, long quorumMillis) {
    return Math.max(millis(), times.blocks(quorumMillis) ? times.newest().spanMillis() : 0);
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
