package repmesh.lab.sim;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import repmesh.lab.reference.Promises;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.World;

/**
 * Starves one seat, f + 1 or all of CPU or of bandwidth for a while, and lets the other faults go
 * on. The load is what a member has needed on average so far, over what a starved one is left with.
 */
final class Overloads {
  private static final double LEAST_LOAD = 0.7;
  private static final double MOST_LOAD = 3;

  /** One fault in so many comes with an overload, unless one is under way. */
  private static final int ODDS = 3;

  private final SeedRun run;
  private final World world;
  private final RandomGenerator random;
  private final Disruptions disruptions;
  private int begun;

  Overloads(SeedRun run, RandomGenerator random, Disruptions disruptions) {
    this.run = run;
    this.random = random;
    this.disruptions = disruptions;
    world = run.world();
  }

  /** Comes before each fault or episode. */
  void perhapsBegin() {
    if (world.everMembers().stream().anyMatch(SimulatedMachine::isStarved)
        || (begun > 0 && random.nextInt(ODDS) != 0)) {
      return;
    }
    begun++;
    List<SimulatedMachine> starved = drawSeats();
    double load = LEAST_LOAD * StrictMath.pow(MOST_LOAD / LEAST_LOAD, random.nextDouble());
    int kind = random.nextInt(5);
    double slowdown = kind < 3 ? load / perMilli(SimulatedMachine::workMillis) : 0;
    long bytesPerSecond =
        kind >= 2 ? Math.round(1_000 * perMilli(SimulatedMachine::receivedBytes) / load) : 0;
    run.inject(
        String.format(
            Locale.ROOT,
            "load %.2f at %s: CPU %.0f times slower, %d bytes a second",
            load,
            starved,
            slowdown,
            bytesPerSecond),
        () -> limit(starved, slowdown, bytesPerSecond));
    disruptions.after(
        random.nextInt(5_000, 40_000), "heal: the load ends", () -> limit(starved, 0, 0));
  }

  private List<SimulatedMachine> drawSeats() {
    var seats = new ArrayList<>(world.seats());
    Collections.shuffle(seats, random);
    return switch (random.nextInt(3)) {
      case 0 -> seats.subList(0, 1);
      case 1 -> seats.subList(0, Promises.mostLiars(seats.size()) + 1);
      default -> seats;
    };
  }

  private double perMilli(ToDoubleFunction<SimulatedMachine> used) {
    return world.honestMembers().stream().mapToDouble(used).average().orElseThrow()
        / world.nowMillis();
  }

  private static void limit(List<SimulatedMachine> seats, double slowdown, long bytesPerSecond) {
    for (SimulatedMachine seat : seats) {
      seat.setSlowdown(slowdown);
      seat.setBytesPerSecond(bytesPerSecond);
    }
  }
}
