package repmesh.lab.reference;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import repmesh.core.decision.state.State;

/**
 * What pauses, lifts and promotions make of the accusations of one prefix, as docs/interventions.md
 * says. It plays them in the order of time, and knows nothing of claims.
 *
 * @param lifts those that name the prefix, and those of all prefixes
 * @param pauses each up to its end or its removal, like the promotions
 */
public record PolicyReference(List<Lift> lifts, List<Pause> pauses, List<Promotion> promotions) {
  private static final long NEVER = Long.MIN_VALUE;
  private static final long NO_BLOCK = Long.MAX_VALUE;

  /** {@code fromMillis} is the lowest long if it names the prefix. */
  public record Lift(long fromMillis, long dateMillis) {}

  public record Pause(long fromMillis, long untilMillis) {}

  public record Promotion(int sites, long fromMillis, long untilMillis) {}

  /**
   * It counts in a stretch of time that begins by its stamp, and ends once it is known. The two are
   * the same, unless a judge knows only their bounds.
   */
  public record Verdict(int seat, int site, double support, long stampMillis, long knownMillis) {}

  /** Verdicts of which so much support within a life blocks, for so long after the oldest. */
  public record Evidence(List<Verdict> verdicts, double bar, long lifeMillis, long lastsMillis) {
    /** The time of the newest quorum that the verdicts up to then make with a live one. */
    long quorumAt(long millis) {
      return verdicts.stream()
          .mapToLong(Verdict::stampMillis)
          .filter(from -> from > millis - lifeMillis)
          .filter(from -> support(it -> it.stampMillis >= from && it.knownMillis <= millis) >= bar)
          .reduce(NEVER, Math::max);
    }

    boolean hadQuorumWithin(long fromMillis, long untilMillis) {
      return Stream.concat(verdicts.stream().map(Verdict::knownMillis), Stream.of(untilMillis))
          .anyMatch(millis -> millis <= untilMillis && quorumAt(millis) >= fromMillis);
    }

    /** Each seat counts once. */
    double support(Predicate<Verdict> counts) {
      var bySeat = new HashMap<Integer, Double>();
      verdicts.stream().filter(counts).forEach(it -> bySeat.merge(it.seat, it.support, Math::max));
      return bySeat.values().stream().mapToDouble(Double::doubleValue).sum();
    }
  }

  /**
   * The state that a quorum or the node's own sensor gives: {@code enforced}, paused or none.
   *
   * @param forLifts the same evidence. A judge gives the opposite bound, since more can end more
   */
  public State stateAt(long nowMillis, State enforced, Evidence evidence, Evidence forLifts) {
    long beganMillis = NO_BLOCK;
    long endMillis = NEVER;
    long liftedMillis = NEVER;
    for (long millis : momentsUpTo(nowMillis, evidence)) {
      long quorumMillis = evidence.quorumAt(millis);
      for (Lift lift : lifts) {
        boolean endsIt =
            lift.dateMillis == millis - 1
                && (lift.fromMillis == NEVER
                    || forLifts.hadQuorumWithin(lift.fromMillis, lift.dateMillis));
        boolean voidsAFirstQuorum =
            lift.dateMillis < millis
                && endMillis <= millis
                && quorumMillis != NEVER
                && quorumMillis <= lift.dateMillis
                && forLifts.quorumAt(millis) >= lift.fromMillis;
        if (endsIt || voidsAFirstQuorum) {
          liftedMillis = Math.max(liftedMillis, lift.dateMillis);
          endMillis = NEVER;
        }
      }
      if (quorumMillis > liftedMillis) {
        beganMillis = endMillis <= millis ? millis : beganMillis;
        endMillis = Math.max(endMillis, quorumMillis + evidence.lastsMillis);
      }
    }
    return stateOf(enforced, nowMillis < endMillis ? beganMillis : NO_BLOCK, nowMillis);
  }

  /** The state that a promotion gives: early, paused or none. */
  public State earlyStateAt(long nowMillis, Evidence evidence, Map<Integer, Long> seatsBySite) {
    long beganMillis = NO_BLOCK;
    for (long millis : momentsUpTo(nowMillis, evidence)) {
      if (!isPromotedAt(millis, evidence, seatsBySite)) {
        beganMillis = NO_BLOCK;
      } else if (beganMillis == NO_BLOCK || !isPromotedAt(millis - 1, evidence, seatsBySite)) {
        beganMillis = millis;
      }
    }
    return stateOf(State.EARLY, beganMillis, nowMillis);
  }

  /** The start of the pause of that time, with all that it continues, or the highest long. */
  public long pausedSinceMillis(long millis) {
    return pauses.stream()
        .filter(it -> it.fromMillis <= millis && millis < it.untilMillis)
        .mapToLong(it -> Math.min(it.fromMillis, pausedSinceMillis(it.fromMillis - 1)))
        .reduce(Long.MAX_VALUE, Math::min);
  }

  private State stateOf(State enforced, long beganMillis, long nowMillis) {
    return beganMillis == NO_BLOCK
        ? State.NONE
        : beganMillis >= pausedSinceMillis(nowMillis) ? State.PAUSED : enforced;
  }

  private boolean isPromotedAt(long millis, Evidence evidence, Map<Integer, Long> seatsBySite) {
    Predicate<Verdict> counts =
        it ->
            it.knownMillis <= millis
                && it.stampMillis > millis - evidence.lifeMillis
                && lifts.stream()
                    .filter(lift -> lift.dateMillis < millis && it.stampMillis <= lift.dateMillis)
                    .noneMatch(lift -> it.knownMillis >= lift.fromMillis);
    long sites =
        seatsBySite.entrySet().stream()
            .filter(site ->
                evidence.support(counts.and(it -> it.site == site.getKey()))
                    >= site.getValue() / 2.0 - 1e-9)
            .count();
    return promotions.stream()
        .anyMatch(it -> it.fromMillis <= millis && millis < it.untilMillis && sites >= it.sites);
  }

  private Iterable<Long> momentsUpTo(long nowMillis, Evidence evidence) {
    var moments = new TreeSet<Long>(List.of(nowMillis));
    evidence.verdicts.forEach(it -> moments.add(it.knownMillis));
    lifts.forEach(it -> moments.add(it.dateMillis + 1));
    promotions.forEach(it -> moments.add(it.fromMillis));
    return moments.headSet(nowMillis, true);
  }
}
