package repmesh.core.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.gossip.Follower;
import repmesh.core.host.MemoryDisk;
import repmesh.core.roster.Profile;
import repmesh.core.roster.Seats;

/** A node of 30 seats, of which five can be liars. */
class TellingRoundsTest {
  private final Follower node =
      new Follower(Seats.roster(30), Profile.scaledDown(8, 1, 1), new MemoryDisk());
  private final TellingRounds rounds = new TellingRounds(node.self);

  @Test
  void allIsToldOnceTwiceTheLiarsAndOneMoreAreThroughThoughThatIsNoMajority() {
    hear(1, 11, 0);
    hear(11, 30, 1);
    assertThat(rounds.toldMillis()).isZero();

    hear(11, 12, 0);
    assertThat(rounds.toldMillis()).isEqualTo(node.wallMillis());
  }

  @Test
  void theSecondRoundWaitsForOthersToBeThroughTheFirstSinceThisTallyStarted() {
    hear(1, 30, 0);
    node.uptimeMillis += 1_000;
    advance();
    assertThat(rounds.left()).isOne();

    hear(1, 11, 1);
    advance();
    assertThat(rounds.left()).isZero();
  }

  private void advance() {
    IntStream.range(0, 5).forEach(_ -> rounds.advance(_ -> true));
  }

  private void hear(int fromSeat, int toSeat, int roundsLeft) {
    IntStream.range(fromSeat, toSeat)
        .forEach(seat -> rounds.heard(seat, roundsLeft, node.wallMillis()));
  }
}
