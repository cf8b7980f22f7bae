package repmesh.lab.arena.rival;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Kind;
import repmesh.lab.arena.play.HeardPage;
import repmesh.lab.arena.play.Prefixes;

/** Each rival against a case that was worked out by hand. */
class RivalTest {
  private final Ratings ratings = new Ratings(4);
  private final Prefixes prefixes = new Prefixes();

  @Test
  void betaIsTheHitRateWithAUniformPriorAndForgets() {
    rate(0, 1, Kind.CONFIRM_BENIGN, 4);
    rate(2, 1, Kind.CONFIRM_ATTACK, 6);
    assertThat(Beta.weigh(ratings, 1, 1)).containsExactly(0.5, 7.0 / 12, 0.5, 0.5);
    assertThat(Beta.weigh(ratings, 0.5, 1)[1]).isEqualTo(7.0 / 10);
  }

  /** With a = 0.5: t0 = 1/2, t1 = t0/2 + t2/2 and t2 = t1/2. */
  @Test
  void eigenTrustFlowsFromThePretrustedIntoARingAndStaysThere() {
    rate(0, 1, Kind.CONFIRM_ATTACK, 3);
    rate(0, 3, Kind.CONFIRM_BENIGN, 3);
    rate(1, 2, Kind.CONFIRM_ATTACK, 1);
    rate(2, 1, Kind.CONFIRM_ATTACK, 9);
    assertThat(new EigenTrust(ratings).weigh(List.of(0), 0.5))
        .containsExactly(new double[] {1.0 / 2, 1.0 / 3, 1.0 / 6, 0}, within(1e-3));
  }

  @Test
  void peerTrustIgnoresAConfirmerThatContradictsTheObserverOnEverything() {
    rate(0, 3, Kind.CONFIRM_ATTACK, 2);
    rate(1, 3, Kind.CONFIRM_BENIGN, 50);
    assertThat(new PeerTrust(ratings, 0).weigh(1)[3]).isEqualTo(1);
    assertThat(new PeerTrust(ratings, 1).weigh(1)[3]).isZero();
  }

  private void rate(int confirmer, int seat, Kind outcome, int count) {
    var accused = prefixes.take(count);
    ratings.rate(
        List.of(
            HeardPage.of(seat, 0, Kind.ATTACK, accused),
            HeardPage.of(confirmer, 0, outcome, accused)));
  }
}
