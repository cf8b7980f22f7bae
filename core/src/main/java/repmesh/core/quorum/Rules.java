package repmesh.core.quorum;

import repmesh.core.roster.Profile;
import repmesh.core.trust.Trust;

/**
 * The settings that must be the same on every node.
 *
 * @param threshold the support at which a prefix is always blocked; it never is a point below
 * @param lifeMillis how long a verdict counts
 * @param holdMillis how long a block is held after its support was last there
 * @param profile the standard one, except in a test
 */
public record Rules(double threshold, long lifeMillis, long holdMillis, Profile profile) {
  public static final Rules DEFAULT = new Rules(0.21, 600_000, 3_600_000);

  /** What is dated further ahead is of a time that the mesh has gone back from. */
  public static final long MOST_AHEAD_MILLIS = 60_000;

  public Rules(double threshold, long lifeMillis, long holdMillis) {
    this(threshold, lifeMillis, holdMillis, Profile.STANDARD);
  }

  public Rules with(Profile other) {
    return new Rules(threshold, lifeMillis, holdMillis, other);
  }

  /**
   * How far back news matters: the life, and a while longer for judging what came late. A short
   * life does not shorten it, since a starting node must replay all that credibility has not yet
   * settled.
   */
  public long memoryMillis() {
    return Math.max(lifeMillis + 60_000, Trust.REPLAY_MILLIS);
  }

  /**
   * How old a verdict may be and still be worth telling. One that has expired still earns its hold,
   * for as long as other nodes have time to count it and agree.
   */
  public long tellableMillis() {
    return memoryMillis() - 35_000;
  }

  /** Whether some node may block at this support. For explaining: tallies are in integers. */
  public boolean isQuorum(double support) {
    return support >= threshold - 0.01 - 1e-9;
  }
}
