package repmesh.core.decision;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.decision.TestNode.PREFIX;
import static repmesh.core.log.Kind.ATTACK;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.News;
import repmesh.core.log.Notice;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/** The last three seats lie, and say one thing to the first two nodes and another to the rest. */
class TwoFacedLiarsTest {
  private static final Rules RULES = Rules.DEFAULT;
  private static final int HONEST = 13;
  private static final long PROMISED_MILLIS = 10_000;

  /** Support is 20.5%. Four nodes hear of it just in time to back it, and the others just after. */
  @ParameterizedTest
  @ValueSource(longs = {60_000, 10_150})
  void noticesThatAreHeldBackUntilTheLastMomentSplitNobody(long leftMillis) {
    var mesh = new TestMesh(RULES, 16, HONEST, 1, _ -> TestNode.fullWeights(16));
    var notice = new News(List.of(), List.of(new Notice(PREFIX, true, mesh.nowMillis)));
    for (int seat = 0; seat < 4; seat++) {
      mesh.send(seat, TestNode.news(ATTACK, PREFIX, 82), _ -> true);
    }
    mesh.pass(RULES.memoryMillis() - leftMillis);

    for (int liar = HONEST; liar < 16; liar++) {
      for (TestNode node : mesh.nodes.subList(0, liar == HONEST ? 4 : 2)) {
        node.engine.count(liar, mesh.nowMillis, notice, mesh.nowMillis);
      }
    }
    mesh.pass(60_000);

    assertThat(mesh.longestSplitMillis).isLessThan(PROMISED_MILLIS);
  }

  /** Two nodes have the votes just before four seats join, and the others just after. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBlockThatTwoNodesMadeAsSeatsJoinedSpreadsOrIsWithdrawn(boolean liarsAttestIt) {
    var mesh = new TestMesh(RULES, 16, HONEST, 1, _ -> TestNode.fullWeights(20));
    mesh.pass(5_000);
    long stampMillis = mesh.nowMillis;
    News vote = TestNode.news(ATTACK, PREFIX, 85);
    Consumer<TestNode> count =
        node ->
            IntStream.range(0, 4)
                .forEach(seat -> node.engine.count(seat, stampMillis, vote, node.nowMillis));
    mesh.nodes.subList(0, 2).forEach(count);
    mesh.pass(100);
    Roster grown = TestNode.roster(16);
    for (Reporter added : TestNode.roster(20).rows().subList(16, 20)) {
      var applicant = new Roster.Applicant(added.key(), added.name(), added.site(), "host:1");
      grown = grown.add(applicant, mesh.nowMillis);
    }
    for (TestNode node : mesh.nodes) {
      mesh.admit(node, grown);
    }
    mesh.nodes.subList(2, HONEST).forEach(count);
    assertThat(mesh.blocking()).isEqualTo(2);
    var holder = new TestNode(RULES, grown, HONEST, 2);
    holder.nowMillis = mesh.nowMillis;
    holder.open();
    holder.tell(ATTACK, PREFIX, 0, 5, stampMillis);
    holder.decide();
    mesh.liarsAnswer = (node, seat) -> liarsAttestIt && node < 2 && seat < 16 ? holder : null;

    mesh.pass(60_000);

    assertThat(mesh.longestSplitMillis).isLessThan(PROMISED_MILLIS);
  }
}
