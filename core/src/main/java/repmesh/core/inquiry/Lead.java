package repmesh.core.inquiry;

import repmesh.core.roster.Reporter;

/**
 * A stretch of one log in which to look for a verdict. Both ends belong to it.
 *
 * @param counted whether this node has counted a verdict there, so that it must be found
 * @param lookBackMillis if there is none, how much further back to look for the latest
 */
record Lead(
    Reporter log,
    boolean attack,
    long sinceMillis,
    long untilMillis,
    boolean counted,
    long lookBackMillis) {
  Lead within(long since, long until) {
    return new Lead(log, attack, since, until, counted, lookBackMillis);
  }
}
