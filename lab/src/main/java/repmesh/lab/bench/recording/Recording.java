package repmesh.lab.bench.recording;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What one driver saw. It holds nothing for each verdict, and for each block about two numbers.
 *
 * @param sensors those that it played
 * @param endMillis when it stopped watching
 * @param promptAcks how long the timed verdicts took that had no setback
 * @param lateness from when each timed event was due to when the driver had dealt with it
 * @param problems broken promises that needed no reference to see
 */
public record Recording(
    List<Integer> sensors,
    long endMillis,
    List<View> views,
    List<Outage> outages,
    List<BlocksWhenFresh> blocksWhenFresh,
    List<Setback> setbacks,
    List<Opinion> opinions,
    Latencies promptAcks,
    Latencies lateness,
    List<Usage> usage,
    Course course,
    double driverCores,
    int entriesAudited,
    int sybilsJoined,
    List<String> problems) {

  /** The same, with what other honest nodes showed. */
  public Recording withOpinions(List<Opinion> more) {
    return with(
        views,
        blocksWhenFresh,
        setbacks,
        Stream.concat(opinions.stream(), more.stream()).toList(),
        course.time());
  }

  /** The same, with the late requests of sensors that no driver played. */
  public Recording withSetbacks(List<Setback> more) {
    List<Setback> all = Stream.concat(setbacks.stream(), more.stream()).toList();
    return with(views, blocksWhenFresh, all, opinions, course.time());
  }

  /** The same, but for the parts that grow with the run. */
  public Recording with(
      List<View> views,
      List<BlocksWhenFresh> blocksWhenFresh,
      List<Setback> setbacks,
      List<Opinion> opinions,
      TimeSpent time) {
    return new Recording(
        sensors,
        endMillis,
        views,
        outages,
        blocksWhenFresh,
        setbacks,
        opinions,
        promptAcks,
        lateness,
        usage,
        new Course(course.notFresh(), course.costs(), course.links(), time),
        driverCores,
        entriesAudited,
        sybilsJoined,
        problems);
  }

  /**
   * A span in which a node was dead, paused or cut off, or had not yet recovered from that.
   *
   * @param untilMillis {@link BlockTimeline#NEVER} if it did not recover, which fails the run
   */
  public record Outage(int sensor, long fromMillis, long untilMillis) {}

  /**
   * What a restarted node listed at some moment in this span, having first said that it was fresh.
   */
  public record BlocksWhenFresh(long fromMillis, long untilMillis, Set<String> prefixes) {}

  /**
   * A request that was not acknowledged promptly at the first try.
   *
   * @param first the place of its first entry among the sensor's verdicts, or its confirmations
   * @param atMillis when it was acknowledged, or given up
   */
  public record Setback(
      int sensor, boolean verdicts, long first, int count, Fate fate, long atMillis) {
    /** Any request that has no setback was acknowledged within this time. */
    public static final long PROMPT_MILLIS = 3_000;
  }

  /** How a request ended. */
  public enum Fate {
    ACKNOWLEDGED,
    /** Acknowledged after a 429. */
    THROTTLED,
    /** Never acknowledged, but it may be in the log. */
    UNKNOWN,
    /** Certainly not in the log. */
    REFUSED
  }

  /** The range of weights, by seat and in thousandths, that honest nodes showed at about a time. */
  public record Opinion(long atMillis, int[] lowest, int[] highest) {
    /** There is one for each round. */
    public static final long ROUND_MILLIS = 5_000;
  }

  /**
   * What some honest nodes showed.
   *
   * @param changes for each prefix, the steps of a {@link BlockTimeline}
   * @param enforced when all showed it, if the state {@code local} counts too
   * @param apart for each node, its own steps of the prefixes that {@code changes} leaves out.
   *     Empty if none of the nodes was ever out.
   * @param sampled for each node, its own steps of every prefix that {@link #isSampled}
   */
  public record View(
      List<Integer> sensors,
      Map<String, long[]> changes,
      Map<String, long[]> enforced,
      List<Map<String, long[]>> apart,
      List<Map<String, long[]>> sampled) {
    /** One prefix in 8, and the same at every host. No promise is judged by the sample. */
    public static boolean isSampled(String prefix) {
      return (HashCommon.mix(prefix.hashCode()) & 7) == 0;
    }
  }

  /** A node's cost, each figure for its own worst minute. Peers' traffic leaves the API out. */
  public record Usage(
      double cores,
      double rssMib,
      double mbitIn,
      double mbitOut,
      double peerMbitIn,
      double peerMbitOut,
      double segmentsPerSecond,
      double diskWriteMbPerSecond) {}
}
