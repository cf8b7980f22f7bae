package repmesh.core.credibility;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.evidence.Stance;
import repmesh.core.log.entry.Prefix;

class ManyOutcomesTest {
  private static final int OUTCOMES = 2_000;
  private static final long NOW_MILLIS = Observer.START_MILLIS;

  /** A stream of a view walks all of it to learn its size. */
  @SuppressWarnings("serial")
  private static final class Counting extends TreeMap<LateOutcome, LateScores.Verdicts> {
    long viewed;

    @Override
    public NavigableMap<LateOutcome, LateScores.Verdicts> tailMap(LateOutcome from, boolean with) {
      return counted(super.tailMap(from, with));
    }

    @Override
    public NavigableMap<LateOutcome, LateScores.Verdicts> subMap(
        LateOutcome from, boolean withFrom, LateOutcome to, boolean withTo) {
      return counted(super.subMap(from, withFrom, to, withTo));
    }

    private <M extends NavigableMap<?, ?>> M counted(M view) {
      viewed += view.size();
      return view;
    }
  }

  @Test
  void toAskWhatAnOutcomeJudgedLooksAtItsOwnPrefixAlone() {
    var map = new Counting();
    var scores = new LateScores(new LateDebts(new RightVerdicts()), map);
    List<LateOutcome> given =
        IntStream.range(0, OUTCOMES)
            .mapToObj(number -> Prefix.v4(number << 8, 24))
            .map(it -> new LateOutcome(it, Stance.ATTACK, 0, NOW_MILLIS, NOW_MILLIS, false))
            .toList();
    var _ = scores.follow(given, NOW_MILLIS);
    scores.foundUntil(NOW_MILLIS, true);

    assertThat(given).allMatch(outcome -> scores.judgedBy(outcome).counts());
    assertThat(map.viewed).isBetween(1L, 4L * OUTCOMES);
  }
}
