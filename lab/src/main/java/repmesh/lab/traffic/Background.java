package repmesh.lab.traffic;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.SplittableRandom;
import repmesh.core.log.entry.Kind;

/**
 * The everyday traffic: Zipf over two million attackers, so that some are seen by every sensor
 * again and again and most by one, with a little noise about the innocent. Liars report it like
 * anyone else.
 */
final class Background {
  private static final double NOISE_SHARE = 0.01;

  private final Workload workload;
  private final Population population;
  private final PlannedEvents planned;

  /** In a tiny mesh, keeps one verdict from being a block. */
  private final int highestConfidence;

  Background(Workload workload, Population population, PlannedEvents planned) {
    this.workload = workload;
    this.population = population;
    this.planned = planned;
    highestConfidence = Math.min(100, 19 * population.seats());
  }

  /** Adds a seat's share of {@code meshVerdicts} to a slice, as a Poisson process. */
  void fill(int slice, int seat, double meshVerdicts) {
    var random =
        new SplittableRandom(
            HashCommon.murmurHash3(
                HashCommon.murmurHash3(workload.seed()) + ((long) slice << 16 | seat)));
    double gapMillis = PlannedEvents.SLICE_MILLIS / (meshVerdicts * population.share(seat));
    for (double offset = gapMillis * random.nextExponential();
        offset < PlannedEvents.SLICE_MILLIS;
        offset += gapMillis * random.nextExponential()) {
      boolean noise = random.nextDouble() < NOISE_SHARE;
      PlannedEvents.Subject subject =
          noise
              ? planned.subject(
                  ScatteredPrefixes.NOISE + random.nextInt(ScatteredPrefixes.NOISE_COUNT),
                  Label.NOISE)
              : planned.subject(
                  ScatteredPrefixes.BACKGROUND + rank(random.nextDouble()), Label.BACKGROUND);
      int confidence = noise ? random.nextInt(20, 46) : random.nextInt(60, 101);
      planned.add(
          (long) slice * PlannedEvents.SLICE_MILLIS + (long) offset,
          seat,
          Kind.ATTACK,
          subject,
          Math.min(confidence, highestConfidence));
    }
  }

  /** From 0, by inverting the integral of x^-zipf from 1/2 to the count plus 1/2. */
  private int rank(double uniform) {
    double ratio = 2.0 * ScatteredPrefixes.BACKGROUND_COUNT + 1;
    double power = 1 - workload.zipf();
    double doubled =
        Math.abs(power) < 1e-6
            ? StrictMath.exp(uniform * StrictMath.log(ratio))
            : StrictMath.pow(1 + uniform * (StrictMath.pow(ratio, power) - 1), 1 / power);
    return Math.min(ScatteredPrefixes.BACKGROUND_COUNT - 1, (int) ((doubled - 1) / 2));
  }
}
