package repmesh.core.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.bytes.Hash;
import repmesh.core.host.Timing;
import repmesh.core.log.Head;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Sections;
import repmesh.core.log.SignedHead;
import repmesh.core.roster.Reporter;

class HeartbeatBudgetTest {
  private static final int SEATS = 3_000;
  private static final int LIARS = 599;
  private static final long HOUR_MILLIS = 3_600_000;

  @ParameterizedTest
  @ValueSource(ints = {100, 4_000, Sections.MAX_BYTES})
  void allLiarsTogetherPadUnderTwentyMegabitsASecond(int bytes) {
    assertThat(takenInAnHour(bytes, 10) * bytes * Byte.SIZE * LIARS / 3_600).isLessThan(20_000_000);
  }

  @Test
  void usualHeartbeatsAreAllTakenAndThoseWithFullVotesOftenEnoughToSpread() {
    assertThat(takenInAnHour(1_000, 600)).isEqualTo(HOUR_MILLIS / 600);
    assertThat(takenInAnHour(6_000, 600)).isGreaterThan(HOUR_MILLIS / Timing.SPREAD_MILLIS);
  }

  @Test
  void aGuestHasNoRoomForPadding() {
    var padded = new Sections(new byte[1_000]);

    assertThat(new HeardLog(Reporter.FIRST_GUEST).admits(padded)).isFalse();
    assertThat(new HeardLog(0).admits(padded)).isTrue();
  }

  private static long takenInAnHour(int bytes, long everyMillis) {
    var log = new HeardLog(0);
    var heartbeat =
        new Heartbeat(
            new SignedHead(0, 1, Head.NONE, Hash.NONE, new byte[0]), new Sections(new byte[bytes]));
    long taken = 0;
    for (long millis = 0; millis < HOUR_MILLIS; millis += everyMillis) {
      if (log.mayBeat(millis, SEATS)) {
        log.beat(heartbeat, 0);
        taken++;
      }
    }
    return taken;
  }
}
