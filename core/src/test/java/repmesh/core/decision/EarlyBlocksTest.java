package repmesh.core.decision;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.log.Kind;
import repmesh.core.quorum.Rules;

/** A node of 100 has stopped its tally, and lacks the ends of the first five logs. */
class EarlyBlocksTest {
  private final TestNode node = TestNode.open(Rules.DEFAULT, 100);

  @ParameterizedTest
  @CsvSource({"false, 21, false", "false, 22, true", "true, 40, false", "true, 41, true"})
  void theMissingLogsAndThoseThatMayHaveSunkDoNotCount(
      boolean wasAway, int otherAccusers, boolean blocks) {
    node.engine.stopTally();
    node.tell(Kind.ATTACK, 0, 5 + otherAccusers);

    waitForTheLogs(wasAway);

    assertThat(node.heard() == State.BLOCK).isEqualTo(blocks);
  }

  @ParameterizedTest
  @CsvSource({"14, true", "15, false"})
  void norDoesItBlockWhatTheyCouldLiftWithTheClearsThatItHas(int otherClears, boolean blocks) {
    node.engine.stopTally();
    node.tell(Kind.ATTACK, 50, 100);
    node.pass(1_000);
    node.tell(Kind.CLEAR, 0, 5 + otherClears);

    waitForTheLogs(false);

    assertThat(node.heard() == State.BLOCK).isEqualTo(blocks);
  }

  @Test
  void itLiftsNothing() {
    node.tell(Kind.ATTACK, 50, 100);
    node.pass(1_000);
    node.engine.stopTally();
    node.tell(Kind.CLEAR, 5, 50);

    waitForTheLogs(false);

    assertThat(node.heard()).isEqualTo(State.BLOCK);
  }

  @Test
  void afterAPauseItNoLongerKnowsWhatIsMissing() {
    node.engine.stopTally();
    waitForTheLogs(false);
    node.nowMillis += 5_000;

    node.tell(Kind.ATTACK, 50, 100);

    assertThat(node.decide().state()).isNotEqualTo(State.BLOCK);
  }

  private void waitForTheLogs(boolean wasAway) {
    var missing = new BitSet();
    missing.set(0, 5);
    for (int tick = 0; tick < 200; tick++) {
      node.engine.blockDespite(missing, wasAway, node.nowMillis);
      node.pass(TestNode.TICK_MILLIS);
    }
  }
}
