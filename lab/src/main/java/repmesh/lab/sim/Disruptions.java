package repmesh.lab.sim;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.SimulatedNetwork.Way;
import repmesh.lab.sim.world.World;

/** Stops and cuts machines for a while, and knows whether anything is still to be healed. */
final class Disruptions {
  private final SeedRun run;
  private final World world;
  private final RandomGenerator random;
  private final int longOdds;
  private int pending;

  Disruptions(SeedRun run, RandomGenerator random) {
    this.run = run;
    this.random = random;
    world = run.world();
    longOdds = random.nextInt(4, 30);
  }

  boolean areOver() {
    return pending == 0;
  }

  void restart(SimulatedMachine target, Consumer<SimulatedMachine> stop) {
    restart(target, stop, durationMillis());
  }

  /** Does nothing to a machine that is down already. */
  void restart(SimulatedMachine target, Consumer<SimulatedMachine> stop, int downMillis) {
    if (target.isUp()) {
      stop.accept(target);
      start(target, downMillis);
    }
  }

  void start(SimulatedMachine target, long afterMillis) {
    after(
        afterMillis,
        "heal: powers " + target,
        () -> {
          if (!world.isRetired(target)) {
            target.start();
          }
        });
  }

  void pause(SimulatedMachine target, int millis) {
    target.pause();
    after(millis, "heal: resumes " + target, target::resume);
  }

  void cut(List<SimulatedMachine> island, Way way, int millis) {
    world.note("cut " + way + ": " + island);
    after(millis, "heal: joins " + island, world.network().cut(island, way));
  }

  void healLater(String what, Runnable cure) {
    after(durationMillis(), "heal: " + what, cure);
  }

  /** The mesh does not count as healed until the step has been taken. */
  void after(long millis, String what, Runnable step) {
    pending++;
    world
        .timeline()
        .after(
            millis,
            () -> {
              world.note(what);
              pending--;
              step.run();
              run.referee().worldChanged();
            });
  }

  /** Around a message's trip, around a link's timeout, or long enough to go stale. */
  int durationMillis() {
    if (random.nextInt(longOdds) == 0) {
      return random.nextInt(28_000, 45_000);
    }
    return random.nextInt(3) == 0 ? random.nextInt(300) : random.nextInt(9_000);
  }

  @Nullable SimulatedMachine pick(Predicate<SimulatedMachine> fits) {
    List<SimulatedMachine> fitting = world.members().stream().filter(fits).toList();
    return fitting.isEmpty() ? null : fitting.get(random.nextInt(fitting.size()));
  }

  static void wipe(SimulatedMachine machine) {
    machine.losePower();
    machine.disk().damage(1);
  }
}
