package repmesh.lab.arena;

import static repmesh.lab.arena.Table.mean;
import static repmesh.lab.arena.Table.most;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import repmesh.core.quorum.Rules;
import repmesh.lab.arena.play.Cast;
import repmesh.lab.arena.play.Script;
import repmesh.lab.arena.play.Tactics;
import repmesh.lab.arena.play.Tactics.Move;
import repmesh.lab.arena.play.Told;
import repmesh.lab.arena.play.Viewer;
import repmesh.lab.arena.play.Weather;

/**
 * Sets a troubled node beside one that hears everything on time, while a tenth of the seats lose
 * their weight. The gap is the most by which any tally could differ between the two.
 */
final class Divergence {
  private static final long STEP_MILLIS = 250;
  private static final int MOST_DELAY_MILLIS = 800;

  /** Late enough that some minutes have closed, and while the liars are still falling. */
  private static final long BACK_MILLIS = Viewer.START_MILLIS + 13 * Script.MINUTE_MILLIS + 40_000;

  private static final long GONE_MILLIS = BACK_MILLIS - 2 * Script.MINUTE_MILLIS;
  private static final int CATCH_UP_MILLIS = 5_000;

  private enum Trouble {
    DELAYS,
    CUT,
    RESTART,
    WIPE
  }

  private record Setting(String name, Weather weather, Tactics tactics, Trouble trouble) {}

  /** In points of support. */
  private record Gap(double most, double secondsOverOnePoint, double onReturn, double atEnd) {}

  private final Cast cast;
  private final Trouble trouble;
  private final SplittableRandom random;
  private final List<Told> pages = new ArrayList<>();
  private final Viewer steady;
  private Viewer troubled;
  private byte[] checkpoint = {};

  private Divergence(Arena arena, Setting setting, long seed) {
    cast = Cast.scattered(arena.nodes(), arena.colluders(), seed);
    trouble = setting.trouble();
    random = new SplittableRandom(seed);
    var script = new Script(cast, setting.weather(), setting.tactics(), seed);
    IntStream.range(0, Script.MINUTES).forEach(minute -> pages.addAll(script.minute(minute)));
    steady = new Viewer(cast, Viewer.START_MILLIS);
    troubled = new Viewer(cast, Viewer.START_MILLIS);
  }

  static Table run(Arena arena) {
    var settings = new ArrayList<Setting>();
    for (Trouble trouble : Trouble.values()) {
      settings.add(
          new Setting("30% of seats", Weather.USUAL, Tactics.NONE.with(Move.SMEARS, 1.5), trouble));
    }
    for (Trouble trouble : Trouble.values()) {
      // The opinions gather before, during and after the trouble, and tell soon after it.
      Tactics tactics = Tactics.NONE.with(Move.SLEEP, 6).with(Move.SMEARS, arena.nodes() / 30.0);
      settings.add(new Setting("one node", Weather.SPARSE, tactics, trouble));
    }
    var results =
        arena.trials(settings, (setting, seed) -> new Divergence(arena, setting, seed).gap());
    var table =
        new Table(
            "How far a tally can differ between two nodes while 10% fall, in points of support"
                + " (the worst seed; seconds are the mean)",
            "outcomes confirmed by",
            "trouble",
            "most",
            "seconds over 1 point",
            "on return",
            "at the end");
    for (int i = 0; i < settings.size(); i++) {
      table.add(
          settings.get(i).name(),
          settings.get(i).trouble().name().toLowerCase(Locale.ROOT),
          most(results.get(i), Gap::most),
          mean(results.get(i), Gap::secondsOverOnePoint),
          most(results.get(i), Gap::onReturn),
          most(results.get(i), Gap::atEnd));
    }
    return table;
  }

  private Gap gap() {
    pages.forEach(steady::expect);
    steady.trust().adopt(List.of(), 0, steady.nowMillis());
    deliver(Viewer.START_MILLIS);
    double most = 0;
    double secondsOver = 0;
    double onReturn = 0;
    double points = 0;
    long end = Viewer.START_MILLIS + Script.MINUTES * Script.MINUTE_MILLIS;
    for (long now = Viewer.START_MILLIS + STEP_MILLIS; now <= end; now += STEP_MILLIS) {
      steady.runUntil(now, STEP_MILLIS);
      troubled.runUntil(now, STEP_MILLIS);
      if (trouble != Trouble.DELAYS && isAway(now)) {
        continue;
      }
      points = steady.pointsFrom(troubled);
      most = Math.max(most, points);
      onReturn = now == BACK_MILLIS + CATCH_UP_MILLIS ? points : onReturn;
      secondsOver += points > 1 ? STEP_MILLIS / 1000.0 : 0;
    }
    return new Gap(most, secondsOver, onReturn, points);
  }

  /** Takes the troubled node through its trouble, as a real one goes through it. */
  private boolean isAway(long now) {
    if (now == GONE_MILLIS) {
      checkpoint = troubled.trust().checkpoint();
    } else if (now == BACK_MILLIS && trouble != Trouble.CUT) {
      troubled = new Viewer(cast, now);
      if (trouble == Trouble.RESTART) {
        troubled.trust().restore(checkpoint);
      }
      deliver(now - Rules.DEFAULT.memoryMillis());
    } else if (now == BACK_MILLIS + CATCH_UP_MILLIS) {
      troubled.trust().adopt(Collections.nCopies(3, steady.trust().snapshot()), 1, now);
    }
    return now >= GONE_MILLIS && now < BACK_MILLIS + CATCH_UP_MILLIS;
  }

  /** Each log has its own delay. What the node missed comes one whole log after another. */
  private void deliver(long sinceMillis) {
    int[] delays = random.ints(cast.seats(), 0, MOST_DELAY_MILLIS).toArray();
    int[] turns = random.ints(cast.seats(), 0, CATCH_UP_MILLIS).toArray();
    boolean isStarting = troubled.nowMillis() > Viewer.START_MILLIS;
    for (Told page : pages) {
      long millis = page.heardMillis() + delays[page.seat()];
      boolean isMissed = trouble != Trouble.DELAYS && (isStarting || millis >= GONE_MILLIS);
      if (page.stampMillis() >= sinceMillis) {
        troubled.expect(
            page.heardAt(isMissed ? Math.max(millis, BACK_MILLIS + turns[page.seat()]) : millis));
      }
    }
  }
}
