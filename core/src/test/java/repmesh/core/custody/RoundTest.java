package repmesh.core.custody;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.gossip.Follower;
import repmesh.core.roster.Seats;
import repmesh.core.wire.Message.Seal;

class RoundTest {
  private final Follower node = new Follower(Seats.roster(100));

  @Test
  void witnessesThatHaveALinkAreAskedAgainEverMoreSeldom() {
    assertThat(repeatsInEightSeconds()).isEqualTo(6);
  }

  @Test
  void afterACutTheFirstRepeatComesSoon() {
    IntStream.range(1, 100).forEach(node.unlinked::add);
    assertThat(repeatsInEightSeconds()).isEqualTo(20);
  }

  @Test
  void draftsThatKeepTakingSecondsStretchThePatienceBeyondThat() {
    node.self.queueing().observe(20);
    IntStream.range(0, 30).forEach(_ -> node.self.queueing().observe(2_000));
    var round = new Round(node.self, new Holders(node.self), new Seal(1, new byte[64]));
    node.uptimeMillis += 2_500;
    assertThat(round.isOverdue()).isFalse();
  }

  private int repeatsInEightSeconds() {
    var round = new Round(node.self, new Holders(node.self), new Seal(1, new byte[64]));
    int repeats = 0;
    for (; node.uptimeMillis <= 8_000; node.uptimeMillis += 50) {
      if (round.isOverdue()) {
        round.judge();
        round.send();
        repeats++;
      }
    }
    return repeats;
  }
}
