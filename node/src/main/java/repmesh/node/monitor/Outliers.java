package repmesh.node.monitor;

import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import repmesh.core.decision.state.State;
import repmesh.core.host.Timing;
import repmesh.core.log.PackedEntries;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Reporter;
import repmesh.node.seam.Core;

/**
 * Finds the seats that behave unlike the rest. It is a hint for operators, and no weight reads it.
 * Each is compared with the upper quartile, which a fifth of liars cannot raise past every honest
 * seat. For one thread.
 */
public final class Outliers {
  /** A step is a second. */
  private static final int STEPS_PER_PERIOD = 10;

  private static final int MOST_STEPS_AT_ONCE = 3;

  /** The closed period is checked in the last steps of the next, a part of the seats in each. */
  private static final int CHECKING_STEPS = 5;

  private static final int SAMPLES_PER_PERIOD = 3_000;
  private static final int MOST_SAMPLES_PER_SEAT = 64;

  /** At most a quarter of the seats are over the upper quartile, which bounds the work. */
  private static final int SAMPLES_PER_SUSPECT = 8;

  private static final int TIMES_THE_REST = 4;
  private static final int LEAST_JUMP = 1_000;
  private static final int LEAST_UNSHARED = 100;
  private static final int LEAST_CLEARS = 5;
  private static final long JUMP_SHOWN_MILLIS = 15 * 60_000;

  private static final Set<State> UNWATCHED =
      EnumSet.of(State.NONE, State.LOCAL, State.PAUSED, State.ALLOWED);

  private record Jump(long atMillis, long entries) {}

  private final RandomGenerator random;
  private final Predicate<Prefix> isUnshared;
  private final Predicate<Prefix> isBlocked;

  /** By reporter number. */
  private final List<SeatActivity> activities = new ArrayList<>();

  private final Map<Integer, Jump> jumps = new TreeMap<>();
  private Map<Integer, List<String>> reasons = Map.of();
  private int sampleSize = 1;
  private long steps;
  private long second;
  private double earlierEntries;
  private double usualUnshared;

  /** {@code isUnshared}: whether only one site accuses the prefix. */
  Outliers(RandomGenerator random, Predicate<Prefix> isUnshared, Predicate<Prefix> isBlocked) {
    this.random = random;
    this.isUnshared = isUnshared;
    this.isBlocked = isBlocked;
  }

  /** On the core's thread, as all later calls are. */
  public static Outliers listeningTo(Core node) {
    var outliers =
        new Outliers(
            new SplittableRandom(new SecureRandom().nextLong()),
            // What is watched has three sites, and needs no tally.
            prefix -> UNWATCHED.contains(node.stateOf(prefix)) && node.decide(prefix).sites() < 2,
            prefix -> node.stateOf(prefix) == State.BLOCK);
    node.onPage((page, entries) -> {
      if (!Reporter.isGuest(page.reporter())
          && node.meshMillis() - page.stampMillis() < Timing.PROMISE_MILLIS) {
        outliers.heard(page.reporter(), PackedEntries.of(entries));
      }
    });
    return outliers;
  }

  /** A seat's page of the last seconds. */
  void heard(int seat, PackedEntries entries) {
    if (!entries.isEmpty()) {
      SeatActivity activity = activityOf(seat);
      boolean isSuspect = activity.unshared().verdicts() > 2 * usualUnshared;
      int size = isSuspect ? Math.max(sampleSize, SAMPLES_PER_SUSPECT) : sampleSize;
      activity.heard(entries, size, random, isBlocked);
    }
  }

  /** Comes every second or two. A node that lacks evidence would take much for unshared. */
  public void advance(List<Integer> seats, boolean hasWholeEvidence, long nowMillis) {
    // A longer delay only stretches a period, for all seats alike.
    for (long due = Math.min(nowMillis / 1_000 - second, MOST_STEPS_AT_ONCE); due > 0; due--) {
      step(seats, hasWholeEvidence, nowMillis);
    }
    second = nowMillis / 1_000;
  }

  private void step(List<Integer> seats, boolean hasWholeEvidence, long nowMillis) {
    sampleSize =
        Math.clamp(SAMPLES_PER_PERIOD / Math.max(1, seats.size()), 1, MOST_SAMPLES_PER_SEAT);
    int left = STEPS_PER_PERIOD - 1 - (int) (steps++ % STEPS_PER_PERIOD);
    for (int i = left;
        hasWholeEvidence && left < CHECKING_STEPS && i < seats.size();
        i += CHECKING_STEPS) {
      SeatActivity activity = activityOf(seats.get(i));
      activity.checkClosed(isUnshared, isBlocked);
      if (reasons.containsKey(seats.get(i))) {
        activity.clears().forgetUnless(isBlocked);
        activity.unshared().forgetUnless(isUnshared);
      }
    }
    if (left == 0 && !seats.isEmpty()) {
      noteJumps(seats, hasWholeEvidence, nowMillis);
      judge(seats);
      activities.forEach(SeatActivity::close);
    }
  }

  /** In sentences, by reporter number. Immutable. */
  public Map<Integer, List<String>> reasons() {
    return reasons;
  }

  /** A burst reaches seats at different moments, so the periods on both sides count as usual. */
  private void noteJumps(List<Integer> seats, boolean hasWholeEvidence, long nowMillis) {
    double closed = upperQuartile(seats, SeatActivity::closedEntries);
    double usual =
        Math.max(Math.max(earlierEntries, closed), upperQuartile(seats, SeatActivity::openEntries));
    earlierEntries = closed;
    jumps.values().removeIf(jump -> nowMillis - jump.atMillis > JUMP_SHOWN_MILLIS);
    for (int seat : seats) {
      SeatActivity activity = activityOf(seat);
      long entries = activity.closedEntries();
      if (hasWholeEvidence
          && steps > 2 * STEPS_PER_PERIOD
          && entries >= LEAST_JUMP
          && entries > TIMES_THE_REST * Math.max(usual, activity.peak())) {
        jumps.put(seat, new Jump(nowMillis - 1_000L * STEPS_PER_PERIOD, entries));
      }
    }
  }

  private void judge(List<Integer> seats) {
    usualUnshared = upperQuartile(seats, it -> it.unshared().verdicts());
    double usualClears = upperQuartile(seats, it -> it.clears().verdicts());
    var next = new TreeMap<Integer, List<String>>();
    for (int seat : seats) {
      var found = new ArrayList<String>();
      Jump jump = jumps.get(seat);
      if (jump != null) {
        found.add(
            String.format(
                Locale.ROOT,
                "Its rate jumped to %,d entries in the %d s before %s.",
                jump.entries,
                STEPS_PER_PERIOD,
                Instant.ofEpochMilli(jump.atMillis).truncatedTo(ChronoUnit.SECONDS)));
      }
      SeatActivity.Estimate unshared = activityOf(seat).unshared();
      if (unshared.verdicts() >= LEAST_UNSHARED
          && unshared.leastVerdicts() > TIMES_THE_REST * usualUnshared) {
        found.add(
            String.format(
                Locale.ROOT,
                "It has lately made about %,.0f accusations that no other site shares, such as of %s, and most seats at most %,.0f.",
                unshared.verdicts(),
                unshared.example(),
                usualUnshared));
      }
      SeatActivity.Estimate clears = activityOf(seat).clears();
      if (clears.verdicts() >= LEAST_CLEARS && clears.verdicts() > TIMES_THE_REST * usualClears) {
        found.add(
            String.format(
                Locale.ROOT,
                "It has lately made about %,.0f clears of certified blocks that still hold, such as %s.",
                clears.verdicts(),
                clears.example()));
      }
      if (!found.isEmpty()) {
        next.put(seat, List.copyOf(found));
      }
    }
    reasons = next;
  }

  private double upperQuartile(List<Integer> seats, ToDoubleFunction<SeatActivity> measure) {
    double[] sorted = seats.stream().map(this::activityOf).mapToDouble(measure).sorted().toArray();
    return sorted[3 * (sorted.length - 1) / 4];
  }

  private SeatActivity activityOf(int seat) {
    while (activities.size() <= seat) {
      activities.add(new SeatActivity());
    }
    return activities.get(seat);
  }
}
