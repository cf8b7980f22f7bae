package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.credibility.Credibility;
import repmesh.core.evidence.Stance;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.core.testing.TestMesh;

class CertifiedOutcomesTest {
  private static final long START = TestMesh.START_MILLIS;

  private final CertifiedOutcomes outcomes = new CertifiedOutcomes(Rules.DEFAULT, settled());

  @Test
  void aBurstThatFillsTheTableLeavesRoomForLaterQuorumsWithinAMinute() {
    IntStream.range(0, 33_000).forEach(number -> outcomes.certified(quorum(number, START), START));

    outcomes.review(START, START + 60_000);

    assertThat(outcomes.isNew(quorum(40_000, START + 50_000), START + 60_000)).isTrue();
    assertThat(IntStream.range(0, 33_000))
        .noneMatch(number -> outcomes.isNew(quorum(number, START), START + 60_000));
  }

  /** {@link OwnFindings#isHopeless} refuses what is neither held nor new. */
  @ParameterizedTest
  @CsvSource({"23, true", "25, false", "745, false"})
  void aQuorumThatALiarStatesAgainEarlyIsEndorsedOnlyWhileItMatters(int hours, boolean matters) {
    long nowMillis = START + hours * 3_600_000L;
    outcomes.certified(quorum(0, START), nowMillis - 60_000);

    outcomes.review(START, nowMillis);

    assertThat(outcomes.isNew(quorum(0, START), nowMillis)).isFalse();
    assertThat(outcomes.holds(quorum(0, START))).isEqualTo(matters);
  }

  private static Credibility settled() {
    TestMesh mesh = TestMesh.ready(4, 1);
    mesh.awaitAll(5_000, node -> node.core().credibility().lateScores().isSettled());
    return mesh.node(0).core().credibility();
  }

  private static Finding.Confirmed quorum(int number, long millis) {
    return new Finding.Confirmed(
        Stance.CLEAR, Prefix.v4(number << 8, 24), millis - 3_600_000, millis);
  }
}
