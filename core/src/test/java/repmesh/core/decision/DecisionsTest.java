package repmesh.core.decision;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.decision.state.Block;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;

class DecisionsTest {
  private static final Prefix TARGET = Prefix.parse("198.51.100.0/24");

  private final TestMesh mesh = TestMesh.ready(16, 1);
  private final TestNode node = mesh.node(0);

  @Test
  void aCertainVerdictThatCannotBeLoggedIsLocalForOneLife() {
    mesh.running().stream().skip(1).forEach(TestNode::kill);

    node.post(null, verdict(Kind.ATTACK, 95));

    assertThat(node.core().decisions().localBlocks())
        .containsExactly(new Block(TARGET, mesh.nowMillis(), mesh.nowMillis() + 600_000));
    assertThat(mesh.await(601_000, () -> node.stateOf(TARGET) == State.NONE))
        .isGreaterThanOrEqualTo(600_000);
  }

  @Test
  void aBlockThatEndsDuringAPauseIsNotLocalAfterwards() {
    say(verdict(Kind.ATTACK, 100), 0, 4);
    mesh.await(10_000, () -> node.stateOf(TARGET) == State.BLOCK);
    mesh.running().stream().skip(1).forEach(TestNode::kill);
    node.changes().clear();

    node.pause(4_300_000);
    mesh.run(4_301_000);

    assertThat(node.changes())
        .map(TestNode.Change::to)
        .endsWith(State.NONE)
        .doesNotContain(State.LOCAL);
  }

  @Test
  void norIfItIsReviewedBeforeTheFirstTick() {
    say(verdict(Kind.ATTACK, 100), 0, 4);
    mesh.await(10_000, () -> node.stateOf(TARGET) == State.BLOCK);
    mesh.running().stream().skip(1).forEach(TestNode::kill);
    node.pause(4_300_000);
    mesh.run(4_299_999);

    node.core().decisions().review(TARGET, true);

    assertThat(node.stateOf(TARGET)).isNotIn(State.LOCAL, State.BLOCK);
  }

  @Test
  void aLikelyVerdictIsLocalOnlyWhereThePrefixIsWatched() {
    say(verdict(Kind.ATTACK, 80), 0, 2);
    assertThat(node.stateOf(TARGET)).isEqualTo(State.NONE);

    say(verdict(Kind.ATTACK, 50), 2, 3);

    assertThat(mesh.nodes())
        .allMatch(each ->
            each.stateOf(TARGET)
                == (each.number() < 2
                    ? State.LOCAL
                    : each.number() == 2 ? State.LIMIT : State.WATCH));
  }

  @Test
  void clearsEndALocalDecisionAndNeitherARetryNorARestartBringsItBack() {
    node.post("first", verdict(Kind.ATTACK, 100));
    mesh.run(500);
    say(verdict(Kind.CLEAR, 100), 4, 8);
    assertThat(node.stateOf(TARGET)).isEqualTo(State.NONE);
    node.changes().clear();

    node.post("first", verdict(Kind.ATTACK, 100));
    restart();
    node.post("first", verdict(Kind.ATTACK, 100));
    mesh.run(2_000);
    assertThat(node.changes()).isEmpty();

    node.post("second", verdict(Kind.ATTACK, 100));
    assertThat(node.stateOf(TARGET)).isEqualTo(State.LOCAL);
  }

  @Test
  void aWipedNodeHasItsLocalDecisionsBackWhenItHasCaughtUp() {
    say(verdict(Kind.ATTACK, 95), 0, 1);
    node.data().wipe();

    restart();

    assertThat(node.stateOf(TARGET)).isEqualTo(State.LOCAL);
  }

  @Test
  void anAllowedNetworkIsCutOutOfABlockAndOverridesOneWithinIt() {
    say(verdict(Kind.ATTACK, 100), 4, 8);
    Decisions decisions = node.core().decisions();

    decisions.allow(List.of(Prefix.parse("198.51.100.64/26")));
    assertThat(decisions.blocks())
        .extracting(Block::prefix)
        .containsExactly(Prefix.parse("198.51.100.0/26"), Prefix.parse("198.51.100.128/25"))
        .allMatch(decisions::isCertified);
    assertThat(decisions.isCertified(Prefix.parse("198.51.100.1/32"))).isFalse();

    decisions.allow(List.of(Prefix.parse("198.51.0.0/16")));
    assertThat(node.changes())
        .extracting(TestNode.Change::to)
        .endsWith(State.LOCAL, State.BLOCK, State.ALLOWED);
    assertThat(decisions.blocks()).isEmpty();
    assertThat(decisions.blocksAllowedOrNot()).hasSize(1);
  }

  @Test
  void theEndOfAnAllowIsAnnouncedEvenIfItsBlockWasLifted() {
    say(verdict(Kind.ATTACK, 100), 0, 1);
    node.core().decisions().allow(List.of(TARGET));
    say(verdict(Kind.CLEAR, 100), 4, 12);

    node.core().decisions().allow(List.of());

    assertThat(node.changes().getLast().to()).isEqualTo(node.stateOf(TARGET));
  }

  @Test
  void aWideAllowIsAnnouncedInStepsThatNeverSkipAState() {
    Decisions decisions = node.core().decisions();
    List<Prefix> many = IntStream.range(0, 70_000).mapToObj(i -> Prefix.v4(i << 8, 24)).toList();
    many.forEach(it -> decisions.sensed(new Entry(Kind.ATTACK, it, Category.SCAN, 100), 0));
    List<Prefix> all = List.of(Prefix.v4(0, 0));

    decisions.allow(all);
    assertThat(node.changes().size()).isLessThan(many.size() + 30_000);
    assertThat(node.stateOf(many.getLast())).isEqualTo(State.ALLOWED);
    decisions.suspect(many.getLast());
    decisions.allow(List.of());
    decisions.allow(all);
    decisions.allow(List.of(Prefix.v4(0, 8)));
    mesh.run(1_000);

    var told = new TreeMap<Prefix, State>();
    assertThat(
            node.changes().stream()
                .filter(it -> {
                  State last = told.put(it.prefix(), it.to());
                  return it.from() != (last == null ? State.NONE : last);
                }))
        .isEmpty();
    assertThat(many.stream().filter(it -> told.get(it) != node.stateOf(it))).isEmpty();
  }

  private void restart() {
    node.kill();
    node.start();
    mesh.await(10_000, () -> node.core().hasCaughtUp());
  }

  private void say(Entry entry, int from, int to) {
    IntStream.range(from, to).forEach(seat -> mesh.node(seat).post(null, entry));
    mesh.run(4_000);
  }

  private static Entry verdict(Kind kind, int confidence) {
    return new Entry(kind, TARGET, Category.SCAN, confidence);
  }
}
