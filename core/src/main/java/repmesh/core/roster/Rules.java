package repmesh.core.roster;

/**
 * The settings that must be the same on every node.
 *
 * @param threshold the support at which a prefix is always blocked; it never is a point below
 * @param lifeMillis how long a verdict counts
 * @param holdMillis how long a block is held after its support was last there
 */
public record Rules(double threshold, long lifeMillis, long holdMillis) {
  public static final Rules DEFAULT = new Rules(0.21, 600_000, 3_600_000);

  /** For so long a verdict can still be scored. */
  private static final long SCORED_MILLIS = 11 * 60_000;

  /**
   * How far back evidence matters: the life, and a while longer for judging what came late. A short
   * life does not shorten it, since a starting node must replay all that credibility has not yet
   * settled.
   */
  public long memoryMillis() {
    return Math.max(lifeMillis + 60_000, SCORED_MILLIS);
  }

  /** How long after its quorum's time a block ends. */
  public long spanMillis() {
    return lifeMillis + holdMillis;
  }

  /** Whether some node may block at this support. For explaining: tallies are in integers. */
  public boolean isQuorum(double support) {
    return support >= threshold - 0.01 - 1e-9;
  }
}
