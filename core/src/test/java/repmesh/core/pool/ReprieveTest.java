package repmesh.core.pool;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.log.Kind.ATTACK;
import static repmesh.core.log.Kind.CLEAR;
import static repmesh.core.pool.TestNode.PREFIX;
import static repmesh.core.pool.TestNode.START_MILLIS;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.host.MemoryScratch;
import repmesh.core.log.Kind;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;

/** A mesh of this size keeps its evidence on the disk. A quorum is 84 seats. */
class ReprieveTest {
  private static final int SEATS = 400;
  private static final long PAST_MILLIS = START_MILLIS - 60_000;

  private final TestNode peer = TestNode.open(Rules.DEFAULT, SEATS);
  private final TestNode starting =
      new TestNode(Rules.DEFAULT, TestNode.roster(SEATS), 0, 1, new MemoryScratch(1 << 20));

  @Test
  void adoptedBlocksThatTooFewHaveClearedAreShownUnread() {
    for (int n = 0; n < 500; n++) {
      tellBoth(ATTACK, Prefix.v4(n << 8, 24), 0, 90, PAST_MILLIS);
      tellBoth(CLEAR, Prefix.v4(n << 8, 24), 100, 110, PAST_MILLIS + 1);
    }
    adopt();
    open();

    assertThat(starting.blocks()).hasSize(500).isEqualTo(peer.blocks());
    assertThat(starting.pool.diskWork()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 40, 79, 80, 83, 84})
  void clearsLiftAnAdoptedBlockHoweverManyCameBeforeTheNodeWasFresh(int early) {
    tellBoth(ATTACK, PREFIX, 0, 90, PAST_MILLIS);
    adopt();
    starting.tell(CLEAR, PREFIX, 100, 100 + early, PAST_MILLIS + 1);
    open();
    assertThat(starting.blocks()).hasSize(early < 84 ? 1 : 0);

    starting.tell(CLEAR, 100 + early, 184);
    starting.pass(3_500);

    assertThat(starting.blocks()).isEmpty();
  }

  @Test
  void aRenewalThatWasLeftUnreadStillProlongsTheBlock() {
    tellBoth(ATTACK, PREFIX, 0, 90, PAST_MILLIS);
    adopt();
    starting.tell(ATTACK, PREFIX, 100, 190, PAST_MILLIS + 30_000);
    open();

    starting.pass(Rules.DEFAULT.lifeMillis());

    assertThat(starting.blocks().getFirst().untilMillis())
        .isEqualTo(peer.blocks().getFirst().untilMillis() + 30_000);
  }

  private void tellBoth(Kind kind, Prefix prefix, int fromSeat, int toSeat, long stampMillis) {
    peer.tell(kind, prefix, fromSeat, toSeat, stampMillis);
    starting.tell(kind, prefix, fromSeat, toSeat, stampMillis);
  }

  private void adopt() {
    peer.pass(1_000);
    byte[] blocks = peer.pool.slices(0, Pool.SLICES);
    starting.pool.adopt(List.of(blocks, blocks), 1, starting.nowMillis);
  }

  private void open() {
    while (!starting.pool.settle(starting.nowMillis)) {
      starting.pass(TestNode.TICK_MILLIS);
    }
    starting.pool.open(starting.nowMillis);
  }
}
