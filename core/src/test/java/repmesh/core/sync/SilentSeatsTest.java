package repmesh.core.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.gossip.Follower;
import repmesh.core.roster.Profile;
import repmesh.core.roster.Seats;
import repmesh.core.wire.Message.AskLastPage;
import repmesh.core.wire.Message.LastPage;

/** No page ever comes, so every log that is whole is one that its author says is empty. */
class SilentSeatsTest {
  private Follower node = new Follower();
  private SilentSeats silentSeats = start(11);

  @Test
  void mostSeatsMustAnswer() {
    ask();
    answer(1, 5, 0);
    assertThat(silentSeats.extend(0)).isZero();

    answer(5, 6, 0);
    assertThat(silentSeats.extend(0)).isEqualTo(node.wallMillis());
  }

  @Test
  void anAnswerCountsAsOfItsQuestion() {
    ask();
    long askedAt = node.wallMillis();
    node.uptimeMillis += 20_000;
    answer(1, 11, 0);
    IntStream.range(1, 11)
        .forEach(it -> silentSeats.take(it, new LastPage(node.uptimeMillis, 0, 0)));

    assertThat(silentSeats.extend(0)).isEqualTo(askedAt);
  }

  @Test
  void seatsThatWriteNothingDoNotHideThatTheOthersPagesAreMissing() {
    ask();
    answer(1, 8, 0);
    answer(8, 11, node.wallMillis());

    assertThat(silentSeats.extend(0)).isZero();
  }

  @Test
  void liarsWhoSpeakOfPagesThatTheyNeverSendHoldNobodyBack() {
    ask();
    answer(1, 6, 0);
    answer(6, 8, node.wallMillis());

    assertThat(silentSeats.extend(0)).isEqualTo(node.wallMillis());
  }

  @Test
  void nobodyIsAskedWhileMostSeatsHaveAHeartbeat() {
    silentSeats.extend(node.wallMillis() - 2_000);

    assertThat(node.sent(AskLastPage.class)).isEmpty();
  }

  @Test
  void aLargeMeshIsAskedAsAWholeOnlyOnceTheSampleHasAnsweredAndPagesHaveHadTheirTime() {
    silentSeats = start(1_000);
    ask();
    assertThat(node.sent(AskLastPage.class)).hasSize(Profile.STANDARD.sampleSize());

    // For its first question the mesh may still be starting.
    while (node.uptimeMillis < 8_710) {
      answer(1, 1_000, 0);
      ask();
      assertThat(node.sent(AskLastPage.class)).hasSize(Profile.STANDARD.sampleSize());
    }
    answer(1, 1_000, 0);
    ask();
    assertThat(node.sent(AskLastPage.class)).hasSize(999);
  }

  @Test
  void theSampleThatIsAskedIsTheOneThatIsJudgedAlsoOnceItHasBeenDrawnAgain() {
    start(1_000);
    var probes = new Probes(node.self);
    silentSeats = new SilentSeats(node.self, node.gossip, probes, new TellingRounds(node.self));
    List<Integer> first = probes.sampledSeats();
    node.uptimeMillis += 20_000;
    probes.tick();
    assertThat(first).isNotEqualTo(probes.sampledSeats());

    node.addressees.clear();
    ask();

    assertThat(node.addressees).containsExactlyInAnyOrderElementsOf(probes.sampledSeats());
  }

  @Test
  void aLargeMeshIsNeverAskedAsAWholeWhileTheSampleIsSilent() {
    silentSeats = start(1_000);
    while (node.uptimeMillis < 60_000) {
      ask();
      assertThat(node.sent(AskLastPage.class)).hasSize(Profile.STANDARD.sampleSize());
    }
  }

  @Test
  void seatsWhoseDraftsAreSlowAreAskedNoMoreOftenThanTheyWrite() {
    node.self.queueing().observe(10);
    IntStream.range(0, 5).forEach(_ -> node.self.queueing().observe(4_000));
    for (int look = 0; look < 100; look++) {
      node.uptimeMillis += 200;
      silentSeats.extend(0);
    }

    assertThat(node.sent(AskLastPage.class)).hasSizeBetween(10, 10 * 20_000 / 4_000);
  }

  private SilentSeats start(int seats) {
    int[] sites = new int[seats];
    Arrays.fill(sites, 1);
    node = new Follower(Seats.roster(sites));
    var probes = new Probes(node.self);
    probes.tick();
    return new SilentSeats(node.self, node.gossip, probes, new TellingRounds(node.self));
  }

  private void ask() {
    node.uptimeMillis += 2_000;
    node.sent.clear();
    silentSeats.extend(0);
  }

  private void answer(int from, int to, long stampMillis) {
    long asked = node.sent(AskLastPage.class).getFirst().askedMillis();
    IntStream.range(from, to)
        .forEach(it -> silentSeats.take(it, new LastPage(asked, stampMillis, 0)));
  }
}
