package repmesh.core.credibility;

import repmesh.core.roster.Reporter;

/** What a node thinks of a reporter: credibility from 0 to 1, and its share of all weight. */
public record Standing(Reporter reporter, double credibility, double share) {
  private static final double DISCREDITED_BELOW = 0.25;

  /** Whether it is scored but weighs nothing: a guest, or a seat that does not count yet. */
  public boolean probation() {
    return !reporter.isSeated();
  }

  /** Whether it has fallen so far that an operator should look. No rule depends on this. */
  public boolean isDiscredited() {
    return credibility < DISCREDITED_BELOW;
  }
}
