package repmesh.core.certification;

import static repmesh.core.host.Timing.NEVER;

/**
 * What is certified of a prefix. The order in which its quorums come makes no difference.
 *
 * @param longest the attack that ends last. It is the newest, unless the rules were shortened
 * @param waitingMillis the newest quorum of clears that is known to have waited
 * @param sinceMillis the turn of the claim that last made it a block
 */
public record QuorumTimes(
    Attack newest, Attack longest, long clearMillis, long waitingMillis, long sinceMillis) {
  static final QuorumTimes NONE = new QuorumTimes(Attack.NONE, Attack.NONE, NEVER, NEVER, NEVER);

  /** An attack quorum's time, and when its block ends by the rules of that time. */
  public record Attack(long millis, long endMillis) {
    private static final Attack NONE = new Attack(NEVER, NEVER);

    long spanMillis() {
      return endMillis - millis;
    }
  }

  public long attackMillis() {
    return newest.millis;
  }

  /** When the block ends, if the newest attack is not lifted. */
  public long endMillis() {
    return longest.millis >= clearMillis ? longest.endMillis : newest.endMillis;
  }

  /** Whether such an attack quorum blocks now. The newer quorum wins, and a tie blocks. */
  public boolean blocksWith(long quorumMillis, long endMillis, long nowMillis) {
    return quorumMillis != NEVER && quorumMillis >= clearMillis && nowMillis < endMillis;
  }

  public boolean blocks(long nowMillis) {
    return blocksWith(attackMillis(), endMillis(), nowMillis);
  }

  boolean isLifted() {
    return clearMillis > attackMillis();
  }

  /** Whether clears wait that are newer than all that is certified. */
  boolean hasWaitingLift() {
    return waitingMillis > Math.max(attackMillis(), clearMillis);
  }

  QuorumTimes withClear(long millis) {
    return new QuorumTimes(newest, longest, millis, waitingMillis, sinceMillis);
  }

  QuorumTimes withWaitingLift(long millis) {
    return new QuorumTimes(newest, longest, clearMillis, millis, sinceMillis);
  }

  QuorumTimes with(Attack attack, long turnMillis) {
    return new QuorumTimes(
        attack.millis >= newest.millis ? attack : newest,
        attack.endMillis >= longest.endMillis ? attack : longest,
        clearMillis,
        waitingMillis,
        blocks(turnMillis) ? Math.min(sinceMillis, turnMillis) : turnMillis);
  }
}
