package repmesh.lab.traffic;

/**
 * Everything that a generated trace depends on. The trace is a warm-up, the timed seconds, and a
 * short tail, so that the last timed block also spreads under load.
 *
 * @param rate verdicts a second per seat, on average
 * @param sybils fresh identities, on top of the seats
 * @param burstPrefixes the new prefixes in the burst, or 0 to suit the mesh
 */
public record Workload(
    BenchScenario scenario,
    int nodes,
    int warmupSeconds,
    int seconds,
    long seed,
    double rate,
    double zipf,
    double liarShare,
    int sybils,
    int burstPrefixes) {
  public static final double DEFAULT_RATE = 150;
  public static final double DEFAULT_ZIPF = 1.0;
  public static final double DEFAULT_LIAR_SHARE = 0.1;

  private static final int WARMUP_AT_FULL_RATE_SECONDS = 20;
  private static final long TAIL_MILLIS = 2_000;
  private static final long BURST_MILLIS = 60_000;

  /** The burst and the outages after it last this many times as long as the burst. */
  private static final int OUTAGE_BURSTS = 6;

  public Workload {
    require(nodes >= 3 && nodes <= 30_000, "--nodes is 3 to 30000");
    require(
        nodes >= 4 || scenario != BenchScenario.CRASH_AT_PEAK,
        "crash-at-peak needs 4 nodes, since an acknowledgement needs 3");
    require(
        !scenario.hasOutages() || (nodes >= 16 && seconds >= 60),
        scenario.word() + " needs 16 nodes and 60 seconds");
    require(warmupSeconds >= 3 && warmupSeconds <= 600, "--warmup is 3 to 600 seconds");
    require(seconds >= 1 && seconds <= 2_700, "--seconds is 1 to 2700, to stay within the hold");
    require(rate >= 1 && rate <= 100_000, "--rate is 1 to 100000");
    require(zipf >= 0 && zipf <= 2, "--zipf is 0 to 2");
    require(liarShare >= 0 && liarShare < 0.2, "--liars is a share from 0 to under 0.2");
    require(sybils >= 0 && sybils <= 30_000, "--sybils is 0 to 30000");
    require(burstPrefixes >= 0 && burstPrefixes <= 4_000_000, "--prefixes is at most 4000000");
  }

  /** The target's traffic, for a mesh of any size. */
  public static Workload standard(BenchScenario scenario, int nodes, int seconds, long seed) {
    return new Workload(
        scenario,
        nodes,
        defaultWarmupSeconds(nodes),
        seconds,
        seed,
        DEFAULT_RATE,
        DEFAULT_ZIPF,
        DEFAULT_LIAR_SHARE,
        defaultSybils(nodes, DEFAULT_LIAR_SHARE),
        0);
  }

  /** JVMs that share cores take longer to compile. */
  public static int defaultWarmupSeconds(int nodes) {
    return Math.clamp(nodes, 20, 100);
  }

  /** One for every five liars. */
  public static int defaultSybils(int nodes, double liarShare) {
    return Math.ceilDiv(liars(nodes, liarShare), 5);
  }

  int liars() {
    return liars(nodes, liarShare);
  }

  private static int liars(int nodes, double share) {
    return (int) (nodes * share + 1e-9);
  }

  public long timedFromMillis() {
    return warmupSeconds * 1000L;
  }

  public long timedUntilMillis() {
    return timedFromMillis() + seconds * 1000L;
  }

  public long lengthMillis() {
    return timedUntilMillis() + TAIL_MILLIS;
  }

  /** A short warm-up meets cold JVMs with the full load. What a longer one adds, it climbs in. */
  double rateAt(long atMillis) {
    double climbMillis = timedFromMillis() - WARMUP_AT_FULL_RATE_SECONDS * 1000.0;
    return atMillis >= climbMillis ? rate : rate * (atMillis / climbMillis);
  }

  /** Late in a long run, when the pool is full. */
  long burstFromMillis() {
    if (scenario.hasOutages()) {
      return timedUntilMillis() - OUTAGE_BURSTS * burstMillis();
    }
    return timedFromMillis() + (seconds * 1000L - burstMillis()) * 3 / 4;
  }

  long burstMillis() {
    return Math.min(BURST_MILLIS, seconds * 1000L / (scenario.hasOutages() ? OUTAGE_BURSTS : 1));
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }
}
