package repmesh.core.decision;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.decision.TestNode.PREFIX;
import static repmesh.core.log.Kind.ATTACK;
import static repmesh.core.log.Kind.CLEAR;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.Notice;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Roster;

/** One honest seat has backed a quorum of 20.5%. The three liars give their notices much later. */
class LateNoticesTest {
  private static final Rules RULES = Rules.DEFAULT;
  private static final int SEATS = 16;
  private static final int HONEST = 13;

  private final TestMesh mesh =
      new TestMesh(RULES, SEATS, HONEST, 1, _ -> TestNode.fullWeights(SEATS));
  private final Notice notice = new Notice(PREFIX, true, mesh.nowMillis);

  @BeforeEach
  void drawOneHonestNoticeAtTheLastMoment() {
    for (int seat = 0; seat < 4; seat++) {
      mesh.send(seat, TestNode.news(ATTACK, PREFIX, 82), _ -> true);
    }
    mesh.pass(RULES.memoryMillis() - 10_150);
    mesh.nodes.getFirst().hear(HONEST, notice);
    mesh.pass(RULES.memoryMillis() + 10_000);
    assertThat(mesh.published).hasSize(1);
    assertThat(mesh.blocking()).isZero();
  }

  @Test
  void theyBlockNothingThatAQuorumHasClearedSince() {
    mesh.tell(CLEAR, 0, 4);
    mesh.pass(RULES.memoryMillis() + 10_000);

    liarsGiveNoticeTo(mesh.nodes);
    mesh.pass(30_000);

    assertThat(mesh.nodes).allMatch(node -> !node.history().contains(State.BLOCK));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theySplitNobodyThoughTheLiarsBearOutTheBlock(boolean mostHaveRestarted) {
    for (int seat = 4; mostHaveRestarted && seat < HONEST; seat++) {
      restart(seat);
    }
    mesh.pass(10_000);

    liarsGiveNoticeTo(mesh.nodes.subList(1, 4));
    mesh.liarsAnswer = (node, _) -> node >= 1 && node < 4 ? mesh.nodes.get(node) : null;
    mesh.pass(120_000);

    assertThat(mesh.longestSplitMillis).isLessThan(10_000);
  }

  /** No page of the last 11 minutes has news, and no row was saved, so nothing is replayed. */
  private void restart(int seat) {
    Roster roster = TestNode.roster(SEATS);
    var node = new TestNode(RULES, roster, seat, seat);
    node.nowMillis = mesh.nowMillis;
    node.open();
    mesh.nodes.set(seat, node);
    mesh.admit(node, roster);
  }

  private void liarsGiveNoticeTo(List<TestNode> nodes) {
    for (int liar = HONEST; liar < SEATS; liar++) {
      for (TestNode node : nodes) {
        node.hear(liar, notice);
      }
    }
  }
}
