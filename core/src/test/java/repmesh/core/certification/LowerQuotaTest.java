package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.certification.Story.TARGET;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.evidence.EvidenceStore;
import repmesh.core.evidence.SmallEvidence;
import repmesh.core.evidence.Weights;
import repmesh.core.host.Timing;
import repmesh.core.log.Allowance;
import repmesh.core.log.EarlierShares;
import repmesh.core.log.EvidenceBudget;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Roster;
import repmesh.core.testing.Bursts;
import repmesh.core.testing.MemoryFolder;
import repmesh.core.testing.TestNode;

/** An honest seat has used its quota, and a roster then lowers it. */
class LowerQuotaTest {
  private final Story story = new Story(7, 1);
  private final Roster lowered =
      EarlierShares.begin(stating(story, "1"), story.mesh.founders().roster());

  LowerQuotaTest() {
    Bursts.post(story.mesh, Kind.ATTACK, 80, List.of(TARGET), 0);
    Bursts.post(story.mesh, Kind.ATTACK, 1, Bursts.prefixes(0, 50_000), 0);
    story.publish(lowered);
    story.mesh.run(Timing.PROMISE_MILLIS);
    story.awaitReady();
  }

  @Test
  void itsVerdictsStillMakeABlock() {
    story.block(1, 2);

    story.always(5_000, node -> Story.isFresh(node) && !node.core().isPartial());
  }

  @Test
  void aRestartKeepsTheHigherShare() {
    story.restartAll(1_000);
    story.awaitReady();

    story.block(1, 2);

    story.always(5_000, node -> Story.isFresh(node) && !node.core().isPartial());
  }

  @Test
  void aNodeThatNeverKnewTheHigherQuotaReadsItInTheRoster() {
    TestNode node = story.mesh.node(3);
    node.kill();
    forgetShares(node);
    node.start();
    story.mesh.run(2 * Timing.PROMISE_MILLIS);

    story.block(1, 2);

    story.always(5_000, each -> Story.isFresh(each) && !each.core().isPartial());
    assertThat(evidenceOf(node).overdrafts()).isZero();
  }

  @Test
  void soDoAllIfNoneKnowsIt() {
    story.mesh.nodes().forEach(TestNode::kill);
    story.mesh.nodes().forEach(LowerQuotaTest::forgetShares);
    story.mesh.nodes().forEach(TestNode::start);
    story.mesh.run(2 * Timing.PROMISE_MILLIS);

    story.block(1, 2);

    story.always(5_000, node -> Story.isFresh(node) && weightOf(0, node) == 1);
  }

  @Test
  void afterAConversionNoShareHoldsUntilWhatWasWrittenBeforeHasExpired() {
    TestNode node = story.mesh.node(3);
    story.mesh.run(Allowance.ROSTER_GRACE_MILLIS + story.mesh.rules().memoryMillis() + 60_000);
    node.kill();
    EvidenceShares.noteUnknownQuota(node.besideKey(), node.wallMillis());
    node.start();
    story.awaitReady();

    evidenceOf(node).file(2, node.wallMillis(), List.of(Story.verdicts(Kind.ATTACK, 50_000)));
    assertThat(evidenceOf(node).overdrafts()).isZero();

    story.mesh.run(story.mesh.rules().memoryMillis() + 120_000);
    overdrawAt(node);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatMissedRostersWithTheSameQuotaStillKnowsAFlooder(boolean losesItsRecord) {
    story.mesh.run(Allowance.ROSTER_GRACE_MILLIS + story.mesh.rules().memoryMillis() + 60_000);
    TestNode node = story.mesh.node(3);
    node.kill();
    if (losesItsRecord) {
      MemoryFolder.Content files = node.besideKey().backup();
      files.values().remove("evidence-shares");
      node.besideKey().restore(files);
    }
    Roster last = lowered;
    for (String days : List.of("90", "91")) {
      last = EarlierShares.begin(last.set(Map.of("log_retention_days", List.of(days))), last);
      story.publish(last);
      story.mesh.run(2 * Timing.PROMISE_MILLIS);
    }
    node.start();
    story.awaitReady();

    overdrawAt(node);

    var flooders = new ArrayList<Integer>();
    evidenceOf(node).forEachFlooder(flooders::add);
    assertThat(flooders).containsExactly(1);
    assertThat(node.core().isPartial()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLowerShareHoldsAfterTheGraceAndANodeThatThenMissesAHigherOneDropsNothing(
      boolean isStated) {
    story.mesh.run(Allowance.ROSTER_GRACE_MILLIS + story.mesh.rules().memoryMillis() + 60_000);
    overdrawAt(story.mesh.node(3));
    assertThat(story.mesh.node(3).core().isPartial()).isFalse();

    Prefix target = Story.prefix(60_000);
    story.mesh.cut(seat -> seat == 6);
    Roster higher =
        EarlierShares.begin(lowered.set(Map.of(EvidenceBudget.SETTING, List.of())), lowered);
    story.publish(higher);
    story.mesh.run(Timing.PROMISE_MILLIS);
    Bursts.post(story.mesh, Kind.ATTACK, 80, List.of(target), 0);
    Bursts.post(story.mesh, Kind.ATTACK, 1, Bursts.prefixes(0, 50_000), 0);
    Roster lower = higher.set(Map.of(EvidenceBudget.SETTING, List.of("1")));
    story.publish(isStated ? EarlierShares.begin(lower, higher) : lower);
    story.mesh.run(Timing.PROMISE_MILLIS);

    story.mesh.heal();
    story.mesh.run(3 * Timing.PROMISE_MILLIS);

    story.always(
        5_000,
        node ->
            weightOf(0, node) == 1
                && !node.core().isPartial()
                && evidenceOf(node).support(target, story.mesh.nowMillis()).attack() > 0);
  }

  private static Roster stating(Story story, String mib) {
    return story.mesh.founders().roster().set(Map.of(EvidenceBudget.SETTING, List.of(mib)));
  }

  private static void forgetShares(TestNode node) {
    EvidenceShares.noteUnknownQuota(node.besideKey(), Timing.NEVER);
  }

  private static double weightOf(int seat, TestNode node) {
    return (double) SmallEvidence.weightsOf(node.core()).of(seat) / Weights.FULL;
  }

  private static EvidenceStore evidenceOf(TestNode node) {
    return SmallEvidence.storeOf(node.core());
  }

  private static void overdrawAt(TestNode node) {
    EvidenceStore evidence = evidenceOf(node);
    long before = evidence.overdrafts();
    evidence.file(1, node.wallMillis(), List.of(Story.verdicts(Kind.ATTACK, 50_000)));
    assertThat(evidence.overdrafts()).isGreaterThan(before);
  }
}
