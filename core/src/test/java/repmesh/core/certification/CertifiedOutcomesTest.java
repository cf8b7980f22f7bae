package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.credibility.Credibility;
import repmesh.core.credibility.JudgedVerdict;
import repmesh.core.credibility.LateOutcome;
import repmesh.core.credibility.LateScores;
import repmesh.core.evidence.Stance;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;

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

  @Test
  void quorumsThatJudgeOtherSeatsPushOutNoDebt() {
    TestMesh mesh = withALateDebtOfSeatZero();
    Credibility credibility = mesh.node(3).core().credibility();
    var table = new CertifiedOutcomes(Rules.DEFAULT, credibility);
    long nowMillis = START + 3_600_000;
    IntStream.range(0, 13_000).forEach(it -> table.certified(quorum(it, START + it), nowMillis));
    LateScores scores = credibility.lateScores();
    for (LateOutcome part : scores.follow(table.outcomes().toList(), nowMillis)) {
      // The oldest find the debtor wrong and right, and another seat wrong and right.
      long number = part.datedMillis() - START;
      if (number >= 0) {
        var verdict = new JudgedVerdict(number < 2 ? 0 : 4, number == 0 || number == 2, 0);
        scores.add(part, verdict, mesh.founders().roster());
      }
    }

    table.review(START, nowMillis);

    assertThat(IntStream.range(0, 4).mapToObj(it -> table.holds(quorum(it, START + it))))
        .containsExactly(true, true, false, false);
  }

  /** The debtor's friend lies in 20,000 newer quorums, and an honest seat errs in 1 of 33. */
  @Test
  void norDoThoseOfAnotherDebtorOrThatFindASecondSeatWrong() {
    TestMesh mesh = withALateDebtOfSeatZero();
    Credibility credibility = mesh.node(3).core().credibility();
    var table = new CertifiedOutcomes(Rules.DEFAULT, credibility);
    long nowMillis = START + 3_600_000;
    IntStream.range(0, 20_000).forEach(it -> table.certified(quorum(it, START + it), nowMillis));
    LateScores scores = credibility.lateScores();
    Roster roster = new TestMesh(11, 1, Rules.DEFAULT).founders().roster();
    for (LateOutcome part : scores.follow(table.outcomes().toList(), nowMillis)) {
      long number = part.datedMillis() - START;
      if (number >= 0) {
        scores.add(part, new JudgedVerdict(number < 1 ? 0 : 5, true, 0), roster);
      }
      if (number >= 0 && number < 33) {
        scores.add(part, new JudgedVerdict(4, number == 0, 0), roster);
      }
    }

    table.review(START, nowMillis);

    assertThat(IntStream.range(0, 1_000).filter(it -> table.holds(quorum(it, START + it))))
        .as("the debtor's error, and the 16 right verdicts that make the honest seat's good")
        .hasSize(17)
        .contains(0);
  }

  private static TestMesh withALateDebtOfSeatZero() {
    TestMesh mesh = TestMesh.ready(6, 1);
    post(mesh, 0, Kind.ATTACK);
    mesh.nodes().forEach(TestNode::kill);
    mesh.run(12 * 60_000);
    mesh.nodes().forEach(TestNode::start);
    mesh.awaitAll(60_000, node -> node.core().unreadyReason() == null);
    IntStream.of(1, 2, 3).forEach(seat -> post(mesh, seat, Kind.CONFIRM_BENIGN));
    mesh.awaitAll(
        60_000, node -> node.core().credibility().standings().getFirst().credibility() < 1);
    return mesh;
  }

  private static void post(TestMesh mesh, int seat, Kind kind) {
    Entry[] entries =
        IntStream.range(0, 20)
            .mapToObj(it ->
                new Entry(
                    kind, Prefix.v4((11 << 24) + (it << 8), 24), Category.OTHER, Entry.CERTAIN))
            .toArray(Entry[]::new);
    var answers = mesh.node(seat).post(null, entries);
    mesh.await(5_000, () -> !answers.isEmpty());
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
