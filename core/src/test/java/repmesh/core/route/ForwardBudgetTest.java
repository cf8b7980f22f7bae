package repmesh.core.route;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import repmesh.core.host.Peers;
import repmesh.core.host.Timing;

class ForwardBudgetTest {
  private static final int SEATS = 3_000;
  private static final int AUTHOR = 100;
  private static final long MILLIS = 600_000;

  private final ForwardBudget budget = new ForwardBudget(2);

  @Test
  void aCellOfLiarsCrowdsOutNoReceiptAndLeavesTheRelayWithinItsOwnBudget() {
    long lateBytes = 0;
    for (long now = 0; now < 2 * MILLIS; now += Timing.TICK_MILLIS) {
      budget.tick(now);
      for (int liar = 1; liar < 75; liar++) {
        while (budget.spend(liar, AUTHOR, 1_000, SEATS, now)) {
          lateBytes += now >= MILLIS ? 1_000 : 0;
        }
      }
      assertThat(now % 250 > 0 || budget.spend(0, AUTHOR, 64, SEATS, now)).isTrue();
    }

    assertThat(lateBytes).isLessThanOrEqualTo(MILLIS * Peers.sureBytesPerMilli(SEATS) / 2 + 74_000);
  }
}
