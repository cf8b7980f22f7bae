package repmesh.core.pool;

import static repmesh.core.evidence.Stance.ATTACK;
import static repmesh.core.evidence.Stance.CLEAR;
import static repmesh.core.evidence.Stance.NEVER;
import static repmesh.core.pool.Case.NOT_DUE;

import repmesh.core.evidence.Dossier;
import repmesh.core.evidence.Dossier.Range;
import repmesh.core.evidence.Stance;
import repmesh.core.evidence.Tally;
import repmesh.core.quorum.Rules;
import repmesh.core.quorum.Scale;
import repmesh.core.quorum.Scales;
import repmesh.core.quorum.Seats;
import repmesh.core.trust.Weights;

/**
 * Reviews a case: finds its quorums, blocks or lifts, and sets the next review.
 *
 * <pre>
 * from      when                                                      to
 * free      the attack quorum leads                                   blocked
 * blocked   newer clears reach the floor                              challenged, still a block
 * challenged  the attack quorum is renewed                            blocked
 * challenged  it has been so for long enough, and a clear quorum leads  free
 * any       the attack quorum's life and hold end                     free
 * </pre>
 */
final class Judge {
  private static final long LIFT_MILLIS = 3_000;

  /** Longer, so that a contest does not flap, yet short enough for the newer quorum to win. */
  private static final long CONTESTED_LIFT_MILLIS = 7_000;

  /** How long a block at the edge takes to reach every node, as a rule. */
  private static final long SPREAD_MILLIS = 4_200;

  /** A quorum whose evidence goes sooner than this is left alone: others could not check it. */
  private static final long CHECKING_MILLIS = 25_000;

  /** How long the weights of two nodes may be a whole step apart. */
  private static final long RECHECK_MILLIS = 2_000;

  private final Rules rules;
  private final Scales scales;
  private final Tally tally;
  private final Agreement agreement;
  private final RosterChange rosterChange;
  private final Satiety satiety;
  private final Docket docket;

  Judge(
      Rules rules,
      Scales scales,
      Tally tally,
      Agreement agreement,
      RosterChange rosterChange,
      Docket docket) {
    this.rules = rules;
    this.scales = scales;
    this.tally = tally;
    this.agreement = agreement;
    this.rosterChange = rosterChange;
    this.satiety = new Satiety(rules, scales, tally);
    this.docket = docket;
  }

  Agreement agreement() {
    return agreement;
  }

  Satiety satiety() {
    return satiety;
  }

  /** Whether some weights could give the prefix a quorum. Nearly all prefixes fail this. */
  boolean deservesCase(Dossier dossier) {
    Seats seats = scales.seats();
    long bound = (long) Math.max(dossier.bound(ATTACK), dossier.bound(CLEAR)) * Weights.FULL;
    if (bound >= seats.floor()) {
      return true;
    }
    // Forkers may have given the caller all of a quorum but its last point.
    return dossier.hasNotices()
        && (bound >= seats.onePoint()
            || dossier.isShelved()
            || isMany(dossier.notices(ATTACK))
            || isMany(dossier.notices(CLEAR)));
  }

  void review(Case open, Dossier dossier, long nowMillis) {
    boolean canCount = scales.isCurrent(nowMillis);
    if (canCount) {
      recount(open, dossier, ATTACK, nowMillis);
      recount(open, dossier, CLEAR, nowMillis);
    }
    open.expire(nowMillis - rules.lifeMillis() - rules.holdMillis());
    long agreementMillis = agreement.review(open, dossier, nowMillis);
    open.expire(nowMillis - rules.lifeMillis() - rules.holdMillis());
    rosterChange.review(open, dossier, nowMillis);
    rule(open, dossier, nowMillis);
    dossier.settled = open.leads(ATTACK) && open.liftMillis == NOT_DUE;
    dossier.renewed = false;
    dossier.deferred = false;
    dossier.tracked = true;
    long satietyMillis = satiety.review(open, dossier, nowMillis);
    if (!open.hasQuorum() && !deservesCase(dossier) && agreementMillis == NOT_DUE) {
      docket.close(open);
      return;
    }
    open.dueRise =
        scales.rise() + (canCount ? Math.max(1, shortfall(open, dossier, nowMillis)) : 0);
    docket.schedule(
        open, Math.min(Math.min(agreementMillis, satietyMillis), nextMillis(open, nowMillis)));
  }

  /** Leaves a block as it is, unread, until clears make up the shortfall or its quorum dies. */
  void adjourn(Case blocked, Dossier dossier, long shortfall, long nowMillis) {
    dossier.settled = true;
    dossier.renewed = true;
    dossier.deferred = false;
    dossier.tracked = true;
    blocked.dueRise = scales.rise() + shortfall;
    docket.schedule(blocked, nextMillis(blocked, nowMillis));
  }

  long untilMillis(Case open) {
    return open.quorumMillis(ATTACK) + rules.lifeMillis() + rules.holdMillis();
  }

  private boolean isMany(Range notices) {
    return notices.size() > scales.seats().liarsAtMost();
  }

  private void recount(Case open, Dossier dossier, Stance stance, long nowMillis) {
    long bar = scales.seats().threshold();
    if ((long) dossier.bound(stance) * Weights.FULL >= bar) {
      long after =
          Math.max(open.quorumMillis(stance), nowMillis - rules.memoryMillis() + CHECKING_MILLIS);
      open.raise(
          stance, tally.quorumMillis(dossier, stance, scales.current(), bar, after, nowMillis));
    }
  }

  private void rule(Case open, Dossier dossier, long nowMillis) {
    if (!isChallenged(open, dossier, nowMillis)) {
      open.liftMillis = NOT_DUE;
    } else if (open.liftMillis == NOT_DUE) {
      open.liftMillis = nowMillis + waitMillis(open, nowMillis);
    }
    if (open.leads(ATTACK)) {
      open.contested |= open.quorumMillis(CLEAR) != NEVER;
      open.sinceMillis = open.isBlocked() ? open.sinceMillis : nowMillis;
    } else if (open.quorumMillis(ATTACK) == NEVER || nowMillis >= open.liftMillis) {
      open.sinceMillis = NEVER;
    }
  }

  /**
   * Whether any node may hold a clear quorum that leads. The wait for a lift runs from then, so
   * that it overlaps an agreement and ends at about the same time everywhere.
   */
  private boolean isChallenged(Case open, Dossier dossier, long nowMillis) {
    if (open.leads(CLEAR)) {
      return true;
    }
    Scale scale = agreement.scaleFor(open, nowMillis);
    long attackMillis = open.quorumMillis(ATTACK);
    return tally.since(dossier, CLEAR, scale, attackMillis + 1, nowMillis)
        >= scales.seats().floor();
  }

  /** A block that is new may not have reached the others, and must not keep this node apart. */
  private static long waitMillis(Case open, long nowMillis) {
    if (!open.contested) {
      return LIFT_MILLIS;
    }
    long ageMillis = nowMillis - open.sinceMillis;
    return ageMillis < SPREAD_MILLIS
        ? Math.min(CONTESTED_LIFT_MILLIS, 2 * SPREAD_MILLIS - ageMillis)
        : CONTESTED_LIFT_MILLIS;
  }

  /** How much more it takes, at least, for a stance that does not lead to overtake. */
  private long shortfall(Case open, Dossier dossier, long nowMillis) {
    long shortfall = Long.MAX_VALUE;
    for (Stance stance : Stance.values()) {
      if (!open.leads(stance)) {
        boolean byFloor = stance == CLEAR || !dossier.notices(stance).isEmpty();
        Scale scale = byFloor ? agreement.scaleFor(open, nowMillis) : scales.current();
        long bar = byFloor ? scales.seats().floor() : scales.seats().threshold();
        long rivalMillis = open.quorumMillis(stance.rival());
        long most = tally.since(dossier, stance, scale, rivalMillis, nowMillis);
        // More than a life of verdicts is held, and their sum can stay over the bar with no quorum.
        if (most + scales.seats().onePoint() > bar) {
          most =
              tally.peak(dossier, stance, scale, Math.max(NEVER + 1, rivalMillis) - 1, nowMillis);
        }
        shortfall = Math.min(shortfall, bar - most);
      }
    }
    return shortfall;
  }

  /** A renewed quorum must be found before its evidence goes, and a block must end on time. */
  private long nextMillis(Case open, long nowMillis) {
    long next = open.hasQuorum() ? NOT_DUE : nowMillis + rules.memoryMillis();
    next = earlier(next, open.liftMillis, nowMillis);
    next = open.seconded ? earlier(next, open.noticedMillis + RECHECK_MILLIS, nowMillis) : next;
    for (Stance stance : Stance.values()) {
      if (open.quorumMillis(stance) != NEVER) {
        long diesMillis = open.quorumMillis(stance) + rules.lifeMillis();
        long endsMillis = diesMillis + rules.holdMillis();
        next = earlier(next, diesMillis + Agreement.CLOSING_MILLIS, nowMillis);
        next = earlier(next, endsMillis - Agreement.ROUND_MILLIS, nowMillis);
        next = earlier(next, endsMillis, nowMillis);
      }
    }
    return next;
  }

  private static long earlier(long nextMillis, long candidateMillis, long nowMillis) {
    return candidateMillis > nowMillis ? Math.min(nextMillis, candidateMillis) : nextMillis;
  }
}
