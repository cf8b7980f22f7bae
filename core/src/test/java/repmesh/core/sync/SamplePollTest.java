package repmesh.core.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.gossip.Follower;
import repmesh.core.quorum.Sample;
import repmesh.core.roster.Seats;
import repmesh.core.wire.Message.AskSummary;
import repmesh.core.wire.Message.NodeSummary;

/** A node of 10 seats, of which one may lie, asks three. */
class SamplePollTest {
  private final Follower node = new Follower(Seats.roster(10));
  private final Sample sample = Sample.draw(node.self.roster(), 0, 3, new SplittableRandom(1));
  private final SamplePoll poll = new SamplePoll(node.self, sample, AskSummary.Subject.HEADS, 0);

  @Test
  void eachSeatThatWasAskedCountsOnce() {
    long request = ask();
    for (int place : new int[] {0, 0, 1, 3}) {
      answer(place, request, 1);
    }
    answer(2, request + 1, 1);
    assertThat(poll.answers().size()).isEqualTo(2);
    assertThat(poll.advance()).isFalse();

    answer(2, request, 1);
    assertThat(poll.advance()).isTrue();
  }

  @Test
  void liarsCannotFillMemory() {
    answer(0, ask(), 100_000);
    assertThat(poll.answers().size()).isZero();
  }

  @Test
  void answersFromBeforeAPauseAreOutdated() {
    answer(0, ask(), 1);
    assertThat(poll.isOutdated()).isFalse();
    node.uptimeMillis += 10_000;
    assertThat(poll.isOutdated()).isTrue();
  }

  @Test
  void summariesThatWaitBehindOtherWorkAreNotAskedForTwice() {
    node.self.queueing().observe(10);
    IntStream.range(0, 5).forEach(_ -> node.self.queueing().observe(4_000));
    ask();
    node.uptimeMillis += 3_500;
    poll.advance();

    assertThat(node.sent(AskSummary.class)).hasSize(3);
  }

  private long ask() {
    poll.advance();
    return node.sent(AskSummary.class).getFirst().request();
  }

  private void answer(int place, long request, int bytes) {
    poll.take(sample.resized(9).seats().getInt(place), new NodeSummary(request, new byte[bytes]));
  }
}
