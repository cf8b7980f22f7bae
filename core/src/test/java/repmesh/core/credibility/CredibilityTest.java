package repmesh.core.credibility;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.log.entry.Kind.ATTACK;
import static repmesh.core.log.entry.Kind.CLEAR;
import static repmesh.core.log.entry.Kind.CONFIRM_ATTACK;
import static repmesh.core.log.entry.Kind.CONFIRM_BENIGN;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/** Unless a test says otherwise there are 20 seats, so 4 are a quorum and 3 may lie. */
class CredibilityTest {
  private final Observer node = new Observer(20);

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 16, 30, 300})
  void aLiarCaughtOn100OutcomesLosesNineTenthsWithinTwoSeconds(int seats) {
    var mesh = new Observer(seats);
    mesh.tell(0, ATTACK, 0, 100);
    mesh.tellAll(seats - Math.ceilDiv(2 * seats, 5), seats, CONFIRM_BENIGN, 0, 100);
    mesh.passSeconds(2);
    assertThat(mesh.credibilityOf(0)).isLessThan(0.1);
    assertThat(mesh.credibilityOf(1)).isEqualTo(1);
  }

  @Test
  void aStepScoresOnlyAPartOfACrowdAndProgressWaitsForTheRest() {
    var mesh = new Observer(1_000);
    mesh.tell(0, ATTACK, 0, 100);
    mesh.tellAll(500, 1_000, CONFIRM_BENIGN, 0, 100);
    long heardMillis = mesh.nowMillis;
    mesh.nowMillis += 2_000;
    assertThat(mesh.credibility().step(mesh.nowMillis, true)).isTrue();
    assertThat(mesh.credibility().scoredUntilMillis()).isLessThan(heardMillis);
    mesh.passSeconds(2);
    assertThat(mesh.credibility().scoredUntilMillis()).isGreaterThan(heardMillis);
    assertThat(mesh.level(0)).isEqualTo(100);
  }

  @Test
  void aLiarIsAlsoCaughtWhenEachOutcomeHasOneConfirmer() {
    node.tell(0, ATTACK, 0, 100);
    for (int prefix = 0; prefix < 100; prefix++) {
      node.tell(12 + prefix % 8, CONFIRM_BENIGN, prefix, 1);
    }
    node.passSeconds(2);
    assertThat(node.credibilityOf(0)).isLessThan(0.1);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 16, 21, 30, 50, 100, 150, 400, 3000})
  void orWhenConfirmersComeOneByOneAndEachOutcomeHasTooFewForAQuorum(int seats) {
    var mesh = new Observer(seats);
    mesh.tell(0, ATTACK, 0, 100);
    for (int confirmer = 0; confirmer < Math.ceilDiv(2 * seats, 5); confirmer++) {
      mesh.tell(1 + confirmer, CONFIRM_BENIGN, 25 * (confirmer % 4), 25);
      mesh.passSeconds(seats <= 50 ? 1 : 0);
    }
    mesh.passSeconds(2);
    assertThat(mesh.credibilityOf(0)).isLessThan(0.1);
  }

  @Test
  void liarsCannotHideAFriendByConfirmingItsLiesFirst() {
    node.tell(0, ATTACK, 0, 170);
    node.tellAll(1, 3, CONFIRM_BENIGN, 0, 170);
    node.passSeconds(1);
    for (int prefix = 0; prefix < 170; prefix++) {
      node.tell(3 + prefix % 17, CONFIRM_BENIGN, prefix, 1);
    }
    node.passSeconds(2);
    assertThat(node.credibilityOf(0)).isLessThan(0.1);
  }

  @Test
  void neitherALongGoodRecordNorFriendsSaveABetrayer() {
    node.tell(0, ATTACK, 1000, 3000);
    node.tellAll(12, 20, CONFIRM_ATTACK, 1000, 3000);
    node.passSeconds(60);
    node.tell(0, ATTACK, 0, 100);
    node.tellAll(0, 3, CONFIRM_ATTACK, 0, 100);
    node.tellAll(12, 20, CONFIRM_BENIGN, 0, 100);
    node.passSeconds(2);
    assertThat(node.credibilityOf(0)).isLessThan(0.1);
  }

  @Test
  void takingBothSidesIsNoDefence() {
    node.tell(0, CLEAR, 0, 100);
    node.tell(0, ATTACK, 0, 100);
    node.tellAll(12, 20, CONFIRM_BENIGN, 0, 100);
    node.passSeconds(2);
    assertThat(node.credibilityOf(0)).isLessThan(0.1);
  }

  @Test
  void aFewErrorsCostNothingHoweverOftenTheyAreRepeatedOrConfirmed() {
    for (int minute = 0; minute < 8; minute++) {
      node.tell(0, ATTACK, 0, 5);
      node.tellAll(1, 20, CONFIRM_BENIGN, 0, 5);
      node.passMinutes(1);
    }
    assertThat(node.credibilityOf(0)).isEqualTo(1);
  }

  @Test
  void threeErrorsInAHundredCostNothingAtAnyVolume() {
    for (int first = 0; first < 3000; first += 1000) {
      node.tell(0, ATTACK, first, 1000);
      node.tellAll(12, 20, CONFIRM_BENIGN, first, 30);
      node.tellAll(12, 20, CONFIRM_ATTACK, first + 30, 970);
      node.passSeconds(60);
    }
    assertThat(node.credibilityOf(0)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void norWhenTheMistakesAreConfirmedLastAndByTooFewForAQuorum(int minutesLater) {
    node.tell(0, ATTACK, 0, 1000);
    node.tellAll(12, 20, CONFIRM_ATTACK, 30, 970);
    node.passSeconds(2 + 60 * minutesLater);
    for (int confirmer = 1; confirmer < 19; confirmer++) {
      node.tell(confirmer, CONFIRM_BENIGN, 5 * (confirmer % 6), 5);
    }
    node.passSeconds(3);
    assertThat(node.credibilityOf(0)).isEqualTo(1);
  }

  @Test
  void mistakesThatAreConfirmedFirstCostNothingOnceTheAttacksAre() {
    node.tell(0, ATTACK, 0, 1000);
    node.tellAll(10, 20, CONFIRM_BENIGN, 0, 30);
    node.passSeconds(120);
    assertThat(node.level(0)).isEqualTo(30);
    node.tellAll(12, 20, CONFIRM_ATTACK, 30, 970);
    node.passSeconds(11);
    assertThat(node.credibilityOf(0)).isEqualTo(1);
  }

  /** A liar can copy attacks too, and so few confirmers can be its friends. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void rightVerdictsThatNoQuorumConfirmsMakeGoodNoErrorThatOneDoes(int confirmers) {
    node.tellAll(0, 10, ATTACK, 30, 970);
    node.tell(0, ATTACK, 0, 30);
    node.tellAll(1, 1 + confirmers, CONFIRM_ATTACK, 30, 970);
    node.tellAll(12, 20, CONFIRM_BENIGN, 0, 30);
    node.passSeconds(3);
    assertThat(node.level(0)).isEqualTo(30);
  }

  @Test
  void errorsThatWereMadeGoodLongAgoDoNotMultiplyANewOne() {
    for (int first = 0; first < 2000; first += 100) {
      node.tell(0, ATTACK, first, 100);
      node.tellAll(1, 20, CONFIRM_ATTACK, first + 3, 97);
      node.pass(3, 10_000);
      node.tellAll(1, 20, CONFIRM_BENIGN, first, 3);
      node.pass(3, 10_000);
      assertThat(node.credibilityOf(0)).isEqualTo(1);
    }
  }

  @Test
  void anAttackerThatWasLaterCleanedUpDoesNotCountAgainstItsAccusers() {
    node.tell(0, ATTACK, 0, 100);
    node.tellAll(12, 20, CONFIRM_ATTACK, 0, 100);
    node.passMinutes(2);
    node.tellAll(12, 20, CONFIRM_BENIGN, 0, 100);
    node.passSeconds(2);
    assertThat(node.credibilityOf(0)).isEqualTo(1);
  }

  @Test
  void aConfirmationDoesNotJudgeLaterVerdicts() {
    node.tellAll(12, 20, CONFIRM_BENIGN, 0, 100);
    node.passSeconds(10);
    node.tell(0, ATTACK, 0, 100);
    node.passSeconds(2);
    assertThat(node.credibilityOf(0)).isEqualTo(1);
  }

  @Test
  void aConfirmerThatContradictsAQuorumLosesItsSay() {
    node.tellAll(0, 3, CONFIRM_BENIGN, 0, 100);
    node.tellAll(12, 20, CONFIRM_ATTACK, 0, 100);
    node.passSeconds(2);
    node.tell(10, ATTACK, 100, 20);
    node.tellAll(0, 4, CONFIRM_BENIGN, 100, 20);
    node.passSeconds(2);
    assertThat(node.conduct(10).wrongLately()).isZero();

    node.tellAll(4, 7, CONFIRM_BENIGN, 100, 20);
    node.passSeconds(2);
    assertThat(node.conduct(10).wrongLately()).isEqualTo(20);
  }

  @Test
  void aSensorThatWasWrongRecoversSlowlyByBeingRight() {
    node.tell(0, ATTACK, 0, 40);
    node.tellAll(12, 20, CONFIRM_BENIGN, 0, 40);
    node.passMinutes(1);
    for (int minute = 1; minute < 10; minute++) {
      assertThat(node.credibilityOf(0)).isLessThan(minute < 5 ? 0.5 : 1);
      node.tell(0, ATTACK, 200 * minute, 200);
      node.tellAll(12, 20, CONFIRM_ATTACK, 200 * minute, 200);
      node.passMinutes(1);
    }
    assertThat(node.credibilityOf(0)).isEqualTo(1);
  }

  @Test
  void errorsFadeAndSilenceCostsNothing() {
    node.tell(0, ATTACK, 0, 100);
    node.tellAll(12, 20, CONFIRM_BENIGN, 0, 100);
    node.passMinutes(60);
    assertThat(node.credibilityOf(0)).isLessThan(0.1);
    node.passMinutes(15 * 60);
    assertThat(node.underFull()).isEmpty();
  }

  @Test
  void newSeatsWeighLikeFoundersHoweverManyTheyAre() {
    Roster roster = Observer.roster(20);
    for (int seat = 20; seat < 50; seat++) {
      roster = roster.add(Observer.applicant(seat), 1);
    }
    node.admit(new Directory(roster));
    assertThat(node.underFull()).isEmpty();

    node.tell(49, ATTACK, 0, 100);
    node.tellAll(20, 30, CONFIRM_BENIGN, 0, 100);
    node.passSeconds(2);
    assertThat(node.credibilityOf(49)).isLessThan(0.1);
    assertThat(node.standing(49).probation()).isFalse();
  }

  @Test
  void aSeatThatDoesNotCountYetIsScoredButWeighsNothingAndHasNoSay() {
    long countsFromMillis = node.nowMillis + 60 * Minutes.MILLIS;
    Roster roster = Observer.roster(20);
    for (int seat = 20; seat < 30; seat++) {
      roster = roster.add(Observer.applicant(seat), countsFromMillis);
    }
    node.admit(new Directory(roster.at(node.nowMillis)));
    node.tell(0, ATTACK, 0, 100);
    node.tellAll(20, 30, CONFIRM_BENIGN, 0, 100);
    node.tell(20, ATTACK, 100, 100);
    node.tellAll(12, 16, CONFIRM_BENIGN, 100, 100);
    node.passSeconds(2);
    assertThat(node.underFull()).isEmpty();
    assertThat(node.standing(21).probation()).isTrue();
    assertThat(node.standing(21).share()).isZero();

    node.passMinutes(60);
    node.admit(new Directory(roster.at(node.nowMillis)));
    assertThat(node.standing(21).probation()).isFalse();
    assertThat(node.credibilityOf(21)).isOne();
    assertThat(node.credibilityOf(20)).isLessThan(0.1);
  }

  @Test
  void guestsAreScoredButWeighNothingAndHaveNoSay() {
    int guest = Reporter.FIRST_GUEST;
    var invitation = new Invitation(guest, Observer.applicant(guest).key(), "guest", new byte[0]);
    node.admit(new Directory(Observer.roster(20)).with(List.of(invitation)));
    assertThat(node.standing(guest).share()).isZero();
    node.tell(10, ATTACK, 0, 100);
    node.tellAll(0, 3, CONFIRM_BENIGN, 0, 100);
    node.tell(guest, CONFIRM_BENIGN, 0, 100);
    node.tell(guest, ATTACK, 100, 100);
    node.tellAll(12, 20, CONFIRM_BENIGN, 100, 100);
    node.passSeconds(2);
    assertThat(node.credibilityOf(10)).isEqualTo(1);
    assertThat(node.credibilityOf(guest)).isLessThan(0.01);
  }

  @Test
  void aNewKeyDoesNotWashARecord() {
    node.tell(0, ATTACK, 0, 100);
    node.tellAll(12, 20, CONFIRM_BENIGN, 0, 100);
    node.passSeconds(2);
    node.admit(new Directory(Observer.roster(20).rotate("sensor-0", Observer.applicant(99).key())));
    assertThat(node.credibilityOf(0)).isLessThan(0.1);
  }

  @Test
  void aForkTakesAllWeightAtOnce() {
    node.fork(3);
    assertThat(node.credibilityOf(3)).isZero();
  }

  @Test
  void aHealthyMeshHasNothingToCertify() {
    node.tellAll(0, 3, ATTACK, 0, 100);
    node.tellAll(12, 16, CONFIRM_BENIGN, 0, 3);
    node.tellAll(12, 16, CONFIRM_ATTACK, 3, 97);
    node.passSeconds(3);
    assertThat(node.conduct(0).wrongLately()).isEqualTo(3);
    assertThat(node.credibility().estimates()).isEmpty();
  }

  @Test
  void aDebtThatTheRestOfItsMinuteUndoesEndsWithThatMinute() {
    node.tell(0, ATTACK, 0, 2_000);
    node.tellAll(12, 16, CONFIRM_BENIGN, 0, 60);
    node.pass(2, 250);
    assertThat(node.level(0)).isEqualTo(60);
    node.tellAll(12, 16, CONFIRM_ATTACK, 60, 1_940);
    node.pass(1, 250);
    node.passMinutes(1);
    assertThat(node.level(0)).isZero();
  }

  @Test
  void aFloodOfConfirmationsDisplacesAndDelaysNobodyElses() {
    node.tell(0, ATTACK, 0, 100);
    node.tellAll(12, 14, CONFIRM_BENIGN, 0, 100);
    node.tellAll(0, 3, CONFIRM_ATTACK, 1000, 100_000);
    node.tellAll(14, 16, CONFIRM_BENIGN, 0, 100);
    node.passSeconds(2);
    assertThat(node.credibilityOf(0)).isLessThan(0.1);
  }
}
