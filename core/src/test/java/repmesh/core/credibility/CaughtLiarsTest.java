package repmesh.core.credibility;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.testing.Bursts;
import repmesh.core.testing.TestMesh;

/**
 * Of seven seats the last lies, and must sink and stay down. The cases that pass are the controls.
 */
class CaughtLiarsTest {
  private static final int LIAR = 6;
  private static final List<Prefix> LIES = Bursts.prefixes(0, 60);

  private final ScoredMesh scored = new ScoredMesh(7);

  @ParameterizedTest
  @ValueSource(ints = {0, 75_000})
  void aSeatThatHasJustConfirmedABotnetStillHelpsToSinkALiar(int botnet) {
    scored.say(Kind.CONFIRM_ATTACK, Bursts.prefixes(100, botnet), 0);
    scored.say(Kind.ATTACK, LIES, LIAR);

    scored.say(Kind.CONFIRM_BENIGN, LIES, 0, 1);
    scored.mesh.run(Timing.PROMISE_MILLIS);

    assertThat(scored.credibilityOf(LIAR)).allMatch(it -> it <= 0.1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 60})
  void anotherSeatsLaterMistakesOnOtherPrefixesFreeNoLiar(int mistakes) {
    scored.say(Kind.ATTACK, LIES, LIAR);
    scored.say(Kind.CONFIRM_BENIGN, LIES, 0, 1, 2);
    scored.mesh.run(130_000);
    scored.awaitBelow(0.1, LIAR);

    List<Prefix> attackers = Bursts.prefixes(100, 60);
    scored.say(Kind.CLEAR, attackers.subList(0, mistakes), 5);
    scored.say(Kind.CONFIRM_ATTACK, attackers, 0, 1, 2);
    scored.mesh.run(30_000);

    assertThat(scored.credibilityOf(LIAR)).allMatch(it -> it < 0.25);
  }

  @Test
  void norDoThoseThatALateOutcomeFindsOnTheSameDay() {
    List<Prefix> mistakes = Bursts.prefixes(100, 100);
    scored.say(Kind.ATTACK, mistakes, 5);
    scored.say(Kind.ATTACK, LIES, LIAR);
    scored.publishBenign(LIES, TestMesh.START_MILLIS, scored.mesh.nowMillis());
    scored.awaitBelow(0.1, LIAR);
    scored.mesh.run(65_000);

    scored.publishBenign(mistakes, TestMesh.START_MILLIS, scored.mesh.nowMillis());
    scored.mesh.run(40_000);
    scored.restartAllAfter(0);
    scored.mesh.run(60_000);

    assertThat(scored.credibilityOf(LIAR)).allMatch(it -> it < 0.1);
    assertThat(scored.credibilityOf(5)).containsOnly(1.0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1_200})
  void aBurstOfWeakTrueVerdictsBuysNoWeightBack(int verdicts) {
    sinkByLateOutcomes();

    List<Prefix> attackers = Bursts.prefixes(100, 1_200);
    Bursts.post(scored.mesh, Kind.ATTACK, 10, attackers.subList(0, verdicts), LIAR);
    scored.mesh.run(2_000);
    scored.say(Kind.CONFIRM_ATTACK, attackers, 0, 1, 2);
    scored.mesh.run(100_000);

    assertThat(scored.credibilityOf(LIAR)).allMatch(it -> it < 0.25);
  }

  @Test
  void norDoesOneThatLateOutcomesConfirm() {
    sinkByLateOutcomes();
    List<Prefix> attackers = Bursts.prefixes(100, 1_200);
    scored.say(Kind.ATTACK, attackers, LIAR);
    for (int first = 0; first < attackers.size(); first += 200) {
      scored.publish(
          true,
          attackers.subList(first, first + 200),
          TestMesh.START_MILLIS,
          scored.mesh.nowMillis());
    }
    scored.mesh.run(60_000);

    assertThat(scored.credibilityOf(LIAR)).allMatch(it -> it > 0.05 && it < 0.1);
  }

  @Test
  void norDoesCompletingQuorumsWithCopiedConfirmations() {
    sinkByLateOutcomes();
    List<Prefix> partners = Bursts.prefixes(100, 1_200);
    scored.say(Kind.CONFIRM_BENIGN, partners, 0);
    scored.say(Kind.CONFIRM_BENIGN, partners, LIAR);
    scored.say(Kind.CONFIRM_BENIGN, partners, 0);
    scored.mesh.run(100_000);

    assertThat(scored.credibilityOf(LIAR)).allMatch(it -> it < 0.1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOppositeQuorumOfHoursAgoShieldsNoLie(boolean accuses) {
    scored.say(accuses ? Kind.CONFIRM_ATTACK : Kind.CONFIRM_BENIGN, LIES, 0, 1, 2);
    scored.restartAllAfter(5 * 3_600_000);
    scored.mesh.run(70_000);
    scored.say(accuses ? Kind.ATTACK : Kind.CLEAR, LIES, LIAR);
    scored.restartAllAfter(900_000);

    scored.say(accuses ? Kind.CONFIRM_BENIGN : Kind.CONFIRM_ATTACK, LIES, 0, 1, 2);

    scored.awaitBelow(0.1, LIAR);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLiarMakesNoLateErrorsOfOneHonestSeatsConfirmations(boolean accuses) {
    scored.say(accuses ? Kind.ATTACK : Kind.CLEAR, LIES, 5);
    scored.restartAllAfter(900_000);

    scored.say(accuses ? Kind.CONFIRM_BENIGN : Kind.CONFIRM_ATTACK, LIES, 0, LIAR);
    scored.mesh.run(60_000);

    assertThat(scored.credibilityOf(5)).containsOnly(1.0);
  }

  private void sinkByLateOutcomes() {
    scored.say(Kind.ATTACK, LIES, LIAR);
    scored.publishBenign(LIES, TestMesh.START_MILLIS, scored.mesh.nowMillis());
    scored.awaitBelow(0.1, LIAR);
  }
}
