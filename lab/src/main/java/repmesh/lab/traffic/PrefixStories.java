package repmesh.lab.traffic;

import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.lab.traffic.PlannedEvents.Subject;

/**
 * What can happen to one new prefix. Each story is told around a moment: for an attack, the one at
 * which it crosses the threshold. Only honest sensors accuse an attack, so that moment does not
 * depend on what the liars weigh.
 */
final class PrefixStories {
  /** No story begins earlier than this before its moment. */
  static final long LEAD_MILLIS = 30_000;

  /** The same, for the stories of a burst. */
  static final long BURST_LEAD_MILLIS = 10_000;

  /** A slow attack rests this long just under 20% before its last step. */
  static final long REST_MILLIS = 2_000;

  // Support, in points.
  private static final double HARMLESS = 15;
  private static final double RESTING = 19.5;
  private static final double BARELY = 21.5;

  private static final double WHITEWASHED_SHARE = 0.1;
  private static final double CONFIRMED_SHARE = 0.1;
  private static final double MISTAKE_ODDS = 0.03;

  private final Population population;
  private final PlannedEvents planned;
  private final SplittableRandom random;
  private final int[] honest;
  private final int[] liars;

  /**
   * Honest sensors that only a fault of all strikes. An attack that needs every accuser uses these.
   */
  private final int[] spared;

  PrefixStories(
      Population population, List<Fault> faults, PlannedEvents planned, SplittableRandom random) {
    this.population = population;
    this.planned = planned;
    this.random = random;
    honest = population.numbers(Sensor::isHonest);
    liars = population.numbers(sensor -> !sensor.isHonest());
    Set<Integer> struck =
        faults.stream()
            .map(Fault::targets)
            .filter(targets -> targets.size() < population.seats())
            .flatMap(List::stream)
            .collect(Collectors.toSet());
    spared = population.numbers(sensor -> sensor.isHonest() && !struck.contains(sensor.number()));
  }

  /** Seen within seconds by a third to all of the honest. Liars clear and deny some of these. */
  void wideAttack(long atMillis) {
    boolean whitewashed = liars.length > 0 && random.nextDouble() < WHITEWASHED_SHARE;
    Subject subject = planned.newSubject(whitewashed ? Label.WHITEWASHED : Label.WIDE);
    int accusers = (int) Math.ceil(honest.length * random.nextDouble(0.35, 1));
    long riseMillis = (long) (100 * StrictMath.pow(30, random.nextDouble()));
    sweep(subject, honest, accusers, 60, riseMillis, atMillis);
    if (whitewashed) {
      say(liars, 1, Kind.CLEAR, subject, atMillis - 100, 3_000);
      say(liars, 1, Kind.CONFIRM_BENIGN, subject, atMillis + 3_000, 5_000);
    }
    if (random.nextDouble() < CONFIRMED_SHARE) {
      say(honest, 0.6, Kind.CONFIRM_ATTACK, subject, atMillis + 5_000, 5_000);
    }
  }

  /** Blocked, and later cleared by most of the honest. */
  void liftedAttack(long atMillis) {
    Subject subject = planned.newSubject(Label.LIFTED);
    sweep(subject, honest, honest.length / 3, 60, 1_000, atMillis);
    say(honest, 0.6, Kind.CLEAR, subject, atMillis + 15_000, 1_000);
  }

  void slowAttack(long atMillis) {
    creep(atMillis, LEAD_MILLIS);
  }

  /** A prefix of an all-cross burst: just enough accusers, and one time in four a slow attack. */
  void crossingBurst(long atMillis, boolean slow) {
    if (slow) {
      creep(atMillis, BURST_LEAD_MILLIS);
    } else {
      sweep(planned.newSubject(Label.BURST), spared, 0, 90, 1_000, atMillis);
    }
  }

  /** A prefix of a plain burst: load to survive, seen by too few to be blocked. */
  void narrowBurst(long atMillis, double meanVerdicts, long untilMillis) {
    Subject subject = planned.newSubject(Label.BURST);
    int count = 1 + (int) ((meanVerdicts - 1) * random.nextExponential() + random.nextDouble());
    int highest = Math.max(1, hundredths(HARMLESS) / count);
    long spanMillis = Math.clamp(untilMillis - atMillis, 1, BURST_LEAD_MILLIS);
    for (int i = 0; i < count; i++) {
      planned.add(
          atMillis + (i == 0 ? 0 : random.nextLong(spanMillis)),
          population.drawSeat(random),
          Kind.ATTACK,
          subject,
          Math.min(highest, random.nextInt(60, 101)));
    }
  }

  /** Each telling is one more accusation of the same prefix, by any seat. */
  LongConsumer hotPrefix() {
    Subject subject = planned.newSubject(Label.HOT);
    return atMillis ->
        planned.add(
            atMillis, population.drawSeat(random), Kind.ATTACK, subject, random.nextInt(60, 101));
  }

  /** Every liar accuses an innocent and confirms the lie. The honest find out half the time. */
  void smear(long atMillis) {
    if (liars.length > 0) {
      Subject subject = planned.newSubject(Label.SMEARED);
      say(liars, 1, Kind.ATTACK, subject, atMillis, 1_000);
      say(liars, 1, Kind.CONFIRM_ATTACK, subject, atMillis + 2_000, 3_000);
      if (random.nextBoolean()) {
        say(honest, 0.6, Kind.CONFIRM_BENIGN, subject, atMillis + 3_000, 5_000);
      }
    }
  }

  /** A few honest sensors accuse an innocent and are found out: an ordinary error rate. */
  void mistake(long atMillis) {
    Subject subject = planned.newSubject(Label.MISTAKEN);
    int left = hundredths(HARMLESS);
    for (int sensor : honest) {
      int confidence = random.nextInt(30, 71);
      if (random.nextDouble() < MISTAKE_ODDS && confidence <= left) {
        left -= confidence;
        planned.add(atMillis + random.nextLong(1_000), sensor, Kind.ATTACK, subject, confidence);
      }
    }
    say(honest, 0.6, Kind.CONFIRM_BENIGN, subject, atMillis + 5_000, 5_000);
  }

  /** Accusations at an even pace, by {@code count} sensors or as many more as it takes to cross. */
  private void sweep(
      Subject subject, int[] sensors, int count, int lowest, long riseMillis, long atMillis) {
    int needed = hundredths(BARELY);
    double millisPerHundredth = (double) Math.min(riseMillis, atMillis) / needed;
    Population.shuffle(sensors, sensors.length, random);
    for (int i = 0, sum = 0; i < sensors.length && (i < count || sum < needed); i++) {
      int confidence = random.nextInt(lowest, 101);
      sum += confidence;
      long offsetMillis = (long) ((sum - needed) * millisPerHundredth);
      planned.add(atMillis + offsetMillis, sensors[i], Kind.ATTACK, subject, confidence);
    }
  }

  /**
   * Climbs to just under 20%, rests, and takes the last step in one instant. So no node may block
   * before the deciding verdict is due, and no later verdict comes to help.
   */
  private void creep(long atMillis, long longestMillis) {
    Subject subject = planned.newSubject(Label.SLOW);
    long fromMillis = Math.max(0, atMillis - random.nextLong(longestMillis / 3, longestMillis));
    int resting = hundredths(RESTING) - 1;
    Population.shuffle(spared, spared.length, random);
    for (int i = 0, sum = 0; i < spared.length && sum < hundredths(BARELY); i++) {
      boolean climbing = sum < resting;
      int room = climbing ? Math.min(resting - sum, resting / 2 + 1) : hundredths(BARELY) - sum;
      int confidence = Math.min(room, random.nextInt(50, 91));
      sum += confidence;
      long dueMillis = climbing ? random.nextLong(fromMillis, atMillis - REST_MILLIS) : atMillis;
      planned.add(dueMillis, spared[i], Kind.ATTACK, subject, confidence);
    }
  }

  /** A share of the sensors says the same thing, with certainty, some time within a span. */
  private void say(
      int[] sensors, double share, Kind kind, Subject subject, long fromMillis, long spanMillis) {
    int count = (int) Math.ceil(sensors.length * share);
    Population.shuffle(sensors, count, random);
    for (int i = 0; i < count; i++) {
      long atMillis = fromMillis + random.nextLong(spanMillis);
      planned.add(atMillis, sensors[i], kind, subject, Entry.CERTAIN);
    }
  }

  /** The sum of confidences that gives this support, rounded up. */
  private int hundredths(double points) {
    return (int) Math.ceil(points * population.seats());
  }
}
