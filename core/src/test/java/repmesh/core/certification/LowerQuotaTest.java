package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.certification.Story.TARGET;

import java.util.List;
import java.util.Map;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;
import repmesh.core.evidence.EvidenceStore;
import repmesh.core.host.Timing;
import repmesh.core.log.EvidenceBudget;
import repmesh.core.log.entry.Kind;
import repmesh.core.testing.Bursts;
import repmesh.core.testing.TestNode;

/** An honest seat has used its quota, and a roster then lowers it. */
class LowerQuotaTest {
  private final Story story = new Story(7, 1);

  LowerQuotaTest() {
    Bursts.post(story.mesh, Kind.ATTACK, 80, List.of(TARGET), 0);
    Bursts.post(story.mesh, Kind.ATTACK, 1, Bursts.prefixes(0, 50_000), 0);
    story.publish(story.mesh.founders().roster().set(Map.of(EvidenceBudget.SETTING, List.of("1"))));
    story.mesh.run(Timing.PROMISE_MILLIS);
    story.awaitReady();
  }

  @Test
  void itsVerdictsStillMakeABlock() {
    story.block(1, 2);

    story.always(5_000, node -> Story.isFresh(node) && !node.core().isPartial());
  }

  @Test
  void aNodeThatNeverKnewTheHigherQuotaSaysPartial() {
    TestNode node = story.mesh.node(3);
    node.kill();
    node.start();
    story.mesh.run(2 * Timing.PROMISE_MILLIS);

    story.block(1, 2);

    story.always(5_000, each -> Story.isFresh(each) && each.core().isPartial() == (each == node));
  }

  @Test
  void afterARestartOfAllNobodyIsFreshWithoutTheBlockUntilTheVerdictsHaveExpired() {
    story.restartAll(1_000);
    story.mesh.run(2 * Timing.PROMISE_MILLIS);

    story.say(Kind.ATTACK, TARGET, 1, 2);
    story.mesh.run(Timing.PROMISE_MILLIS);

    story.always(5_000, Story::blocksIfFresh);
    story.mesh.run(story.mesh.rules().lifeMillis() + 60_000);
    story.awaitReady();
  }

  @Test
  void aConversionIsAChangeThatNoNodeHasSeen() {
    story.mesh.run(story.mesh.rules().memoryMillis() + 60_000);
    TestNode node = story.mesh.node(3);
    node.kill();
    EvidenceShares.noteUnknownQuota(node.besideKey(), node.wallMillis());
    node.start();
    story.awaitReady();

    overdrawAt(node);

    assertThat(node.core().isPartial()).isTrue();
  }

  @Test
  void theLowerShareHoldsOnceTheChangeIsBehindTheHorizon() {
    story.mesh.run(story.mesh.rules().memoryMillis() + 60_000);
    TestNode node = story.mesh.node(3);

    overdrawAt(node);

    assertThat(node.core().isPartial()).isFalse();
  }

  private static void overdrawAt(TestNode node) {
    EvidenceStore evidence =
        FieldSupport.EXTRACTION.fieldValue(
            "certification.evidence", EvidenceStore.class, node.core());
    long before = evidence.overdrafts();
    evidence.file(1, node.wallMillis(), List.of(Story.verdicts(Kind.ATTACK, 50_000)));
    assertThat(evidence.overdrafts()).isGreaterThan(before);
  }
}
