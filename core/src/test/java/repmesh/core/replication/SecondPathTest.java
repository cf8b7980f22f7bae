package repmesh.core.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.replication.Writes.verdict;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.host.Timing;
import repmesh.core.membership.LogQuorums;
import repmesh.core.membership.Quorums;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;
import repmesh.testing.KnownBug;

/** With between a fifth and two fifths of the seats away, a post waits for its final head. */
class SecondPathTest {
  @ParameterizedTest
  @ValueSource(ints = {7, 11, 16, 40})
  void withOnlyAWideMajorityEveryPostIsAcknowledgedWithinThreeSeconds(int seats) {
    TestMesh mesh = TestMesh.ready(seats, 1);
    mesh.nodes().subList(Quorums.wide(seats), seats).forEach(TestNode::kill);
    mesh.run(Timing.PROMISE_MILLIS);

    List<Long> waits = waitsOfPosts(mesh, 100);

    assertThat(waits).hasSize(100).allMatch(millis -> millis <= 3_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 11, 16})
  void withoutFinalHeadsItTakesEightyPercentOfTheMarks(int seats) {
    TestMesh mesh = TestMesh.ready(seats, 2);
    int needed = new LogQuorums(seats).toAcknowledge();
    mesh.loseAll(MessageType.CHECKPOINT);

    mesh.cut(seat -> seat < needed - 1);
    assertThat(Writes.post(mesh, 0, "key-1", verdict(1))).isInstanceOf(Outcome.NotDurable.class);
    assertThat(mesh.node(0).core().writeObstacle()).contains("sensor-" + (needed - 1));

    mesh.cut(seat -> seat < needed);
    Writes.write(mesh, 0, 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {700, 1_400})
  @KnownBug(value = "slow-links-refuse-posts", cases = "1400")
  void aWideMajorityAcknowledgesTheFirstTryOverSlowLinks(int delayMillis) {
    TestMesh mesh = TestMesh.ready(10, 1);
    mesh.nodes().subList(0, 4).forEach(TestNode::kill);
    mesh.delay(delayMillis);
    mesh.run(Timing.PROMISE_MILLIS);

    assertThat(Writes.post(mesh, 9, null, verdict(1))).isEqualTo(Writes.numbers(1, 1));
  }

  @Test
  void aReceiptForAFinalHeadWaitsUntilThatIsSynced() {
    TestMesh mesh = TestMesh.ready(7, 3);
    mesh.nodes().subList(5, 7).forEach(TestNode::kill);
    Writes.write(mesh, 0, 1);

    mesh.running().forEach(TestNode::cutPower);
    mesh.loseAll(MessageType.CHECKPOINT);
    mesh.cut(seat -> seat == 1);
    mesh.node(1).start();

    assertThat(mesh.node(1).core().finalHead(0).number()).isOne();
  }

  @Test
  void aMeshThatIsWholeAgainAsksForNoMoreFinalHeads() {
    TestMesh mesh = TestMesh.ready(7, 4);
    mesh.cut(seat -> seat < 5);
    Writes.write(mesh, 0, 1);
    mesh.heal();
    mesh.run(Timing.PROMISE_MILLIS);
    Writes.write(mesh, 0, 2);

    var questions = new ArrayList<byte[]>();
    mesh.filter(
        (_, _, frame) -> MessageType.of(frame) != MessageType.ASK_FINAL || questions.add(frame));
    assertThat(waitsOfPosts(mesh, 20)).hasSize(20).allMatch(it -> it < Rounds.PATIENCE_MILLIS);
    assertThat(questions).isEmpty();
  }

  /** In simulated time, of those that are acknowledged. No post waits for the one before. */
  private static List<Long> waitsOfPosts(TestMesh mesh, int posts) {
    var waits = new ArrayList<Long>();
    IntStream.range(0, posts)
        .forEach(post -> {
          long postedMillis = mesh.nowMillis();
          mesh.node(post % 4)
              .core()
              .post(
                  List.of(verdict(post)),
                  null,
                  outcome -> {
                    if (outcome instanceof Outcome.Acknowledged) {
                      waits.add(mesh.nowMillis() - postedMillis);
                    }
                  });
          mesh.run(170);
        });
    mesh.run(5_000);
    return waits;
  }
}
