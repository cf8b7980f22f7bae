package repmesh.core.custody;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.gossip.Follower;
import repmesh.core.log.Header;
import repmesh.core.log.Page;
import repmesh.core.log.Pages;

/** A starting node learns of a log, such as a new guest's, a moment before it hears its news. */
class LateHeadTest {
  private static final int LOG = 1;

  private final Follower node = new Follower();

  @Test
  void aLogIsNotRepairedUntilThePagesThatWereJustHeardOfAreHere() {
    List<Page> pages = Pages.of(node.self.roster(), LOG, 19, Follower.START_MILLIS, 0);
    LogRepair repair = repair();
    repair.review(Header.origin(LOG), true);
    node.uptimeMillis += LogRepair.REVIEW_MILLIS;

    repair.review(pages.getLast().header(), false);
    node.disk.completeSyncs();
    assertThat(repair.isRepaired()).isFalse();

    pages.forEach(node.vault::put);
    repair.verify();
    node.disk.completeSyncs();
    assertThat(repair.isRepaired()).isTrue();
  }

  private LogRepair repair() {
    var age = new MeshAge(node.self, node.vault);
    var fetcher = new Fetcher(node.self, node.vault, node.gossip.forkCheck());
    return new LogRepair(
        node.self,
        node.vault,
        new Inventories(node.self, node.vault, age),
        new Backfill(node.self, node.vault, fetcher, new HistoryBudget(node.self, age)),
        _ -> false,
        LOG);
  }
}
