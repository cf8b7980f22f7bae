package repmesh.core.host;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import repmesh.core.gossip.Follower;
import repmesh.core.roster.Reporter;

class RationsTest {
  private static final int HONEST = 0;

  private final Follower clock = new Follower();
  private final Rations rations = new Rations(clock);

  @Test
  void twentyFloodersGetNoMoreThanTwoDo() {
    flood(20, 10);

    assertThat(flood(20, 10)).isLessThanOrEqualTo(10 * 16_500_000L);
  }

  @Test
  void aModestPeerIsAlwaysHeardAmongHundredsOfFlooders() {
    for (int second = 0; second < 300; second++) {
      flood(600, 1);
      rations.charge(HONEST, 60_000);
      assertThat(rations.hasPlenty(HONEST)).isTrue();
    }
  }

  @Test
  void floodersCannotSilenceAPeerThatAskedForNoMoreThanItWasOffered() {
    while (rations.hasPlenty(HONEST)) {
      rations.charge(HONEST, 64_000);
    }
    for (int second = 0; second < 60; second++) {
      flood(600, 1);
      assertThat(rations.hasAny(HONEST)).isTrue();
      rations.charge(HONEST, 60_000);
    }
  }

  @Test
  void aForgerIsNotHeardForAWhile() {
    rations.forfeit(1);
    clock.uptimeMillis += 3_900;
    assertThat(rations.hasAny(1)).isFalse();
    clock.uptimeMillis += 200;
    assertThat(rations.hasAny(1)).isTrue();
  }

  @Test
  void aGuestThatForgesOrFloodsDoesNotCutOffTheOthersOfItsSeat() {
    int liar = Reporter.FIRST_GUEST;
    int honest = liar + 1;
    rations.forfeit(liar);
    assertThat(rations.hasAny(liar)).isFalse();
    assertThat(rations.hasPlenty(honest)).isTrue();

    for (int step = 0; step < 600; step++) {
      clock.uptimeMillis += 100;
      while (rations.hasAny(liar)) {
        rations.charge(liar, 10_000);
      }
      assertThat(rations.hasAny(honest) && rations.hasPlenty(honest)).isTrue();
      rations.charge(honest, 6_000);
    }
  }

  @Test
  void theGuestsOfASeatTogetherGetNoMoreThanItDoes() {
    long bytes = 0;
    for (int step = 0; step < 1_000; step++) {
      clock.uptimeMillis += 100;
      for (int place = 0; place < Reporter.GUESTS_PER_SEAT; place++) {
        for (; rations.hasAny(Reporter.FIRST_GUEST + place); bytes += 10_000) {
          rations.charge(Reporter.FIRST_GUEST + place, 10_000);
        }
      }
    }

    assertThat(bytes).isLessThanOrEqualTo(100 * 8_000_000L + (64 << 20));
  }

  /** Returns the bytes of work that the flooders got done. */
  private long flood(int flooders, int seconds) {
    long bytes = 0;
    for (int step = 0; step < 10 * seconds; step++) {
      clock.uptimeMillis += 100;
      for (int peer = 1; peer <= flooders; peer++) {
        for (; rations.hasAny(peer); bytes += 10_000) {
          rations.charge(peer, 10_000);
        }
      }
    }
    return bytes;
  }
}
