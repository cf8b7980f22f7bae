package repmesh.core.certification;

/**
 * How often blocks are renewed. Each renewal costs every node some tallies, and both the blocks and
 * the cost of a tally grow with the mesh.
 *
 * @param waitMillis a renewal is claimed after this time at the latest
 * @param leastGainMillis one that cannot wait so long is dropped, unless it gains more than this
 */
record RenewalPace(long waitMillis, int leastPerClaim, long leastGainMillis) {
  private static final long MINUTE_MILLIS = 60_000;

  static RenewalPace of(int seats) {
    return new RenewalPace(
        Math.clamp(80L * seats, MINUTE_MILLIS / 2, 4 * MINUTE_MILLIS),
        Math.clamp(48_000 / seats, 16, 64),
        Math.min((long) seats * seats / 150, MINUTE_MILLIS));
  }

  long certifiedWithinMillis() {
    return waitMillis + MINUTE_MILLIS / 2;
  }
}
