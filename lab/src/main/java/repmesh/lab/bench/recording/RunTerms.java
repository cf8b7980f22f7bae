package repmesh.lab.bench.recording;

import java.util.function.Predicate;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.reference.Promises;
import repmesh.lab.traffic.Workload;

/**
 * What a run is held to.
 *
 * @param benchmark whether the trace is a generated one, alone on a mesh of its own. Only then is
 *     it known that the mesh should take every honest verdict at once, and block nothing else.
 * @param judged the prefixes that count
 */
public record RunTerms(
    boolean benchmark,
    long timedFromMillis,
    long timedUntilMillis,
    double threshold,
    long lifeMillis,
    long holdMillis,
    Predicate<Prefix> judged) {
  public static final long DEADLINE_MILLIS = Promises.DEADLINE_MILLIS;

  /** A benchmark runs by the default rules. They are spelt out so that its meaning stays put. */
  public static RunTerms of(Workload workload) {
    return new RunTerms(
        true,
        workload.timedFromMillis(),
        workload.timedUntilMillis(),
        0.21,
        600_000,
        3_600_000,
        _ -> true);
  }

  public RunTerms judging(Predicate<Prefix> prefixes) {
    return new RunTerms(
        benchmark, timedFromMillis, timedUntilMillis, threshold, lifeMillis, holdMillis, prefixes);
  }

  public boolean isTimed(long atMillis) {
    return atMillis >= timedFromMillis && atMillis < timedUntilMillis;
  }
}
