package repmesh.lab.sim;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.SimulatedNetwork.Way;
import repmesh.lab.sim.world.World;

/**
 * Injects faults at rates drawn from the seed, with some episodes among them, and heals each after
 * a while. Kills, pauses and cuts overlap without limit. What destroys state is held to the
 * promises' assumptions.
 */
final class SimulatedFaults {
  private static final int FEWEST = 10;
  private static final int OUTLASTING_GAP_MILLIS = 130_000;

  private final SeedRun run;
  private final World world;
  private final RandomGenerator random;
  private final Operator operator;
  private final Disruptions disruptions;
  private final Assumptions assumptions;
  private final Episodes episodes;
  private final RosterChanges rosterChanges;
  private final Conspiracies conspiracies;
  private final List<Episode> planned;
  private final List<SimulatedFault> deck = new ArrayList<>();
  private final Map<SimulatedMachine, Runnable> backups = new HashMap<>();

  private Runnable beforeEach = () -> {};

  /** Whether the operator changes the roster in the middle of other faults. */
  private final boolean hasty;

  /** Recruits the liars, so it comes before the first start. */
  SimulatedFaults(SeedRun run) {
    this.run = run;
    world = run.world();
    random = run.random().split();
    int seats = world.seats().size();
    planned = Episode.draw(random, seats, seats > 300);
    var liars =
        new Liars(
            world,
            run.random().split(),
            planned.stream().flatMap(it -> it.tricks().stream()).toList());
    Conspiracy conspiracy = Conspiracy.draw(random, seats);
    liars.recruit(conspiracy);
    operator = new Operator(world, random);
    disruptions = new Disruptions(run, random);
    assumptions = new Assumptions(world);
    episodes = new Episodes(run, random, disruptions, assumptions);
    rosterChanges = new RosterChanges(run, random, disruptions, assumptions, operator, liars);
    conspiracies = new Conspiracies(run, conspiracy, operator, liars);
    deck.add(SimulatedFault.KILL);
    for (SimulatedFault fault : SimulatedFault.values()) {
      for (int copies = random.nextInt(-2, 4); copies > 0; copies--) {
        deck.add(fault);
      }
    }
    hasty = random.nextBoolean();
  }

  /** Without what needs a quiet mesh or a long wait, so that a sweep gets through many. */
  void injectUnderLoad() {
    planned.remove(Episode.LONG_OUTAGES);
    beforeEach = new Overloads(run, run.random().split(), disruptions)::perhapsBegin;
    injectAll(random.nextInt(500, 8_000));
  }

  /** Returns when the last fault has been healed. */
  void injectAll() {
    injectAll(drawGapMillis());
    run.epilogues().add(rosterChanges::stealAPast);
    run.epilogues().add(this::changeManySeats);
    run.epilogues().add(this::captureAcrossACut);
    run.epilogues().add(this::interveneOrClose);
  }

  /** Either comes last: the other judges know nothing of the policy, nor of logs with no end. */
  private void interveneOrClose() {
    if (random.nextBoolean() && world.seats().size() <= InterventionScript.MOST_SEATS) {
      run.stories().resume();
      run.clients().resumeRetrying();
      intervene();
      run.converge();
    } else if (random.nextInt(3) > 0 && world.seats().size() <= ClosingScript.MOST_SEATS) {
      new ClosingScript(run).close();
    }
  }

  /** With faults that leave the seats and the clocks as they are. */
  private void intervene() {
    planned.clear();
    deck.removeIf(fault ->
        fault.isOperators()
            || fault == SimulatedFault.SUSPEND
            || fault == SimulatedFault.WRONG_CLOCK);
    new InterventionScript(run, operator)
        .playAmong(() -> injectSome(random.nextInt(4, 10), 30_000));
  }

  void interveneAtOnce() {
    operator.beginRounds();
    conspiracies.play();
    intervene();
  }

  /** Each needs a quiet mesh, since other traffic would give the liars away. */
  private void captureAcrossACut() {
    if (world.seats().size() > RosterScript.MOST_SEATS) {
      return;
    }
    switch (random.nextInt(4)) {
      case 0 -> {
        new RingScript(run).splitAQuorum();
        run.converge();
      }
      case 1 -> rosterChanges.stealInAChange();
      default -> {}
    }
  }

  /** It follows the faults, since a change of that size leaves no room for a lost disk. */
  private void changeManySeats() {
    if (random.nextInt(4) == 0 && world.seats().size() <= RosterScript.MOST_SEATS) {
      run.stories().resume();
      new RosterScript(run).changeInTrouble();
      run.converge();
    }
  }

  /** For a mesh in which each simulated second takes several real ones. */
  void injectAFew() {
    planned.removeIf(episode -> !episode.isBrief());
    inject(random.nextInt(4, 8), 3_000);
  }

  void outlastTheNews() {
    injectAll(OUTLASTING_GAP_MILLIS);
  }

  private void injectAll(int gapMillis) {
    inject(FEWEST + random.nextInt(8), gapMillis);
  }

  private void inject(int faults, int gapMillis) {
    operator.beginRounds();
    conspiracies.play();
    injectSome(faults, gapMillis);
  }

  private void injectSome(int faults, int gapMillis) {
    int faultsLeft = faults;
    while (faultsLeft + planned.size() > 0) {
      beforeEach.run();
      world.timeline().runFor(random.nextInt(gapMillis));
      SimulatedMachine target = disruptions.pick(SimulatedMachine::isRunning);
      if (target == null) {
        continue;
      }
      if (random.nextInt(faultsLeft + planned.size()) < planned.size()) {
        play(planned.removeLast(), gapMillis == OUTLASTING_GAP_MILLIS);
      } else {
        injectOne(target);
        faultsLeft--;
      }
    }
    world.timeline().runUntil(disruptions::areOver, Integer.MAX_VALUE);
  }

  private void injectOne(SimulatedMachine target) {
    SimulatedFault fault = drawFair(target);
    if (!fault.isOperators() && random.nextBoolean()) {
      awaitSeal(target);
    }
    run.inject(fault + " at " + target, () -> inject(fault, target));
  }

  /** Other faults go on meanwhile, or else wait, since they would excuse the mesh from so much. */
  private void play(Episode episode, boolean isLongRun) {
    boolean alone = random.nextBoolean();
    if (alone || (episode == Episode.WIPE_IN_A_CUT && !assumptions.mayLoseADisk())) {
      episodes.awaitRepair();
    }
    run.inject(
        episode.name(),
        switch (episode) {
          case GROWTH -> () -> rosterChanges.grow(isLongRun);
          case LIARS_RETIRED -> rosterChanges::retireLiars;
          case OUTAGE -> episodes::outage;
          case WIPE_IN_A_CUT -> episodes::wipeInACut;
          case REPEATED_RESTARTS -> episodes::restartRepeatedly;
          case FOOLED_SENSORS -> episodes::foolSensors;
          case DISKS_REPLACED -> episodes::replaceDisks;
          case ACCUSERS_LOST -> episodes::loseAccusers;
          case WRONG_TIME_SERVICE -> episodes::stepMostClocks;
          case LONG_OUTAGES -> episodes::outlastTheEvidence;
        });
    if (alone) {
      world.timeline().runUntil(disruptions::areOver, Integer.MAX_VALUE);
    }
  }

  /** One seed in eight outlasts its early news, and as many more at least its blocks. */
  private int drawGapMillis() {
    int luck = random.nextInt(35);
    if (luck < 5 && world.seats().size() <= 12) {
      return OUTLASTING_GAP_MILLIS;
    }
    return luck < 9 && world.seats().size() <= 16 ? 20_000 : random.nextInt(500, 8_000);
  }

  /** The worst moment for a fault: the key has signed, and no disk or peer knows it yet. */
  private void awaitSeal(SimulatedMachine author) {
    long seals = author.seals();
    for (int waited = 0; waited < 1_000 && author.seals() == seals; waited++) {
      world.timeline().runFor(1);
    }
  }

  private SimulatedFault drawFair(SimulatedMachine target) {
    SimulatedFault fault = deck.get(random.nextInt(deck.size()));
    if (!isFair(fault, target) && random.nextBoolean()) {
      episodes.awaitRepair();
    }
    while (!isFair(fault, target)) {
      fault = deck.get(random.nextInt(deck.size()));
    }
    return fault;
  }

  private void inject(SimulatedFault fault, SimulatedMachine target) {
    switch (fault) {
      case KILL -> disruptions.restart(target, SimulatedMachine::kill);
      case POWER_LOSS -> disruptions.restart(target, SimulatedMachine::losePower);
      case POWER_LOSS_EVERYWHERE ->
          world.members().stream()
              .filter(SimulatedMachine::isRunning)
              .forEach(it ->
                  disruptions.restart(it, SimulatedMachine::losePower, random.nextInt(5_000)));
      case PAUSE -> disruptions.pause(target, disruptions.durationMillis());
      case SUSPEND -> suspend(target);
      case CUT_NODE -> cut(List.of(target), Way.BOTH);
      case CUT_SITE -> cut(siteOf(target), Way.BOTH);
      case CUT_ONE_WAY ->
          cut(
              random.nextBoolean() ? List.of(target) : siteOf(target),
              random.nextBoolean() ? Way.IN : Way.OUT);
      case RESET_LINKS -> target.resetLinks();
      case WIPE -> forget(target, () -> target.disk().damage(1));
      case OLD_DISK -> forget(target, backups.getOrDefault(target, () -> {}));
      case DAMAGED_DISK -> forget(target, () -> target.disk().damage(random.nextDouble(0.3)));
      case FULL_DISK -> {
        target.disk().setFull(true);
        disruptions.healLater("makes room at " + target, () -> target.disk().setFull(false));
      }
      case SLOW_DISK -> {
        target.disk().setSlower(random.nextInt(1_000));
        disruptions.healLater("speeds up " + target, () -> target.disk().setSlower(0));
      }
      case WRONG_CLOCK -> setClockWrong(target);
      case NEW_GUEST -> operator.addGuest(target);
      case NEW_SEAT -> rosterChanges.addSeats(1);
      case NEW_KEY -> {
        assumptions.lostDisk(target);
        target.kill();
        operator.rotateKey(target);
      }
      case RETIRED_SEAT -> {
        assumptions.lostDisk(target);
        target.kill();
        operator.retire(List.of(target));
      }
      case CAPTURED_SEAT -> rosterChanges.capture(target);
    }
    if (deck.contains(SimulatedFault.OLD_DISK)) {
      SimulatedMachine copied = disruptions.pick(machine -> !backups.containsKey(machine));
      if (copied != null) {
        backups.put(copied, copied.disk().backUp());
      }
    }
  }

  private boolean isFair(SimulatedFault fault, SimulatedMachine target) {
    boolean isHonestSeat = target.isHonest() && world.seats().contains(target);
    return switch (fault) {
      case WIPE, DAMAGED_DISK -> assumptions.mayLoseADisk();
      case OLD_DISK -> assumptions.mayLoseADisk() && backups.containsKey(target);
      case WRONG_CLOCK, SUSPEND -> assumptions.maySetClockWrong(target);
      case NEW_GUEST ->
          isHonestSeat
              && isCalm()
              && target.core().status().self().isSeated()
              && hasRoomForAGuest();
      case NEW_SEAT -> hasty || isCalm();
      case NEW_KEY -> isHonestSeat && assumptions.hasRoomToGiveUp() && (hasty || isCalm());
      case RETIRED_SEAT -> isFair(SimulatedFault.NEW_KEY, target) && assumptions.mayRetire(target);
      case CAPTURED_SEAT -> isCalm() && rosterChanges.mayCapture(target);
      default -> true;
    };
  }

  private boolean isCalm() {
    return disruptions.areOver() && run.referee().isSettled() && !assumptions.hasLostDisks();
  }

  private boolean hasRoomForAGuest() {
    return world.members().stream().filter(SimulatedMachine::isGuest).count() < 4;
  }

  private void forget(SimulatedMachine target, Runnable loss) {
    assumptions.lostDisk(target);
    disruptions.restart(target, SimulatedMachine::losePower);
    loss.run();
  }

  private void cut(List<SimulatedMachine> island, Way way) {
    disruptions.cut(island, way, disruptions.durationMillis());
  }

  private void setClockWrong(SimulatedMachine target) {
    long errorMillis = random.nextBoolean() ? 600_000 : random.nextInt(1_000, 60_000);
    errorMillis *= random.nextBoolean() ? 1 : -1;
    world.note("the clock of " + target + " is off by " + errorMillis + " ms");
    assumptions.setClockWrong(target, true);
    target.setClockError(errorMillis);
    disruptions.healLater(
        "sets the clock of " + target,
        () -> {
          target.setClockError(0);
          assumptions.setClockWrong(target, false);
        });
  }

  /** It wakes with the wrong time, by its uptime. */
  private void suspend(SimulatedMachine target) {
    assumptions.setClockWrong(target, true);
    target.suspend();
    disruptions.healLater(
        "wakes " + target,
        () -> {
          target.resume();
          assumptions.setClockWrong(target, false);
        });
  }

  private List<SimulatedMachine> siteOf(SimulatedMachine target) {
    return world.members().stream().filter(machine -> machine.site() == target.site()).toList();
  }
}
