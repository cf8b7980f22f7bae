package repmesh.lab.sim;

import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;
import repmesh.lab.adversary.Trick;
import repmesh.lab.sim.world.SimulatedMachine;

/** What befalls the mesh between its first start and its last check. */
public enum Scenario {
  /** Ten or more faults drawn from the seed, with hostile peers. */
  RANDOM,
  /** A few of those faults in quick succession, at over 300 seats . */
  LARGE,
  /** The same as random, over a quarter of an hour whatever the size of the mesh. */
  LONG_RANDOM,
  /**
   * The faults of random, in quick succession, while seats are starved of CPU or bandwidth. The
   * others are scripted.
   */
  OVERLOAD,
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
  LIARS_RETIRED,

  HIDDEN_RENEWAL,
  SPLIT_VOTE,
  LIFT_PAST_THE_DEAD,
  LATE_HEAL,
  ONE_WAY_BRIDGE,
  THREE_ISLANDS,
  SLOW_LINKS,
  ACCUSERS_DIE,
  BLACKOUT_AT_A_CERTIFICATE,
  ONE_DISK,
  NO_AMNESTY,
  REKEY_IN_AN_OUTAGE,
  RESTART_WHEN_READY,
  PUT_BACK,
  AIMED,
  USURP,
  TURNCOAT,
  SLOW_NODES,
  BARE_MAJORITY,
  FULL_DISKS,
  OLD_CLEARS,
  QUEUED_RENEWAL,
  STOLEN_KEY,
  OUTGROWN_ROSTER,
  SPLIT_QUORUM,
  QUIET_CUT,
  EVEN_CUT,
  LIARS_DECIDE,
  OUTGROWN_LIARS,
  ANY_ROSTER,
  ANY_CLOSING,
  LONG_SLEEP,
  WEIGHTLESS_LIARS,
  QUIET_THIEF,
  RENUMBERED_LOG,
  DRIPPED_CERTIFICATES,
  DESERTED_BLOCK,
  TWO_ROSTERS_LATER,
  THREE_SIDES,
  THIEF_IN_A_CHANGE,
  DRIPPED_HANDOVERS,
  INTERVENTIONS;

  /**
   * A fifth of the random seeds are starved. That is not drawn, so the others keep their course.
   */
  Scenario forSeed(long seed) {
    return this == RANDOM && (seed % 10 == 3 || seed % 10 == 7) ? OVERLOAD : this;
  }

  /** 0 for a short life, 1 for a short hold too, 4 for a hold of minutes, or else the default. */
  int drawRules(RandomGenerator random) {
    return switch (this) {
      case LATE_WIPE,
          BLACKOUT_AT_A_CERTIFICATE,
          HIDDEN_RENEWAL,
          OLD_CLEARS,
          OUTGROWN_ROSTER,
          OUTGROWN_LIARS,
          TWO_ROSTERS_LATER ->
          2;
      case QUEUED_RENEWAL -> 4;
      case LATE_HEAL, THREE_ISLANDS, ACCUSERS_DIE -> 0;
      case NO_AMNESTY -> 1;
      default -> random.nextInt(4);
    };
  }

  /** As it is typed. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Comes before the first start, and returns what is to follow it. */
  Runnable prepare(SeedRun run) {
    var script = new Script(run);
    return switch (this) {
      case RANDOM -> new SimulatedFaults(run)::injectAll;
      case OVERLOAD -> new SimulatedFaults(run)::injectUnderLoad;
      case LARGE -> new SimulatedFaults(run)::injectAFew;
      case LONG_RANDOM -> new SimulatedFaults(run)::outlastTheNews;
      case INTERVENTIONS -> new SimulatedFaults(run)::interveneAtOnce;
      case FIFTH_DEAD -> () -> script.loseAFifth(SimulatedMachine::kill, SimulatedMachine::start);
      case FIFTH_SILENT ->
          () -> script.loseAFifth(SimulatedMachine::pause, SimulatedMachine::resume);
      case SITES_CUT_AWAY -> script::cutAwaySites;
      case LONG_CUT -> script::cutForAMinute;
      case ROLLING_RESTART -> script::restartInTurn;
      case WHOLE_RESTART -> script::restartAll;
      case LATE_WIPE -> script::wipeAfterTheNewsIsGone;
      case REVERSED_LIFT ->
          new DecisionScript(run).withLiars(Trick.HIDE_DECISIONS)::missALiftAndItsReversal;
      case ONLY_LIARS_HEARD ->
          new DecisionScript(run).withLiars(Trick.HIDE_DECISIONS)::hearOnlyLiars;
      case MISSED_FALL -> new DecisionScript(run)::missAFall;
      case BLACKOUT_IN_A_LIFT -> new DecisionScript(run)::losePowerWhileALiftWaits;
      case QUORUMS_AS_SEATS_JOIN -> new DecisionScript(run)::findQuorumsAsSeatsJoin;
      case LIARS_RETIRED ->
          new DecisionScript(run).withLiars(Trick.FALSE_QUORUMS)::retireLiarsInTurn;
      case HIDDEN_RENEWAL -> new CutScript(run)::hideARenewal;
      case SPLIT_VOTE -> new CutScript(run)::splitAVote;
      case LIFT_PAST_THE_DEAD -> new CutScript(run)::liftPastTheDead;
      case EVEN_CUT -> new CutScript(run)::cutInHalves;
      case LATE_HEAL -> new CutScript(run)::healLate;
      case ONE_WAY_BRIDGE -> new CutScript(run)::relayOneWay;
      case THREE_ISLANDS -> new CutScript(run)::relayBetweenIslands;
      case SPLIT_QUORUM -> new CutScript(run)::splitAQuorum;
      case QUIET_CUT -> new CutScript(run)::cutWhileNothingIsDue;
      case LIARS_DECIDE -> new CutScript(run)::letLiarsDecide;
      case SLOW_LINKS -> new CutScript(run)::slowTheLinks;
      case ACCUSERS_DIE -> new OutageScript(run)::loseTheAccusers;
      case BLACKOUT_AT_A_CERTIFICATE -> new OutageScript(run)::losePowerAtACertificate;
      case ONE_DISK -> new OutageScript(run)::keepOneDisk;
      case NO_AMNESTY -> new OutageScript(run)::outlastADebt;
      case REKEY_IN_AN_OUTAGE -> new OutageScript(run)::rekeyAsAllStop;
      case RESTART_WHEN_READY -> new OutageScript(run)::restartWhenReady;
      case PUT_BACK -> new OutageScript(run)::putMachinesBack;
      case AIMED -> new TurnScript(run)::wasteTheFirstSlot;
      case USURP -> new TurnScript(run)::wasteASlotForEachLiar;
      case TURNCOAT -> new TurnScript(run)::turnASunkSeat;
      case SLOW_NODES -> new TurnScript(run)::readLate;
      case BARE_MAJORITY -> new OutageScript(run)::leaveABareMajority;
      case FULL_DISKS -> new OutageScript(run)::fillMostDisks;
      case OLD_CLEARS -> new TurnScript(run)::topUpOldClears;
      case QUEUED_RENEWAL -> new TurnScript(run)::renewInTheQueue;
      case STOLEN_KEY -> new CaptureScript(run)::rewriteALog;
      case OUTGROWN_ROSTER -> new CaptureScript(run)::certifyByAnOldRoster;
      case OUTGROWN_LIARS -> new CaptureScript(run)::certifyAnythingByAnOldRoster;
      case WEIGHTLESS_LIARS -> new CaptureScript(run)::lieWithoutWeight;
      case QUIET_THIEF -> new CaptureScript(run)::rewriteALogQuietly;
      case RENUMBERED_LOG -> new CaptureScript(run)::renumberALog;
      case DRIPPED_CERTIFICATES ->
          new TrickScript(run, Trick.SHORT_DRIP, Trick.VOTE_DRIP, Trick.PAD_CERTIFICATES)
              ::restartAllAfterAWhile;
      case DRIPPED_HANDOVERS ->
          new TrickScript(run, Trick.DRIP_CERTIFICATES, Trick.SHORT_DRIP, Trick.VOTE_DRIP)
              ::changeTheRosterOften;
      case DESERTED_BLOCK -> new TrickScript(run, Trick.DESERT)::blockInABareMajority;
      case TWO_ROSTERS_LATER -> new TrickScript(run, Trick.REPLAY_OLD_VOTES)::growTwice;
      case THREE_SIDES -> {
        new Liars(run.world(), run.random().split(), List.of()).recruitToObey();
        yield new RingScript(run)::splitAQuorum;
      }
      case THIEF_IN_A_CHANGE ->
          new ThiefScript(run, new Liars(run.world(), run.random().split(), List.of()))
              ::stealAnyKey;
      case ANY_ROSTER -> new RosterScript(run)::changeInTrouble;
      case ANY_CLOSING -> () -> run.epilogues().add(new ClosingScript(run)::close);
      case LONG_SLEEP -> new OutageScript(run)::misleadTheLastClocks;
    };
  }
}
