package repmesh.core.certification;

import static repmesh.core.host.Timing.NEVER;

import repmesh.core.roster.Rules;

/**
 * What is certified of a prefix.
 *
 * @param sinceMillis the turn of the claim that last made it a block
 */
public record QuorumTimes(long attackMillis, long clearMillis, long sinceMillis) {
  static final QuorumTimes NONE = new QuorumTimes(NEVER, NEVER, NEVER);

  /** Whether an attack quorum of that time blocks now. The newer quorum wins, and a tie blocks. */
  public boolean blocksWith(long quorumMillis, Rules rules, long nowMillis) {
    return quorumMillis != NEVER
        && quorumMillis >= clearMillis
        && nowMillis < endOf(quorumMillis, rules);
  }

  public boolean blocks(Rules rules, long nowMillis) {
    return blocksWith(attackMillis, rules, nowMillis);
  }

  public static long endOf(long quorumMillis, Rules rules) {
    return quorumMillis + rules.lifeMillis() + rules.holdMillis();
  }
}
