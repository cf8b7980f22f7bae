package repmesh.core.outcome;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.credibility.Standing;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;

/** On whole nodes, an error is neither forgotten nor counted twice. */
class ScoredOnceTest {
  private static final long MINUTE = 60_000;

  private TestMesh mesh = ready(new Rules(0.21, MINUTE, MINUTE));

  /** The first page is still in the evidence, or is found by the search. */
  @ParameterizedTest
  @ValueSource(ints = {2, 13})
  void anExpiredVerdictThatIsPostedAnewIsARepeat(int minutesAway) {
    mesh.cut(seat -> seat == 0);
    var _ = mesh.node(0).post("key", entries(Kind.ATTACK, 0, 17));
    mesh.run(minutesAway * MINUTE);
    mesh.heal();
    mesh.run(20_000);
    List<?> answers = mesh.node(0).post("new key", entries(Kind.ATTACK, 0, 17));
    mesh.await(5_000, () -> !answers.isEmpty());
    assertThat(mesh.node(0).core().lastPage(0).nextSeq()).isEqualTo(35);

    IntStream.of(1, 2).forEach(seat -> post(seat, Kind.CONFIRM_BENIGN, 0, 17));
    mesh.run(11 * MINUTE);

    assertThat(standing(0).credibility()).isBetween(0.5, 0.53);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOldVoteThatTippedAPrefixIsScoredAfterARestartOfAll(boolean areMostWiped) {
    mesh = ready(Rules.DEFAULT);
    post(0, Kind.ATTACK, 0, 30);
    mesh.run(580_000);
    IntStream.range(0, 3).forEach(i -> post(1 + i, Kind.ATTACK, 10 * i, 10 * i + 10));
    mesh.awaitAll(10_000, node -> node.stateOf(prefix(29)) == State.BLOCK);
    mesh.run(3 * MINUTE);
    restartAll(areMostWiped ? 4 : 0);

    IntStream.of(4, 5).forEach(seat -> post(seat, Kind.CONFIRM_BENIGN, 0, 30));
    mesh.run(20_000);

    assertThat(mesh.node(3).core().credibility().conduct(standing(0).reporter()).wrongLately())
        .isEqualTo(30);
  }

  private static TestMesh ready(Rules rules) {
    var started = new TestMesh(6, 1, rules);
    started.awaitAll(20_000, node -> node.core().unreadyReason() == null);
    return started;
  }

  private void restartAll(int wiped) {
    mesh.nodes().forEach(TestNode::kill);
    IntStream.range(0, wiped).forEach(seat -> mesh.node(seat).data().wipe());
    mesh.nodes().forEach(TestNode::start);
    mesh.awaitAll(MINUTE, node -> node.core().unreadyReason() == null);
  }

  private void post(int seat, Kind kind, int from, int to) {
    List<?> answers = mesh.node(seat).post(null, entries(kind, from, to));
    mesh.await(5_000, () -> !answers.isEmpty());
  }

  private Standing standing(int seat) {
    return mesh.node(3).core().credibility().standings().get(seat);
  }

  private static Entry[] entries(Kind kind, int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(n -> new Entry(kind, prefix(n), Category.OTHER, Entry.CERTAIN))
        .toArray(Entry[]::new);
  }

  private static Prefix prefix(int number) {
    return Prefix.v4((11 << 24) + (number << 8), 24);
  }
}
