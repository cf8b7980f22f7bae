package repmesh.core.sync;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.gossip.Follower;
import repmesh.core.wire.Message.Position;
import repmesh.core.wire.Wire;

class MissingPagesTest {
  private final Follower node = new Follower();
  private final MissingPages missing = new MissingPages(node.self, node.gossip);

  @Test
  void aLogThatPeersClaimAndNeverServeIsGivenUp() {
    assertThat(endsThoughNobodyServes(5, 1)).isTrue();
    assertThat(node.uptimeMillis).isBetween(24_000L, 26_000L);
  }

  @Test
  void moreLogsThanThereCanBeLiarsAreNeverGivenUp() {
    assertThat(endsThoughNobodyServes(5, 1, 2)).isFalse();
  }

  @Test
  void pagesThatOnlyALiarClaimsAreNotWaitedFor() {
    assertThat(endsThoughNobodyServes(1, 1, 2)).isTrue();
    assertThat(node.uptimeMillis).isLessThan(1_000);
  }

  private boolean endsThoughNobodyServes(int claimants, int... logs) {
    List<Position> claims = IntStream.of(logs).mapToObj(log -> new Position(log, 9)).toList();
    byte[] heads = ByteWriter.encode(out -> out.list(claims, Wire::writePosition));
    var answers = new Int2ObjectLinkedOpenHashMap<byte[]>();
    IntStream.rangeClosed(1, claimants).forEach(peer -> answers.put(peer, heads));
    missing.expect(answers, 1);
    for (; node.uptimeMillis < 200_000; node.uptimeMillis += 50) {
      if (missing.pull()) {
        return true;
      }
      if (missing.giveUpIfStuck()) {
        missing.expect(answers, 1);
      }
    }
    return false;
  }
}
