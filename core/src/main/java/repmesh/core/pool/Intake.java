package repmesh.core.pool;

import static repmesh.core.evidence.Stance.ATTACK;

import repmesh.core.evidence.Cabinet;
import repmesh.core.evidence.Dossier;
import repmesh.core.evidence.Mark;
import repmesh.core.evidence.Stance;
import repmesh.core.log.Notice;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Scales;
import repmesh.core.trust.Weights;

/** Files each verdict and notice, and calls for a review only if it could change something. */
final class Intake {
  /** How long a review that cannot block is put off, so that one serves many pages. */
  private static final long BATCH_MILLIS = 100;

  /** The same while the node is behind. It reviews every such case as soon as it is current. */
  private static final long BEHIND_MILLIS = 10_000;

  private final Scales scales;
  private final Cabinet cabinet;
  private final Docket docket;
  private final States states;
  private final Judge judge;
  private final Rounds rounds;
  private final Reprieve reprieve;
  private final RosterChange rosterChange;
  private final Readings readings;

  Intake(
      Scales scales,
      Cabinet cabinet,
      Docket docket,
      States states,
      Judge judge,
      Rounds rounds,
      Reprieve reprieve,
      RosterChange rosterChange) {
    this.rosterChange = rosterChange;
    this.reprieve = reprieve;
    this.scales = scales;
    this.cabinet = cabinet;
    this.docket = docket;
    this.states = states;
    this.judge = judge;
    this.rounds = rounds;
    this.readings = new Readings(scales);
  }

  void verdict(Prefix prefix, long mark, long nowMillis) {
    reprieve.count(prefix, Mark.stance(mark));
    Dossier dossier = cabinet.admit(prefix, mark, nowMillis);
    if (dossier == null) {
      return;
    }
    boolean attack = Mark.stance(mark) == ATTACK;
    int boundBefore = dossier.bound(ATTACK);
    boolean adds = cabinet.add(dossier, mark, nowMillis);
    if (attack && dossier.settled) {
      dossier.renewed = true;
      if (judge.satiety().isWorthReview(dossier, boundBefore)) {
        Case open = docket.open(prefix);
        if (!open.sated && (!dossier.isShelved() || dossier.bound(ATTACK) >= open.satingBound)) {
          docket.hasten(open, nowMillis + BATCH_MILLIS);
        }
      }
    } else if (!judge.deservesCase(dossier)) {
      dossier.tracked = false;
    } else if (scales.isCurrent(nowMillis)) {
      press(docket.open(prefix), dossier, mark, adds, nowMillis);
    } else if (!dossier.deferred) {
      defer(docket.open(prefix), dossier, nowMillis);
    }
    if (attack && adds && !dossier.spilled && !dossier.watched) {
      cabinet.checkWatch(prefix, dossier, nowMillis);
    }
  }

  void notice(int seat, Notice notice, long nowMillis) {
    reprieve.count(notice);
    Prefix prefix = notice.prefix();
    if (notice.attack()
        && (notice.second() ? isAnswered(seat, notice) : isEcho(notice, nowMillis))) {
      return;
    }
    if (rosterChange.isUnderWay(nowMillis)) {
      claim(seat, notice, nowMillis);
    }
    long mark = Mark.notice(seat, notice);
    Dossier dossier = cabinet.admit(prefix, mark, nowMillis);
    if (dossier == null || !cabinet.add(dossier, mark, nowMillis)) {
      return;
    }
    if (dossier.isShelved() && scales.isCurrent(nowMillis) && !readings.grant(seat, nowMillis)) {
      dossier.renewed = true;
      return;
    }
    Case open = judge.deservesCase(dossier) ? docket.open(prefix) : docket.find(prefix);
    if (open != null) {
      open.noticedMillis = nowMillis;
      open.seconded |= notice.second();
      docket.hasten(open, nowMillis);
    }
  }

  /** By the new roster the prefix may be far too cold for a case, whatever it was by the old. */
  private void claim(int seat, Notice notice, long nowMillis) {
    Stance stance = Stance.of(notice.attack());
    Case known = docket.find(notice.prefix());
    if ((known == null
            || (!known.leads(stance) && known.claimedMillis(stance) < notice.quorumMillis()))
        && readings.grant(seat, nowMillis)) {
      Case open = docket.open(notice.prefix());
      open.claim(stance, notice.quorumMillis());
      docket.hasten(open, nowMillis);
    }
  }

  /** Takes the verdict off the case's shortfall, and has it reviewed when none is left. */
  private void press(Case open, Dossier dossier, long mark, boolean adds, long nowMillis) {
    if (!dossier.tracked) {
      open.dueRise = 0;
    } else if (adds || open.hasQuorum()) {
      open.dueRise -= (long) scales.current().of(Mark.seat(mark)) * Mark.grade(mark);
    }
    if (open.hasQuorum()
        && (long) dossier.bound(Stance.CLEAR) * Weights.FULL >= scales.seats().floor()) {
      docket.promote(open, Docket.Lane.CLEARED);
    }
    boolean mayCross = scales.rise() >= open.dueRise;
    if (mayCross && Mark.stance(mark) == ATTACK) {
      rounds.reviewSoon(open, nowMillis);
    } else if (mayCross || !dossier.notices(Mark.stance(mark)).isEmpty() || mayEndLocal(open)) {
      docket.hasten(open, nowMillis + BATCH_MILLIS);
    }
  }

  /** The shortfall leaves out clears that lead already, but a newer quorum of them matters here. */
  private boolean mayEndLocal(Case open) {
    return open.leads(Stance.CLEAR) && states.isSighted(open.prefix);
  }

  /** While the node is behind, one review at the end serves for all the verdicts that it missed. */
  private void defer(Case open, Dossier dossier, long nowMillis) {
    dossier.tracked = false;
    dossier.renewed = true;
    dossier.deferred = true;
    open.dueRise = 0;
    docket.hasten(open, nowMillis + BEHIND_MILLIS);
  }

  private boolean isAnswered(int seat, Notice second) {
    Case held = docket.find(second.prefix());
    return held != null && judge.agreement().isAnswered(held, seat, second.quorumMillis());
  }

  private boolean isEcho(Notice notice, long nowMillis) {
    Dossier dossier = cabinet.find(notice.prefix());
    if (dossier == null || !dossier.settled) {
      return false;
    }
    Case held = docket.find(notice.prefix());
    return held != null
        && judge.agreement().isEcho(held, dossier, notice.quorumMillis(), nowMillis);
  }
}
