package repmesh.core.custody;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.gossip.Follower;
import repmesh.core.log.Draft;
import repmesh.core.log.Page;
import repmesh.core.log.Pages;
import repmesh.core.roster.Seats;
import repmesh.core.wire.Message.Pulled;

class RepairTest {
  private static final int AUTHOR = 1;
  private static final int PEER = 2;

  private final Follower node = new Follower();
  private final Witness witness =
      new Witness(
          node.self,
          node.vault,
          node.recent,
          new Fetcher(node.self, node.vault, node.gossip.forkCheck()),
          node.gossip.forkCheck(),
          _ -> {},
          node.gossip.logs()::counts);
  private final Repair repair =
      new Repair(
          node.self,
          node.vault,
          new Fetcher(node.self, node.vault, node.gossip.forkCheck()),
          witness,
          node.gossip.logs()::head,
          () -> true,
          () -> true);

  @Test
  void aDraftWhoseSealCameOnlyWithTheNewsIsKeptAsAPage() {
    Page sealed = firstPage(0);

    holdAndThenHear(sealed, sealed);

    assertThat(node.vault.get(AUTHOR, 1))
        .isNotNull()
        .extracting(Page::header, Page::signature)
        .containsExactly(sealed.header(), sealed.signature());
  }

  @Test
  void aWithdrawnDraftIsNotTakenForThePageThatWasSealed() {
    holdAndThenHear(firstPage(1), firstPage(0));

    assertThat(node.vault.has(AUTHOR, 1)).isFalse();
  }

  private void holdAndThenHear(Page drafted, Page sealed) {
    witness.hold(
        AUTHOR, Draft.sign(drafted, 1, 1, node.self.roster().meshId(), Seats.signer(AUTHOR)));
    node.gossip.pulled(PEER, new Pulled(List.of(sealed.bulletin()), 1));
    assertThat(node.gossip.logs().head(AUTHOR)).isEqualTo(sealed.header());
    for (; node.uptimeMillis <= 2_000; node.uptimeMillis += 100) {
      repair.tick();
    }
  }

  private Page firstPage(int newsBytes) {
    return Pages.of(node.self.roster(), AUTHOR, 1, Follower.START_MILLIS, newsBytes).getFirst();
  }
}
