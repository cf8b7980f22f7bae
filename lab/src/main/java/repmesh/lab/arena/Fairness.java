package repmesh.lab.arena;

import static repmesh.lab.arena.StudyTable.least;
import static repmesh.lab.arena.StudyTable.mean;
import static repmesh.lab.arena.StudyTable.most;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.arena.play.Aftermath;
import repmesh.lab.arena.play.Aftermath.Cause;
import repmesh.lab.arena.play.ArenaSeats;
import repmesh.lab.arena.play.Bout;
import repmesh.lab.arena.play.Bout.Result;
import repmesh.lab.arena.play.BoutScript;
import repmesh.lab.arena.play.Draw;
import repmesh.lab.arena.play.HeardPage;
import repmesh.lab.arena.play.HonestTraffic;
import repmesh.lab.arena.play.Pages;
import repmesh.lab.arena.play.Prefixes;
import repmesh.lab.arena.play.Tactics;
import repmesh.lab.arena.play.Tactics.Move;
import repmesh.lab.arena.play.Viewer;

/** What becomes of honest sensors. */
final class Fairness {
  private static final double GOOD_STANDING = 0.95;
  private static final double LEAST_BLOCKED = 0.95;
  private static final int MOST_MINUTES_TO_RECOVER = 24 * 60;

  private record Sky(String name, HonestTraffic weather) {}

  private static final Sky DENSE = new Sky("30% of seats", HonestTraffic.USUAL);
  private static final Sky SPARSE = new Sky("one node", HonestTraffic.SPARSE);
  private static final Sky ERRORS_ONLY =
      new Sky("one node, errors only", HonestTraffic.SPARSE.withOnlyErrorsConfirmed());

  private static final Sky MANY_ERRORS_ONLY =
      new Sky("the same, 3 times the traffic", new HonestTraffic(540, 0.03, 0, false));

  private Fairness() {}

  static StudyTable errors(Arena arena) {
    var skies = new ArrayList<Sky>();
    for (Sky sky : List.of(DENSE, SPARSE)) {
      for (double rate : List.of(0.01, 0.03, 0.06, 0.1, 0.2)) {
        skies.add(new Sky(sky.name(), sky.weather().withErrorRate(rate)));
      }
    }
    var results =
        arena.trials(
            skies,
            (sky, seed) -> Bout.of(arena.nodes(), 0, sky.weather(), Tactics.NONE, seed).play());
    var table =
        new StudyTable(
            "Honest sensors' credibility after 20 minutes, in the worst seed",
            "outcomes confirmed by",
            "false positives %",
            "mean",
            "least");
    for (int i = 0; i < skies.size(); i++) {
      double rate = skies.get(i).weather().errorRate();
      double mean = least(results.get(i), Result::honestMean);
      table.add(skies.get(i).name(), 100 * rate, mean, least(results.get(i), Result::honestLeast));
      table.require(
          rate > 0.03 || mean >= GOOD_STANDING,
          "ordinary errors cost honest sensors their standing");
    }
    return table;
  }

  /** Each bout is played twice, with and without the false confirmations. */
  static StudyTable lever(Arena arena) {
    record Setting(Sky sky, int liars) {}
    record Shift(double most, double meanAfter) {}
    var settings = new ArrayList<Setting>();
    for (Sky sky : List.of(DENSE, SPARSE, ERRORS_ONLY, MANY_ERRORS_ONLY)) {
      for (int liars : List.of(arena.colluders(), arena.mostLiars())) {
        settings.add(new Setting(sky, liars));
      }
    }
    var results =
        arena.trials(
            settings,
            (setting, seed) -> {
              HonestTraffic weather = setting.sky().weather();
              Tactics slander = Tactics.NONE.with(Move.SLANDER, Math.min(weather.attackers(), 30));
              double[] quiet =
                  Bout.of(arena.nodes(), setting.liars(), weather, Tactics.NONE, seed)
                      .play()
                      .honest();
              Result loud = Bout.of(arena.nodes(), setting.liars(), weather, slander, seed).play();
              double most =
                  IntStream.range(0, quiet.length)
                      .mapToDouble(i -> Math.abs(quiet[i] - loud.honest()[i]))
                      .max()
                      .orElseThrow();
              return new Shift(most, loud.honestMean());
            });
    var table =
        new StudyTable(
            "How far slander moves honest sensors that have 3% false positives, in the worst seed",
            "outcomes confirmed by", "liars", "most moved", "mean credibility");
    for (int i = 0; i < settings.size(); i++) {
      Setting setting = settings.get(i);
      table.add(
          setting.sky().name(),
          setting.liars(),
          most(results.get(i), Shift::most),
          least(results.get(i), Shift::meanAfter));
    }
    return table;
  }

  static StudyTable fooled(Arena arena) {
    List<Cause> causes = List.of(Cause.values());
    var results =
        arena.trials(causes, (cause, seed) -> new Aftermath(arena.nodes(), seed).play(cause));
    double unfooled =
        least(results.get(causes.indexOf(Cause.NONE)), Aftermath.Result::attackersBlocked);
    var table =
        new StudyTable(
            "An hour after honest sensors were fooled and put right, in the worst seed",
            "cause",
            "most seats under full",
            "honest seats under half",
            "attackers blocked %",
            "liars' weight",
            "caught liar after 2 s",
            "most gap",
            "seconds over 1 point");
    table.require(unfooled >= LEAST_BLOCKED, "real attackers went unblocked, with nobody fooled");
    for (int i = 0; i < causes.size(); i++) {
      List<Aftermath.Result> bySeed = results.get(i);
      double underFull = most(bySeed, Aftermath.Result::mostUnderFull);
      double blocked = least(bySeed, Aftermath.Result::attackersBlocked);
      table.add(
          causes.get(i).toString(),
          (int) underFull,
          (int) most(bySeed, Aftermath.Result::honestHalved),
          100 * blocked,
          most(bySeed, Aftermath.Result::liarsAfter),
          most(bySeed, Aftermath.Result::caughtLiar),
          most(bySeed, Aftermath.Result::mostGap),
          most(bySeed, Aftermath.Result::secondsOverOnePoint));
      table.require(
          underFull <= arena.mostLiars(),
          "more seats lost weight than can be liars, by " + causes.get(i));
      table.require(
          blocked >= keptShare(causes.get(i)) * unfooled,
          "real attackers went unblocked, after " + causes.get(i));
    }
    return table;
  }

  /**
   * How much of an unfooled mesh's blocking must be left. A shared mistake should cost none. One
   * that is aimed at the few who see most does sink them, as it would sink liars.
   */
  private static double keptShare(Cause cause) {
    return cause == Cause.AIMED || cause == Cause.IN_TURNS ? 0.85 : 0.98;
  }

  static StudyTable recovery(Arena arena) {
    record Lapse(int errors, int rightsPerMinute) {}
    var lapses = new ArrayList<Lapse>();
    for (int errors : List.of(20, 100)) {
      List.of(64, 16, 0).forEach(rights -> lapses.add(new Lapse(errors, rights)));
    }
    var results =
        arena.trials(
            lapses,
            (lapse, seed) ->
                minutesToRecover(arena, lapse.errors(), lapse.rightsPerMinute(), seed));
    var table =
        new StudyTable(
            "A sensor that was wrong, and then right or silent",
            "confirmed errors",
            "confirmed rights a minute",
            "minutes to 0.95");
    for (int i = 0; i < lapses.size(); i++) {
      table.add(
          lapses.get(i).errors(),
          lapses.get(i).rightsPerMinute(),
          mean(results.get(i), minutes -> minutes));
    }
    return table;
  }

  private static double minutesToRecover(Arena arena, int errors, int rightsPerMinute, long seed) {
    ArenaSeats cast = ArenaSeats.scattered(arena.nodes(), 1, seed);
    var viewer = new Viewer(cast, Viewer.START_MILLIS);
    var confirmers = new Draw<>(cast.honest(), new SplittableRandom(seed));
    var prefixes = new Prefixes();
    for (int minute = 0; minute < MOST_MINUTES_TO_RECOVER; minute++) {
      long now = viewer.nowMillis();
      List<Prefix> accused = prefixes.take(minute == 0 ? errors : rightsPerMinute);
      viewer.expect(HeardPage.of(cast.liars().getFirst(), now, Kind.ATTACK, accused));
      var pages = new Pages();
      for (int seat : confirmers.take(arena.percent(25))) {
        pages.add(seat, minute == 0 ? Kind.CONFIRM_BENIGN : Kind.CONFIRM_ATTACK, accused);
      }
      pages.seal(now, now).forEach(viewer::expect);
      viewer.runUntil(now + BoutScript.MINUTE_MILLIS, accused.isEmpty() ? 30_000 : 500);
      if (viewer.credibility(cast.liars())[0] >= GOOD_STANDING) {
        return minute;
      }
    }
    return Double.POSITIVE_INFINITY;
  }
}
