package repmesh.core.custody;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import repmesh.core.gossip.Follower;
import repmesh.core.host.MemoryDisk;
import repmesh.core.log.Header;
import repmesh.core.log.Page;
import repmesh.core.log.Pages;
import repmesh.core.roster.Profile;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Seats;
import repmesh.core.shelf.Vault;
import repmesh.core.wire.Message;
import repmesh.core.wire.Message.AskInventory;
import repmesh.core.wire.Message.Fetch;
import repmesh.core.wire.Message.Fetched;
import repmesh.core.wire.Message.Inventory;

/**
 * A wiped node among eleven seats. One was captured and has sealed its history again, and a second
 * liar hands that out. Both answer first. No log has news.
 */
class BranchCheckTest {
  private static final int SEATS = 11;
  private static final int FRIEND = 1;
  private static final int FORKER = 2;
  private static final Roster ROSTER = Seats.roster(SEATS);
  private static final RepairStatus REPAIRED = new RepairStatus(true, 0, List.of());

  private final MemoryDisk disk = new MemoryDisk();
  private final Map<Integer, Vault> vaults = new TreeMap<>();
  private Set<Integer> ignoringFetches = Set.of();
  private Follower node;
  private Fetcher fetcher;
  private Witness witness;
  private Repair repair;

  @BeforeEach
  void start() {
    node = new Follower(ROSTER, Profile.STANDARD, disk);
    fetcher = new Fetcher(node.self, node.vault, node.gossip.forkCheck());
    witness =
        new Witness(
            node.self,
            node.vault,
            node.recent,
            fetcher,
            node.gossip.forkCheck(),
            _ -> {},
            node.gossip.logs()::counts);
    repair =
        new Repair(node.self, node.vault, fetcher, witness, Header::origin, () -> true, () -> true);
  }

  @Test
  void aSecondLiarCannotPassOffAKnownForkersOtherBranch() {
    handOut(2_000);
    node.gossip
        .forkCheck()
        .compare(acknowledged(1).getFirst().sealed(), other(1).getFirst().sealed());

    runUntilRepaired();

    assertHolds(acknowledged(2_000));
    assertThat(repair.status()).isEqualTo(REPAIRED);
  }

  @Test
  void norOneThatComesWholeFromLiarsBeforeAnyoneKnowsOfTheFork() {
    handOut(10);

    runUntilRepaired();

    assertHolds(acknowledged(10));
    assertThat(witness.hasForked(FORKER)).isTrue();
  }

  @Test
  void norCanTheForkerByAskingTheNodeToKeepIt() {
    handOut(10);
    other(10).forEach(page -> witness.keep(FORKER, page));
    assertHolds(other(10));

    runUntilRepaired();

    assertHolds(acknowledged(10));
  }

  @Test
  void whileOnlyLiarsShowTheirPagesTheNodeWarnsAndARestartDoesNotEndTheCheck() {
    handOut(10);
    ignoringFetches = Set.of(3, 4, 5, 6, 7, 8, 9, 10);
    runUntilRepaired();
    assertHolds(other(10));
    assertThat(repair.status().shortOfCopies()).containsExactly(FORKER);

    start();
    ignoringFetches = Set.of();
    runUntilRepaired();

    assertHolds(acknowledged(10));
    assertThat(repair.status()).isEqualTo(REPAIRED);
  }

  @Test
  void pagesThatTheDiskHadBeforeAreKeptWhateverTheOthersHold() {
    acknowledged(10).forEach(node.vault::put);
    start();
    IntStream.range(1, SEATS).forEach(peer -> other(20).forEach(vault(peer)::put));

    runUntilRepaired();

    assertThat(witness.hasForked(FORKER)).isTrue();
    assertThat(headers(node.vault.pagesFrom(FORKER, 1, 10))).isEqualTo(headers(acknowledged(10)));
  }

  private void handOut(int pages) {
    List<Page> acknowledged = acknowledged(pages);
    List<Page> other = other(pages);
    for (int peer = 1; peer < SEATS; peer++) {
      (peer == FRIEND || peer == FORKER ? other : acknowledged).forEach(vault(peer)::put);
    }
  }

  private static List<Page> acknowledged(int count) {
    return Pages.of(ROSTER, FORKER, count, Follower.START_MILLIS - 1_000_000, 0);
  }

  private static List<Page> other(int count) {
    return Pages.of(ROSTER, FORKER, count, Follower.START_MILLIS - 999_999, 0);
  }

  private void assertHolds(List<Page> pages) {
    assertThat(pages)
        .allMatch(page ->
            headers(node.vault.pagesFrom(FORKER, page.header().number(), 1))
                .contains(page.header()));
  }

  private static List<Header> headers(List<Page> pages) {
    return pages.stream().map(Page::header).toList();
  }

  private Vault vault(int peer) {
    return vaults.computeIfAbsent(peer, _ -> new Vault(new MemoryDisk()));
  }

  private void runUntilRepaired() {
    for (; !repair.status().repaired(); node.uptimeMillis += 50) {
      assertThat(node.uptimeMillis).isLessThan(30_000);
      fetcher.tick();
      repair.tick();
      repair.pollWhileIdle();
      var sent = new ArrayList<>(node.sent);
      var addressees = new ArrayList<>(node.addressees);
      node.sent.clear();
      node.addressees.clear();
      for (int i = 0; i < sent.size(); i++) {
        answer(addressees.get(i), sent.get(i));
      }
      disk.completeSyncs();
    }
  }

  private void answer(int peer, Message message) {
    if (message instanceof AskInventory ask) {
      repair.inventory(
          peer,
          new Inventory(ask.request(), Inventories.holdings(vault(peer), ask.reporters()), 0));
    } else if (message instanceof Fetch fetch && !ignoringFetches.contains(peer)) {
      List<Page> pages = vault(peer).pagesFrom(fetch.reporter(), fetch.from(), fetch.limit());
      fetcher.fetched(peer, new Fetched(fetch.request(), pages));
    }
  }
}
