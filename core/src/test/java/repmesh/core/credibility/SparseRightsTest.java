package repmesh.core.credibility;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.log.entry.Kind.ATTACK;
import static repmesh.core.log.entry.Kind.CONFIRM_ATTACK;
import static repmesh.core.log.entry.Kind.CONFIRM_BENIGN;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.entry.Kind;

/** Only single seats confirm the verdicts of seat 0. */
class SparseRightsTest {
  private final Random random = new Random(1);
  private Observer node = new Observer(100);

  @ParameterizedTest
  @CsvSource({"7,true", "7,false", "20,true", "20,false", "100,true", "100,false"})
  void steadyVerdictsWithThreeErrorsInAHundredCostNothingInEitherOrder(
      int seats, boolean errorsFirst) {
    node = new Observer(seats);
    for (int slot = 0; slot < 30; slot++) {
      node.tell(0, ATTACK, 3 * slot, 3);
      node.tell(0, ATTACK, 90 + 97 * slot, 97);
      node.pass(1, 10_000);
    }
    for (boolean areErrors : new boolean[] {errorsFirst, !errorsFirst}) {
      confirm(
          1,
          seats,
          areErrors ? CONFIRM_BENIGN : CONFIRM_ATTACK,
          areErrors ? 0 : 90,
          areErrors ? 90 : 2_910);
      node.passSeconds(12);
    }
    for (int minute = 0; minute < 15; minute++) {
      assertThat(node.credibilityOf(0)).as("in minute %d", minute).isOne();
      node.passSeconds(60);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void friendsExcuseNoLiesWhetherTheyTakeTurnsOrAllAgree(boolean takeTurns) {
    node.tell(0, ATTACK, 0, 5_270);
    if (takeTurns) {
      confirm(1, 20, CONFIRM_ATTACK, 270, 5_000);
    } else {
      node.tellAll(1, 20, CONFIRM_ATTACK, 270, 5_000);
    }
    confirm(20, 100, CONFIRM_BENIGN, 0, 270);
    node.passSeconds(30);
    assertThat(node.credibilityOf(0)).isLessThan(0.1);
  }

  @Test
  void anOldDebtorsRightVerdictsCountAtOnce() {
    node.tell(0, ATTACK, 0, 8_270);
    confirm(2, 100, CONFIRM_BENIGN, 0, 270);
    node.passSeconds(120);
    assertThat(node.credibilityOf(0)).isLessThan(0.1);

    confirm(2, 100, CONFIRM_ATTACK, 270, 8_000);
    node.passSeconds(1);

    assertThat(node.conduct(0).charges()).isZero();
  }

  @Test
  void aRightVerdictCountsOnceHoweverOftenItIsRepeatedOrConfirmed() {
    for (int slot = 0; slot < 5; slot++) {
      node.tell(0, ATTACK, 0, 1_150);
      node.pass(1, 10_000);
    }
    IntStream.range(0, 10).forEach(_ -> confirm(1, 50, CONFIRM_ATTACK, 150, 1_000));
    IntStream.range(0, 3).forEach(_ -> confirm(50, 100, CONFIRM_BENIGN, 0, 150));
    node.passSeconds(30);
    assertThat(node.level(0)).isGreaterThan(30);
  }

  @Test
  void rightsThatCoverNewErrorsTakeNothingOffAnOldDebtAtARestart() {
    node.tell(0, ATTACK, 0, 270);
    confirm(1, 100, CONFIRM_BENIGN, 0, 270);
    node.passMinutes(30);
    node.tell(0, ATTACK, 1_000, 1_560);
    confirm(1, 100, CONFIRM_BENIGN, 1_000, 60);
    confirm(1, 100, CONFIRM_ATTACK, 1_060, 1_500);
    node.passSeconds(30);
    int before = node.level(0);
    assertThat(before).isGreaterThan(60);

    node.restartAfterMinutes(0);
    node.passSeconds(30);

    assertThat(node.level(0)).isBetween(before - 3, before);
  }

  @Test
  void errorsThatWereMadeGoodWhileNobodyChargedTheSeatDoNotFillTheCap() {
    for (int first = 0; first < 12_000; first += 400) {
      node.tell(0, ATTACK, first, 400);
      confirm(1, 100, CONFIRM_ATTACK, first + 12, 388);
      confirm(1, 100, CONFIRM_BENIGN, first, 12);
      node.passSeconds(60);
    }
    node.tell(0, ATTACK, 20_000, 8_000);
    confirm(1, 100, CONFIRM_ATTACK, 20_240, 7_760);
    node.passSeconds(12);
    confirm(1, 100, CONFIRM_BENIGN, 20_000, 240);
    node.passSeconds(24);
    assertThat(node.credibilityOf(0)).isOne();
  }

  /** Each minute's right verdicts have so few confirmers that most are left out. */
  @Test
  void nothingIsLostEitherIfAMinuteHasFewVerdictsForSoLargeAMesh() {
    node = new Observer(500);
    for (int slot = 0; slot < 50; slot++) {
      node.tell(0, ATTACK, 2 * slot, 2);
      node.tell(0, ATTACK, 100 + 64 * slot, 64);
      node.pass(1, 10_000);
    }
    IntStream.range(0, 3).forEach(_ -> confirm(1, 500, CONFIRM_BENIGN, 0, 100));
    node.passSeconds(12);
    IntStream.range(0, 3).forEach(_ -> confirm(1, 500, CONFIRM_ATTACK, 100, 3_200));
    node.passSeconds(24);
    assertThat(node.credibilityOf(0)).isOne();
  }

  /** Each prefix by one of those seats. */
  private void confirm(int fromSeat, int toSeat, Kind kind, int first, int count) {
    IntStream.range(first, first + count)
        .forEach(prefix -> node.tell(random.nextInt(fromSeat, toSeat), kind, prefix, 1));
  }
}
