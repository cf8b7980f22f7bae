package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.certification.Story.TARGET;

import java.util.Collections;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;
import repmesh.core.evidence.SmallEvidence;
import repmesh.core.host.Diagnostics;
import repmesh.core.log.entry.Kind;
import repmesh.core.testing.TestNode;

/** Two accusations lie amid many pages that have been saved as runs. */
class LoadedEvidenceTest {
  private static final int PAGES = 20;

  private final Story story = new Story(10, 1);
  private final TestNode node = story.mesh.node(5);

  LoadedEvidenceTest() {
    for (int page = 0; page < PAGES; page++) {
      story.say(Kind.ATTACK, page == PAGES / 2 ? TARGET : Story.prefix(page), 0, 2);
    }
    story.mesh.run(45_000);
  }

  @Test
  void afterARestartOfAllTheyMakeABlockThoughFewPagesAreReplayed() {
    story.restartAll(1_000);
    story.awaitReady();

    story.block(2, 3);

    assertThat(replayed()).isBetween(2L, 8L);
    story.always(2_000, each -> Story.isFresh(each) && !each.core().isPartial());
  }

  @Test
  void soFewAreIfARefillHadSpooledThemBackwards() {
    node.kill();
    node.data().editSpool(Collections::reverse);
    node.start();
    story.awaitReady();

    story.await(each -> !each.core().isPartial());
    assertThat(replayed()).isBetween(2L, 8L);
    assertThat(support()).isEqualTo(0.2);
  }

  @Test
  void withoutTheRunsAllAreReplayed() {
    node.kill();
    node.data().runs().files().clear();
    node.start();
    story.awaitReady();

    // Each log's last page comes from the vault.
    assertThat(replayed()).isEqualTo(2 * (PAGES - 1));
    assertThat(support()).isEqualTo(0.2);
  }

  @Test
  void aPageThatOnlyTheSpoolHasLostIsFetchedAgain() {
    node.kill();
    node.data().editSpool(records -> records.removeIf(it -> it.place().number() == PAGES / 2));
    node.start();
    story.awaitReady();

    story.await(each -> !each.core().isPartial());
    assertThat(support()).isEqualTo(0.2);
  }

  /** Only that pass finds their watches, and a simulated step takes no time. */
  @Test
  void aNodeIsPartialUntilItHasGoneThroughThem() {
    assertThat(node.core().isPartial()).isFalse();

    SmallEvidence.owePassOverLoadedRuns(node.core());

    assertThat(node.core().isPartial()).isTrue();
    story.mesh.run(100);
    assertThat(node.core().isPartial()).isFalse();
  }

  private long replayed() {
    return FieldSupport.EXTRACTION
        .fieldValue("diagnostics", Diagnostics.class, node.core())
        .counts()
        .getOrDefault("pages_replayed", 0L);
  }

  private double support() {
    return SmallEvidence.storeOf(node.core()).support(TARGET, story.mesh.nowMillis()).attack();
  }
}
