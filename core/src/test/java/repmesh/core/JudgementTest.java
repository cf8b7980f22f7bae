package repmesh.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.gossip.Follower;
import repmesh.core.log.Category;
import repmesh.core.log.Entry;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Prefix;
import repmesh.core.pool.State;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Seats;

class JudgementTest {
  private static final Prefix PREFIX = Prefix.parse("198.51.100.0/24");
  private static final News ACCUSATION =
      new News(
          List.of(News.Item.of(new Entry(Kind.ATTACK, PREFIX, Category.SCAN, Entry.CERTAIN))),
          List.of());
  private static final int SEAT = 1;

  private final Follower node = new Follower();
  private final Judgement judgement =
      new Judgement(node.self, Rules.DEFAULT, () -> 0, (_, _, _) -> {});
  private long heardMillis = node.self.nowMillis();

  @Test
  void aForkTakesAllOfASeatsWeight() {
    fork();

    assertThat(supportFromTheSeat()).isZero();
  }

  @Test
  void whoeverForksARetiredKeysLogTakesNothingFromItsSeat() {
    rotate();
    fork();

    assertThat(supportFromTheSeat()).isEqualTo(1.0 / 6);
  }

  @Test
  void aNodeThatHearsOfThatForkBeforeTheNewKeyComesToTheSame() {
    fork();
    rotate();

    assertThat(supportFromTheSeat()).isEqualTo(1.0 / 6);
  }

  @Test
  void whatAKeyHasSaidCountsForNothingOnceItIsReplaced() {
    assertThat(supportFromTheSeat()).isEqualTo(1.0 / 6);
    rotate();
    long now = node.self.nowMillis();
    judgement.pool().count(SEAT, now, ACCUSATION, now);

    assertThat(judgement.pool().decide(PREFIX, now).support()).isZero();
  }

  @Test
  void aNodeThatIsTooLittleBehindToSayStaleStillFindsQuorums() {
    judgement.setFresh(true);
    hearEverySeatFor(20_000, 6_500, News.NONE);
    hearEverySeatFor(100, 6_500, ACCUSATION);

    assertThat(judgement.pool().stateOf(PREFIX)).isEqualTo(State.BLOCK);
  }

  @Test
  void aNodeThatIsFurtherBehindFindsNoneOnItsOldWeights() {
    judgement.setFresh(true);
    hearEverySeatFor(20_000, 8_500, News.NONE);
    hearEverySeatFor(100, 8_500, ACCUSATION);

    assertThat(judgement.pool().stateOf(PREFIX)).isNotEqualTo(State.BLOCK);
  }

  private void hearEverySeatFor(long millis, long lateMillis, News news) {
    long fromMillis = heardMillis;
    for (; heardMillis < fromMillis + millis; heardMillis += 50) {
      for (Reporter seat : node.self.roster().seats()) {
        judgement.pool().count(seat.seat(), heardMillis - lateMillis, news, heardMillis);
      }
      judgement.pool().tick(heardMillis);
    }
  }

  private void fork() {
    judgement.forked(node.self.directory().get(SEAT));
  }

  private void rotate() {
    node.self.know(
        node.self.directory().with(node.self.roster().rotate("s1", Seats.signer(9).key())));
    judgement.directoryChanged();
  }

  private double supportFromTheSeat() {
    long now = node.self.nowMillis();
    judgement.setFresh(true);
    judgement.pool().count(node.self.roster().seatNamed("s1").number(), now, ACCUSATION, now);
    return judgement.pool().decide(PREFIX, now).support();
  }
}
