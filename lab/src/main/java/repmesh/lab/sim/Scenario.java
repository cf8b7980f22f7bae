package repmesh.lab.sim;

import java.util.Locale;
import repmesh.lab.hostile.Trick;
import repmesh.lab.sim.world.Machine;

/** What befalls the mesh between its first start and its last check. */
public enum Scenario {
  /** Ten or more faults drawn from the seed, with hostile peers. */
  RANDOM,
  /** A few of those faults in quick succession, at over 300 seats and the standard profile. */
  LARGE,
  /**
   * The same as random, over a quarter of an hour whatever the size of the mesh. The others are
   * scripted.
   */
  LONG_RANDOM,
  FIFTH_DEAD,
  FIFTH_SILENT,
  SITES_CUT_AWAY,
  LONG_CUT,
  ROLLING_RESTART,
  WHOLE_RESTART,
  LATE_WIPE,
  REVERSED_LIFT,
  ONLY_LIARS_HEARD,
  MISSED_FALL,
  BLACKOUT_IN_A_LIFT,
  QUORUMS_AS_SEATS_JOIN,
  LIARS_RETIRED;

  /** As it is typed. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Comes before the first start, and returns what is to follow it. */
  Runnable prepare(Run run) {
    var script = new Script(run);
    return switch (this) {
      case RANDOM -> new Faults(run)::injectAll;
      case LARGE -> new Faults(run)::injectAFew;
      case LONG_RANDOM -> new Faults(run)::outlastTheNews;
      case FIFTH_DEAD -> () -> script.loseAFifth(Machine::kill, Machine::start);
      case FIFTH_SILENT -> () -> script.loseAFifth(Machine::pause, Machine::resume);
      case SITES_CUT_AWAY -> script::cutAwaySites;
      case LONG_CUT -> script::cutForAMinute;
      case ROLLING_RESTART -> script::restartInTurn;
      case WHOLE_RESTART -> script::restartAll;
      case LATE_WIPE -> script::wipeAfterTheNewsIsGone;
      case REVERSED_LIFT ->
          new LaneScript(run).withLiars(Trick.HIDE_DECISIONS)::missALiftAndItsReversal;
      case ONLY_LIARS_HEARD -> new LaneScript(run).withLiars(Trick.HIDE_DECISIONS)::hearOnlyLiars;
      case MISSED_FALL -> new LaneScript(run)::missAFall;
      case BLACKOUT_IN_A_LIFT -> new LaneScript(run)::losePowerWhileALiftWaits;
      case QUORUMS_AS_SEATS_JOIN -> new LaneScript(run)::findQuorumsAsSeatsJoin;
      case LIARS_RETIRED -> new LaneScript(run).withLiars(Trick.FALSE_QUORUMS)::retireLiarsInTurn;
    };
  }
}
