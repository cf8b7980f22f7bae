package repmesh.core.pool;

import static repmesh.core.pool.Case.NOT_DUE;
import static repmesh.core.pool.Stance.ATTACK;
import static repmesh.core.pool.Stance.CLEAR;
import static repmesh.core.pool.Stance.NEVER;

import repmesh.core.pool.Dossier.Range;
import repmesh.core.trust.Weights;

/**
 * Reviews a case: finds its quorums, blocks or lifts, and sets the next review.
 *
 * <pre>
 * from      when                                      to
 * free      the attack quorum leads                   blocked
 * blocked   the clear quorum leads                    lifting, which still shows as a block
 * lifting   the attack quorum leads again             blocked, and contested
 * lifting   the clear quorum has led for long enough  free
 * any       the attack quorum's life and hold end     free
 * </pre>
 */
final class Judge {
  private static final long LIFT_MILLIS = 3_000;

  /** Longer, so that a contest does not flap, yet short enough for the newer quorum to win. */
  private static final long CONTESTED_LIFT_MILLIS = 7_000;

  private final Rules rules;
  private final Scales scales;
  private final Tally tally;
  private final Agreement agreement;
  private final Docket docket;

  Judge(Rules rules, Scales scales, Tally tally, Agreement agreement, Docket docket) {
    this.rules = rules;
    this.scales = scales;
    this.tally = tally;
    this.agreement = agreement;
    this.docket = docket;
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
            || isMany(dossier.notices(ATTACK))
            || isMany(dossier.notices(CLEAR)));
  }

  void review(Case open, Dossier dossier, long nowMillis) {
    recount(open, dossier, ATTACK, nowMillis);
    recount(open, dossier, CLEAR, nowMillis);
    open.expire(nowMillis - rules.lifeMillis() - rules.holdMillis());
    long agreementMillis = agreement.review(open, dossier, nowMillis);
    open.expire(nowMillis - rules.lifeMillis() - rules.holdMillis());
    rule(open, nowMillis);
    dossier.settled = open.leads(ATTACK);
    dossier.renewed = false;
    if (!open.hasQuorum() && !deservesCase(dossier) && agreementMillis == NOT_DUE) {
      docket.close(open);
      return;
    }
    open.dueRise = scales.rise() + Math.max(1, shortfall(open, dossier, nowMillis));
    docket.schedule(
        open, Math.min(Math.min(agreementMillis, open.liftMillis), nextMillis(open, nowMillis)));
  }

  long untilMillis(Case open) {
    return open.quorumMillis(ATTACK) + rules.lifeMillis() + rules.holdMillis();
  }

  private boolean isMany(Range notices) {
    return notices.to() - notices.from() > scales.seats().liarsAtMost();
  }

  private void recount(Case open, Dossier dossier, Stance stance, long nowMillis) {
    long bar = scales.seats().threshold();
    if ((long) dossier.bound(stance) * Weights.FULL >= bar) {
      long held = open.quorumMillis(stance);
      open.raise(
          stance, tally.quorumMillis(dossier, stance, scales.current(), bar, held, nowMillis));
    }
  }

  private static void rule(Case open, long nowMillis) {
    if (open.leads(ATTACK)) {
      open.contested |= open.quorumMillis(CLEAR) != NEVER;
      open.liftMillis = NOT_DUE;
      open.sinceMillis = open.isBlocked() ? open.sinceMillis : nowMillis;
    } else if (open.quorumMillis(ATTACK) == NEVER || nowMillis >= open.liftMillis) {
      open.liftMillis = NOT_DUE;
      open.sinceMillis = NEVER;
    } else if (open.isBlocked() && open.liftMillis == NOT_DUE) {
      open.liftMillis = nowMillis + (open.contested ? CONTESTED_LIFT_MILLIS : LIFT_MILLIS);
    }
  }

  /** How far the stances that do not lead are from the floor. */
  private long shortfall(Case open, Dossier dossier, long nowMillis) {
    Scale scale = agreement.scaleFor(open, nowMillis);
    long attack = open.leads(ATTACK) ? 0 : reach(open, dossier, ATTACK, scale, nowMillis);
    long clear = open.leads(CLEAR) ? 0 : reach(open, dossier, CLEAR, scale, nowMillis);
    return scales.seats().floor() - Math.max(attack, clear);
  }

  private long reach(Case open, Dossier dossier, Stance stance, Scale scale, long nowMillis) {
    return tally.since(dossier, stance, scale, open.quorumMillis(stance.rival()), nowMillis);
  }

  /** A renewed quorum must be found before its evidence goes, and a block must end on time. */
  private long nextMillis(Case open, long nowMillis) {
    long next = open.hasQuorum() ? NOT_DUE : nowMillis + rules.memoryMillis();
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
