package repmesh.core.custody;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.gossip.Follower;
import repmesh.core.log.Page;
import repmesh.core.log.Pages;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Seats;
import repmesh.core.shelf.Vault;
import repmesh.core.wire.Message.Fetch;
import repmesh.core.wire.Message.Fetched;

class FetcherTest {
  private static final int PEER = 1;

  /** Enough answers of 200 kB to use up the largest ration. */
  private static final int ANSWERS = 400;

  private final Follower node = new Follower();
  private final Fetcher fetcher = new Fetcher(node.self, node.vault, node.gossip.forkCheck());
  private final List<Page> taken = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {3, 16, 17, 100})
  void afterTheAuthorEverySeatIsAskedOnceAndTheWitnessesFirst(int seats) {
    var asker = new Follower(Seats.roster(seats));
    var sources = new Fetcher(asker.self, asker.vault, asker.gossip.forkCheck());
    Cells groups = asker.self.directory().witnessGroups();

    int[] asked =
        IntStream.range(0, sources.allSources()).map(it -> sources.source(2, it)).toArray();

    assertThat(asked[0]).isEqualTo(2);
    assertThat(Arrays.copyOfRange(asked, 1, sources.likelySources()))
        .containsExactlyInAnyOrder(
            IntStream.range(0, groups.count()).map(it -> groups.witness(it, 2)).toArray());
    assertThat(Arrays.copyOfRange(asked, 1, asked.length))
        .containsExactlyInAnyOrder(IntStream.range(0, seats).toArray());
  }

  @Test
  void anAnswerEndsAtThePageThatItRepeats() {
    answer(Collections.nCopies(Vault.MAX_RUN_PAGES, log(1, 0).getFirst()), taken::addAll);

    assertThat(taken).hasSize(1);
  }

  @Test
  void anAnswerEndsWhereAnHonestOneWouldBeFull() {
    answer(log(10, 100_000), taken::addAll);

    assertThat(taken).hasSize(3);
  }

  @Test
  void aPeerPaysForPagesThatAreNotKept() {
    List<Page> pages = log(2, 100_000);

    for (int i = 0; i < ANSWERS; i++) {
      answer(pages, _ -> {});
    }

    assertThat(node.self.rations().hasAny(PEER)).isFalse();
  }

  @Test
  void aPeerPaysNothingForPagesThatAreKept() {
    List<Page> pages = log(2 * ANSWERS, 100_000);

    for (int i = 0; i < ANSWERS; i++) {
      answer(pages.subList(2 * i, 2 * i + 2), kept -> kept.forEach(node.vault::put));
    }

    assertThat(node.self.mayServe(PEER)).isTrue();
  }

  @Test
  void aFetchedPageThatDiffersFromTheStoredOneProvesAFork() {
    node.vault.put(log(1, 100).getFirst());

    answer(log(1, 200), _ -> {});

    assertThat(node.registry.forked()).containsExactly(PEER);
  }

  @Test
  void anAnswerThatIsNoChainProvesAFork() {
    answer(List.of(log(2, 100).getFirst(), log(2, 200).getLast()), _ -> {});

    assertThat(node.registry.forked()).containsExactly(PEER);
  }

  private List<Page> log(int pages, int newsBytes) {
    return Pages.of(node.self.roster(), PEER, pages, Follower.START_MILLIS, newsBytes);
  }

  private void answer(List<Page> pages, Consumer<List<Page>> done) {
    fetcher.pages(PEER, PEER, pages.getFirst().header().number(), Vault.MAX_RUN_PAGES, done);
    node.self.rations().charge(PEER, pages.stream().mapToLong(Page::weight).sum());
    fetcher.fetched(PEER, new Fetched(node.sent(Fetch.class).getLast().request(), pages));
  }
}
