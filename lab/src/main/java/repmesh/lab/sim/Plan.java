package repmesh.lab.sim;

import java.util.List;
import java.util.OptionalInt;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import repmesh.core.roster.Rules;
import repmesh.lab.sim.world.Physics;

/** The mesh of one run, with the site of each founding seat. */
record Plan(List<Integer> sites, Rules rules, Physics physics) {

  /** Mostly small meshes: a run's cost grows with the square of its size. */
  static Plan draw(RandomGenerator random, OptionalInt nodes, Scenario scenario) {
    int drawn = scenario == Scenario.LARGE ? random.nextInt(301, 331) : drawSize(random);
    int size = nodes.orElse(drawn);
    int siteCount = random.nextInt(2, Math.min(size, 12) + 1);
    List<Integer> sites =
        IntStream.range(0, size)
            .mapToObj(_ -> (int) (siteCount * Math.pow(random.nextDouble(), 1.5)))
            .toList();
    long shortLife = random.nextInt(24, 49) * 1_000L;
    long shortHold = random.nextInt(15, 40) * 1_000L;
    Rules rules =
        switch (scenario.drawRules(random)) {
          case 0 -> new Rules(0.21, shortLife, Rules.DEFAULT.holdMillis());
          case 1 -> new Rules(0.21, shortLife, shortHold);
          case 4 -> new Rules(0.21, 90_000, 150_000);
          default -> Rules.DEFAULT;
        };

    Physics physics = Physics.draw(random);
    return new Plan(sites, rules, physics);
  }

  private static int drawSize(RandomGenerator random) {
    int luck = random.nextInt(100);
    return luck < 88
        ? random.nextInt(3, 13)
        : luck < 99 ? random.nextInt(13, 31) : random.nextInt(31, 101);
  }
}
