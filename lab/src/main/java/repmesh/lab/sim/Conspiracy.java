package repmesh.lab.sim;

import java.util.random.RandomGenerator;

/** What liars do together, in several steps, before a run's faults and their own tricks begin. */
enum Conspiracy {
  NONE(0),
  STALLED_CATCH_UP(60_000),
  OLD_ROSTER(50_000),
  DISCREDITED(80_000),
  OLD_CLEARS(30_000),
  LONE_VOTE(30_000),
  BRIDGED_CUT(60_000);

  /** A flood is shown to one node, but is costly to a mesh of any size. */
  private static final int MOST_SEATS = 30;

  private final int lastsMillis;

  Conspiracy(int lastsMillis) {
    this.lastsMillis = lastsMillis;
  }

  /** In half the meshes that can have a liar. */
  static Conspiracy draw(RandomGenerator random, int seats) {
    Conspiracy drawn = values()[random.nextInt(1, values().length)];
    return random.nextBoolean() && seats > 5 && seats <= MOST_SEATS ? drawn : NONE;
  }

  /** Roughly. Tricks that take a log over wait for so long, since the steps need the logs. */
  int lastsMillis() {
    return lastsMillis;
  }
}
