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
 * @param renewedMillis the earliest that a claim of the newest attack states, or NEVER
 * @param waitingMillis the newest quorum of clears that is known to have waited
 */
public record QuorumTimes(
    Attack newest,
    Attack longest,
    Attack first,
    long statedMillis,
    long liftedMillis,
    long renewedMillis,
    long clearMillis,
    long waitingMillis) {
  static final QuorumTimes NONE =
      new QuorumTimes(Attack.NONE, Attack.NONE, Attack.NONE, NEVER, NEVER, NEVER, NEVER, NEVER);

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

  /**
   * When the block began. A pause goes by this. Claims of earlier versions do not tell where a
   * lifted block began again, so it counts from its newest quorum, as it did for them.
   */
  public long beganMillis(Prefix prefix, Interventions policy) {
    return statedMillis == NEVER && policy.lifts(prefix, first.turnMillis)
        ? Math.max(first.turnMillis, newest.millis)
        : beganMillis();
  }

  long beganMillis() {
    return statedMillis != NEVER ? statedMillis : first.turnMillis;
  }

  /**
   * The date of the last lift in force that has ended a block of the prefix, or NEVER. No quorum up
   * to then blocks.
   */
  public long liftedUntilMillis(Prefix prefix, Interventions policy) {
    long untilMillis = policy.liftedUntilMillis(prefix, liftedMillis);
    for (Interventions.Span span : policy.liftsOfAll()) {
      boolean isEnded =
          (span.has(newest.millis) && isNewestCompleteBy(span.toMillis()))
              || (span.has(first.millis)
                  && (first.turnMillis <= span.toMillis() || beganMillis() > span.toMillis()));
      untilMillis = Math.max(untilMillis, isEnded ? span.toMillis() : NEVER);
    }
    return untilMillis;
  }

  /**
   * A quorum that was claimed later may have needed a later verdict. Earlier versions did not ask,
   * and what they lifted stays lifted.
   */
  private boolean isNewestCompleteBy(long millis) {
    return newest.turnMillis <= millis
        || (renewedMillis != NEVER && renewedMillis <= millis)
        || statedMillis == NEVER;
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
        newest, longest, first, statedMillis, liftedMillis, renewedMillis, millis, waitingMillis);
  }

  QuorumTimes withWaitingLift(long millis) {
    return new QuorumTimes(
        newest, longest, first, statedMillis, liftedMillis, renewedMillis, clearMillis, millis);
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
        attack.millis > newest.millis || renewsSooner(attack.millis, origin)
            ? origin.renewedMillis()
            : renewedMillis,
        clearMillis,
        waitingMillis);
  }

  /** Whether it is the newest quorum again, and is said to have been complete sooner. */
  boolean renewsSooner(long quorumMillis, Origin origin) {
    return quorumMillis == newest.millis
        && origin.renewedMillis() != NEVER
        && (renewedMillis == NEVER || origin.renewedMillis() < renewedMillis);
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
