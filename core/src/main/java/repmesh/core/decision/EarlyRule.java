package repmesh.core.decision;

/**
 * When a node blocks a watched prefix short of a quorum.
 *
 * @param sites how many sites must accuse it
 * @param siteShare the support that each of those must give, as a share of its own seats
 * @param holdMillis how long the block outlasts the newest verdict from those sites
 * @param cap the most prefixes that are blocked so at one time
 */
public record EarlyRule(int sites, double siteShare, long holdMillis, int cap) {
  public static final double USUAL_SHARE = 0.5;

  /** Room for a botnet of 400,000, and for what is watched besides. */
  public static final int PROMOTED_CAP = 1_000_000;

  static final EarlyRule OFF = new EarlyRule(Integer.MAX_VALUE, USUAL_SHARE, 0, 0);

  /** This one under a promotion, which drops all that a list of the watches would show. */
  EarlyRule promoted(int promotedSites, long lifeMillis) {
    return new EarlyRule(Math.min(sites, promotedSites), siteShare, lifeMillis, PROMOTED_CAP);
  }
}
