package repmesh.lab.arena;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import repmesh.lab.arena.play.Attack;
import repmesh.lab.arena.play.Bout;
import repmesh.lab.arena.play.Draw;
import repmesh.lab.arena.play.HonestTraffic;
import repmesh.lab.arena.play.Tactics;
import repmesh.lab.arena.play.Tactics.Move;

/**
 * Looks for the worst mix of moves: first at random and among the named attacks, then by changing
 * the worst so far.
 */
final class Search {
  private static final int GENERATIONS = 3;
  private static final int MIXES_PER_SEED = 2;
  private static final int MOVES_CHANGED = 4;

  private record Mix(Tactics tactics, Bout.Result result) {
    long steered() {
      return result.forgedBlocks() + result.lifts();
    }
  }

  /**
   * Steering comes first. Of mixes that gain the same share, one that sinks the honest is worse.
   */
  private static final Comparator<Mix> HARM =
      Comparator.comparingLong(Mix::steered)
          .thenComparingDouble(mix -> mix.result().peakShare())
          .thenComparingDouble(mix -> -mix.result().honestMean());

  private Search() {}

  static StudyTable run(Arena arena) {
    var table =
        new StudyTable(
            "The worst mix of moves that a search found",
            "liars",
            "bait or faults",
            "mixes",
            "forged or lifted",
            "peak share %",
            "honest credibility",
            "worst mix");
    for (int liars : List.of(arena.colluders(), arena.mostLiars())) {
      for (boolean mayFool : List.of(false, true)) {
        List<Move> moves =
            Stream.of(Move.values()).filter(move -> mayFool || !move.foolsHonestSensors()).toList();
        List<Mix> tried = search(arena, liars, moves, mayFool ? Attack.BAIT : Attack.COPYING);
        Mix worst = tried.stream().max(HARM).orElseThrow();
        table.add(
            liars,
            mayFool ? "yes" : "no",
            tried.size(),
            tried.stream().mapToLong(Mix::steered).sum(),
            100 * worst.result().peakShare(),
            worst.result().honestMean(),
            worst.tactics().toString());
        table.require(worst.steered() == 0, "liars under 20% steered, by " + worst.tactics());
      }
    }
    return table;
  }

  private static List<Mix> search(Arena arena, int liars, List<Move> moves, Attack known) {
    var random = new SplittableRandom(liars + moves.size());
    var tried = new ArrayList<Mix>();
    for (int generation = 0; generation < GENERATIONS; generation++) {
      var bouts = new ArrayList<Bout>();
      if (generation == 0) {
        bouts.add(Bout.of(arena.nodes(), liars, HonestTraffic.USUAL, known.tactics(), 1));
      }
      for (int i = 0; i < MIXES_PER_SEED * arena.seeds(); i++) {
        Tactics tactics =
            tried.stream()
                .max(HARM)
                .map(worst ->
                    changed(worst.tactics(), new Draw<>(moves, random).take(MOVES_CHANGED), random))
                .orElseGet(() -> changed(Tactics.NONE, moves, random));
        bouts.add(Bout.of(arena.nodes(), liars, HonestTraffic.USUAL, tactics, random.nextLong()));
      }
      tried.addAll(arena.each(bouts, bout -> new Mix(bout.tactics(), bout.play())));
    }
    return tried;
  }

  private static Tactics changed(Tactics tactics, List<Move> moves, RandomGenerator random) {
    Tactics next = tactics;
    for (Move move : moves) {
      next = next.withRandom(move, random);
    }
    return next;
  }
}
