package repmesh.lab.arena.play;

import static repmesh.core.log.entry.Kind.ATTACK;
import static repmesh.core.log.entry.Kind.CONFIRM_ATTACK;
import static repmesh.core.log.entry.Kind.CONFIRM_BENIGN;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.reference.Promises;

/**
 * Honest sensors are fooled and put right, and then live for an hour. Unlike those of a {@link
 * Bout}, a few see most attackers and many see hardly any. The liars are as many as there can be,
 * and never help to block.
 */
public final class Aftermath {
  private static final int MINUTES = 60;
  private static final int ATTACKERS_PER_MINUTE = 120;
  private static final int BAITS = 130;
  private static final int LIES = 100;
  private static final int MINUTE_OF_LIES = 15;
  private static final double CONFIRMERS = 0.4;
  private static final int CONFIDENCE = 90;
  private static final int MOST_DELAY_MILLIS = 800;
  private static final long STEP_MILLIS = 250;

  /** How the sensors are fooled. */
  public enum Cause {
    /** They are not. */
    NONE,
    /** All accuse the same baits. One confirms them as benign, and the liars echo it. */
    ECHO,
    /** Half of them run a rule that accuses the innocent, for ten minutes. */
    BAD_RULE,
    /** Each sees its usual share of the spoofed sources. */
    SPOOFING,
    /** There are many spoofed sources, and each reaches too few sensors for a quorum. */
    THIN_SPOOFING,
    /** The liars smear, and each time a few honest sensors are fooled too. */
    SMEARS_HELPED,
    /** Baits go to as many as can be liars, those that see most. */
    AIMED,
    /** Baits go to one such group in each of three minutes. */
    IN_TURNS,
    /** As {@link #AIMED}, and one liar joins in, to make the mistake a shared one. */
    AIMED_AND_JOINED;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
  }

  /**
   * How it went.
   *
   * @param mostUnderFull the most seats that were under full weight at any moment
   * @param honestHalved how many honest seats ended under one half
   * @param attackersBlocked the share of those that came after the mistake
   * @param liarsAfter the liars' mean weight after the first minute's mistake
   * @param caughtLiar the weight of a liar 2 s after it was caught, a quarter of an hour on
   * @param mostGap in points of support, between this node and one that hears each log late
   */
  public record Result(
      long mostUnderFull,
      long honestHalved,
      double attackersBlocked,
      double liarsAfter,
      double caughtLiar,
      double mostGap,
      double secondsOverOnePoint) {}

  private final ArenaSeats cast;
  private final SplittableRandom random;
  private final Draw<Integer> honest;
  private final Prefixes prefixes = new Prefixes();
  private final Viewer viewer;
  private final Viewer late;
  private final int[] delays;
  private long mostUnderFull;
  private double mostGap;
  private double secondsOverOnePoint;

  public Aftermath(int seats, long seed) {
    cast = ArenaSeats.scattered(seats, Promises.mostLiars(seats), seed);
    random = new SplittableRandom(seed);
    honest = new Draw<>(cast.honest(), random);
    viewer = new Viewer(cast, Viewer.START_MILLIS);
    late = new Viewer(cast, Viewer.START_MILLIS);
    delays = random.ints(seats, 0, MOST_DELAY_MILLIS).toArray();
  }

  public Result play(Cause cause) {
    Set<Prefix> attackers = new HashSet<>();
    double liarsAfter = 1;
    double caughtLiar = 1;
    for (int minute = 0; minute < MINUTES; minute++) {
      long endMillis = viewer.nowMillis() + BoutScript.MINUTE_MILLIS;
      fool(cause, minute);
      if (minute == 0) {
        liarsAfter = Arrays.stream(viewer.credibility(cast.liars())).average().orElseThrow();
      } else if (minute == MINUTE_OF_LIES) {
        caughtLiar = catchALiar();
      }
      List<Prefix> seen = prefixes.take(ATTACKERS_PER_MINUTE);
      attackers.addAll(seen);
      accuse(seen, this::reach);
      say(confirmers(), CONFIRM_ATTACK, seen);
      runUntil(endMillis);
    }
    return new Result(
        mostUnderFull,
        Arrays.stream(viewer.credibility(cast.honest())).filter(each -> each < 0.5).count(),
        (double) viewer.countBlocked(attackers) / attackers.size(),
        liarsAfter,
        caughtLiar,
        mostGap,
        secondsOverOnePoint);
  }

  private void fool(Cause cause, int minute) {
    int minutes = cause == Cause.BAD_RULE ? 10 : cause == Cause.IN_TURNS ? 3 : 1;
    if (cause == Cause.NONE || minute >= minutes) {
      return;
    }
    int liars = cast.liars().size();
    List<Prefix> baits =
        prefixes.take(
            switch (cause) {
              case BAD_RULE -> BAITS / minutes;
              case THIN_SPOOFING -> 5 * BAITS;
              default -> BAITS;
            });
    if (cause == Cause.AIMED_AND_JOINED || cause == Cause.SMEARS_HELPED) {
      say(cast.liars().subList(0, cause == Cause.SMEARS_HELPED ? liars : 1), ATTACK, baits);
    }
    accuse(
        baits,
        rank ->
            switch (cause) {
              case ECHO -> 1;
              case BAD_RULE -> rank % 2;
              case SPOOFING -> reach(rank);
              case THIN_SPOOFING -> 0.15;
              case SMEARS_HELPED -> 0.05;
              default -> rank / liars == minute ? 1 : 0;
            });
    if (cause == Cause.ECHO) {
      say(cast.liars(), CONFIRM_BENIGN, baits);
    }
    say(cause == Cause.ECHO ? honest.take(1) : confirmers(), CONFIRM_BENIGN, baits);
    runUntil(viewer.nowMillis() + 10_000);
  }

  private double catchALiar() {
    int liar = cast.liars().getLast();
    List<Prefix> smeared = prefixes.take(LIES);
    say(List.of(liar), ATTACK, smeared);
    say(confirmers(), CONFIRM_BENIGN, smeared);
    runUntil(viewer.nowMillis() + 2_000);
    return viewer.weights()[liar];
  }

  /** The share of attackers that the honest seat of this rank sees: from all to none, mean 0.4. */
  private double reach(int rank) {
    return Math.pow(1 - (rank + 0.5) / cast.honest().size(), 1.5);
  }

  private void accuse(List<Prefix> sources, IntToDoubleFunction chanceByRank) {
    var pages = new Pages();
    for (int rank = 0; rank < cast.honest().size(); rank++) {
      double chance = chanceByRank.applyAsDouble(rank);
      for (Prefix source : sources) {
        if (random.nextDouble() < chance) {
          pages.add(cast.honest().get(rank), ATTACK, source, CONFIDENCE);
        }
      }
    }
    tell(pages);
    runUntil(viewer.nowMillis() + 10_000);
  }

  private List<Integer> confirmers() {
    return honest.take((int) Math.ceil(CONFIRMERS * cast.seats()));
  }

  private void say(List<Integer> seats, Kind kind, List<Prefix> about) {
    var pages = new Pages();
    seats.forEach(seat -> pages.add(seat, kind, about));
    tell(pages);
  }

  private void tell(Pages pages) {
    for (HeardPage page : pages.seal(viewer.nowMillis(), viewer.nowMillis())) {
      viewer.expect(page);
      late.expect(page.heardAt(page.heardMillis() + delays[page.seat()]));
    }
  }

  private void runUntil(long millis) {
    while (viewer.nowMillis() < millis) {
      long next = viewer.nowMillis() + STEP_MILLIS;
      viewer.runUntil(next, STEP_MILLIS);
      late.runUntil(next, STEP_MILLIS);
      double[] weights = viewer.weights();
      long underFull = IntStream.range(0, weights.length).filter(i -> weights[i] < 1).count();
      mostUnderFull = Math.max(mostUnderFull, underFull);
      double gap = viewer.pointsFrom(late);
      mostGap = Math.max(mostGap, gap);
      secondsOverOnePoint += gap > 1 ? STEP_MILLIS / 1000.0 : 0;
    }
  }
}
