package repmesh.core.credibility;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.Int2IntMaps;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import repmesh.core.evidence.Stance;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;
import repmesh.core.testing.Bursts;

class LateScoresTest {
  private static final long START_MILLIS = 20_000 * LateOutcome.DAY_MILLIS;
  private static final int PREFIXES = 8;

  @Property(tries = 300, seed = "1")
  void aSeatCountsOnceForEachOutcomeInWhateverOrderTheyOverlap(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    long[] stamps = random.longs(6, START_MILLIS, START_MILLIS + 30).sorted().toArray();
    var given = new ArrayList<LateOutcome>();
    var scores = new LateScores(new LateDebts(new RightVerdicts()));
    Roster roster = Observer.roster(20);
    var weights =
        DebtWeights.of(new CertifiedDebts(), roster, Rules.DEFAULT, _ -> false, _ -> false);
    var seats = new Seats(roster, weights, Int2IntMaps.EMPTY_MAP, _ -> false);
    for (int step = 1; step <= 5; step++) {
      long nowMillis = START_MILLIS + 1_000L * step;
      long from = random.nextLong(START_MILLIS, START_MILLIS + 30);
      long to = random.nextLong(from, START_MILLIS + 30);
      Stance truth = random.nextInt(4) == 0 ? Stance.ATTACK : Stance.CLEAR;
      Bursts.prefixes(0, PREFIXES)
          .forEach(it -> given.add(new LateOutcome(it, truth, from, to, nowMillis, true)));
      for (LateOutcome part : scores.follow(given, nowMillis)) {
        Arrays.stream(stamps)
            .filter(stamp -> part.covers(stamp) && part.truth() == Stance.CLEAR)
            .forEach(stamp -> scores.add(part, JudgedVerdict.of(part, 0, true, stamp), roster));
      }
      scores.foundUntil(nowMillis, true);

      assertThat(Debt.errors(scores.levels(seats, Int2IntMaps.EMPTY_MAP, nowMillis).get(0)))
          .isEqualTo(PREFIXES * errors(stamps, given));
    }
  }

  private static int errors(long[] stamps, List<LateOutcome> given) {
    var counted = new ArrayList<Long>();
    for (long stamp : stamps) {
      List<LateOutcome> over = given.stream().filter(it -> it.covers(stamp)).toList();
      if (!over.isEmpty()
          && over.getLast().truth() == Stance.CLEAR
          && over.stream()
              .noneMatch(
                  it -> it.truth() == Stance.CLEAR && counted.stream().anyMatch(it::covers))) {
        counted.add(stamp);
      }
    }
    return counted.size();
  }
}
