package repmesh.core.replication.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.testing.TestMesh;
import repmesh.core.wire.MessageType;

class PollCostTest {
  private final TestMesh mesh = TestMesh.ready(40, 1);
  private int questions;

  @Test
  void aNodeThatComesBackToLiveAuthorsAsksNobodyWhereTheirLogsEnd() {
    IntStream.range(0, 40).forEach(log -> Reads.write(mesh, log, 1, 1));
    mesh.run(Reads.FINAL_MILLIS);
    mesh.node(0).kill();
    countQuestions();
    mesh.node(0).start();

    mesh.await(20_000, () -> Reads.isRepaired(mesh.node(0)));

    assertThat(questions).isZero();
  }

  @Test
  void pollsThatCannotSucceedStayWithinTheBudget() {
    IntStream.range(0, 40).forEach(log -> Reads.write(mesh, log, 1, 1));
    IntStream.range(25, 40).forEach(seat -> mesh.node(seat).kill());
    mesh.node(0).kill();
    countQuestions();
    mesh.node(0).start();

    mesh.run(10_000);

    assertThat(questions).isBetween(1, 10 * MarkPolls.QUESTIONS_PER_SECOND);
  }

  private void countQuestions() {
    mesh.filter((from, _, frame) -> {
      questions += from == 0 && MessageType.of(frame) == MessageType.ASK_MARK ? 1 : 0;
      return true;
    });
  }
}
