package repmesh.core.custody;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.gossip.Follower;
import repmesh.core.log.Page;
import repmesh.core.log.Pages;
import repmesh.core.wire.Message.Fetch;
import repmesh.core.wire.Message.Fetched;

class ChainWalksTest {
  private static final int AUTHOR = 1;
  private static final int PAGES = 1_500;

  private final Follower node = new Follower();
  private final Fetcher fetcher = new Fetcher(node.self, node.vault, node.gossip.forkCheck());
  private final ChainWalks walks = new ChainWalks(node.self, fetcher, node.gossip.forkCheck());
  private final List<Page> log = branch(0);

  @Test
  void aWalkThatWasGivenUpGoesOnFromWhereItStopped() {
    List<Page> ends = List.of(log.getFirst(), log.getLast());

    assertThat(joins(ends, 4)).isFalse();
    assertThat(joins(ends, 3)).isTrue();
  }

  @Test
  void whatHasBeenWalkedIsSkipped() {
    assertThat(joins(List.of(log.getFirst(), log.getLast()), 6)).isTrue();

    assertThat(joins(List.of(log.get(300), log.get(310), log.getLast()), 1)).isTrue();
  }

  @Test
  void aPageOfAnotherBranchJoinsNothingWhateverHasBeenWalked() {
    List<Page> other = branch(1);
    for (int at : new int[] {0, 255, 256, 700, PAGES - 2, PAGES - 1}) {
      assertThat(joins(List.of(log.getFirst(), log.getLast()), 6)).isTrue();

      assertThat(joins(List.of(other.get(at), log.getLast()), 6)).isFalse();
      assertThat(joins(List.of(log.getFirst(), other.get(at), log.getLast()), 6)).isFalse();
    }
  }

  private List<Page> branch(int newsBytes) {
    return Pages.of(node.self.roster(), AUTHOR, PAGES, Follower.START_MILLIS, newsBytes);
  }

  /** The author answers so many fetches, and then has nothing more. */
  private boolean joins(List<Page> pages, int answers) {
    var results = new ArrayList<Boolean>();
    walks.join(pages, List.of(AUTHOR), Long.MAX_VALUE, results::add);
    for (int i = 0; results.isEmpty(); i++) {
      Fetch fetch = node.sent(Fetch.class).getLast();
      int from = (int) fetch.from() - 1;
      List<Page> run = i < answers ? log.subList(from, from + fetch.limit()) : List.of();
      fetcher.fetched(AUTHOR, new Fetched(fetch.request(), run));
    }
    return results.getFirst();
  }
}
