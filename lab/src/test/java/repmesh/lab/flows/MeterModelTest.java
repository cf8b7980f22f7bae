package repmesh.lab.flows;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.decision.state.State;

/** The model against what the real kernel let through in 10 s. */
class MeterModelTest {
  @ParameterizedTest
  @CsvSource({"true, false, 2, 3", "false, false, 20, 3", "false, true, 1000, 1099"})
  void itPassesWhatNftablesDoes(boolean isTcp, boolean repeats, int perSecond, double passed) {
    var model = new MeterModel(false);
    var step = new MeterModel.Step();
    double packets = perSecond * Stay.STEP_MILLIS / 1000.0;
    (isTcp ? step.syns(repeats) : step.datagrams(repeats)).add(packets, packets);

    for (int millis = 0; millis < 10_000; millis += Stay.STEP_MILLIS) {
      model.take(State.LIMIT, step);
    }

    assertThat(model.passed()).isBetween(0.97 * passed, passed + 1);
  }
}
