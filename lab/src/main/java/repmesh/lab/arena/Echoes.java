package repmesh.lab.arena;

import static repmesh.lab.arena.StudyTable.least;
import static repmesh.lab.arena.StudyTable.most;

import java.util.Arrays;
import java.util.List;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.arena.play.ArenaSeats;
import repmesh.lab.arena.play.Pages;
import repmesh.lab.arena.play.Prefixes;
import repmesh.lab.arena.play.Viewer;

/**
 * Single honest seats confirm each verdict of f honest sensors that have 3% errors. The liars
 * repeat only the confirmations that go against those, to fill the places of the sunk. Then they
 * lie.
 */
final class Echoes {
  private static final int VERDICTS = 1_000;
  private static final int ERRORS = 30;
  private static final int LIES = 200;
  private static final long TICK_MILLIS = 250;

  /** The least weight of a victim at any time, and the highest of a liar in the end. */
  private record Result(double victim, double liar) {}

  private Echoes() {}

  static StudyTable run(Arena arena) {
    List<Integer> desks = List.of(1, arena.mostLiars(), arena.nodes() - 2 * arena.mostLiars());
    var results = arena.trials(desks, (count, seed) -> play(arena, count, seed));
    var table =
        new StudyTable(
            "Liars repeat only the confirmations against sensors with 3% errors, and then lie",
            "honest confirmers", "least honest credibility", "most liar credibility");
    for (int i = 0; i < desks.size(); i++) {
      double victim = least(results.get(i), Result::victim);
      double liar = most(results.get(i), Result::liar);
      table.add(desks.get(i), victim, liar);
      table.require(victim == 1, "liars sank an honest sensor by repeating confirmations");
      table.require(liar < 0.1, "liars kept their weight by sinking honest sensors first");
    }
    return table;
  }

  private static Result play(Arena arena, int deskCount, long seed) {
    ArenaSeats cast = ArenaSeats.scattered(arena.nodes(), arena.mostLiars(), seed);
    var viewer = new Viewer(cast, Viewer.START_MILLIS);
    var prefixes = new Prefixes();
    List<Integer> victims = cast.honest().subList(0, arena.mostLiars());
    List<Integer> desks = cast.honest().subList(victims.size(), victims.size() + deskCount);
    double least = 1;
    for (int victim : victims) {
      List<Prefix> accused = prefixes.take(VERDICTS);
      var pages = new Pages();
      pages.add(victim, Kind.ATTACK, accused);
      for (int i = 0; i < VERDICTS; i++) {
        Kind truth = i < ERRORS ? Kind.CONFIRM_BENIGN : Kind.CONFIRM_ATTACK;
        pages.add(desks.get(i % deskCount), truth, accused.subList(i, i + 1));
      }
      cast.liars()
          .forEach(liar -> pages.add(liar, Kind.CONFIRM_BENIGN, accused.subList(0, ERRORS)));
      // So far apart, their errors are no shared mistake, and each takes its place.
      tell(viewer, pages, 70_000);
      least = Math.min(least, Arrays.stream(viewer.credibility(victims)).min().orElseThrow());
    }
    List<Prefix> smeared = prefixes.take(LIES);
    var pages = new Pages();
    cast.liars().forEach(liar -> pages.add(liar, Kind.ATTACK, smeared));
    cast.honest().forEach(seat -> pages.add(seat, Kind.CONFIRM_BENIGN, smeared));
    tell(viewer, pages, 10_000);
    return new Result(least, Arrays.stream(viewer.credibility(cast.liars())).max().orElseThrow());
  }

  private static void tell(Viewer viewer, Pages pages, long thenMillis) {
    pages.seal(viewer.nowMillis(), viewer.nowMillis()).forEach(viewer::expect);
    viewer.runUntil(viewer.nowMillis() + thenMillis, TICK_MILLIS);
  }
}
