package repmesh.core.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.roster.Reporter;

class LatenessTest {
  private final Lateness lateness = new Lateness();
  private long pages;

  @Test
  void aNodeThatIsBehindWaitsForWhatIsOnItsWayButNotForASilentLog() {
    IntStream.range(0, 5_000).forEach(log -> push(log, 1_000, 0));
    assertThat(lateness.explains(2_000)).isTrue();
    assertThat(lateness.explains(6_000)).isFalse();

    IntStream.range(0, 1_000).forEach(log -> push(log, 100, 1_000));
    assertThat(lateness.explains(2_000)).isFalse();
  }

  @Test
  void backdatingTwoPagesInThreeExcusesNothing() {
    IntStream.range(0, 100_000)
        .forEach(page -> push(0, page % 3 == 0 ? 100 : 60_000, 1_000L * page));
    assertThat(lateness.explains(0)).isFalse();
  }

  @Test
  void inTheLargestMeshLiarsWhoAlsoHoldUpHalfOfTheHonestLogsExcuseNothing() {
    lateness.resize(3_000);
    for (long now = 0; now < 60_000; now += 10) {
      for (int seat = 0; seat < 3_000; seat++) {
        long gapMillis = seat % 100 < 19 ? 250 : 2_000;
        if ((now + 10L * seat) % gapMillis == 0) {
          push(seat, seat % 100 < 60 ? 60_000 : 100, now);
        }
      }
    }
    assertThat(lateness.explains(0)).isFalse();
  }

  @Test
  void aFloodOfBackdatedPagesAmongIdleSeatsExcusesNothing() {
    for (long now = 0; now < 120_000; now += 5) {
      for (int seat = 0; seat < 100; seat++) {
        if (seat < 19) {
          push(seat, 60_000, now);
          push(Reporter.FIRST_GUEST + seat, 60_000, now);
        } else if (now % 2_000 == 20L * seat) {
          push(seat, 100, now);
        }
      }
    }
    assertThat(lateness.explains(0)).isFalse();
  }

  private void push(int log, long ageMillis, long uptimeMillis) {
    lateness.pushed(log, ++pages, ageMillis, uptimeMillis);
  }
}
