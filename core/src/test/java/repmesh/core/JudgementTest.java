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
import repmesh.core.quorum.Rules;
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
    judgement.decisions().count(SEAT, now, ACCUSATION, now);

    assertThat(judgement.decisions().decide(PREFIX, now).support()).isZero();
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
    judgement.decisions().count(node.self.roster().seatNamed("s1").number(), now, ACCUSATION, now);
    return judgement.decisions().decide(PREFIX, now).support();
  }
}
