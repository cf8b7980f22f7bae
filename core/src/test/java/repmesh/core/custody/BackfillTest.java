package repmesh.core.custody;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.Hash;
import repmesh.core.gossip.Follower;
import repmesh.core.host.MemoryDisk;
import repmesh.core.log.Header;
import repmesh.core.log.Page;
import repmesh.core.log.Pages;
import repmesh.core.shelf.Vault;
import repmesh.core.wire.Message;
import repmesh.core.wire.Message.AskInventory;
import repmesh.core.wire.Message.Fetch;
import repmesh.core.wire.Message.Fetched;
import repmesh.core.wire.Message.Holding;
import repmesh.core.wire.Message.Inventory;

/** A wiped node among five peers, of which one may lie. No log has news. */
class BackfillTest {
  private static final int LIAR = 5;
  private static final int[] HONEST = {1, 2, 3, 4};
  private static final long MADE_UP_PAGES = 1L << 40;

  private final Follower node = new Follower();
  private final Fetcher fetcher = new Fetcher(node.self, node.vault, node.gossip.forkCheck());
  private final Repair repair =
      new Repair(
          node.self,
          node.vault,
          fetcher,
          new Witness(
              node.self,
              node.vault,
              node.recent,
              fetcher,
              node.gossip.forkCheck(),
              _ -> {},
              _ -> true),
          Header::origin,
          () -> true,
          () -> true);
  private final Map<Integer, Vault> vaults = new HashMap<>();
  private final Map<Integer, List<Holding>> claims = new HashMap<>();
  private final Set<Integer> down = new HashSet<>();
  private final Set<Integer> ignoringFetches = new HashSet<>();
  private final List<Fetch> fetches = new ArrayList<>();
  private final Map<Integer, Integer> fetchesByPeer = new HashMap<>();
  private final EndlessLog madeUp =
      new EndlessLog(node.self.roster(), LIAR, 1_000 * Pages.LONG_ITEM_BYTES);
  private boolean liarMakesUpPages;
  private long mostFetchesAtOnce;

  @Test
  void pagesWithTheFewestCopiesAreAskedForFirst() {
    give(1, 600, HONEST);
    give(2, 300, HONEST);
    give(2, 600, 1, 2);
    give(3, 10, 3);

    runUntil(this::isRepaired, 5_000);

    assertThat(fetches.subList(0, 3))
        .extracting(fetch -> fetch.reporter() + " from " + fetch.from())
        .containsExactly("3 from 1", "2 from 301", "2 from 557");
    assertThat(IntStream.of(1, 2, 3).mapToLong(this::heldUpTo)).containsExactly(600L, 600L, 10L);
  }

  @Test
  void aLongLogComesFromAllItsHoldersAtManyTimesItsAllowance() {
    give(1, 40_000, HONEST);

    runUntil(this::isRepaired, 5_000);

    assertThat(heldUpTo(1)).isEqualTo(40_000);
    assertThat(fetchesByPeer.values()).hasSize(4).allMatch(count -> count > 30);
  }

  @Test
  void aNodeThatIsNeverIdleIsStillRepaired() {
    give(1, 600, HONEST);

    for (; node.uptimeMillis < 2_000; node.uptimeMillis += 50) {
      repair.tick();
      assertThat(node.sent).filteredOn(Fetch.class::isInstance).hasSizeLessThan(2);
      answer();
    }

    assertThat(heldUpTo(1)).isEqualTo(600);
  }

  @Test
  void aLiarThatClaimsEverythingAndServesNothingCostsSecondsAndRaisesNoAlarm() {
    give(1, 2_000, HONEST);
    IntStream.rangeClosed(0, LIAR).forEach(this::liarClaims);
    ignoringFetches.add(LIAR);

    runUntil(() -> heldUpTo(1) == 2_000, 3_000);
    runUntil(this::isRepaired, 30_000);

    for (int second = 0; second < 120; second++) {
      assertThat(repair.status()).isEqualTo(new RepairStatus(true, 0, List.of()));
      runFor(1_000);
    }
  }

  @Test
  void aLogThatJumpsFarAheadIsShownAsShortAndHoldsNothingUp() {
    var skipped =
        new Header(LIAR, MADE_UP_PAGES, 0, 0, 0, 0, 1, 0, Hash.NONE, Hash.NONE, Hash.NONE);
    Page far = Pages.after(node.self.roster(), skipped, 1, Follower.START_MILLIS, 0).getFirst();
    IntStream.rangeClosed(1, LIAR).forEach(peer -> vault(peer).put(far));

    runUntil(this::isRepaired, 10_000);

    assertThat(repair.status().shortOfCopies()).containsExactly(LIAR);
    assertThat(fetches).hasSizeLessThan(50);
  }

  @Test
  void historyThatALiarMakesUpWithoutEndIsTakenSlowlyAndNotWaitedForForEver() {
    give(1, 20_000, HONEST);
    liarClaims(LIAR);
    liarMakesUpPages = true;

    runUntil(() -> heldUpTo(1) == 20_000, 3_000);
    runFor(10_000 - node.uptimeMillis);
    // Each of its pages takes 0.1 s of its allowance: 60 s at once, and then 4 s a second.
    assertThat(heldUpTo(LIAR)).isBetween(100L, 1_000L);
    assertThat(isRepaired()).isFalse();

    node.uptimeMillis += LogRepair.PATIENCE_MILLIS;
    runUntil(this::isRepaired, 5_000);
    runUntil(() -> repair.status().shortOfCopies().equals(List.of(LIAR)), 5_000);
  }

  @Test
  void pagesThatAreVouchedForAreWaitedForHoweverLongTheirHoldersTake() {
    give(1, 10, 1, 2);
    ignoringFetches.addAll(List.of(1, 2));

    for (int second = 0; second < 120; second++) {
      runFor(1_000);
      assertThat(isRepaired()).isFalse();
    }
    ignoringFetches.clear();

    runUntil(this::isRepaired, 15_000);
    assertThat(heldUpTo(1)).isEqualTo(10);
  }

  @Test
  void aLiarsWordThatItHasNothingDoesNotMakeUpForHoldersThatAreDown() {
    give(1, 10, 1, 2);
    down.addAll(List.of(1, 2));

    runFor(60_000);
    assertThat(isRepaired()).isFalse();
    down.clear();

    runUntil(this::isRepaired, 15_000);
    assertThat(heldUpTo(1)).isEqualTo(10);
  }

  @Test
  void pagesThatEveryoneHasArchivedAreNeitherWaitedForNorShownAsLost() {
    List<Page> log = Pages.of(node.self.roster(), 1, 20, Follower.START_MILLIS, 0);
    for (int peer : HONEST) {
      log.subList(10, 20).forEach(vault(peer)::put);
      claims.put(peer, List.of(new Holding(1, 11, 20, 20, log.getLast().header().hash())));
    }

    runUntil(this::isRepaired, 5_000);

    assertThat(node.vault.firstMissing(1, 11)).isEqualTo(21);
    for (int second = 0; second < 60; second++) {
      assertThat(repair.status()).isEqualTo(new RepairStatus(true, 0, List.of()));
      runFor(1_000);
    }
  }

  @Test
  void gapsThatNobodyCanFillAreAskedOfEachHolderOnceAndOfAllAtOnce() {
    int gaps = 100;
    List<Page> log = Pages.of(node.self.roster(), LIAR, 2 * gaps + 1, Follower.START_MILLIS, 0);
    for (int i = 0; i < log.size(); i += 2) {
      node.vault.put(log.get(i));
      for (int peer = 1; peer <= LIAR; peer++) {
        vault(peer).put(log.get(i));
      }
    }
    vault(4).put(log.get(2 * gaps - 1));

    runUntil(this::isRepaired, 10_000);

    assertThat(node.vault.has(LIAR, 2L * gaps)).isTrue();
    // A holder's first question may be out of order, since it has not yet given an empty answer.
    assertThat(fetchesByPeer.values()).allMatch(count -> count <= gaps + 1);
    assertThat(mostFetchesAtOnce).isEqualTo(5);
  }

  private boolean isRepaired() {
    return repair.status().repaired();
  }

  private long heldUpTo(int log) {
    return node.vault.firstMissing(log, 1) - 1;
  }

  private void give(int log, int pages, int... holders) {
    List<Page> all = Pages.of(node.self.roster(), log, pages, Follower.START_MILLIS, 0);
    IntStream.of(holders).forEach(holder -> all.forEach(vault(holder)::put));
  }

  private void liarClaims(int log) {
    claims
        .computeIfAbsent(LIAR, _ -> new ArrayList<>())
        .add(new Holding(log, 1, MADE_UP_PAGES, MADE_UP_PAGES, Hash.NONE));
  }

  private Vault vault(int peer) {
    return vaults.computeIfAbsent(peer, _ -> new Vault(new MemoryDisk()));
  }

  private void runFor(long millis) {
    long end = node.uptimeMillis + millis;
    runUntil(() -> node.uptimeMillis >= end, millis + 10);
  }

  private void runUntil(BooleanSupplier condition, long withinMillis) {
    for (long end = node.uptimeMillis + withinMillis;
        !condition.getAsBoolean();
        node.uptimeMillis += 10) {
      assertThat(node.uptimeMillis).isLessThan(end);
      if (node.uptimeMillis % 50 == 0) {
        fetcher.tick();
        repair.tick();
      }
      repair.pollWhileIdle();
      answer();
    }
  }

  private void answer() {
    mostFetchesAtOnce =
        Math.max(mostFetchesAtOnce, node.sent.stream().filter(Fetch.class::isInstance).count());
    for (int i = 0; i < node.sent.size(); i++) {
      int peer = node.addressees.get(i);
      Message message = node.sent.get(i);
      if (message instanceof AskInventory ask && !down.contains(peer)) {
        repair.inventory(peer, new Inventory(ask.request(), holdings(peer, ask), 0));
      } else if (message instanceof Fetch fetch && !ignoringFetches.contains(peer)) {
        fetches.add(fetch);
        fetchesByPeer.merge(peer, 1, Integer::sum);
        fetcher.fetched(peer, new Fetched(fetch.request(), pages(peer, fetch)));
      }
    }
    node.sent.clear();
    node.addressees.clear();
    node.disk.completeSyncs();
  }

  private List<Holding> holdings(int peer, AskInventory ask) {
    return claims.getOrDefault(peer, Inventories.holdings(vault(peer), ask.reporters()));
  }

  private List<Page> pages(int peer, Fetch fetch) {
    if (peer != LIAR || !liarMakesUpPages) {
      return vault(peer).pagesFrom(fetch.reporter(), fetch.from(), fetch.limit());
    }
    return madeUp.pagesFrom(fetch.from(), 4);
  }
}
