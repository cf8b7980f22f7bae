package repmesh.core.credibility;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import repmesh.core.evidence.Stance;
import repmesh.core.log.entry.Prefix;

class LateOutcomeTest {
  private static final Prefix PREFIX = Prefix.parse("198.51.100.0/24");

  @Test
  void eachMomentIsUnderTheNewestSignedOutcomeOrElseTheOldestQuorumsAndNoOther() {
    var random = new SplittableRandom(1);
    for (int trial = 0; trial < 500; trial++) {
      var given = new ArrayList<LateOutcome>();
      for (int date = 0; date < 6; date++) {
        int from = random.nextInt(20);
        given.add(
            new LateOutcome(
                PREFIX,
                random.nextBoolean() ? Stance.ATTACK : Stance.CLEAR,
                from,
                random.nextInt(from, 20),
                date,
                random.nextBoolean()));
      }
      List<LateOutcome> parts = LateOutcome.withoutOverlaps(given.reversed().stream());
      IntStream.range(0, 20)
          .forEach(moment -> {
            Stream<LateOutcome> byRank =
                Stream.concat(
                    given.reversed().stream().filter(LateOutcome::isSigned), given.stream());
            assertThat(
                    parts.stream().filter(it -> it.covers(moment)).map(LateOutcome::truth).toList())
                .isEqualTo(
                    byRank
                        .filter(it -> it.covers(moment))
                        .limit(1)
                        .map(LateOutcome::truth)
                        .toList());
          });
    }
  }
}
