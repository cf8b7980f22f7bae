package repmesh.core.pool;

import java.util.Objects;
import repmesh.core.log.Prefix;
import repmesh.core.trust.Weights;

/**
 * Spreads the pool's work over ticks, so that none takes long: reviews that are due, a patrol of
 * the cases when weights have risen, and a sweep of old evidence.
 */
final class Rounds {
  /** Work is counted in marks read. A review costs this much even if it reads none. */
  private static final int REVIEW_WORK = 50;

  private static final int WORK_PER_TICK = 60_000;

  /** For reviews that may block, which are made as the news comes. */
  private static final int WORK_BETWEEN_TICKS = 300_000;

  /** How long a review waits while the node is behind, so that one serves many pages. */
  private static final long WAIT_MILLIS = 1_000;

  private static final int PATROL_PER_TICK = 10_000;
  private static final int SWEEP_PER_TICK = 400;

  /** With this, a sweep of a small pool takes about a second. */
  private static final int DRAWERS_PER_TICK = 50;

  private final Rules rules;
  private final Dossiers dossiers;
  private final Docket docket;
  private final Scales scales;
  private final Tally tally;
  private final Judge judge;
  private final States states;
  private int workSinceTick;
  private int nextDrawer;
  private long patrolledRise;
  private boolean patrolling;
  private boolean forkIsUnpatrolled;
  private boolean patrolIsForFork;

  Rounds(
      Rules rules,
      Dossiers dossiers,
      Docket docket,
      Scales scales,
      Tally tally,
      Judge judge,
      States states) {
    this.rules = rules;
    this.dossiers = dossiers;
    this.docket = docket;
    this.scales = scales;
    this.tally = tally;
    this.judge = judge;
    this.states = states;
  }

  void tick(long nowMillis) {
    workSinceTick = 0;
    sweep(nowMillis);
    // Until the pool opens the clock may be wrong, and must not end the blocks from the disk.
    if (states.isOpen()) {
      patrol(nowMillis);
      reviewDue(WORK_PER_TICK, nowMillis);
    }
  }

  void forked() {
    forkIsUnpatrolled = true;
  }

  /** Reviews the case now, or at a tick if too much has been done since the last. */
  void reviewSoon(Case open, long nowMillis) {
    if (!scales.isCurrent(nowMillis)) {
      docket.hasten(open, nowMillis + WAIT_MILLIS);
    } else if (workSinceTick < WORK_BETWEEN_TICKS) {
      workSinceTick += review(open, nowMillis);
    } else {
      docket.hasten(open, nowMillis);
    }
  }

  /** For the end of a catch-up, when the node is about to vouch for its answers. */
  void caughtUp(long nowMillis) {
    scales.caughtUp(nowMillis);
    docket.all().forEach(open -> inspect(open, nowMillis));
    reviewDue(Long.MAX_VALUE, nowMillis);
  }

  /** Returns the work done. */
  int review(Case open, long nowMillis) {
    Dossier dossier = Objects.requireNonNullElseGet(dossiers.find(open.prefix), Dossier::new);
    boolean wasBlocked = open.isBlocked();
    judge.review(open, dossier, nowMillis);
    if (open.isBlocked() != wasBlocked) {
      states.flipped(open);
    }
    return REVIEW_WORK + dossier.size();
  }

  void checkWatch(Prefix prefix, Dossier dossier, long nowMillis) {
    boolean watched =
        (long) dossier.bound(Stance.ATTACK) * Weights.FULL >= scales.seats().onePoint()
            && tally.isWatched(dossier, nowMillis);
    if (watched != dossier.watched) {
      states.change(prefix, () -> dossier.watched = watched);
    }
  }

  private void reviewDue(long mostWork, long nowMillis) {
    long work = 0;
    for (Case due; work < mostWork && (due = docket.due(nowMillis)) != null; ) {
      work += review(due, nowMillis);
    }
  }

  private void patrol(long nowMillis) {
    if (!patrolling && scales.rise() == patrolledRise) {
      return;
    }
    if (!patrolling) {
      patrolledRise = scales.rise();
      patrolIsForFork = forkIsUnpatrolled;
      forkIsUnpatrolled = false;
    }
    patrolling = !docket.patrol(PATROL_PER_TICK, open -> inspect(open, nowMillis));
  }

  /** A fork voids the forker's calls and its part in a quorum beyond doubt. */
  private void inspect(Case open, long nowMillis) {
    if (scales.rise() >= open.dueRise || (patrolIsForFork && hasNotices(open))) {
      docket.hasten(open, nowMillis);
    }
  }

  private boolean hasNotices(Case open) {
    Dossier dossier = dossiers.find(open.prefix);
    return dossier != null && dossier.hasNotices();
  }

  private void sweep(long nowMillis) {
    int swept = 0;
    for (int i = 0; i < DRAWERS_PER_TICK && swept < SWEEP_PER_TICK; i++) {
      swept += dossiers.sweep(nextDrawer, (prefix, dossier) -> tidy(prefix, dossier, nowMillis));
      nextDrawer = (nextDrawer + 1) % Dossiers.DRAWERS;
    }
  }

  private void tidy(Prefix prefix, Dossier dossier, long nowMillis) {
    // A roster that shrinks lowers the bars, and can make a case of what was none.
    if (dossier.renewed || (!dossier.settled && judge.deservesCase(dossier))) {
      Case open = docket.open(prefix);
      if (states.isOpen() && (dossier.renewed || open.dueMillis == Case.NOT_DUE)) {
        review(open, nowMillis);
      }
    }
    dossier.forget(nowMillis - rules.memoryMillis(), nowMillis);
    checkWatch(prefix, dossier, nowMillis);
  }
}
