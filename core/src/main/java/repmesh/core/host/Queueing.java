package repmesh.core.host;

/**
 * How long messages wait in queues just now. Timeouts and the pace stretch with it. If they did
 * not, a busy mesh would take slowness for failure, send more, and get slower.
 *
 * <p>It is judged by how much longer than at their best this node's drafts take to be held. In a
 * mesh that is so slow that few drafts get through, the probes still tell. A minority cannot raise
 * the probes' figure. It can raise the drafts', where its receipts are needed.
 */
public final class Queueing {
  /** A lone draft that takes longer than this has met an outage, and says no more about load. */
  private static final long SLOW_MILLIS = 500;

  /** No route takes longer there and back. */
  private static final long LONGEST_ROUTE_MILLIS = 300;

  private static final long MOST_MILLIS = 2_000;

  public static final long OVERLOADED_MILLIS = 300;

  private static final long MOST_EXCESS_MILLIS = 10_000;

  /** Most logs have a page younger than this in a mesh of any size that keeps up. */
  private static final long USUAL_NEWS_AGE_MILLIS = 2_000;

  // In a busy mesh, the slowest tenth of the nodes are seconds behind the median.
  private static final long EASY_MILLIS = 50;
  private static final int SLOW_PEER_FACTOR = 16;
  private static final long MOST_SLOW_PEER_MILLIS = 4_000;

  /**
   * A backoff hides the shortage that caused it, so that fades only over so many times its length.
   */
  private static final int SHORTAGE_FADE = 8;

  /** A smaller mesh has fewer to ask, and saves less by waiting. */
  private static final int FULL_BACKOFF_SEATS = 100;

  private double shortageMillis;
  private long backoffMillis;
  private long tickedMillis;
  private double usualMillis;
  private double bestMillis = SLOW_MILLIS;
  private boolean wasSlow;
  private long byProbesMillis;
  private long bySlowestMillis;
  private long excessMillis;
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

  /** The slowest quarter of the sample took at least this long. */
  public void probedSlowest(long tripMillis) {
    bySlowestMillis =
        Math.clamp(
            SLOW_PEER_FACTOR * (tripMillis - LONGEST_ROUTE_MILLIS), 0, MOST_SLOW_PEER_MILLIS);
  }

  /** Most of the sample took so long for two probes, of which one followed the other's answer. */
  public void probedTwice(long tripMillis) {
    excessMillis =
        Math.clamp(tripMillis - LONGEST_ROUTE_MILLIS - MOST_MILLIS, 0, MOST_EXCESS_MILLIS);
  }

  /**
   * How long to keep waiting for, or believing, what takes a round trip in a mesh that is far
   * behind. To give up there is to ask all over again, and be no quicker.
   */
  public long stretchForBacklog(long patienceMillis) {
    return patienceMillis + Math.max(2 * excessMillis, 4 * (long) shortageMillis);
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
   * Slow drafts alone do not show it, or lying witnesses could excuse themselves.
   */
  public boolean isOverloaded() {
    return byProbesMillis >= OVERLOADED_MILLIS || shortageMillis > 0;
  }

  /** {@code seats} is the number to budget for. */
  public void tick(SpareTime spareTime, int seats, long uptimeMillis) {
    double faded = shortageMillis - (double) (uptimeMillis - tickedMillis) / SHORTAGE_FADE;
    long byTicksMillis = Math.min(spareTime.lastingGapMillis(), MOST_SLOW_PEER_MILLIS);
    long millis = Math.max(byTicksMillis, Math.max(slowPeerMillis(), bySlowestMillis));
    shortageMillis = Math.max(faded, spareTime.isShortOfCpu() ? (double) millis : 0);
    backoffMillis =
        (long) (shortageMillis * Math.min(seats, FULL_BACKOFF_SEATS) / FULL_BACKOFF_SEATS);
    tickedMillis = uptimeMillis;
  }

  /**
   * By how much to put off questions and repeats, up to 4 s, so that the CPU goes to pages. On
   * links that are merely slow that would only lose time, so it is 0 unless this node is short of
   * CPU.
   */
  public long backoffMillis() {
    return backoffMillis;
  }

  /** Most logs are whole here up to so long ago. */
  public void setNewsAge(long millis) {
    newsAgeMillis = millis;
  }

  public long newsAgeMillis() {
    return newsAgeMillis;
  }

  /**
   * How much longer than usual a log may seem silent here, and yet be only as late as the others.
   * Some are always later than most.
   */
  public long newsGraceMillis() {
    return 2 * Math.max(0, newsAgeMillis - USUAL_NEWS_AGE_MILLIS);
  }
}
