package repmesh.lab.sim;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import repmesh.lab.hostile.Pact;
import repmesh.lab.hostile.Trick;
import repmesh.lab.sim.world.Machine;
import repmesh.lab.sim.world.World;

/** Chooses the liars of a run: most often as many as there can be, all playing the same tricks. */
final class Liars {
  private static final int FLOOD_PER_SECOND = 300;
  private static final int FLOOD_MILLIS = 6_000;

  private Liars() {}

  static void recruit(World world, RandomGenerator random) {
    var seats = new ArrayList<>(world.seats());
    Collections.shuffle(seats, random);
    Machine victim = seats.removeLast();
    if (random.nextBoolean()) {
      moveWitnessesFirst(seats, victim, world);
    }
    int most = world.roster().roster().liarsAtMost();
    int count = random.nextInt(3) == 0 ? random.nextInt(most + 1) : most;
    var pact =
        new Pact(
            victim.number(),
            World.EPOCH_MILLIS + random.nextInt(6_000, 30_000),
            FLOOD_PER_SECOND,
            FLOOD_MILLIS,
            world.rules().memoryMillis());
    world.note("the liars' victim is " + victim);
    List<Trick> shared = tricks(random);
    boolean alike = random.nextInt(4) != 0;
    seats.subList(0, count).forEach(liar -> liar.corrupt(alike ? shared : tricks(random), pact));
  }

  /** Liars are any nodes that the attacker likes, and it likes those who hold the victim's log. */
  private static void moveWitnessesFirst(List<Machine> seats, Machine victim, World world) {
    for (Machine witness : world.witnessesOf(victim)) {
      if (seats.remove(witness)) {
        seats.addFirst(witness);
      }
    }
  }

  private static List<Trick> tricks(RandomGenerator random) {
    var all = new ArrayList<>(List.of(Trick.values()));
    Collections.shuffle(all, random);
    return List.copyOf(all.subList(0, random.nextInt(1, 6)));
  }
}
