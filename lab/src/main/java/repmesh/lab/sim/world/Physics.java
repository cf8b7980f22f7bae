package repmesh.lab.sim.world;

import java.util.random.RandomGenerator;

/**
 * How slow and uneven a world is when nothing is broken. Each delay is the most that is drawn.
 *
 * @param wideAreaMillis one way, between two sites
 */
public record Physics(int wideAreaMillis, int jitterMillis, int syncMillis, int skewMillis) {
  public static final Physics TYPICAL = new Physics(60, 5, 5, 50);

  public static Physics draw(RandomGenerator random) {
    return new Physics(
        random.nextInt(1, 120),
        random.nextInt(1, 30),
        random.nextInt(1, 40),
        random.nextInt(1, 300));
  }
}
