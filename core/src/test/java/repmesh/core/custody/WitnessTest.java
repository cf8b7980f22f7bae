package repmesh.core.custody;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.gossip.Follower;
import repmesh.core.log.Allowance;
import repmesh.core.log.Claim;
import repmesh.core.log.Draft;
import repmesh.core.log.ForkProof;
import repmesh.core.log.Page;
import repmesh.core.log.Pages;
import repmesh.core.roster.Seats;
import repmesh.core.wire.Message.Held;
import repmesh.core.wire.Message.Papers;
import repmesh.core.wire.Message.Tail;

class WitnessTest {
  private static final int AUTHOR = 1;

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

  @Test
  void nothingMoreIsStoredForAForker() {
    List<Page> log = log(2, 0);
    witness.keep(AUTHOR, log.getFirst());
    proveFork();

    witness.hold(AUTHOR, draft(log.getLast()));
    witness.keep(AUTHOR, log.getLast());
    node.disk.completeSyncs();

    assertThat(node.sent(Held.class)).isEmpty();
    assertThat(node.vault.highest(AUTHOR)).isEqualTo(1);
  }

  @Test
  void theLogOfARetiredKeyIsStillRepairedThoughAThiefForksIt() {
    proveFork();
    assertThat(witness.isBarred(AUTHOR)).isTrue();

    node.self.know(
        node.self.directory().with(node.self.roster().rotate("s1", Seats.signer(9).key())));
    assertThat(witness.isBarred(AUTHOR)).isFalse();
  }

  @Test
  void aLargeDraftIsKeptOnTheDiskAloneAndIsStillShown() {
    Page large = log(1, 100_000).getFirst();
    witness.hold(AUTHOR, draft(large));
    node.disk.loads = 0;

    witness.askTail(AUTHOR, Claim.sign(2, node.self.roster().meshId(), Seats.signer(AUTHOR)));
    node.disk.completeSyncs();

    assertThat(node.disk.loads).isEqualTo(1);
    assertThat(node.sent).last().isInstanceOf(Tail.class);
    assertThat(node.sent(Tail.class).getLast().draft())
        .extracting(Draft::header)
        .isEqualTo(large.header());
  }

  @Test
  void aDiskThatMayHidePagesNamesNoTailAndFillsNoGap() {
    node.disk.mayHidePages = true;

    witness.keep(AUTHOR, log(1, 0).getFirst());
    witness.askTail(AUTHOR, Claim.sign(2, node.self.roster().meshId(), Seats.signer(AUTHOR)));
    node.disk.completeSyncs();

    assertThat(node.sent(Tail.class)).isEmpty();
    assertThat(node.vault.highest(AUTHOR)).isZero();
  }

  /** Writes that no sync has covered may outlive a power loss in any combination. */
  @Test
  void aDraftIsNotOverwrittenBeforeItsPageIsSynced() {
    List<Page> log = log(2, 0);
    witness.hold(AUTHOR, draft(log.getFirst()));
    node.disk.completeSyncs();

    witness.seal(AUTHOR, 1, log.getFirst().signature());
    witness.hold(AUTHOR, draft(log.getLast()));
    assertThat(Witness.lastDraftOn(node.disk, AUTHOR)).isEqualTo(1);

    node.disk.completeSyncs();
    node.disk.completeSyncs();
    assertThat(Witness.lastDraftOn(node.disk, AUTHOR)).isEqualTo(2);
    assertThat(node.sent(Held.class)).extracting(Held::number).containsExactly(1L, 2L);
  }

  @Test
  void largePagesWithFewEntriesCannotFillTheVault() {
    log(500, 100_000).forEach(page -> witness.keep(AUTHOR, page));

    assertThat(node.vault.highest(AUTHOR)).isBetween(1L, 400L);
  }

  @Test
  void aFlooderIsStoredAtLittleMoreThanItsAllowance() {
    Allowance allowance = Allowance.toWrite(node.self.roster(), AUTHOR);
    List<Page> flood = log(2_000, 1_000 * Pages.LONG_ITEM_BYTES);
    double pageMillis = allowance.pageMillis() + 1_000 * allowance.itemMillis();
    long stored = 0;
    for (Page page : flood) {
      node.uptimeMillis += (long) pageMillis / 4;
      witness.keep(AUTHOR, page);
      stored += node.vault.has(AUTHOR, page.header().number()) ? 1 : 0;
    }

    double burstMillis = 4.0 * allowance.burstMillis();
    assertThat(stored * pageMillis - burstMillis)
        .isBetween(1.0 * node.uptimeMillis, 1.3 * node.uptimeMillis);
  }

  private void proveFork() {
    var proof = new ForkProof(log(1, 0).getFirst().sealed(), log(1, 1).getFirst().sealed());
    node.registry.take(2, new Papers(null, List.of(), List.of(proof)));
  }

  private List<Page> log(int pages, int newsBytes) {
    return Pages.of(node.self.roster(), AUTHOR, pages, Follower.START_MILLIS, newsBytes);
  }

  private Draft draft(Page page) {
    return Draft.sign(page, 1, 1, node.self.roster().meshId(), Seats.signer(AUTHOR));
  }
}
