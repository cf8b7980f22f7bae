package repmesh.core.decision;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.decision.state.Block;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Reporter;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;

/** Sixteen seats, so three can be liars. */
class FirstSightTest {
  private static final Prefix TARGET = Prefix.parse("198.51.100.0/24");
  private static final Prefix OTHER = Prefix.parse("203.0.113.0/24");

  private final TestMesh mesh = TestMesh.ready(16, 1);
  private final TestNode node = mesh.node(15);
  private final Decisions decisions = node.core().decisions();

  @Test
  void liarsAloneLimitNothingAndNeitherDoesAPing() {
    say(Kind.ATTACK, TARGET, 100, 0, 1, 2);
    say(Kind.ATTACK, TARGET, 15, 15);
    assertThat(mesh.nodes().subList(3, 16))
        .allSatisfy(each -> assertThat(statesAt(each)).containsExactly(State.WATCH));
  }

  @Test
  void aFloodAtThreeSitesIsLimitedAtItsVictimsAcrossARestartUntilItIsCleared() {
    say(Kind.ATTACK, TARGET, 60, 14, 15);
    assertThat(node.stateOf(TARGET)).isEqualTo(State.NONE);
    say(Kind.ATTACK, TARGET, 60, 13);
    assertThat(mesh.nodes())
        .allMatch(each -> each.stateOf(TARGET) == (each.number() < 13 ? State.WATCH : State.LIMIT));
    assertThat(decisions.limits()).map(Block::prefix).containsExactly(TARGET);
    assertThat(decisions.localBlocks()).isEmpty();

    node.kill();
    node.start();
    mesh.await(10_000, () -> node.core().hasCaughtUp());
    assertThat(node.stateOf(TARGET)).isEqualTo(State.LIMIT);

    say(Kind.CLEAR, TARGET, 100, 0, 1, 2, 3);
    assertThat(node.stateOf(TARGET)).isEqualTo(State.WATCH);
  }

  @Test
  void aSuspicionLimitsAWatchedPrefixForAMinuteAndAddsNoSupport() {
    decisions.suspect(TARGET);
    decisions.suspect(OTHER);
    say(Kind.ATTACK, TARGET, 100, 0, 1, 2);
    mesh.run(55_000);
    assertThat(decisions.limits()).map(Block::prefix).containsExactly(TARGET);
    assertThat(decisions.support(TARGET)).isEqualTo(3 / 16.0);
    mesh.run(2_000);
    assertThat(statesAt(node)).containsExactly(State.LIMIT, State.WATCH);
  }

  @Test
  void anEarlyBlockNeedsEnoughOfEachSiteIsNotPooledAndIsShort() {
    decisions.blockEarly(new EarlyRule(3, 0.2, 20_000, 10));
    int[] seats = seatsOfThreeSites();
    for (int repeat = 0; repeat < 2; repeat++) {
      say(Kind.ATTACK, TARGET, 20, Arrays.copyOfRange(seats, 1, seats.length));
    }
    assertThat(statesAt(node)).isNotEmpty().doesNotContain(State.EARLY);

    say(Kind.ATTACK, TARGET, 20, seats[0]);
    assertThat(mesh.nodes())
        .filteredOn(each -> each.stateOf(TARGET) == State.EARLY)
        .containsExactly(node);
    assertThat(decisions.earlyBlocks()).map(Block::prefix).containsExactly(TARGET);
    assertThat(decisions.blocksAllowedOrNot()).isEmpty();
    assertThat(decisions.localBlocks()).isEmpty();
    assertThat(mesh.await(20_000, () -> node.stateOf(TARGET) != State.EARLY))
        .isBetween(15_000L, 17_000L);
  }

  @Test
  void theCapHoldsAndClearsOrTheAllowlistEndAnEarlyBlock() {
    decisions.blockEarly(new EarlyRule(3, 0.2, 60_000, 1));
    say(Kind.ATTACK, TARGET, 20, seatsOfThreeSites());
    say(Kind.ATTACK, OTHER, 20, seatsOfThreeSites());
    assertThat(decisions.earlyBlocks()).map(Block::prefix).containsExactly(TARGET);

    say(Kind.CLEAR, TARGET, 100, 0, 1, 2, 3);
    assertThat(decisions.earlyBlocks()).map(Block::prefix).containsExactly(OTHER);

    decisions.allow(List.of(OTHER));
    assertThat(node.stateOf(OTHER)).isEqualTo(State.ALLOWED);
    assertThat(decisions.earlyBlocks()).isEmpty();
  }

  @Test
  void aNodeHasItsEarlyBlocksBackWhenItSaysThatItHasCaughtUp() {
    Entry[] verdicts =
        IntStream.range(0, 5_000)
            .mapToObj(i ->
                new Entry(Kind.ATTACK, Prefix.v4((45 << 24) + (i << 8), 24), Category.DDOS, 20))
            .toArray(Entry[]::new);
    Arrays.stream(seatsOfThreeSites()).forEach(seat -> mesh.node(seat).post(null, verdicts));
    mesh.run(10_000);
    node.kill();
    node.start();
    Decisions restarted = node.core().decisions();
    restarted.blockEarly(new EarlyRule(3, 0.2, 120_000, verdicts.length));
    mesh.await(60_000, () -> node.core().hasCaughtUp());

    assertThat(restarted.earlyBlocks().size()).isEqualTo(verdicts.length);
  }

  @Test
  void anEarlyBlockThatComesAndGoesBeneathALocalOneIsAnnounced() {
    var beneath = new ArrayList<State>();
    decisions.blockEarly(new EarlyRule(3, 0.2, 20_000, 10));
    decisions.announceBeneathLocal(
        (_, from, to) -> beneath.addAll(from == to ? List.of() : List.of(to)));
    decisions.sensed(new Entry(Kind.ATTACK, TARGET, Category.DDOS, 100), 0);
    say(Kind.ATTACK, TARGET, 20, seatsOfThreeSites());
    mesh.run(30_000);

    assertThat(statesAt(node)).containsExactly(State.LOCAL);
    assertThat(beneath).containsExactly(State.WATCH, State.EARLY, State.WATCH);
  }

  private int[] seatsOfThreeSites() {
    List<Reporter> seats = mesh.founders().roster().seats();
    List<String> sites = seats.stream().map(Reporter::site).distinct().limit(3).toList();
    return seats.stream()
        .filter(seat -> sites.contains(seat.site()))
        .mapToInt(Reporter::number)
        .toArray();
  }

  private static List<State> statesAt(TestNode node) {
    return node.changes().stream().map(TestNode.Change::to).toList();
  }

  private void say(Kind kind, Prefix prefix, int confidence, int... seats) {
    for (int seat : seats) {
      mesh.node(seat).post(null, new Entry(kind, prefix, Category.DDOS, confidence));
    }
    mesh.run(4_000);
  }
}
