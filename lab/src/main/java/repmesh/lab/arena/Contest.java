package repmesh.lab.arena;

import static repmesh.lab.arena.StudyTable.mean;
import static repmesh.lab.arena.StudyTable.most;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import repmesh.lab.arena.play.Attack;
import repmesh.lab.arena.play.Bout;
import repmesh.lab.arena.play.HonestTraffic;
import repmesh.lab.arena.play.Tactics;
import repmesh.lab.arena.rival.Rival;
import repmesh.lab.arena.rival.Rivals;
import repmesh.lab.arena.rival.Rivals.Share;

/** The mesh's rule beside its rivals, against colluders who hold a tenth of the seats. */
final class Contest {
  private static final double MOST_SHARE = 0.15;

  private Contest() {}

  static StudyTable attacks(Arena arena) {
    StudyTable table = table("attack");
    List<Attack> attacks = List.of(Attack.values());
    var results = arena.trials(attacks, (attack, seed) -> play(arena, attack.tactics(), seed));
    for (int i = 0; i < attacks.size(); i++) {
      Attack attack = attacks.get(i);
      add(table, attack.toString(), results.get(i));
      table.require(
          most(results.get(i), shares -> shares.getFirst().peak()) <= MOST_SHARE,
          "colluders held over 15% of the weight, by " + attack);
    }
    return table;
  }

  static StudyTable camouflage(Arena arena) {
    StudyTable table = table("true verdicts %");
    List<Integer> percents = List.of(0, 25, 50, 75, 85, 90, 95, 100);
    var results =
        arena.trials(
            percents, (percent, seed) -> play(arena, Attack.camouflage(percent / 100.0), seed));
    for (int i = 0; i < percents.size(); i++) {
      add(table, percents.get(i), results.get(i));
    }
    return table;
  }

  /** The mesh's rule first, then each rival. */
  private static List<Share> play(Arena arena, Tactics tactics, long seed) {
    Bout bout = Bout.of(arena.nodes(), arena.colluders(), HonestTraffic.USUAL, tactics, seed);
    var rivals = new Rivals(bout.cast());
    Bout.Result own = bout.play(rivals::hear);
    return Stream.concat(
            Stream.of(new Share(own.peakShare(), own.endShare())),
            Stream.of(Rival.values()).map(rivals::best))
        .toList();
  }

  private static StudyTable table(String varied) {
    var columns = new ArrayList<>(List.of(varied, "repmesh peak", "repmesh"));
    Stream.of(Rival.values()).forEach(rival -> columns.add(rival.toString()));
    return new StudyTable(
        "The % of all weight that 10% colluders and their guests hold after 20 minutes"
            + " (mean of the seeds), and the most they ever held under repmesh",
        columns.toArray(String[]::new));
  }

  private static void add(StudyTable table, Object name, List<List<Share>> bySeed) {
    var row =
        new ArrayList<>(List.of(name, 100 * most(bySeed, shares -> shares.getFirst().peak())));
    for (int i = 0; i <= Rival.values().length; i++) {
      int rule = i;
      row.add(100 * mean(bySeed, shares -> shares.get(rule).end()));
    }
    table.add(row.toArray());
  }
}
