package repmesh.core.credibility;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.credibility.LateOutcome.DAY_MILLIS;

import it.unimi.dsi.fastutil.ints.Int2IntMaps;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.evidence.Stance;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;

/** All verdicts are seat 0's. */
class LateDebtsTest {
  private static final long START_MILLIS = 20_000 * DAY_MILLIS;
  private static final long HOUR_MILLIS = DAY_MILLIS / 24;

  private final RightVerdicts prompt = new RightVerdicts();
  private final LateDebts debts = new LateDebts(prompt);

  @ParameterizedTest
  @CsvSource({"100, true", "100, false", "1000, true", "1000, false", "20000, true"})
  void threeErrorsInAHundredCostNothingWhenEverTheyAreConfirmed(int perDay, boolean arePrompt) {
    var random = new SplittableRandom(perDay);
    long endMillis = START_MILLIS + 20 * DAY_MILLIS;
    for (int i = 0; i < 20 * perDay; i++) {
      long stampMillis = random.nextLong(START_MILLIS, endMillis);
      if (random.nextInt(100) < 3) {
        late(1, true, stampMillis, endMillis);
      } else if (arePrompt) {
        promptly(1, stampMillis);
      } else {
        late(1, false, stampMillis, stampMillis + HOUR_MILLIS);
      }
    }
    assertThat(owed(endMillis)).isZero();
  }

  @Test
  void aRightVerdictThatIsConfirmedPromptlyAndAgainLateCountsOnce() {
    for (int hour = 0; hour < 10; hour++) {
      long stampMillis = START_MILLIS + hour * HOUR_MILLIS;
      promptly(32, stampMillis);
      late(32, false, stampMillis, START_MILLIS + DAY_MILLIS);
      late(4, true, stampMillis, START_MILLIS + DAY_MILLIS);
    }
    assertThat(owed(START_MILLIS + DAY_MILLIS)).isEqualTo(20);
  }

  @Test
  void promptRightVerdictsOfOtherDaysMakeGoodNothing() {
    promptly(10_000, START_MILLIS - 1);
    promptly(10_000, START_MILLIS + DAY_MILLIS);
    for (int hour = 0; hour < 20; hour++) {
      late(3, true, START_MILLIS + hour * HOUR_MILLIS, START_MILLIS + 2 * DAY_MILLIS);
    }
    assertThat(owed(START_MILLIS + 2 * DAY_MILLIS)).isEqualTo(60);
  }

  @Test
  void attacksThatLapseBeforeTheMistakesOfTheirDayLeaveNoDebt() {
    late(970, false, START_MILLIS, START_MILLIS + HOUR_MILLIS);
    late(30, true, START_MILLIS, START_MILLIS + 25 * DAY_MILLIS);
    assertThat(owed(START_MILLIS + 30 * DAY_MILLIS)).isZero();

    late(-970, false, START_MILLIS, START_MILLIS + HOUR_MILLIS);

    assertThat(owed(START_MILLIS + 30 * DAY_MILLIS + HOUR_MILLIS)).isZero();
  }

  private void promptly(int count, long stampMillis) {
    Period hour = Period.hourOf(stampMillis);
    prompt.certify(hour, 0, prompt.known(hour, 0) + count);
  }

  private void late(int count, boolean areWrong, long stampMillis, long datedMillis) {
    var outcome =
        new LateOutcome(
            Prefix.v4(0, 24), Stance.ATTACK, START_MILLIS, datedMillis, datedMillis, true);
    for (int i = 0; i < Math.abs(count); i++) {
      debts.count(
          outcome, JudgedVerdict.of(outcome, 0, areWrong, stampMillis), Integer.signum(count));
    }
  }

  private double owed(long nowMillis) {
    Roster roster = Observer.roster(20);
    var weights =
        DebtWeights.of(new CertifiedDebts(), roster, Rules.DEFAULT, _ -> false, _ -> false);
    var seats = new Seats(roster, weights, Int2IntMaps.EMPTY_MAP, _ -> false);
    return Debt.errors(debts.levels(seats, Int2IntMaps.EMPTY_MAP, nowMillis).get(0));
  }
}
