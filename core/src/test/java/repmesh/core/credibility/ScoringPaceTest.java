package repmesh.core.credibility;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.log.entry.Kind.ATTACK;
import static repmesh.core.log.entry.Kind.CONFIRM_ATTACK;
import static repmesh.core.log.entry.Kind.CONFIRM_BENIGN;

import org.junit.jupiter.api.Test;

/** Scoring has a budget of counted work, so the simulated time that it takes is its cost. */
class ScoringPaceTest {
  private static final int SEATS = 400;
  private static final int SPARSE = 600;

  @Test
  void aConfirmationCostsNothingForSeatsWhoseErrorsQuorumsHaveMadeGood() {
    var node = new Observer(SEATS);
    node.tellAll(0, SEATS, ATTACK, 0, SPARSE + 1);
    node.tellAll(0, SEATS, ATTACK, 1_000, 64);
    node.tellAll(0, SEATS / 2, CONFIRM_ATTACK, 1_000, 64);
    for (int mistake = 0; mistake < 8; mistake++) {
      node.tellAll(mistake * SEATS / 8, (mistake + 1) * SEATS / 8, ATTACK, 2_000 + mistake, 1);
    }
    node.tellAll(0, SEATS / 2, CONFIRM_BENIGN, 2_000, 8);
    node.tellAll(0, SEATS / 6, CONFIRM_ATTACK, 0, SPARSE);
    node.passSeconds(30);

    long heardMillis = node.nowMillis;
    node.tell(0, CONFIRM_ATTACK, SPARSE, 1);
    node.passSeconds(1);

    assertThat(node.credibility().scoredUntilMillis()).isGreaterThan(heardMillis);
    assertThat(node.underFull()).isEmpty();
  }
}
