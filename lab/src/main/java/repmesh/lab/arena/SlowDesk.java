package repmesh.lab.arena;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Stream;
import repmesh.core.log.entry.Kind;
import repmesh.lab.arena.play.ArenaSeats;
import repmesh.lab.arena.play.DeskWeek;
import repmesh.lab.arena.play.HeardPage;
import repmesh.lab.arena.play.Pages;
import repmesh.lab.arena.rival.Rival;
import repmesh.lab.arena.rival.Rivals;

/**
 * Late outcomes beside the rival rules, for a week. To a rival the desk is the seat that it trusts
 * most, and the liars rate each case too. Beta is also run with the desk as its only rater.
 */
final class SlowDesk {
  private static final int DAYS = 7;
  private static final List<Integer> DAYS_SHOWN = List.of(1, 3, 7);

  /** Lies and truths by the day, as shares of what an honest seat reports. */
  private record Ring(
      String name, IntToDoubleFunction lies, IntToDoubleFunction truths, boolean isTogether) {}

  private static final List<Ring> RINGS =
      List.of(
          new Ring("smears", _ -> 1, _ -> 0, true),
          new Ring("half true", _ -> 0.5, _ -> 0.5, true),
          new Ring("90% true", _ -> 0.1, _ -> 0.9, true),
          new Ring("true until day 7", day -> day < DAYS ? 0 : 1, _ -> 1, true),
          new Ring("silent after day 1", day -> day == 1 ? 1 : 0, _ -> 0, true),
          new Ring("true after day 1", day -> day == 1 ? 1 : 0, day -> day == 1 ? 0 : 1, true),
          new Ring("lone liars", _ -> 1, _ -> 0, false));

  private SlowDesk() {}

  /**
   * @param findsOnlyMistakes as for {@link DeskWeek}. The rivals are then not played
   */
  static StudyTable run(Arena arena, boolean findsOnlyMistakes) {
    var columns = new ArrayList<>(List.of("liars", "day", "least honest credibility", "repmesh"));
    if (!findsOnlyMistakes) {
      Stream.of(Rival.values()).forEach(rival -> columns.add(rival.toString()));
      columns.add("beta, desk only");
    }
    var table =
        new StudyTable(
            "The % of all weight that 10% liars hold, when "
                + (findsOnlyMistakes
                    ? "quorums confirm attacks at once, and a desk all mistakes"
                    : "a desk looks into 1% of the verdicts")
                + " hours later",
            columns.toArray(String[]::new));
    var results = arena.trials(RINGS, (ring, seed) -> play(arena, ring, findsOnlyMistakes, seed));
    for (int i = 0; i < RINGS.size(); i++) {
      for (int day = 1; day <= DAYS; day++) {
        int index = day - 1;
        List<List<Double>> bySeed = results.get(i).stream().map(days -> days.get(index)).toList();
        double leastHonest = StudyTable.least(bySeed, List::getFirst);
        table.require(leastHonest >= 0.95, "a desk cost an honest seat its standing");
        var row = new ArrayList<Object>(List.of(RINGS.get(i).name, day, leastHonest));
        for (int rule = 1; rule < bySeed.getFirst().size(); rule++) {
          int column = rule;
          row.add(100 * StudyTable.mean(bySeed, figures -> figures.get(column)));
        }
        if (DAYS_SHOWN.contains(day)) {
          table.add(row.toArray());
        }
      }
    }
    return table;
  }

  /** For each day, the figures in the table's order. */
  private static List<List<Double>> play(
      Arena arena, Ring ring, boolean findsOnlyMistakes, long seed) {
    ArenaSeats cast = ArenaSeats.scattered(arena.nodes(), arena.colluders(), seed);
    var week = new DeskWeek(cast, findsOnlyMistakes, seed);
    var rivals = new Rivals(cast);
    var deskOnly = new Rivals(cast);
    var days = new ArrayList<List<Double>>();
    List<DeskWeek.Case> open = List.of();
    for (int day = 1; day <= DAYS; day++) {
      for (int shift = 0; shift < DeskWeek.SHIFTS_PER_DAY; shift++) {
        List<DeskWeek.Case> closed = open;
        open =
            week.shift(
                ring.lies.applyAsDouble(day), ring.truths.applyAsDouble(day), ring.isTogether);
        week.close(closed);
        if (!findsOnlyMistakes) {
          rivals.hear(pagesOf(closed, cast, cast.liars()), shift);
          deskOnly.hear(pagesOf(closed, cast, List.of()), shift);
        }
      }
      double[] weights = week.weights();
      var figures = new ArrayList<Double>();
      figures.add(StudyTable.least(cast.honest(), seat -> weights[seat]));
      figures.add(
          cast.liars().stream().mapToDouble(seat -> weights[seat]).sum()
              / Arrays.stream(weights).sum());
      if (!findsOnlyMistakes) {
        Stream.of(Rival.values()).forEach(rival -> figures.add(rivals.best(rival).end()));
        figures.add(deskOnly.best(Rival.BETA).end());
      }
      days.add(figures);
    }
    return days;
  }

  /** The liars confirm what any of them accused, and deny the rest. */
  private static List<HeardPage> pagesOf(
      List<DeskWeek.Case> cases, ArenaSeats cast, List<Integer> liars) {
    var verdicts = new Pages();
    var ratings = new Pages();
    for (DeskWeek.Case closed : cases) {
      var prefix = List.of(closed.prefix());
      closed.accusers().forEach(seat -> verdicts.add(seat, Kind.ATTACK, prefix));
      ratings.add(cast.honest().getFirst(), closed.confirmation(), prefix);
      Kind lie =
          closed.accusers().stream().anyMatch(liars::contains)
              ? Kind.CONFIRM_ATTACK
              : Kind.CONFIRM_BENIGN;
      liars.forEach(seat -> ratings.add(seat, lie, prefix));
    }
    return Stream.concat(verdicts.seal(0, 0).stream(), ratings.seal(0, 0).stream()).toList();
  }
}
