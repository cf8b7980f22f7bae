package repmesh.core.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.wire.Message.Position;
import repmesh.core.wire.Message.Pull;

class PullsTest {
  private static final int PEERS = 20;
  private static final int LARGE_BYTES = 64 << 10;

  private final Follower node = new Follower();
  private final Pulls pulls = new Pulls(node.self, node.gossip.logs(), node.recent);

  @Test
  void theLogThatIsFurthestBehindIsAskedForFirst() {
    node.takes(5, EmptyPages.grow(1, List.of(), 3, Follower.START_MILLIS - 100_000));
    node.takes(5, EmptyPages.grow(2, List.of(), 3, Follower.START_MILLIS - 400_000));
    node.takes(5, EmptyPages.grow(3, List.of(), 3, Follower.START_MILLIS - 1_000));
    IntStream.rangeClosed(1, 3).forEach(log -> pulls.want(5, log, 9));
    pulls.flush();

    assertThat(node.sent(Pull.class).getLast().from())
        .extracting(Position::reporter)
        .containsExactly(2, 1, 3);
  }

  @Test
  void longPullsTakeTurnsAndASilentPeerSoonLosesItsPlace() {
    allAnswer(LARGE_BYTES);
    assertThat(asked()).isEqualTo(12);

    node.uptimeMillis += 150;
    pulls.flush();
    assertThat(asked()).isEqualTo(PEERS);
  }

  @Test
  void smallGapsAreAskedForAtOnce() {
    allAnswer(1_000);

    assertThat(asked()).isEqualTo(PEERS);
  }

  /** Each peer answers once, and still claims more. */
  private void allAnswer(int bytes) {
    for (int peer = 1; peer <= PEERS; peer++) {
      pulls.want(peer, 1, 9);
      pulls.want(peer, 2, 9);
    }
    pulls.flush();
    for (int peer = 1; peer <= PEERS; peer++) {
      pulls.answered(peer, 1, bytes);
    }
    pulls.flush();
  }

  private long asked() {
    return IntStream.rangeClosed(1, PEERS).filter(pulls::awaits).count();
  }
}
