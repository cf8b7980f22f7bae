package repmesh.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReadBudgetTest {
  private static final long TENTH_NANOS = 100_000_000;

  private final ReadBudget budget = new ReadBudget(0);

  @Test
  void threeSlowReadsInARowSpendItForAMoment() {
    for (int i = 0; i < 3; i++) {
      assertThat(budget.isSpent(i * TENTH_NANOS)).isFalse();
      budget.waited(i * TENTH_NANOS, (i + 1) * TENTH_NANOS);
    }

    assertThat(budget.isSpent(3 * TENTH_NANOS)).isTrue();
    assertThat(budget.isSpent(4 * TENTH_NANOS)).isFalse();
  }

  @Test
  void aLongBatchSpendsItForUnderTwoSeconds() {
    budget.waited(0, 40 * TENTH_NANOS);

    assertThat(budget.isSpent(55 * TENTH_NANOS)).isTrue();
    assertThat(budget.isSpent(60 * TENTH_NANOS)).isFalse();
  }

  @Test
  void readsThatTakeHalfTheTimeNeverDo() {
    for (int i = 0; i < 100; i += 2) {
      budget.waited(i * TENTH_NANOS, (i + 1) * TENTH_NANOS);
      assertThat(budget.isSpent((i + 1) * TENTH_NANOS)).isFalse();
    }
  }
}
