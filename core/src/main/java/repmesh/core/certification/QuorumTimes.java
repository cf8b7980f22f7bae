package repmesh.core.certification;

import static repmesh.core.host.Timing.NEVER;

import repmesh.core.log.entry.Prefix;
import repmesh.core.policy.Interventions;

/**
 * What is certified of a prefix. The order in which the quorums of a block come makes no
 * difference, and neither does the policy until it is asked.
 *
 * @param longest the attack that ends last. It is the newest, unless the rules were shortened
 * @param first of the earliest claim of the newest block, whose {@link Origin} the next two are
 * @param waitingMillis the newest quorum of clears that is known to have waited
 */
public record QuorumTimes(
    Attack newest,
    Attack longest,
    Attack first,
    long statedMillis,
    long liftedMillis,
    long clearMillis,
    long waitingMillis) {
  static final QuorumTimes NONE =
      new QuorumTimes(Attack.NONE, Attack.NONE, Attack.NONE, NEVER, NEVER, NEVER, NEVER);

  /** An attack quorum's time, its block's end by the rules of that time, and its claim's turn. */
  public record Attack(long millis, long endMillis, long turnMillis) {
    private static final Attack NONE = new Attack(NEVER, NEVER, NEVER);

    long spanMillis() {
      return endMillis - millis;
    }
  }

  public long attackMillis() {
    return newest.millis;
  }

  /** The turn of the claim that last made it a block. */
  public long sinceMillis() {
    return first.turnMillis;
  }

  /** When the block began. A pause goes by this. */
  public long beganMillis() {
    return statedMillis != NEVER ? statedMillis : first.turnMillis;
  }

  /**
   * The date of the last lift in force that has ended a block of the prefix, or NEVER. No quorum up
   * to then blocks.
   */
  public long liftedUntilMillis(Prefix prefix, Interventions policy) {
    long untilMillis = policy.liftedUntilMillis(prefix, liftedMillis);
    for (Interventions.Span span : policy.liftsOfAll()) {
      // A quorum that was claimed after the lift may have needed a verdict from after it.
      boolean isEnded =
          (span.has(newest.millis) && newest.turnMillis <= span.toMillis())
              || (span.has(first.millis)
                  && (first.turnMillis <= span.toMillis() || beganMillis() > span.toMillis()));
      untilMillis = Math.max(untilMillis, isEnded ? span.toMillis() : NEVER);
    }
    return untilMillis;
  }

  /** When the block ends, if the newest attack is not lifted. */
  public long endMillis() {
    return longest.millis >= clearMillis ? longest.endMillis : newest.endMillis;
  }

  /** Whether such an attack quorum blocks now. The newer quorum wins, and a tie blocks. */
  public boolean blocksWith(long quorumMillis, long endMillis, long nowMillis) {
    return quorumMillis != NEVER && quorumMillis >= clearMillis && nowMillis < endMillis;
  }

  /** Whatever the policy says. */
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
    return new QuorumTimes(
        newest, longest, first, statedMillis, liftedMillis, millis, waitingMillis);
  }

  QuorumTimes withWaitingLift(long millis) {
    return new QuorumTimes(newest, longest, first, statedMillis, liftedMillis, clearMillis, millis);
  }

  QuorumTimes with(Attack attack, Origin origin) {
    boolean isNewer = attack.millis > newest.millis || attack.endMillis > longest.endMillis;
    boolean isFirst;
    boolean isDated;
    if (!blocks(attack.turnMillis)) {
      isFirst = isNewer;
      isDated = isNewer;
    } else if (order(attack.millis, origin) != 0) {
      isFirst = order(attack.millis, origin) > 0;
      isDated = isFirst;
    } else {
      isFirst = attack.turnMillis < first.turnMillis;
      isDated = origin.isStated() && (isFirst || statedMillis == NEVER);
    }
    return new QuorumTimes(
        isNewer && attack.millis >= newest.millis ? attack : newest,
        isNewer && attack.endMillis >= longest.endMillis ? attack : longest,
        isFirst ? attack : first,
        isDated ? origin.beganMillis() : statedMillis,
        isDated ? origin.liftedMillis() : liftedMillis,
        clearMillis,
        waitingMillis);
  }

  /**
   * Above 0 if a quorum of that time and origin tells of a later lift, or is the first after it.
   */
  int order(long quorumMillis, Origin origin) {
    return origin.liftedMillis() != liftedMillis
        ? Long.compare(origin.liftedMillis(), liftedMillis)
        : Boolean.compare(quorumMillis > liftedMillis, first.millis > liftedMillis);
  }
}
