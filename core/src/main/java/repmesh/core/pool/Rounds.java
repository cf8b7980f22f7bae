package repmesh.core.pool;

import java.util.List;
import repmesh.core.evidence.Cabinet;
import repmesh.core.evidence.Dossier;
import repmesh.core.evidence.Stance;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Scales;

/**
 * Spreads the pool's work over ticks, so that none takes long: reviews that are due, a patrol of
 * the cases when weights have risen, a search of the cellars when a bar has fallen, and a sweep of
 * old evidence.
 */
final class Rounds {
  /** Work is counted in marks tallied. A review costs this much even if there are none. */
  private static final int REVIEW_WORK = 50;

  private static final int WORK_PER_TICK = 120_000;

  /** About 2 ms. */
  private static final int WORK_PER_STEP = 15_000;

  /** For reviews that may block, which are made as the news comes. */
  private static final int WORK_BETWEEN_TICKS = 300_000;

  /** For a node that is about to turn fresh, and has nothing better to do. */
  private static final int WORK_PER_SETTLING = 600_000;

  /**
   * While pages arrive this late, settling gives way to them. A node that fell out of touch over it
   * would have to begin its catch-up again.
   */
  private static final long LAGGING_MILLIS = 2_500;

  private static final int WORK_PER_LAGGING_SETTLING = 30_000;

  private static final long LONG_ROUND_MILLIS = 5_000;

  /** A dossier that was read back stays if its case is due again this soon. */
  private static final long BUSY_MILLIS = 10_000;

  private static final long OVERDUE_MILLIS = 100;

  private static final int PATROL_PER_TICK = 10_000;
  private static final int SEARCH_PER_TICK = 80_000;
  private static final int SWEEP_WORK_PER_TICK = 4_000;
  private static final int SWEEP_WORK_PER_MILLI = SWEEP_WORK_PER_TICK / 50;
  private static final int SWEEP_WORK_PER_DOSSIER = 10;

  /** What a shelved dossier will cost to read and review is guessed from its bound. */
  private static final int HUNDREDTHS_PER_WORK = 50;

  /** More dossiers than this fit in a drawer only if they are shelved. */
  private static final int FULL_DRAWER = 2_000;

  /** With this, a sweep of a small pool takes about a second. */
  private static final int SWEEP_TICKS = 20;

  private final Cabinet cabinet;
  private final Docket docket;
  private final Scales scales;
  private final Judge judge;
  private final States states;
  private final Reprieve reprieve;
  private long workLeftInTick;
  private long workSinceTick;
  private long sweepCredit;
  private int nextToSweep;
  private int nextToSearch;
  private int leftToSearch;
  private long patrolledRise;
  private boolean patrolling;
  private boolean forkIsUnpatrolled;
  private boolean patrolIsForFork;
  private long settlingFromMillis = Stance.NEVER;
  private long lastRoundMillis = Long.MAX_VALUE;

  Rounds(
      Cabinet cabinet,
      Docket docket,
      Scales scales,
      Judge judge,
      States states,
      Reprieve reprieve) {
    this.reprieve = reprieve;
    this.cabinet = cabinet;
    this.docket = docket;
    this.scales = scales;
    this.judge = judge;
    this.states = states;
  }

  void tick(long nowMillis) {
    // One reading can cost more than a tick allows, and is paid for by the next.
    workSinceTick = Math.max(0, workSinceTick - WORK_BETWEEN_TICKS);
    sweep(nowMillis);
    search(nowMillis);
    // Until the pool opens the clock may be wrong, and must not end the blocks from the disk.
    if (states.isOpen()) {
      patrol(nowMillis);
      workLeftInTick = WORK_PER_TICK;
    }
  }

  /** Does a few of the tick's reviews, and tells whether it has room for more that are due. */
  boolean step(long nowMillis) {
    if (workLeftInTick > 0) {
      workLeftInTick -= reviewDue(Math.min(workLeftInTick, WORK_PER_STEP), nowMillis);
      workLeftInTick = docket.hasDue(nowMillis) ? workLeftInTick : 0;
    }
    return workLeftInTick > 0;
  }

  void forked() {
    forkIsUnpatrolled = true;
    barFell();
  }

  /** Prefixes that were too cold for a case may need one now. */
  void barFell() {
    leftToSearch = cabinet.drawerCount();
  }

  /** Reviews the case now, or at a tick if too much has been done since the last. */
  void reviewSoon(Case open, long nowMillis) {
    // One that settling has yet to reach can share a reading with the rest of its bucket.
    if (workSinceTick < WORK_BETWEEN_TICKS && open.dueMillis > settlingFromMillis) {
      workSinceTick += review(open, nowMillis);
    } else {
      docket.hasten(open, nowMillis);
    }
  }

  /** Does some of the reviews that a catch-up has left, and tells whether all are done. */
  boolean settle(long nowMillis) {
    if (settlingFromMillis == Stance.NEVER || !scales.isCurrent(nowMillis)) {
      settlingFromMillis = nowMillis;
      takeStock(nowMillis);
    }
    boolean isLagging = scales.delayMillis() > LAGGING_MILLIS;
    reviewDue(isLagging ? WORK_PER_LAGGING_SETTLING : WORK_PER_SETTLING, nowMillis);
    return !docket.hasDue(settlingFromMillis) && !goesRoundAgain(nowMillis);
  }

  /**
   * Does all that is left, since the node is about to vouch for its answers. It cannot tell how
   * long ago the others began to wait for a lift, so it does not wait at all.
   */
  void caughtUp(long nowMillis) {
    settlingFromMillis = Stance.NEVER;
    lastRoundMillis = Long.MAX_VALUE;
    takeStock(nowMillis);
    reprieve.end();
    reviewDue(Long.MAX_VALUE, nowMillis);
    for (Case waiting : docket.all().filter(Case::awaitsLift).toList()) {
      waiting.endWait();
      docket.hasten(waiting, nowMillis);
    }
    reviewDue(Long.MAX_VALUE, nowMillis);
  }

  /** Returns the work done. */
  long review(Case open, long nowMillis) {
    long before = cabinet.work();
    Dossier dossier = cabinet.readIfWarm(open.prefix, nowMillis);
    long readWork = cabinet.work() - before;
    long work = REVIEW_WORK + dossier.size() + readWork;
    boolean wasBlocked = open.isBlocked();
    judge.review(open, dossier, nowMillis);
    states.reviewed(open, wasBlocked);
    if (open.isBlocked() == wasBlocked
        && readWork > 0
        && dossier.settled
        && open.dueMillis > nowMillis + BUSY_MILLIS) {
      cabinet.shelve(open.prefix, dossier);
    }
    return work;
  }

  /**
   * Liars can make every prefix that they flood look warm, or call it. A reading for each would
   * cost the square of the flood, so cases that are overdue share one with all due in their bucket.
   */
  private long reviewBucket(Case overdue, long nowMillis) {
    long before = cabinet.work();
    List<Prefix> read = cabinet.readBeside(overdue.prefix, it -> isDue(it, nowMillis), nowMillis);
    long work = cabinet.work() - before;
    for (Prefix prefix : read.isEmpty() ? List.of(overdue.prefix) : read) {
      work += review(docket.open(prefix), nowMillis);
    }
    return work;
  }

  private boolean isDue(Prefix prefix, long nowMillis) {
    Case open = docket.find(prefix);
    return open != null && open.dueMillis <= nowMillis;
  }

  /**
   * What fell due during a long round would stop the node as it turns fresh, so that gets a round
   * too. Each must be much shorter than the last, or a flood could keep the node from ever ending.
   */
  private boolean goesRoundAgain(long nowMillis) {
    long roundMillis = nowMillis - settlingFromMillis;
    if (roundMillis < LONG_ROUND_MILLIS || roundMillis > lastRoundMillis / 4 * 3) {
      return false;
    }
    lastRoundMillis = roundMillis;
    settlingFromMillis = nowMillis;
    takeStock(nowMillis);
    return true;
  }

  private void takeStock(long nowMillis) {
    scales.caughtUp(nowMillis);
    docket
        .all()
        .filter(open -> !reprieve.grant(open, nowMillis))
        .forEach(open -> inspect(open, nowMillis));
  }

  /** Returns the work done. */
  private long reviewDue(long mostWork, long nowMillis) {
    long overdueMillis = Math.max(settlingFromMillis, nowMillis - OVERDUE_MILLIS);
    long work = 0;
    for (Case due; work < mostWork && (due = docket.due(nowMillis)) != null; ) {
      work +=
          due.dueMillis <= overdueMillis ? reviewBucket(due, nowMillis) : review(due, nowMillis);
      cabinet.trim(nowMillis);
    }
    return work;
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

  private void inspect(Case open, long nowMillis) {
    if (scales.rise() >= open.dueRise || (patrolIsForFork && mayRestOnForker(open, nowMillis))) {
      docket.hasten(open, nowMillis);
    }
  }

  /** A fork voids the forker's calls, and its part in a quorum beyond doubt. */
  private boolean mayRestOnForker(Case open, long nowMillis) {
    Dossier dossier = cabinet.find(open.prefix);
    return dossier != null
        && dossier.hasNotices()
        && (!dossier.isShelved() || open.noticedMillis + Agreement.LAG_MILLIS > nowMillis);
  }

  private void search(long nowMillis) {
    for (int looked = 0; leftToSearch > 0 && looked < SEARCH_PER_TICK; leftToSearch--) {
      looked +=
          cabinet.forEachWarm(
              nextToSearch,
              nowMillis,
              prefix -> {
                if (cabinet.find(prefix) == null || docket.find(prefix) == null) {
                  docket.hasten(docket.open(prefix), nowMillis);
                }
              });
      nextToSearch = (nextToSearch + 1) % cabinet.drawerCount();
    }
  }

  /** At least one drawer a tick, unless the last was flooded or sent the sweep to the disk. */
  private void sweep(long nowMillis) {
    sweepCredit = Math.min(sweepCredit, 0) + SWEEP_WORK_PER_TICK;
    int most = Math.ceilDiv(cabinet.drawerCount(), SWEEP_TICKS);
    for (int i = 0, swept = 0; i < most && swept < sweepCredit; i++) {
      int dossiers =
          cabinet.sweep(
              nextToSweep, nowMillis, (prefix, dossier) -> tidy(prefix, dossier, nowMillis));
      swept += SWEEP_WORK_PER_DOSSIER * dossiers;
      sweepCredit -= (long) SWEEP_WORK_PER_DOSSIER * Math.max(0, dossiers - FULL_DRAWER);
      nextToSweep = (nextToSweep + 1) % cabinet.drawerCount();
    }
  }

  private void tidy(Prefix prefix, Dossier dossier, long nowMillis) {
    // A roster that shrinks lowers the bars, and can make a case of what was none.
    if (dossier.renewed || (!dossier.settled && judge.deservesCase(dossier))) {
      Case open = docket.open(prefix);
      if (states.isOpen() && dossier.renewed && dossier.isShelved()) {
        // A drawer has too many of these to read at once.
        sweepCredit -=
            Math.min(dossier.bound(Stance.ATTACK) / HUNDREDTHS_PER_WORK, WORK_PER_STEP)
                + REVIEW_WORK;
        docket.hasten(open, nowMillis + Math.max(0, -sweepCredit) / SWEEP_WORK_PER_MILLI);
      } else if (states.isOpen() && (dossier.renewed || open.dueMillis == Case.NOT_DUE)) {
        long work = review(open, nowMillis);
        sweepCredit -= dossier.spilled ? work : 0;
      }
    }
  }
}
