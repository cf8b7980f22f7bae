package repmesh.core.credibility;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkBudgetTest {
  private static final int PER_MILLI = 400;

  /** A job begins whenever any work is allowed, and costs so much whatever was allowed. */
  @ParameterizedTest
  @ValueSource(ints = {1_000, WorkBudget.PER_STEP, 50 * WorkBudget.PER_STEP})
  void endlessJobsGetTheRateAndAtMostASecondsWorthAndOneJobMore(int job) {
    var budget = new WorkBudget(PER_MILLI);
    long done = 0;
    for (long millis = 0; millis < 32_000; millis++) {
      long allowed = budget.forStep(Observer.START_MILLIS + millis);
      assertThat(allowed).isLessThanOrEqualTo(WorkBudget.PER_STEP);
      if (allowed > 0) {
        budget.spend(job);
        done += job;
      }
    }

    assertThat(done).isBetween(32_000L * PER_MILLI, 33_000L * PER_MILLI + job);
  }
}
