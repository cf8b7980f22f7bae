package repmesh.core.pool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;
import static repmesh.core.log.Kind.ATTACK;
import static repmesh.core.pool.TestNode.PREFIX;
import static repmesh.core.pool.TestNode.START_MILLIS;

import java.util.Collections;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.evidence.Stance;
import repmesh.core.log.Notice;
import repmesh.core.pool.Snapshot.Row;
import repmesh.core.quorum.Rules;

/** Of 50 seats, 41 are honest. One seat is two points of support. */
class DoubtsTest {
  private static final int SEATS = 50;
  private static final int HONEST = 41;
  private static final int LIARS = SEATS - HONEST;

  @Test
  void anOrdinaryBlockRaisesNoDoubt() {
    TestMesh mesh = mesh();
    mesh.tell(ATTACK, 0, 11);
    mesh.pass(20_000);
    assertThat(mesh.blocking()).isEqualTo(HONEST);
    assertThat(mesh.questions).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatLacksSomeEvidenceMakesEverySeatSecondOnlyIfNobodyAnswersIt(boolean isAnswered) {
    TestMesh mesh = mesh();
    mesh.canvasses = isAnswered;
    mesh.tell(ATTACK, 0, 10);
    mesh.send(10, TestNode.news(ATTACK, PREFIX, 75), node -> node != 0);
    mesh.pass(7_000);
    assertThat(mesh.blocking()).isEqualTo(HONEST);
    assertThat(mesh.seconds()).isEqualTo(isAnswered ? 0 : HONEST);
  }

  @Test
  void aNodeWhoseWeightsHaveDriftedFarFollowsTheOthers() {
    TestMesh mesh = mesh();
    mesh.nodes.getFirst().reweigh(new int[SEATS]);
    mesh.pass(60_000);
    mesh.tell(ATTACK, 0, 11);
    mesh.pass(7_000);
    assertThat(mesh.blocking()).isEqualTo(HONEST);
  }

  @Test
  void aNodeThatCannotWriteIsFollowedThoughAForkerShowedItsVoteToItAlone() {
    TestMesh mesh = mesh();
    mesh.mute = 0;
    mesh.tell(ATTACK, 1, 11);
    mesh.send(HONEST, TestNode.news(ATTACK, PREFIX, 100), node -> node == 0);
    mesh.pass(1_000);
    mesh.proveFork(HONEST);
    mesh.pass(9_000);
    assertThat(mesh.blocking()).isEqualTo(HONEST);
  }

  @Test
  void aNodeThatIsBehindAsksForNoSeconds() {
    TestNode node = TestNode.open(Rules.DEFAULT, SEATS);
    node.cutOff = true;
    node.pass(10_000);
    node.tell(ATTACK, 0, 11);
    node.hear(20, new Notice(PREFIX, true, false, node.nowMillis));
    node.pass(5_000);
    assertThat(node.pool.takeNotices(10)).isEmpty();
    node.cutOff = false;
    node.pass(4_000);
    assertThat(node.heard()).isEqualTo(State.BLOCK);
  }

  @Test
  void aFalseCallIsAskedAboutEverMoreRarely() {
    TestMesh mesh = mesh();
    mesh.nodes.forEach(node -> node.reweigh(new int[SEATS]));
    mesh.pass(60_000);
    mesh.tell(ATTACK, 0, 11);
    mesh.publish(HONEST, new Notice(PREFIX, true, false, mesh.nowMillis));
    mesh.pass(60_000);
    assertThat(mesh.questions).isBetween(HONEST, 10 * HONEST);
    assertThat(mesh.blocking()).isZero();
  }

  @Test
  void liarsMakeNoQuorumByTheirQuestionsOrTheirAnswers() {
    TestNode node = TestNode.open(Rules.DEFAULT, SEATS);
    node.tell(ATTACK, 0, LIARS);
    byte[] lie = Snapshot.write(List.of(new Row(PREFIX, START_MILLIS, Stance.NEVER, 0)));
    assertAttestsNothing(node.pool.doubts().answer(0, lie, node.nowMillis));
    node.pool.doubts().adopt(Collections.nCopies(LIARS, lie), LIARS);
    node.pass(10_000);
    assertThat(node.history()).doesNotContain(State.BLOCK);
    assertThat(node.pool.takeNotices(10)).isEmpty();
  }

  @Property(tries = 200)
  void anyBytesAreAQuestionThatCanBeAnswered(@ForAll byte[] question) {
    TestNode node = TestNode.open(Rules.DEFAULT, 5);
    assertAttestsNothing(node.pool.doubts().answer(0, question, START_MILLIS));
  }

  private static void assertAttestsNothing(byte[] answer) {
    Snapshot.merge(List.of(answer), 0, attested -> fail("it attests " + attested));
  }

  private static TestMesh mesh() {
    var mesh = new TestMesh(Rules.DEFAULT, SEATS, HONEST, 1, _ -> TestNode.fullWeights(SEATS));
    mesh.canvasses = true;
    return mesh;
  }
}
