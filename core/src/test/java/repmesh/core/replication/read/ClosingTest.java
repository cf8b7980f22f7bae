package repmesh.core.replication.read;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.replication.read.Reads.FINAL_MILLIS;
import static repmesh.core.replication.read.Reads.entries;
import static repmesh.core.replication.read.Reads.readAt;
import static repmesh.core.replication.read.Reads.verdict;
import static repmesh.core.replication.read.Reads.write;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.StoredPage;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;

/** Logs on which the old seats differ, among seven, of which five are a wide majority. */
class ClosingTest {
  private final TestMesh mesh = TestMesh.ready(7, 1);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void aPledgedPageThatAllHaveLostHoldsUpNoChange(int pledgers) {
    loseThirdPage(pledgers);

    move();

    assertThat(readAt(mesh, _ -> true, 0, 2, false)).containsOnly(entries(1, 2));
    write(mesh, 1, 1, 1);
  }

  @Test
  void itsLogHasNoEndUntilItsAuthorIsBackWithIt() {
    loseThirdPage(3);
    move();
    assertThat(readAt(mesh, _ -> true, 0, 100, false))
        .hasOnlyElementsOfType(Reading.Unavailable.class);

    mesh.node(0).start();

    mesh.await(30_000, () -> mesh.node(0).core().unreadyReason() == null);
    write(mesh, 0, 4, 4);
    assertThat(readAt(mesh, _ -> true, 0, 100, false)).containsOnly(entries(1, 4));
  }

  @Test
  void norDoesAThiefGetAnotherInItsPlace() {
    write(mesh, 0, 1, 2);
    var thief = new Thief(mesh, 0, 2);
    mesh.filter((_, _, _) -> true);
    pledgeAndLose(3);
    move();

    mesh.filter((from, _, _) -> from != 0);
    mesh.node(0).start();
    thief.send(thief.forge(), _ -> true);
    mesh.run(2 * FINAL_MILLIS);

    assertThat(readAt(mesh, seat -> seat > 0, 0, 3, false)).doesNotContain(thief.reading());
    assertThat(mesh.running()).allMatch(node -> node.core().finalHead(0).number() == 2);
  }

  @Test
  void aKeyThatHasSplitTheSeatsEvenlyIsRetiredWithinSeconds() {
    write(mesh, 0, 1, 2);
    mesh.run(FINAL_MILLIS);
    var one = new Thief(mesh, 0, 2);
    var other = new Thief(mesh, 0, 2);
    StoredPage first = one.forge();
    StoredPage second = other.forge();
    mesh.connect((a, b) -> a == 0 || b == 0 || (a < 4) == (b < 4));
    one.send(first, seat -> seat < 4);
    other.send(second, seat -> seat >= 4);
    mesh.run(1_000);
    mesh.node(0).kill();
    mesh.heal();
    mesh.run(5_000);

    mesh.node(1).core().enrol(TakeoverTest.retiring(mesh.founders().roster(), 1), _ -> {});

    mesh.awaitAll(8_000, ClosingTest::isSecond);
    assertThat(readAt(mesh, _ -> true, 0, 2, false)).containsOnly(entries(1, 2));
    mesh.run(2 * FINAL_MILLIS);
    assertThat(readAt(mesh, _ -> true, 0, 3, false))
        .hasOnlyElementsOfType(Reading.Unavailable.class);
  }

  private void loseThirdPage(int pledgers) {
    write(mesh, 0, 1, 2);
    pledgeAndLose(pledgers);
  }

  /** The author stays down, and its tail has the only copy. */
  private void pledgeAndLose(int pledgers) {
    mesh.run(FINAL_MILLIS);
    mesh.cut(seat -> seat <= pledgers);
    mesh.node(0).post("key-3", verdict(3));
    mesh.run(1_500);
    List<TestNode> holders = mesh.nodes().subList(0, pledgers + 1);
    holders.forEach(TestNode::kill);
    mesh.heal();
    holders
        .subList(1, holders.size())
        .forEach(node -> {
          node.data().wipe();
          node.start();
        });
    mesh.run(FINAL_MILLIS);
  }

  private void move() {
    mesh.node(6)
        .core()
        .enrol(TestMesh.sign(mesh.founders().roster().move("sensor-1", "here:7300")), _ -> {});
    mesh.awaitAll(15_000, ClosingTest::isSecond);
  }

  private static boolean isSecond(TestNode node) {
    return node.core().rosterInForce().version() == 2;
  }
}
