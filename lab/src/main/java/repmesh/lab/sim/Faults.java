package repmesh.lab.sim;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import repmesh.lab.sim.world.Machine;
import repmesh.lab.sim.world.Network.Way;
import repmesh.lab.sim.world.World;

/**
 * Injects faults at rates drawn from the seed, and heals each after a while. Kills, pauses and cuts
 * overlap without limit. What destroys state is held to the promises' assumptions.
 */
final class Faults {
  private static final int FEWEST = 10;
  private static final int OUTLASTING_GAP_MILLIS = 130_000;

  private final Run run;
  private final World world;
  private final RandomGenerator random;
  private final Operator operator;
  private final List<Fault> deck = new ArrayList<>();
  private final Map<Machine, Runnable> backups = new HashMap<>();
  private final Set<Machine> forgetful = new HashSet<>();
  private final Set<Machine> wrongClocks = new HashSet<>();
  private final int longOdds;
  private int active;

  Faults(Run run) {
    this.run = run;
    world = run.world();
    random = run.random().split();
    operator = new Operator(world, random);
    deck.add(Fault.KILL);
    for (Fault fault : Fault.values()) {
      for (int copies = random.nextInt(-2, 4); copies > 0; copies--) {
        deck.add(fault);
      }
    }
    longOdds = random.nextInt(4, 30);
  }

  /** Returns when the last fault has been healed. */
  void injectAll() {
    injectAll(drawGapMillis());
  }

  void outlastTheNews() {
    injectAll(OUTLASTING_GAP_MILLIS);
  }

  private void injectAll(int gapMillis) {
    int wanted = FEWEST + random.nextInt(8);
    operator.beginRounds();
    while (run.faults().size() < wanted) {
      world.timeline().runFor(random.nextInt(gapMillis));
      Machine target = pick(Machine::isRunning);
      if (target != null) {
        Fault fault = drawFair(target);
        if (!fault.isOperators() && random.nextBoolean()) {
          awaitSeal(target);
        }
        run.inject(fault + " at " + target, () -> inject(fault, target));
      }
    }
    world.timeline().runUntil(() -> active == 0, Integer.MAX_VALUE);
  }

  /** One seed in eight outlasts its early news, and one in ten more at least its blocks. */
  private int drawGapMillis() {
    int luck = random.nextInt(35);
    if (luck < 5 && world.seats().size() <= 12) {
      return OUTLASTING_GAP_MILLIS;
    }
    return luck < 9 && world.seats().size() <= 16 ? 20_000 : random.nextInt(500, 8_000);
  }

  /** The worst moment for a fault: the key has signed, and no disk or peer knows it yet. */
  private void awaitSeal(Machine author) {
    long seals = author.seals();
    for (int waited = 0; waited < 1_000 && author.seals() == seals; waited++) {
      world.timeline().runFor(1);
    }
  }

  private Fault drawFair(Machine target) {
    Fault fault = deck.get(random.nextInt(deck.size()));
    if (!isFair(fault, target) && random.nextBoolean()) {
      awaitRepair();
    }
    while (!isFair(fault, target)) {
      fault = deck.get(random.nextInt(deck.size()));
    }
    return fault;
  }

  private void inject(Fault fault, Machine target) {
    switch (fault) {
      case KILL -> restart(target, Machine::kill);
      case POWER_LOSS -> restart(target, Machine::losePower);
      case POWER_LOSS_EVERYWHERE ->
          world.members().stream()
              .filter(Machine::isRunning)
              .forEach(machine -> restart(machine, Machine::losePower, random.nextInt(5_000)));
      case PAUSE -> {
        target.pause();
        healLater("resumes " + target, target::resume);
      }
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
        healLater("makes room at " + target, () -> target.disk().setFull(false));
      }
      case SLOW_DISK -> {
        target.disk().setSlower(random.nextInt(1_000));
        healLater("speeds up " + target, () -> target.disk().setSlower(0));
      }
      case WRONG_CLOCK -> setClockWrong(target);
      case NEW_GUEST -> operator.addGuest(target);
      case NEW_SEAT -> operator.addSeat(target.site());
      case NEW_KEY -> {
        forgetful.add(target);
        operator.rotateKey(target);
      }
      case RETIRED_SEAT -> {
        forgetful.add(target);
        operator.retire(target);
      }
    }
    if (deck.contains(Fault.OLD_DISK)) {
      Machine copied = pick(machine -> !backups.containsKey(machine));
      if (copied != null) {
        backups.put(copied, copied.disk().backUp());
      }
    }
  }

  /** The assumptions. docs/testing.md gives the reason for each. */
  private boolean isFair(Fault fault, Machine target) {
    int seats = world.seats().size();
    long liars = world.seats().stream().filter(seat -> !seat.isHonest()).count();
    long spare = (seats - 1) / 5 - liars;
    boolean mayForget = forgetful.size() <= spare;
    boolean mayEnrol = target.isHonest() && !target.isGuest() && active == 0;
    return switch (fault) {
      case WIPE, DAMAGED_DISK -> mayForget;
      case OLD_DISK -> mayForget && backups.containsKey(target);
      case WRONG_CLOCK -> wrongClocks.size() <= spare && !wrongClocks.contains(target);
      case NEW_GUEST -> mayEnrol && run.referee().isSettled() && forgetful.isEmpty() && hasRoom();
      case NEW_SEAT, NEW_KEY -> mayEnrol && run.referee().isSettled() && forgetful.isEmpty();
      case RETIRED_SEAT -> isFair(Fault.NEW_KEY, target) && seats > 3 && liars <= (seats - 2) / 5;
      default -> true;
    };
  }

  private boolean hasRoom() {
    return world.members().stream().filter(Machine::isGuest).count() < 4;
  }

  /** A lost disk counts against the next until the mesh has been whole and has repaired it. */
  private void awaitRepair() {
    world.timeline().runUntil(() -> active == 0, 10_000);
    if (active == 0
        && world.timeline().runUntil(run.referee()::isSettled, 10_000)
        && !forgetful.isEmpty()) {
      world.timeline().runFor(3_000);
      if (run.referee().isRepaired()) {
        forgetful.clear();
      }
    }
  }

  private void forget(Machine target, Runnable loss) {
    forgetful.add(target);
    restart(target, Machine::losePower);
    loss.run();
  }

  private void restart(Machine target, Consumer<Machine> stop) {
    restart(target, stop, durationMillis());
  }

  private void restart(Machine target, Consumer<Machine> stop, int downMillis) {
    stop.accept(target);
    heal(downMillis, "powers " + target, target::start);
  }

  private void cut(List<Machine> island, Way way) {
    world.note("cut " + way + ": " + island);
    healLater("joins " + island, world.network().cut(island, way));
  }

  private void setClockWrong(Machine target) {
    long errorMillis = random.nextBoolean() ? 600_000 : random.nextInt(1_000, 60_000);
    errorMillis *= random.nextBoolean() ? 1 : -1;
    world.note("the clock of " + target + " is off by " + errorMillis + " ms");
    wrongClocks.add(target);
    target.setClockError(errorMillis);
    healLater(
        "sets the clock of " + target,
        () -> {
          target.setClockError(0);
          wrongClocks.remove(target);
        });
  }

  private void healLater(String what, Runnable cure) {
    heal(durationMillis(), what, cure);
  }

  private void heal(int afterMillis, String what, Runnable cure) {
    active++;
    world
        .timeline()
        .after(
            afterMillis,
            () -> {
              world.note("heal: " + what);
              active--;
              cure.run();
              run.referee().worldChanged();
            });
  }

  /** Around a message's trip, around a link's timeout, or long enough to go stale. */
  private int durationMillis() {
    if (random.nextInt(longOdds) == 0) {
      return random.nextInt(28_000, 45_000);
    }
    return random.nextInt(3) == 0 ? random.nextInt(300) : random.nextInt(9_000);
  }

  private List<Machine> siteOf(Machine target) {
    return world.members().stream().filter(machine -> machine.site() == target.site()).toList();
  }

  private @Nullable Machine pick(Predicate<Machine> fits) {
    List<Machine> fitting = world.members().stream().filter(fits).toList();
    return fitting.isEmpty() ? null : fitting.get(random.nextInt(fitting.size()));
  }
}
