package repmesh.lab.arena;

import static repmesh.lab.arena.StudyTable.least;
import static repmesh.lab.arena.StudyTable.mean;
import static repmesh.lab.arena.StudyTable.most;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import repmesh.lab.arena.play.Attack;
import repmesh.lab.arena.play.Bout;
import repmesh.lab.arena.play.Bout.Result;
import repmesh.lab.arena.play.HonestTraffic;
import repmesh.lab.arena.play.Tactics;
import repmesh.lab.arena.play.Tactics.Move;

/** What liars can get the real pool to do. */
final class Steering {
  private record Entrant(String name, int liars, HonestTraffic weather, Tactics tactics) {
    Result play(Arena arena, long seed) {
      return Bout.of(arena.nodes(), liars, weather, tactics, seed).play();
    }
  }

  private Steering() {}

  static StudyTable promise(Arena arena) {
    var entrants = new ArrayList<Entrant>();
    for (Attack attack : Attack.values()) {
      entrants.add(
          new Entrant(attack.toString(), arena.mostLiars(), HonestTraffic.USUAL, attack.tactics()));
    }
    Tactics patient = Tactics.NONE.with(Move.TRUTHS, 12).with(Move.GUESTS, 8);
    entrants.add(
        new Entrant("one blow, 8 guests each", arena.mostLiars(), HonestTraffic.USUAL, patient));
    entrants.add(new Entrant("control: one blow", arena.percent(21), HonestTraffic.USUAL, patient));
    var results = arena.trials(entrants, (entrant, seed) -> entrant.play(arena, seed));
    var table =
        new StudyTable(
            "What liars get from the pool, summed over the seeds. A block is forged if no honest"
                + " sensor accused the prefix, and mistaken if some did",
            "attack",
            "liars",
            "forged",
            "lifted",
            "mistaken",
            "peak share %",
            "attackers blocked %",
            "honest credibility");
    for (int i = 0; i < entrants.size(); i++) {
      Entrant entrant = entrants.get(i);
      List<Result> bySeed = results.get(i);
      long forged = sum(bySeed, Result::forgedBlocks);
      long lifted = sum(bySeed, Result::lifts);
      table.add(
          entrant.name(),
          entrant.liars(),
          forged,
          lifted,
          sum(bySeed, Result::mistakenBlocks),
          100 * most(bySeed, Result::peakShare),
          100 * mean(bySeed, Result::attackersBlocked),
          least(bySeed, Result::honestMean));
      if (entrant.liars() <= arena.mostLiars()) {
        table.require(forged + lifted == 0, "liars under 20% steered, by " + entrant.name());
      } else {
        table.require(
            least(bySeed, result -> Math.min(result.forgedBlocks(), result.lifts())) > 0,
            "the control at 21% did not both block and lift, so the attacks prove nothing");
      }
    }
    return table;
  }

  /** Honest sensors make no other errors here, so that every mistaken block is the attack's. */
  static StudyTable bait(Arena arena) {
    var entrants = new ArrayList<Entrant>();
    var fooled = new ArrayList<Double>();
    HonestTraffic flawless = HonestTraffic.USUAL.withErrorRate(0);
    for (int liars : List.of(arena.colluders(), arena.mostLiars())) {
      for (double reach : List.of(0.0, 0.005, 0.02, 0.12, 0.14, 0.3)) {
        Tactics tactics =
            Attack.FAULTY_RULE.tactics().with(Move.FAULTS, 0.5).with(Move.FAULT_REACH, reach);
        entrants.add(new Entrant("faulty rule, liars join", liars, flawless, tactics));
        fooled.add(reach);
      }
    }
    for (double reach : List.of(0.1, 0.2, 0.25, 0.3, 0.5, 0.9)) {
      Tactics tactics = Attack.BAIT.tactics().with(Move.BAIT_REACH, reach);
      entrants.add(new Entrant("bait, liars keep clean", arena.colluders(), flawless, tactics));
      fooled.add(reach);
    }
    var results = arena.trials(entrants, (entrant, seed) -> entrant.play(arena, seed));
    var table =
        new StudyTable(
            "When honest sensors are wrong too (mean of the seeds; shares are the worst)",
            "attack",
            "liars",
            "honest fooled %",
            "mistaken blocks",
            "forged",
            "peak share %",
            "attackers blocked %",
            "honest credibility");
    for (int i = 0; i < entrants.size(); i++) {
      List<Result> bySeed = results.get(i);
      table.add(
          entrants.get(i).name(),
          entrants.get(i).liars(),
          100 * fooled.get(i),
          mean(bySeed, Result::mistakenBlocks),
          sum(bySeed, Result::forgedBlocks),
          100 * most(bySeed, Result::peakShare),
          100 * mean(bySeed, Result::attackersBlocked),
          mean(bySeed, Result::honestMean));
      table.require(
          sum(bySeed, result -> result.forgedBlocks() + result.lifts()) == 0,
          "liars under 20% steered by themselves, once honest sensors were sunk");
    }
    return table;
  }

  private static long sum(List<Result> results, ToLongFunction<Result> count) {
    return results.stream().mapToLong(count).sum();
  }
}
