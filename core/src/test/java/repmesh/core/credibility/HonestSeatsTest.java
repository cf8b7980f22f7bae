package repmesh.core.credibility;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.testing.Bursts;

/** Honest seats keep their weight. The cases that pass are the controls. */
class HonestSeatsTest {
  private static final List<Prefix> SIXTY = Bursts.prefixes(0, 60);

  @Test
  void theFirstWitnessOfAConfirmedAttackLosesNothingWhenItsHostsAreCleanAgain() {
    var scored = new ScoredMesh(6);
    scored.say(Kind.ATTACK, SIXTY, 0);
    scored.mesh.run(60_000);
    scored.say(Kind.ATTACK, SIXTY, 1, 2);
    scored.say(Kind.CONFIRM_ATTACK, SIXTY, 3, 4, 5);
    scored.mesh.run(547_000);

    scored.say(Kind.CONFIRM_BENIGN, SIXTY, 3, 4, 5);
    scored.mesh.run(220_000);

    assertThat(scored.credibilityOf(0)).containsOnly(1.0);
  }

  @Test
  void norDoesTheLastWitnessADayLater() {
    var scored = new ScoredMesh(6);
    scored.say(Kind.ATTACK, SIXTY, 1, 2);
    scored.restartAllAfter(300_000);
    scored.say(Kind.ATTACK, SIXTY, 0);
    scored.say(Kind.CONFIRM_ATTACK, SIXTY, 3, 4, 5);
    scored.restartAllAfter(LateOutcome.DAY_MILLIS - 200_000);
    scored.mesh.run(70_000);

    scored.say(Kind.CONFIRM_BENIGN, SIXTY, 3, 4, 5);
    scored.mesh.run(60_000);

    assertThat(scored.mesh.node(0).core().outcomes().outcomes()).hasSize(60);
    assertThat(scored.credibilityOf(0)).containsOnly(1.0);
  }

  @Test
  void norOnceEveryNodeHasForgottenTheAttack() {
    var scored = new ScoredMesh(6);
    scored.say(Kind.ATTACK, SIXTY, 0);
    scored.mesh.run(60_000);
    scored.say(Kind.ATTACK, SIXTY, 1, 2);
    scored.say(Kind.CONFIRM_ATTACK, SIXTY, 3, 4, 5);
    scored.restartAllAfter(560_000);
    scored.say(Kind.CONFIRM_BENIGN, SIXTY, 3);
    scored.restartAllAfter(240_000);
    scored.mesh.run(70_000);
    scored.restartAllAfter(0);

    scored.say(Kind.CONFIRM_BENIGN, SIXTY, 4);
    scored.mesh.run(60_000);

    assertThat(scored.credibilityOf(0)).containsOnly(1.0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesItsOnlyWitnessThatWentOnReportingIt(boolean isSoonOver) {
    var scored = new ScoredMesh(6);
    scored.say(Kind.ATTACK, SIXTY, 0);
    scored.say(Kind.CONFIRM_ATTACK, SIXTY, 3, 4, 5);
    scored.say(Kind.ATTACK, SIXTY, 0);
    if (isSoonOver) {
      scored.say(Kind.CONFIRM_BENIGN, SIXTY, 3, 4);
    }
    scored.restartAllAfter(3_600_000);
    scored.mesh.run(70_000);

    scored.say(Kind.CONFIRM_BENIGN, SIXTY, 3, 4, 5);
    scored.mesh.run(60_000);

    assertThat(scored.credibilityOf(0)).containsOnly(1.0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 60})
  void repeatsOfConfirmedVerdictsCostNothingWhenTheAttackIsOver(int repeats) {
    var scored = new ScoredMesh(7);
    scored.say(Kind.ATTACK, SIXTY, 0, 1, 2);
    scored.say(Kind.CONFIRM_ATTACK, SIXTY, 3, 4, 5, 6);
    scored.say(Kind.ATTACK, SIXTY.subList(0, repeats), 0);
    scored.mesh.run(20_000);

    scored.say(Kind.CONFIRM_BENIGN, SIXTY, 3, 4, 5, 6);
    scored.mesh.run(25_000);

    assertThat(scored.credibilityOf(0)).containsOnly(1.0);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 57})
  void aSharedMistakeIsExcusedAcrossTheTurnOfAMinute(int second) {
    var scored = new ScoredMesh(6);
    scored.mesh.run(Math.floorMod(second * 1_000L - scored.mesh.nowMillis(), 60_000));
    scored.say(Kind.ATTACK, SIXTY, 0);
    scored.mesh.run(4_000);
    scored.say(Kind.ATTACK, SIXTY, 1, 2);

    scored.say(Kind.CONFIRM_BENIGN, SIXTY, 3, 4, 5);
    scored.mesh.run(40_000);

    assertThat(scored.credibilityOf(0)).allMatch(it -> it > 0.99);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSharedMistakeIsExcusedForTheSeatThatWasContradictedFirst(boolean isContradictedAlone) {
    var scored = new ScoredMesh(7);
    scored.say(Kind.ATTACK, SIXTY, 0);
    if (isContradictedAlone) {
      scored.say(Kind.CONFIRM_BENIGN, SIXTY, 3, 4, 5, 6);
    }
    scored.mesh.run(4_000);
    scored.say(Kind.ATTACK, SIXTY, 1, 2);

    scored.say(Kind.CONFIRM_BENIGN, SIXTY, 3, 4, 5, 6);
    scored.mesh.run(80_000);

    assertThat(scored.credibilityOf(0)).allMatch(it -> it > 0.99);
  }

  @Test
  void anOutcomeThatIsGivenAgainForALongerTimeCostsNoMoreThanTheLongerAlone() {
    assertThat(afterTwelveOutcomes(true)).isGreaterThan(afterTwelveOutcomes(false) - 0.01);
  }

  /** Single confirmers can make the estimates differ, but those move no weight. */
  @Test
  void underThinSpoofingNodesNeverDifferOnAWeightForTwoSeconds() {
    var scored = new ScoredMesh(11);
    var random = new SplittableRandom(1);
    long agreedMillis = scored.mesh.nowMillis();
    for (int round = 0; round < 30; round++) {
      List<Prefix> spoofed = Bursts.prefixes(20 * round, 20);
      Bursts.post(scored.mesh, Kind.ATTACK, 90, spoofed, random.nextInt(4));
      Bursts.post(
          scored.mesh,
          Kind.CONFIRM_BENIGN,
          Entry.CERTAIN,
          spoofed,
          random.ints(4, 10).distinct().limit(1 + round % 3).toArray());
      for (int tick = 0; tick < 20; tick++) {
        scored.mesh.run(125);
        if (IntStream.range(0, 4)
            .allMatch(it -> Set.copyOf(scored.credibilityOf(it)).size() == 1)) {
          agreedMillis = scored.mesh.nowMillis();
        }
        assertThat(scored.mesh.nowMillis() - agreedMillis).isLessThan(2_000);
      }
    }
    assertThat(IntStream.range(0, 4)).anyMatch(it -> scored.credibilityOf(it).getFirst() < 0.5);
  }

  private static double afterTwelveOutcomes(boolean hasShorterOnesFirst) {
    var scored = new ScoredMesh(6);
    List<Prefix> partners = SIXTY.subList(0, 12);
    long fromMillis = scored.mesh.nowMillis();
    for (int repeat = 0; repeat < 3; repeat++) {
      scored.say(Kind.ATTACK, partners, 0);
      scored.mesh.run(5_000);
    }
    if (hasShorterOnesFirst) {
      scored.publishBenign(partners, fromMillis + 3_000, fromMillis + 9_000);
      scored.awaitBelow(0.9, 0);
    }
    scored.publishBenign(partners, fromMillis - 3_000, fromMillis + 15_000);
    scored.mesh.run(60_000);
    return scored.credibilityOf(0).getLast();
  }
}
