package repmesh.core.decision;

/**
 * When a node blocks a watched prefix short of a quorum.
 *
 * @param sites how many sites must accuse it
 * @param siteShare the support that each of those must give, as a share of its own seats
 * @param holdMillis how long the block outlasts the newest verdict from those sites
 * @param cap the most prefixes that are blocked so at one time
 */
public record EarlyRule(int sites, double siteShare, long holdMillis, int cap) {}
