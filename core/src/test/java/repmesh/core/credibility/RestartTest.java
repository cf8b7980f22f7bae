package repmesh.core.credibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static repmesh.core.host.Timing.NEVER;
import static repmesh.core.log.entry.Kind.ATTACK;
import static repmesh.core.log.entry.Kind.CONFIRM_ATTACK;
import static repmesh.core.log.entry.Kind.CONFIRM_BENIGN;

import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every node restarts at once, beside a mesh that hears the same and never does. */
class RestartTest {
  private final Observer node = new Observer(20);
  private final Observer steady = new Observer(20);

  @ParameterizedTest
  @CsvSource({"0,0", "0,3", "0,10", "0,11", "0,12", "0,90", "9,0", "9,1", "9,3", "9,10", "5,7"})
  void aRestartNeitherForgetsNorCountsTwice(int minutesToConfirm, int minutesToRestart) {
    both(each -> {
      each.passMinutes(1);
      each.tell(0, ATTACK, 0, 40);
      each.passMinutes(minutesToConfirm);
      each.tellAll(12, 16, CONFIRM_BENIGN, 0, 40);
      each.passSeconds(2);
      each.passMinutes(minutesToRestart);
    });
    node.restartAfterMinutes(0);
    both(each -> each.passMinutes(20));
    assertThat(node.conduct(0).errors())
        .isCloseTo(steady.conduct(0).errors(), within(1.2))
        .isGreaterThan(20);
  }

  @Test
  void aRepeatIsNotCountedAgainOnceTheFirstVerdictHasExpired() {
    for (int round = 0; round < 2; round++) {
      both(each -> {
        catchOut(each, 20);
        each.passMinutes(7);
      });
    }
    node.restartAfterMinutes(0);
    both(each -> each.passMinutes(2));
    assertThat(node.level(0)).isCloseTo(steady.level(0), within(1));
  }

  @ParameterizedTest
  @CsvSource({"11,15", "11,10000", "400,15"})
  void aFallThatNobodyHadScoredSurvivesAnOutageOfAll(int seats, int minutesDown) {
    var mesh = new Observer(seats);
    mesh.passMinutes(15);
    mesh.tell(0, ATTACK, 0, 100);
    mesh.passMinutes(9);
    mesh.tellAll(1, 1 + Math.ceilDiv(seats, 5), CONFIRM_BENIGN, 0, 100);
    mesh.restartAfterMinutes(minutesDown);
    mesh.passSeconds(2);
    assertThat(mesh.level(0)).isGreaterThanOrEqualTo(95);
    mesh.passMinutes(120);
    assertThat(mesh.credibilityOf(0)).isLessThan(0.1);
  }

  @Test
  void soDoesOneThatNoQuorumConfirmed() {
    node.passMinutes(15);
    node.tell(0, ATTACK, 0, 100);
    IntStream.range(0, 100).forEach(i -> node.tell(10 + i % 10, CONFIRM_BENIGN, i, 1));
    node.restartAfterMinutes(500);
    node.passSeconds(2);
    assertThat(node.credibilityOf(0)).isLessThan(0.1);
    node.passMinutes(15);
    int level = node.level(0);
    node.restartAfterMinutes(500);
    node.passSeconds(2);
    assertThat(node.level(0)).isEqualTo(level - 1);
  }

  @Test
  void aFallOfHoursAgoIsNotForgivenByAnOutageOrACut() {
    catchOut(node, 100);
    node.passMinutes(150);
    int level = node.level(0);
    node.restartAfterMinutes(3_000);
    node.passMinutes(1);
    node.passMinutesCutOff(3_000);
    node.passMinutes(1);
    assertThat(node.level(0)).isBetween(level - 3, level).isGreaterThan(50);
  }

  @Test
  void manyQuickRestartsForgiveNothing() {
    both(each -> {
      catchOut(each, 100);
      each.passMinutes(20);
    });
    for (int i = 0; i < 100; i++) {
      node.restartAfterMinutes(0);
      both(each -> each.passSeconds(5));
    }
    assertThat(node.level(0)).isCloseTo(steady.level(0), within(2));
  }

  @ParameterizedTest
  @CsvSource({"1,0", "1,5", "3,5", "1,9"})
  void restartsDoNotKeepARepaidDebtUp(int restartEvery, int minutesToConfirm) {
    both(each -> catchOut(each, 60));
    for (int minute = 1; steady.level(0) > 0; minute++) {
      int first = 100 * minute;
      both(each -> {
        each.passMinutes(1);
        each.tell(0, ATTACK, 1_000 + first, 64);
        each.tellAll(12, 16, CONFIRM_ATTACK, 1_000 + first - 100 * minutesToConfirm, 64);
      });
      assertThat(node.level(0)).isGreaterThan(steady.level(0) - 8);
      if (minute % restartEvery == 0) {
        node.restartAfterMinutes(0);
      }
    }
    assertThat(node.level(0)).isZero();
  }

  @Test
  void norOneThatHasFaded() {
    both(each -> catchOut(each, 9));
    while (steady.level(0) > 0) {
      node.restartAfterMinutes(0);
      both(each -> each.passMinutes(1));
    }
    assertThat(node.underFull()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5, 10, 11, 12})
  void aDebtThatWasWrittenOffStaysSo(int minutesToRestart) {
    node.passMinutes(15);
    node.tellAll(0, 3, ATTACK, 0, 100);
    node.tellAll(3, 10, ATTACK, 100, 100);
    node.tellAll(12, 16, CONFIRM_BENIGN, 0, 100);
    node.passSeconds(2);
    assertThat(node.level(0)).isEqualTo(100);
    node.tellAll(12, 16, CONFIRM_BENIGN, 100, 100);
    node.passMinutes(minutesToRestart);
    node.restartAfterMinutes(0);
    node.passMinutes(2);
    assertThat(node.conduct(0).errors()).isLessThan(6);
  }

  @Test
  void nothingIsScoredOrEstimatedUntilTheEvidenceIsWhole() {
    catchOut(node, 100);
    node.passMinutesCutOff(1);
    assertThat(node.credibility().estimates()).isEmpty();
    assertThat(node.credibility().scoredUntilMillis()).isEqualTo(NEVER);
    assertThat(node.conduct(0).errors()).isEqualTo(100);
    node.passSeconds(1);
    assertThat(node.credibility().scoredUntilMillis()).isGreaterThan(node.nowMillis - 1_000);
  }

  @Test
  void aConfirmationAfterAnOutageDoesNotJudgeVerdictsOfHoursAgo() {
    node.passMinutes(15);
    node.tell(0, ATTACK, 0, 100);
    node.restartAfterMinutes(180);
    node.tellAll(10, 20, CONFIRM_BENIGN, 0, 100);
    node.passSeconds(3);
    assertThat(node.underFull()).isEmpty();
  }

  private void both(Consumer<Observer> action) {
    action.accept(node);
    action.accept(steady);
  }

  /** By a bare quorum, so that opinions come to little. */
  private static void catchOut(Observer mesh, int lies) {
    mesh.tell(0, ATTACK, 0, lies);
    mesh.tellAll(12, 16, CONFIRM_BENIGN, 0, lies);
    mesh.passSeconds(2);
  }
}
