package repmesh.lab.arena;

import static repmesh.lab.arena.StudyTable.mean;
import static repmesh.lab.arena.StudyTable.most;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.arena.play.ArenaSeats;
import repmesh.lab.arena.play.Draw;
import repmesh.lab.arena.play.HeardPage;
import repmesh.lab.arena.play.Pages;
import repmesh.lab.arena.play.Prefixes;
import repmesh.lab.arena.play.Viewer;

/** How fast liars lose their weight. */
final class Learning {
  private static final int OUTCOMES = 100;
  private static final int MOST_DELAY_MILLIS = 800;
  private static final int PATIENCE_SECONDS = 20 * 60;

  /**
   * @param shareOfOutcomes how many of the outcomes each confirmer confirms
   */
  private record Catch(String name, int liars, boolean hasRecord, double shareOfOutcomes) {}

  private record Fall(double seconds, double weightAtTwoSeconds) {}

  private record Sparsity(int liesPerSecond, int oneIn, int confirmers) {}

  private Learning() {}

  static StudyTable caught(Arena arena) {
    List<Catch> catches =
        List.of(
            new Catch("one liar", 1, false, 1),
            new Catch("10%, who confirm their own lies", arena.colluders(), false, 1),
            new Catch("under 20%, likewise, after a good record", arena.mostLiars(), true, 1),
            new Catch("one liar; each confirmer sees 3 outcomes in 5", 1, false, 0.6),
            new Catch("one liar; each confirmer sees 1 outcome in 5", 1, false, 0.2),
            new Catch("one liar; each confirmer sees 1 outcome in 100", 1, false, 0.01));
    var results = arena.trials(catches, (each, seed) -> fall(arena, each, seed));
    var table =
        new StudyTable(
            "Liars caught on 100 outcomes by 40% of the seats, whose pages take up to 0.8 s"
                + " (worst seed)",
            "case", "seconds to lose 90%", "weight after 2 s");
    for (int i = 0; i < catches.size(); i++) {
      double seconds = most(results.get(i), Fall::seconds);
      table.add(catches.get(i).name(), seconds, most(results.get(i), Fall::weightAtTwoSeconds));
      table.require(
          seconds <= 2 || catches.get(i).shareOfOutcomes() < 1,
          "a caught liar kept its weight for over 2 s: " + catches.get(i).name());
    }
    return table;
  }

  private static Fall fall(Arena arena, Catch how, long seed) {
    var random = new SplittableRandom(seed);
    ArenaSeats cast = ArenaSeats.scattered(arena.nodes(), how.liars(), seed);
    var viewer = new Viewer(cast, Viewer.START_MILLIS);
    var prefixes = new Prefixes();
    List<Integer> confirmers = new Draw<>(cast.honest(), random).take(arena.percent(40));
    if (how.hasRecord()) {
      List<Prefix> attackers = prefixes.take(3 * OUTCOMES);
      say(viewer, cast.liars(), Kind.ATTACK, attackers);
      say(viewer, confirmers, Kind.CONFIRM_ATTACK, attackers);
      viewer.runUntil(viewer.nowMillis() + 60_000, Viewer.TICK_MILLIS);
    }
    List<Prefix> smeared = prefixes.take(OUTCOMES);
    say(viewer, cast.liars(), Kind.ATTACK, smeared);
    say(viewer, cast.liars(), Kind.CONFIRM_ATTACK, smeared);
    viewer.runUntil(viewer.nowMillis() + random.nextInt(10_000, 11_000), Viewer.TICK_MILLIS);
    long start = viewer.nowMillis();
    var outcomes = new Draw<>(smeared, random);
    for (int seat : confirmers) {
      List<Prefix> seen = outcomes.take((int) (how.shareOfOutcomes() * OUTCOMES));
      viewer.expect(
          HeardPage.of(seat, start, Kind.CONFIRM_BENIGN, seen)
              .heardAt(start + random.nextInt(MOST_DELAY_MILLIS)));
    }
    double seconds = Double.POSITIVE_INFINITY;
    double weightAtTwoSeconds = 1;
    for (long millis = Viewer.TICK_MILLIS; millis <= 20_000; millis += Viewer.TICK_MILLIS) {
      viewer.runUntil(start + millis, Viewer.TICK_MILLIS);
      double weight = Arrays.stream(viewer.credibility(cast.liars())).max().orElseThrow();
      weight = Math.max(weight, heaviest(viewer, cast.liars()));
      seconds = weight <= 0.1 ? Math.min(seconds, millis / 1000.0) : seconds;
      weightAtTwoSeconds = millis <= 2_000 ? weight : weightAtTwoSeconds;
    }
    return new Fall(seconds, weightAtTwoSeconds);
  }

  static StudyTable sparse(Arena arena) {
    var cases = new ArrayList<Sparsity>();
    for (int lies : List.of(150, 10)) {
      for (int oneIn : List.of(1, 10, 100)) {
        for (int confirmers : List.of(1, arena.percent(1), arena.percent(10), arena.percent(25))) {
          cases.add(new Sparsity(lies, oneIn, confirmers));
        }
      }
    }

    var results = arena.trials(cases, (each, seed) -> secondsToHalve(arena, each, seed));
    var table =
        new StudyTable(
            "Seconds to halve a liar's weight (mean of the seeds; never is over 20 minutes in any)",
            "lies a second",
            "one confirmed in",
            "by nodes",
            "seconds");
    for (int i = 0; i < cases.size(); i++) {
      Sparsity each = cases.get(i);
      table.add(
          each.liesPerSecond(),
          each.oneIn(),
          each.confirmers(),
          mean(results.get(i), seconds -> seconds));
    }
    return table;
  }

  /** Lies that nobody confirms change nothing, so they are left out. */
  private static double secondsToHalve(Arena arena, Sparsity sparsity, long seed) {
    var random = new SplittableRandom(seed);
    ArenaSeats cast = ArenaSeats.scattered(arena.nodes(), 1, seed);
    var viewer = new Viewer(cast, Viewer.START_MILLIS);
    var prefixes = new Prefixes();
    var honest = new Draw<>(cast.honest(), random);
    for (int second = 1; second <= PATIENCE_SECONDS; second++) {
      long now = viewer.nowMillis();
      List<Prefix> lies =
          prefixes.take(Draw.round((double) sparsity.liesPerSecond() / sparsity.oneIn(), random));
      say(viewer, cast.liars(), Kind.ATTACK, lies);
      var pages = new Pages();
      for (Prefix lie : lies) {
        honest
            .take(sparsity.confirmers())
            .forEach(seat -> pages.add(seat, Kind.CONFIRM_BENIGN, List.of(lie)));
      }
      pages.seal(now, now).forEach(viewer::expect);
      viewer.runUntil(now + 1_000, Viewer.TICK_MILLIS);
      if (heaviest(viewer, cast.liars()) <= 0.5) {
        return second;
      }
    }
    return Double.POSITIVE_INFINITY;
  }

  private static double heaviest(Viewer viewer, List<Integer> seats) {
    return most(seats, viewer::weight);
  }

  private static void say(Viewer viewer, List<Integer> seats, Kind kind, List<Prefix> prefixes) {
    seats.forEach(seat -> viewer.expect(HeardPage.of(seat, viewer.nowMillis(), kind, prefixes)));
  }
}
