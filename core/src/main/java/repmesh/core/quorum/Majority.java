package repmesh.core.quorum;

import repmesh.core.roster.Roster;

/**
 * What a sample's answers show of whether this node reaches most of the seats. Between the two
 * counts they show nothing, and only a larger sample can tell. A sample of every seat always can.
 *
 * @param sure so many answers could not come from a minority
 * @param possible fewer than so many could not come from a majority
 */
public record Majority(int sure, int possible) {
  /** {@code isSeated}: whether the node that asks is one of the seats itself. */
  public static Majority of(Sample sample, int seats, boolean isSeated) {
    return ofAtLeast(seats / 2 + 1, sample, seats, isSeated);
  }

  /**
   * The same for a wide majority: so many seats that two such have an honest one in common. Liars
   * who talk to both sides of a cut cannot give one to each.
   */
  public static Majority wide(Sample sample, int seats, boolean isSeated) {
    return ofAtLeast((seats + Roster.liarsAmong(seats)) / 2 + 1, sample, seats, isSeated);
  }

  private static Majority ofAtLeast(int least, Sample sample, int seats, boolean isSeated) {
    int others = seats - (isSeated ? 1 : 0);
    int needed = least - (isSeated ? 1 : 0);
    return new Majority(
        Sample.liarsAmong(sample.size(), others, needed - 1) + 1,
        Math.max(1, sample.size() - Sample.liarsAmong(sample.size(), others, others - needed)));
  }
}
