package repmesh.core.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.roster.Reporter;

class PeerRateLimiterTest implements Clock {
  private static final int GUEST = Reporter.FIRST_GUEST;
  private static final int STEP_MILLIS = 100;

  private final PeerRateLimiter limiter = new PeerRateLimiter(this);
  private long nowMillis;

  @Test
  void aGreedyPeerIsFirstNotServedAndThenNotHeard() {
    limiter.charge(1, 20 << 20);
    assertThat(limiter.mayBeServed(1)).isFalse();
    assertThat(limiter.mayBeHeard(1)).isTrue();
    limiter.charge(1, 20 << 20);
    assertThat(limiter.mayBeHeard(1)).isFalse();
    assertThat(limiter.mayBeServed(2)).isTrue();
    nowMillis += 5_000;
    assertThat(limiter.mayBeServed(1)).isTrue();
  }

  @Test
  void aRefundBuysNothingForLater() {
    limiter.refund(1, 1L << 40);
    limiter.charge(1, 40 << 20);
    assertThat(limiter.mayBeHeard(1)).isFalse();
  }

  /** Even with no refund: a witness of 40 logs relays 60 pages of 950 bytes a second. */
  @Test
  void theWitnessesOfTheLargestMeshAreHeardWhileAllLiarsFlood() {
    long liarsBytes = 0;
    for (; nowMillis < 120_000; nowMillis += STEP_MILLIS) {
      for (int liar = 100; liar < 699; liar++) {
        while (limiter.mayBeHeard(liar)) {
          limiter.charge(liar, 10_000);
          liarsBytes += nowMillis >= 110_000 ? 10_000 : 0;
        }
      }
      for (int witness = 0; witness < 75; witness++) {
        assertThat(limiter.mayBeHeard(witness) && limiter.mayBeServed(witness)).isTrue();
        limiter.charge(witness, 6 * 950 + 200);
      }
    }
    assertThat(liarsBytes / 10).isLessThan(40_000_000);
  }

  @Test
  void aPeerIsNotSilencedForAnAnswerThatItWasAllowedBeforeACrowdCame() {
    limiter.charge(1, 15 << 20);
    assertThat(limiter.mayBeServed(1)).isTrue();
    limiter.charge(1, 1 << 20);
    IntStream.range(2, 200).forEach(peer -> limiter.charge(peer, 1 << 20));
    nowMillis += STEP_MILLIS;
    assertThat(limiter.mayBeServed(1)).isFalse();
    assertThat(limiter.mayBeHeard(1)).isTrue();
  }

  @Test
  void guestsShareABucketButCannotCutEachOtherOff() {
    limiter.charge(GUEST, 40 << 20);
    limiter.penalize(GUEST);
    assertThat(limiter.mayBeServed(GUEST + 1)).isTrue();
    limiter.charge(GUEST + 1, 5 << 20);
    assertThat(limiter.mayBeHeard(GUEST + 1)).isFalse();
    assertThat(limiter.mayBeHeard(GUEST + 2)).isTrue();
  }

  @Test
  void aPenaltyEnds() {
    limiter.penalize(1);
    nowMillis += 3_900;
    assertThat(limiter.mayBeHeard(1)).isFalse();
    nowMillis += STEP_MILLIS;
    assertThat(limiter.mayBeHeard(1)).isTrue();
  }

  @Override
  public long uptimeMillis() {
    return nowMillis;
  }

  @Override
  public long wallMillis() {
    return nowMillis;
  }
}
