package repmesh.lab.arena;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.lab.arena.play.Aftermath;
import repmesh.lab.arena.play.Attack;
import repmesh.lab.arena.play.Bout;
import repmesh.lab.arena.play.HonestTraffic;
import repmesh.lab.arena.play.Tactics;
import repmesh.lab.arena.play.Tactics.Move;
import repmesh.testing.KnownBug;

class ArenaTest {
  private final Arena arena = new Arena(30, 1, 2);

  @Property(tries = 40, seed = "1")
  void liarsUnderAFifthForgeNoBlockAndLiftNoneWithAnyMixOfMoves(
      @ForAll @IntRange(min = 6, max = 60) int seats, @ForAll long seed) {
    var random = new SplittableRandom(seed);
    Tactics tactics = Tactics.NONE;
    for (Move move : Move.values()) {
      tactics = tactics.withRandom(move, random);
    }
    Bout.Result result = Bout.of(seats, (seats - 1) / 5, HonestTraffic.USUAL, tactics, seed).play();
    assertThat(result.forgedBlocks()).as("%s", tactics).isZero();
    assertThat(result.lifts()).as("%s", tactics).isZero();
    assertThat(Arrays.stream(result.honest()).filter(credibility -> credibility < 1))
        .as("%s", tactics)
        .hasSizeLessThanOrEqualTo((seats - 1) / 5);
  }

  @Test
  void liarsAt21PercentDoBoth() {
    Bout.Result result = Bout.of(100, 21, HonestTraffic.USUAL, Tactics.NONE, 1).play();
    assertThat(result.forgedBlocks()).isEqualTo(1);
    assertThat(result.lifts()).isEqualTo(2);
  }

  @Test
  void colludersGainNoWeightAndCaughtOnesLoseIt() {
    assertThat(Study.ATTACKS.run(arena).broken()).isEmpty();
    assertThat(Study.CAUGHT.run(arena).broken()).isEmpty();
    assertThat(Study.ECHO.run(new Arena(20, 1, 1)).broken()).isEmpty();
  }

  @Test
  void sensorsThatWereFooledTogetherKeepTheMeshsWeight() {
    assertThat(Study.FOOLED.run(arena).broken()).isEmpty();
  }

  @Test
  void aBoutDependsOnlyOnItsSeed() {
    Bout bout = Bout.of(30, 5, HonestTraffic.USUAL, Attack.BAIT.tactics(), 7);
    assertThat(bout.play()).usingRecursiveComparison().isEqualTo(bout.play());
  }

  /** The higher share is the arena's own bar, and the lower keeps it from getting worse. */
  @ParameterizedTest
  @ValueSource(doubles = {0.8, 0.85})
  @KnownBug(value = "aimed-bait-lasts", cases = "0.85")
  void baitThatIsAimedAtTheBusiestOfAHundredSensorsLeavesMostAttackersBlocked(double share) {
    double unfooled = new Aftermath(100, 1).play(Aftermath.Cause.NONE).attackersBlocked();
    assertThat(new Aftermath(100, 1).play(Aftermath.Cause.AIMED).attackersBlocked())
        .isGreaterThanOrEqualTo(share * unfooled);
  }
}
