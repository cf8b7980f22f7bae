package repmesh.core.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.Hash;
import repmesh.core.host.Rations;
import repmesh.core.log.EntryTree;
import repmesh.core.log.Header;
import repmesh.core.log.Page;
import repmesh.core.roster.Signer;
import repmesh.core.wire.Message.Position;
import repmesh.core.wire.Message.Pull;
import repmesh.core.wire.Message.Pulled;

/** A liar leaves large pages with its witness, at numbers that make a search read them all. */
class PlantedPagesTest {
  private static final int LIAR = 1;
  private static final int HONEST = 5;
  private static final int LARGE_BYTES = 200_000;

  private final Follower node = new Follower();

  @Test
  void aWitnessThatLooksForTheGapOnItsOwnDiskDoesSoSeldomOrAtTheAuthorsExpense() {
    plant();

    for (int i = 0; i < 4_000 && !node.blames(LIAR); i++) {
      node.gossip.witnessed(page(1L << 41, Follower.START_MILLIS, 2));
      node.gossip.poll();
      answerItself();
    }

    assertThat(node.blames(LIAR) || node.recent.bytesRead() < 200L * LARGE_BYTES).isTrue();
    assertThat(node.blames(node.self.number())).isFalse();
  }

  @Test
  void honestPeersPullsDoNotSearchThemAgainAndAgain() {
    plant();
    var pull = new Pull(List.of(new Position(LIAR, 1)), Follower.START_MILLIS);
    node.gossip.pull(HONEST, pull);
    long before = node.recent.bytesRead();
    node.gossip.pull(HONEST, pull);
    assertThat(node.recent.bytesRead() - before).isLessThan(2L * LARGE_BYTES);
  }

  @Test
  void thePeerWhosePullStartsTheSearchDoesNotPayForIt() {
    plant();
    Rations rations = node.self.rations();
    while (node.self.mayServe(HONEST)) {
      rations.charge(HONEST, 1_000);
    }
    rations.refund(HONEST, 2L * LARGE_BYTES / Rations.READ_BYTES_PER_BYTE);

    node.gossip.pull(HONEST, new Pull(List.of(new Position(LIAR, 1)), Follower.START_MILLIS));

    assertThat(node.sent(Pulled.class)).hasSize(1);
    assertThat(node.recent.bytesRead()).isLessThan(50L * LARGE_BYTES);
    assertThat(node.self.mayServe(HONEST)).isTrue();
  }

  private void plant() {
    for (int power = 0; power <= 40; power++) {
      node.vault.put(page(1L << power, 1, LARGE_BYTES));
    }
  }

  private void answerItself() {
    while (node.self.hasMailForItself()) {
      for (var message : node.self.takeMailForItself()) {
        if (message instanceof Pull pull) {
          node.gossip.pull(node.self.number(), pull);
        } else if (message instanceof Pulled pulled) {
          node.gossip.pulled(node.self.number(), pulled);
        }
      }
    }
  }

  private static Page page(long number, long stampMillis, int newsBytes) {
    byte[] news = new byte[newsBytes];
    byte[] body = new byte[2];
    var header =
        new Header(
            LIAR,
            number,
            stampMillis,
            stampMillis,
            stampMillis,
            stampMillis,
            1,
            0,
            Hash.NONE,
            EntryTree.hashOf(body),
            Hash.of(news));
    return new Page(header, news, body, new byte[Signer.SIGNATURE_BYTES]);
  }
}
