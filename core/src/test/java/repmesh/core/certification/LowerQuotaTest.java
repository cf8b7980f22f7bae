package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.certification.Story.TARGET;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import repmesh.core.evidence.EvidenceStore;
import repmesh.core.evidence.SmallEvidence;
import repmesh.core.evidence.Weights;
import repmesh.core.host.Timing;
import repmesh.core.log.Allowance;
import repmesh.core.log.EvidenceBudget;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Roster;
import repmesh.core.testing.Bursts;
import repmesh.core.testing.TestNode;

/** An honest seat has used its quota, and a roster then lowers it. */
class LowerQuotaTest {
  private final Story story = new Story(7, 1);

  LowerQuotaTest() {
    Bursts.post(story.mesh, Kind.ATTACK, 80, List.of(TARGET), 0);
    Bursts.post(story.mesh, Kind.ATTACK, 1, Bursts.prefixes(0, 50_000), 0);
    story.publish(stating(story, "1"));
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
  void aNodeThatNeverKnewTheHigherQuotaSaysPartial() {
    TestNode node = story.mesh.node(3);
    node.kill();
    forgetShares(node);
    node.start();
    story.mesh.run(2 * Timing.PROMISE_MILLIS);

    story.block(1, 2);

    story.always(5_000, each -> Story.isFresh(each) && each.core().isPartial() == (each == node));
  }

  @Test
  void ifNoneKnowsItNobodyIsFreshWithoutTheBlockUntilTheVerdictsHaveExpired() {
    story.mesh.nodes().forEach(TestNode::kill);
    story.mesh.nodes().forEach(LowerQuotaTest::forgetShares);
    story.mesh.nodes().forEach(TestNode::start);
    story.mesh.run(2 * Timing.PROMISE_MILLIS);

    story.say(Kind.ATTACK, TARGET, 1, 2);
    story.mesh.run(Timing.PROMISE_MILLIS);

    story.always(5_000, node -> Story.blocksIfFresh(node) && weightOf(0, node) == 1);
    story.mesh.run(story.mesh.rules().lifeMillis() + 60_000);
    story.awaitReady();
  }

  @Test
  void aConversionIsAChangeThatNoNodeHasSeen() {
    var converted = new Story(7, 1);
    TestNode node = converted.mesh.node(3);
    node.kill();
    EvidenceShares.noteUnknownQuota(node.besideKey(), node.wallMillis());
    node.start();
    converted.awaitReady();

    SmallEvidence.shareOut(node.core(), new EvidenceBudget(stating(converted, "1")));
    overdrawAt(node);

    assertThat(node.core().isPartial()).isTrue();
  }

  @Test
  void theLowerShareHoldsAfterTheGraceAndANodeThatThenMissesAHigherOneSaysPartial() {
    story.mesh.run(Allowance.ROSTER_GRACE_MILLIS + story.mesh.rules().memoryMillis() + 60_000);
    overdrawAt(story.mesh.node(3));
    assertThat(story.mesh.node(3).core().isPartial()).isFalse();

    Prefix target = Story.prefix(60_000);
    story.mesh.cut(seat -> seat == 6);
    Roster higher = stating(story, "1").set(Map.of(EvidenceBudget.SETTING, List.of()));
    story.publish(higher);
    story.mesh.run(Timing.PROMISE_MILLIS);
    Bursts.post(story.mesh, Kind.ATTACK, 80, List.of(target), 0);
    Bursts.post(story.mesh, Kind.ATTACK, 1, Bursts.prefixes(0, 50_000), 0);
    story.publish(higher.set(Map.of(EvidenceBudget.SETTING, List.of("1"))));
    story.mesh.run(Timing.PROMISE_MILLIS);

    story.mesh.heal();
    story.mesh.run(3 * Timing.PROMISE_MILLIS);

    story.always(
        5_000,
        node ->
            weightOf(0, node) == 1
                && node.core().isPartial() == (node.number() == 6)
                && node.core().isPartial()
                    == (evidenceOf(node).support(target, story.mesh.nowMillis()).attack() == 0));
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
