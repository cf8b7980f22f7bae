package repmesh.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.wire.Message;
import repmesh.lab.sim.world.Trace;

class JunkSnapshotTest {
  private Consumer<String> onMessage = _ -> {};
  private int comparisons;
  private boolean hasLied;

  /**
   * The liar is seat 0. It strikes while seat 1 compares credibility, with an answer of its own.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLargeSnapshotFromALiarDoesNotPutOffTheNextComparison(boolean wasAsked) {
    var mesh = RunningMesh.of(6, new Trace(line -> onMessage.accept(line), true));
    onMessage =
        line -> {
          if (line.contains(" 1 > 0 AskSummary") && line.contains("CREDIBILITY") && !hasLied) {
            hasLied = true;
            long request = Long.parseLong(line.replaceAll(".*request=(-?\\d+).*", "$1"));
            var junk = new Message.NodeSummary(wasAsked ? request : 0, new byte[1_500_000]);
            mesh.machine(1).call(node -> node.receive(0, junk));
          }
          comparisons += line.contains(" 1 > 2 AskSummary") && line.contains("CREDIBILITY") ? 1 : 0;
        };

    mesh.runFor(60_000);

    assertThat(hasLied).isTrue();
    assertThat(comparisons).isGreaterThanOrEqualTo(10);
  }
}
