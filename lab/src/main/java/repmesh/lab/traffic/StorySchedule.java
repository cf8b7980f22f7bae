package repmesh.lab.traffic;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;

/** How often each story is told in a workload. */
final class StorySchedule {
  /** The target's burst. A mesh names as many of these as its verdicts can. */
  private static final double BURST_PREFIXES_PER_SECOND = 400_000 / 60.0;

  /** A burst displaces this share of the everyday traffic, and leaves the rate as it is. */
  private static final double BURST_SHARE = 2 / 3.0;

  private static final double FEWEST_VERDICTS_PER_BURST_PREFIX = 1.5;

  // However short the run, over 1,000 attacks cross in it, and over a quarter of them slowly.
  private static final int FEWEST_SLOW = 500;
  private static final int FEWEST_WIDE = 700;

  /** One story, told at moments spread evenly over a span, each moved a little at random. */
  private final class Series {
    private final long fromMillis;
    private final double gapMillis;
    private final long count;
    private final long leadMillis;
    private final LongConsumer story;
    private long told;

    Series(long fromMillis, long spanMillis, long count, long leadMillis, LongConsumer story) {
      this.fromMillis = fromMillis;
      this.gapMillis = (double) spanMillis / count;
      this.count = count;
      this.leadMillis = leadMillis;
      this.story = story;
    }

    void planUntil(long untilMillis) {
      while (told < count && fromMillis + told * gapMillis < untilMillis + leadMillis) {
        story.accept(fromMillis + (long) ((told++ + random.nextDouble()) * gapMillis));
      }
    }
  }

  private final Workload workload;
  private final SplittableRandom random;
  private final List<Series> series = new ArrayList<>();
  private long burstPrefixesTold;

  StorySchedule(Workload workload, PrefixStories stories, SplittableRandom random) {
    this.workload = workload;
    this.random = random;
    repeat(0.2 * workload.rate(), FEWEST_SLOW, stories::slowAttack);
    repeat(0.15 * workload.rate(), FEWEST_WIDE, stories::wideAttack);
    repeat(0.5, 0, stories::liftedAttack);
    repeat(2, 0, stories::smear);
    repeat(0.5, 0, stories::mistake);
    switch (workload.scenario()) {
      case STEADY -> {}
      case BURST, CRASH_AT_PEAK, OUTAGES, OUTAGES_AND_RESTART -> narrowBurst(stories);
      case ALL_CROSS -> crossingBurst(stories);
      case HOT_PREFIX -> burst(Math.round(burstVerdicts()), 0, stories.hotPrefix());
    }
  }

  /** Puts on the planned every story that may have an event before this time. */
  void planUntil(long untilMillis) {
    series.forEach(one -> one.planUntil(untilMillis));
  }

  private void repeat(double perSecond, int fewestTimed, LongConsumer story) {
    repeat(PrefixStories.REST_MILLIS + 500, workload.timedFromMillis(), perSecond, story);
    double timedPerSecond = Math.max(perSecond, (double) fewestTimed / workload.seconds());
    repeat(workload.timedFromMillis(), workload.timedUntilMillis(), timedPerSecond, story);
    repeat(workload.timedUntilMillis(), workload.lengthMillis(), perSecond, story);
  }

  private void repeat(long fromMillis, long untilMillis, double perSecond, LongConsumer story) {
    long spanMillis = untilMillis - fromMillis;
    long count = Math.round(perSecond * spanMillis / 1000);
    series.add(new Series(fromMillis, spanMillis, count, PrefixStories.LEAD_MILLIS, story));
  }

  private void narrowBurst(PrefixStories stories) {
    double suited =
        Math.min(
            BURST_PREFIXES_PER_SECOND * workload.burstMillis() / 1000,
            burstVerdicts() / FEWEST_VERDICTS_PER_BURST_PREFIX);
    long count = burstPrefixes(suited);
    double meanVerdicts = Math.max(1, burstVerdicts() / count);
    long untilMillis = workload.burstFromMillis() + workload.burstMillis();
    burst(count, 0, at -> stories.narrowBurst(at, meanVerdicts, untilMillis));
  }

  private void crossingBurst(PrefixStories stories) {
    double verdictsToCross = 0.25 * workload.nodes() + 1;
    burst(
        burstPrefixes(burstVerdicts() / verdictsToCross),
        PrefixStories.BURST_LEAD_MILLIS,
        at -> stories.crossingBurst(at, burstPrefixesTold++ % 4 == 0));
  }

  private void burst(long count, long leadMillis, LongConsumer story) {
    series.add(
        new Series(workload.burstFromMillis(), workload.burstMillis(), count, leadMillis, story));
  }

  private long burstPrefixes(double suited) {
    return workload.burstPrefixes() > 0 ? workload.burstPrefixes() : Math.round(suited);
  }

  private double burstVerdicts() {
    return BURST_SHARE * workload.rate() * workload.nodes() * workload.burstMillis() / 1000;
  }
}
