package repmesh.core.custody;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;
import repmesh.core.decision.DecisionEngine;
import repmesh.core.gossip.Follower;
import repmesh.core.host.MemoryDisk;
import repmesh.core.log.Page;
import repmesh.core.log.Pages;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Seats;
import repmesh.core.shelf.Vault;
import repmesh.core.table.Salt;
import repmesh.core.telling.NoCell;
import repmesh.core.telling.Teller;
import repmesh.core.wire.Message.Fetch;
import repmesh.core.wire.Message.Fetched;

/** A wiped node takes no request with a key until it has read back the last hour of its log. */
class RequestKeysTest {
  private static final long PROMPT_MILLIS = 20;
  private static final long NEVER = Long.MAX_VALUE;

  private final Follower node = new Follower(Seats.roster(10, 10, 10, 10, 10));
  private final Cells cells = node.self.directory().cells();
  private final Fetcher fetcher = new Fetcher(node.self, node.vault, node.gossip.forkCheck());

  @Test
  void deadSeatsAreNotAskedWhileAWitnessGivesAllThatFitsInAnAnswer() {
    long millis = millisToReadBack(1_500, peer -> peer % 5 == 4 ? NEVER : PROMPT_MILLIS);

    assertThat(millis).isLessThan(3_000);
  }

  @Test
  void aWitnessThatAnswersJustInTimeIsLeftForAnother() {
    int nearest = fetcher.source(0, 1);
    long millis = millisToReadBack(0, peer -> peer == nearest ? 900 : PROMPT_MILLIS);

    assertThat(millis).isLessThan(3_000);
  }

  @Test
  void whenEveryWitnessIsSlowNobodyElseIsAsked() {
    long millis = millisToReadBack(0, peer -> isWitness(peer) ? 600 : NEVER);

    assertThat(millis).isLessThanOrEqualTo(32 * 600);
  }

  /** The log has 8,000 pages, and only its witnesses hold it. */
  private long millisToReadBack(int newsBytes, IntToLongFunction delayMillis) {
    List<Page> log =
        Pages.of(node.self.roster(), 0, 8_000, Follower.START_MILLIS - 800_000, newsBytes);
    var theirs = new Vault(new MemoryDisk());
    log.forEach(theirs::put);
    var pool =
        new DecisionEngine(
            Rules.DEFAULT, node.self.roster(), 0, node.self.random(), (_, _, _) -> {});
    var teller =
        new Teller(
            pool, new NoCell(), new Rules(0.21, 0, 0), node.self.roster().seatCount(), new Salt(0));
    var keys = new RequestKeys(node.self, node.vault, fetcher, teller, log.getLast().header());
    node.sent.clear();
    while (!keys.isComplete() && node.uptimeMillis < 100_000) {
      keys.readBack();
      int peer = node.lastAddressee;
      if (node.self.hasMailForItself()) {
        var fetch = (Fetch) node.self.takeMailForItself().getFirst();
        fetcher.fetched(0, answer(node.vault, fetch));
      } else if (node.sent.isEmpty() || delayMillis.applyAsLong(peer) == NEVER) {
        node.sent.clear();
        node.uptimeMillis += 10;
        fetcher.tick();
      } else {
        var fetch = (Fetch) node.sent.removeFirst();
        node.uptimeMillis += delayMillis.applyAsLong(peer);
        fetcher.fetched(
            peer, answer(isWitness(peer) ? theirs : new Vault(new MemoryDisk()), fetch));
      }
    }
    return node.uptimeMillis;
  }

  private boolean isWitness(int peer) {
    return cells.witness(cells.cellOf(node.self.directory().get(peer)), 0) == peer;
  }

  private static Fetched answer(Vault vault, Fetch fetch) {
    return new Fetched(fetch.request(), vault.pagesFrom(0, fetch.from(), fetch.limit()));
  }
}
