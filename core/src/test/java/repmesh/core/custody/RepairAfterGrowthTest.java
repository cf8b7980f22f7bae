package repmesh.core.custody;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import repmesh.core.gossip.Follower;
import repmesh.core.host.MemoryDisk;
import repmesh.core.log.Header;
import repmesh.core.log.Pages;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Seats;
import repmesh.core.shelf.Vault;
import repmesh.core.wire.Message;
import repmesh.core.wire.Message.AskInventory;
import repmesh.core.wire.Message.Fetch;
import repmesh.core.wire.Message.Fetched;
import repmesh.core.wire.Message.Inventory;

/** An empty node among twelve new seats that hold nothing, and three founders that hold a log. */
class RepairAfterGrowthTest {
  private static final int FOUNDERS = 4;
  private static final int SEATS = 16;
  private static final int LOG = 1;
  private static final int PAGES = 10;

  private final Follower node = new Follower(grown());
  private final Fetcher fetcher = new Fetcher(node.self, node.vault, node.gossip.forkCheck());
  private final Witness witness =
      new Witness(
          node.self, node.vault, node.recent, fetcher, node.gossip.forkCheck(), _ -> {}, _ -> true);
  private final Repair repair =
      new Repair(node.self, node.vault, fetcher, witness, Header::origin, () -> true, () -> true);
  private final Vault founders = new Vault(new MemoryDisk());
  private final Vault empty = new Vault(new MemoryDisk());
  private boolean foundersAnswer;

  @BeforeEach
  void giveTheFoundersALog() {
    Pages.of(node.self.roster(), LOG, PAGES, Follower.START_MILLIS - 60_000, 0)
        .forEach(founders::put);
  }

  @Test
  void newSeatsCannotSayThatAnOldLogIsEmpty() {
    for (int step = 0; step < 1_200; step++) {
      runFor(50);
      RepairStatus status = repair.status();
      assertThat(status.repaired() && !status.shortOfCopies().contains(LOG)).isFalse();
    }

    foundersAnswer = true;
    runFor(15_000);

    assertThat(repair.status()).isEqualTo(new RepairStatus(true, 0, List.of()));
    assertThat(node.vault.firstMissing(LOG, 1)).isEqualTo(PAGES + 1);
  }

  @Test
  void foundersThatStaySilentAreWarnedOfUntilTheyAnswer() {
    runFor(15_000);
    assertThat(repair.status().repaired()).isFalse();
    runFor(25_000);
    assertThat(repair.status().repaired()).isTrue();
    assertThat(repair.status().shortOfCopies()).contains(LOG);

    foundersAnswer = true;
    runFor(30_000);

    assertThat(repair.status()).isEqualTo(new RepairStatus(true, 0, List.of()));
    assertThat(node.vault.firstMissing(LOG, 1)).isEqualTo(PAGES + 1);
  }

  private void runFor(long millis) {
    for (long end = node.uptimeMillis + millis; node.uptimeMillis < end; node.uptimeMillis += 50) {
      fetcher.tick();
      repair.tick();
      for (int i = 0; i < node.sent.size(); i++) {
        answer(node.addressees.get(i), node.sent.get(i));
      }
      node.sent.clear();
      node.addressees.clear();
      node.disk.completeSyncs();
    }
  }

  private void answer(int peer, Message message) {
    if (peer < FOUNDERS && !foundersAnswer) {
      return;
    }
    Vault vault = peer < FOUNDERS ? founders : empty;
    if (message instanceof AskInventory ask) {
      repair.inventory(
          peer, new Inventory(ask.request(), Inventories.holdings(vault, ask.reporters()), 0));
    } else if (message instanceof Fetch fetch) {
      fetcher.fetched(
          peer,
          new Fetched(
              fetch.request(), vault.pagesFrom(fetch.reporter(), fetch.from(), fetch.limit())));
    }
  }

  private static Roster grown() {
    Roster roster = Seats.roster(FOUNDERS);
    for (int seat = FOUNDERS; seat < SEATS; seat++) {
      roster = roster.add(Seats.applicant(seat, "site-0"), Follower.START_MILLIS - 1_000);
    }
    return roster;
  }
}
