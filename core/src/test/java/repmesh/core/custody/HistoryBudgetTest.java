package repmesh.core.custody;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.Hash;
import repmesh.core.gossip.Follower;
import repmesh.core.log.Header;
import repmesh.core.log.Page;
import repmesh.core.log.Pages;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Seats;
import repmesh.core.wire.Message;
import repmesh.core.wire.Message.AskInventory;
import repmesh.core.wire.Message.Fetch;
import repmesh.core.wire.Message.Fetched;
import repmesh.core.wire.Message.Holding;
import repmesh.core.wire.Message.Inventory;

/**
 * A wiped witness among 100 seats, where a log's author and all its other witnesses can be liars.
 * Each page takes 106 ms of the allowance, and the mesh began 10 minutes before the test.
 */
class HistoryBudgetTest {
  private static final long AGE_MILLIS = 600_000;
  private static final long PAGE_MILLIS = 106;
  private static final long ENDLESS = 1L << 40;

  private final Follower node = new Follower(Seats.roster(100));
  private final Cells cells = node.self.directory().cells();
  private final int log =
      IntStream.range(1, 100)
          .filter(it -> cells.witness(node.self.cell(), it) == 0)
          .findFirst()
          .orElseThrow();
  private final List<Integer> holders =
      IntStream.concat(
              IntStream.of(log),
              IntStream.range(0, cells.count()).map(cell -> cells.witness(cell, log)))
          .boxed()
          .toList();
  private final Fetcher fetcher = new Fetcher(node.self, node.vault, node.gossip.forkCheck());
  private final EndlessLog history =
      new EndlessLog(node.self.roster(), log, 1_001 * Pages.LONG_ITEM_BYTES);
  private Repair repair = start();
  private long claimed = ENDLESS;
  private boolean servesPages = true;

  @Test
  void anHonestLogThatUsedNearlyAllItsAllowanceComesWithinSeconds() {
    claimed = 5_500;

    runFor(10_000);

    assertThat(held()).isEqualTo(claimed);
    assertThat(repair.status()).isEqualTo(new RepairStatus(true, 0, List.of()));
  }

  @Test
  void madeUpHistoryEndsAtTheAgeOfTheMeshHoweverOftenTheNodeStarts() {
    runFor(20_000);
    // Besides that, the intake lets in 60 s at each start, and then 4 s a second.
    assertThat(held() * PAGE_MILLIS).isBetween(AGE_MILLIS, AGE_MILLIS + 60_000 + 5 * 20_000);
    long before = held();

    repair = start();
    runFor(20_000);

    assertThat((held() - before) * PAGE_MILLIS).isLessThan(60_000 + 6 * 20_000);
  }

  @Test
  void witnessesWhoClaimPagesAndGiveNoneAreWaitedForAnHourAndThenWarnedOf() {
    servesPages = false;
    runFor(60_000);
    assertThat(repair.status().repaired()).isFalse();

    node.uptimeMillis += LogRepair.PATIENCE_MILLIS;
    runFor(30_000);

    for (int second = 0; second < 60; second++) {
      assertThat(repair.status()).isEqualTo(new RepairStatus(true, 0, List.of(log)));
      runFor(1_000);
    }
  }

  private Repair start() {
    var witness =
        new Witness(
            node.self,
            node.vault,
            node.recent,
            fetcher,
            node.gossip.forkCheck(),
            _ -> {},
            _ -> true);
    return new Repair(
        node.self, node.vault, fetcher, witness, Header::origin, () -> true, () -> true);
  }

  private long held() {
    return node.vault.firstMissing(log, 1) - 1;
  }

  private void runFor(long millis) {
    for (long end = node.uptimeMillis + millis; node.uptimeMillis < end; node.uptimeMillis += 50) {
      fetcher.tick();
      repair.tick();
      repair.pollWhileIdle();
      for (int i = 0; i < node.sent.size(); i++) {
        answer(node.addressees.get(i), node.sent.get(i));
      }
      node.sent.clear();
      node.addressees.clear();
      node.disk.completeSyncs();
      assertThat(held()).isLessThan(20_000);
    }
  }

  private void answer(int peer, Message message) {
    boolean holds = holders.contains(peer);
    if (message instanceof AskInventory ask) {
      List<Holding> holdings =
          holds ? List.of(new Holding(log, 1, claimed, claimed, Hash.NONE)) : List.of();
      long firstStamp = holds && claimed == ENDLESS ? 1 : Follower.START_MILLIS - AGE_MILLIS;
      repair.inventory(peer, new Inventory(ask.request(), holdings, firstStamp));
    } else if (message instanceof Fetch fetch && servesPages) {
      List<Page> pages = history.pagesFrom(fetch.from(), Math.min(fetch.limit(), 16));
      fetcher.fetched(peer, new Fetched(fetch.request(), pages));
    }
  }
}
