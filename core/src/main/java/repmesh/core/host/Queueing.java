package repmesh.core.host;

/**
 * How long messages wait in queues just now. Timeouts and the pace stretch with it. If they did
 * not, a busy mesh would take slowness for failure, send more, and get slower.
 *
 * <p>It is judged by how much longer than at their best this node's drafts take to be held. In a
 * mesh that is so slow that few drafts get through, the probes still tell. A minority can raise
 * neither.
 */
public final class Queueing {
  /** A lone draft that takes longer than this has met an outage, and says no more about load. */
  private static final long SLOW_MILLIS = 500;

  /** No route takes longer there and back. */
  private static final long LONGEST_ROUTE_MILLIS = 300;

  private static final long MOST_MILLIS = 2_000;

  /** Most logs have a page younger than this in a mesh of any size that keeps up. */
  private static final long USUAL_NEWS_AGE_MILLIS = 2_000;

  // In a busy mesh, the slowest tenth of the nodes are seconds behind the median.
  private static final long EASY_MILLIS = 50;
  private static final int SLOW_PEER_FACTOR = 16;
  private static final long MOST_SLOW_PEER_MILLIS = 4_000;

  private double usualMillis;
  private double bestMillis = SLOW_MILLIS;
  private boolean wasSlow;
  private long byProbesMillis;
  private long newsAgeMillis;

  /** A draft took this long to reach a majority. */
  public void observe(long roundMillis) {
    boolean isOverload = roundMillis > SLOW_MILLIS && (wasSlow || byProbesMillis > 0);
    wasSlow = roundMillis > SLOW_MILLIS;
    double sample = (double) Math.min(roundMillis, isOverload ? 2 * MOST_MILLIS : SLOW_MILLIS);
    // Slow drafts are few, so each must count for more.
    usualMillis += (sample - usualMillis) / (isOverload || usualMillis > SLOW_MILLIS ? 3 : 8);
    // The best creeps up, so that a route that has become longer is not taken for load for ever.
    bestMillis = Math.min(sample, bestMillis + 0.01);
  }

  /** Most of the sample took at least this long to answer their last probe. */
  public void probed(long tripMillis) {
    byProbesMillis = Math.clamp(tripMillis - LONGEST_ROUTE_MILLIS, 0, MOST_MILLIS);
  }

  public long millis() {
    return Math.clamp(Math.max((long) (usualMillis - bestMillis), byProbesMillis), 0, MOST_MILLIS);
  }

  /** By the probes alone. An outage slows drafts too, and must not delay the search for others. */
  public long answerMillis() {
    return byProbesMillis;
  }

  /** As {@link #stretch}, for a question that involves no page. */
  public long stretchForAnswer(long patienceMillis) {
    return patienceMillis + 2 * answerMillis();
  }

  /** How long to wait for what takes that long in a mesh with time to spare. */
  public long stretch(long patienceMillis) {
    return patienceMillis + 2 * millis();
  }

  /** How much later than this node the slower of its peers may be. Nothing in a mesh at ease. */
  public long slowPeerMillis() {
    return Math.clamp(SLOW_PEER_FACTOR * (millis() - EASY_MILLIS), 0, MOST_SLOW_PEER_MILLIS);
  }

  /**
   * Whether a peer's silence says more of the load than of that peer. A busy node drops requests.
   */
  public boolean isOverloaded() {
    return slowPeerMillis() == MOST_SLOW_PEER_MILLIS;
  }

  /** Most logs are whole here up to so long ago. */
  public void setNewsAge(long millis) {
    newsAgeMillis = millis;
  }

  /**
   * How much longer than usual a log may seem silent here, and yet be only as late as the others.
   * Some are always later than most.
   */
  public long newsGraceMillis() {
    return 2 * Math.max(0, newsAgeMillis - USUAL_NEWS_AGE_MILLIS);
  }
}
