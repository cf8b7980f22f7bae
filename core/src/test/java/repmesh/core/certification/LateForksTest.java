package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.certification.Story.TARGET;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.decision.state.State;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.testing.Bursts;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/** A liar's vote is needed, and it takes that away at the worst moment. */
class LateForksTest {
  /** Without a third honest accuser there is no renewal, as if the forker had never voted. */
  @ParameterizedTest
  @CsvSource({"1, 3, true", "2, 3, true", "3, 3, true", "1, 2, true", "1, 2, false"})
  void aForkLetsOlderClearsLiftOnlyWhatTheyWouldHaveWithoutTheForker(
      int seed, int accusers, boolean forkerVotes) {
    var story = new Story(11, seed);
    Liar forker = story.capture(10);
    List<Prefix> prefixes = Bursts.prefixes(0, 5_000);
    Bursts.post(story.mesh, Kind.ATTACK, Entry.CERTAIN, prefixes, 0, 1, 2);
    story.mesh.run(5_000);
    Bursts.post(story.mesh, Kind.CLEAR, Entry.CERTAIN, prefixes, 3, 4);
    Bursts.post(
        story.mesh, Kind.ATTACK, Entry.CERTAIN, prefixes, IntStream.range(0, accusers).toArray());
    forker.show(
        _ -> true,
        story.mesh.nowMillis(),
        prefixes.stream()
            .limit(forkerVotes ? prefixes.size() : 1)
            .map(it -> Story.verdict(Kind.ATTACK, it))
            .toArray(Entry[]::new));
    // Claims stall for a moment. Then new blocks go before the renewals, and lifts before both.
    story.mesh.filter((from, _, frame) -> from != 10 && MessageType.of(frame) != MessageType.CLAIM);
    List<Prefix> burst = Bursts.prefixes(5_000, 20_000);
    Bursts.post(story.mesh, Kind.ATTACK, Entry.CERTAIN, burst, 5, 6, 7);

    forker.show(_ -> true, story.mesh.nowMillis(), Story.verdict(Kind.ATTACK, TARGET));
    Bursts.post(story.mesh, Kind.CLEAR, Entry.CERTAIN, prefixes, 9);
    story.mesh.run(2_000);
    story.mesh.filter((from, _, _) -> from != 10);
    story.mesh.run(15_000);

    for (TestNode node : story.honest()) {
      assertThat(node.core().credibility().standings().getLast().share()).isZero();
      assertThat(node.changes().stream().filter(it -> it.from() == State.BLOCK).count())
          .isEqualTo(accusers == 3 ? 0 : prefixes.size());
    }
  }

  /** The gap is from the fork to the debt, which comes first if it is negative. */
  @ParameterizedTest
  @ValueSource(ints = {-1_000, 0, 1_000})
  void aForkAndASavedUpDebtOfAnotherLiarEndNoQuorumOfHonestSeats(int gapMillis) {
    Story story = findForkAndCompleteADebt(4, 14, gapMillis);

    assertThat(story.unlisted()).isEmpty();
    assertThat(story.honest()).allMatch(Story::blocks);
  }

  @ParameterizedTest
  @CsvSource({"14, -1000", "14, 0", "14, 1000", "15, -1000", "15, 0", "15, 1000"})
  void aQuorumThatNeedsTheForkerIsNeverABlock(int debtor, int gapMillis) {
    Story story = findForkAndCompleteADebt(3, debtor, gapMillis);

    assertThat(story.unblocked()).isEmpty();
    assertThat(story.honest()).noneMatch(Story::lists);
  }

  private static Story findForkAndCompleteADebt(int accusers, int debtor, int gapMillis) {
    var story = new Story(16, 1);
    var ring = new Ring(story, 3);
    ring.runToSecond(5);
    ClaimMessage.Certificate debt = saveUpADebt(story, ring, debtor);
    story.mesh.nodes().subList(8, 13).forEach(TestNode::kill);
    story.mesh.filter((from, _, _) -> from != 13 && from != 14);
    story.mesh.run(15_000);
    var forker = new Liar(story.mesh, 15);
    story.say(Kind.ATTACK, TARGET, 0, accusers);
    story.say(Kind.ATTACK, TARGET, 15, 16);
    story.await(Story::awaitsCertificate);
    story.mesh.run(10_000);

    Runnable fork =
        () -> forker.show(_ -> true, story.mesh.nowMillis(), Story.verdict(Kind.CLEAR, TARGET));
    Runnable complete = () -> new Liar(story.mesh, 13).send(_ -> true, debt);
    (gapMillis < 0 ? complete : fork).run();
    story.mesh.run(Math.abs(gapMillis));
    (gapMillis < 0 ? fork : complete).run();
    story.mesh.run(1_000);
    Ring.require(ring.shareAt(story.mesh.node(0)) < (debtor == 14 ? 0.08 : 0.14), "all is known");
    story.mesh.nodes().subList(8, 13).forEach(TestNode::start);
    story.awaitReady();
    story.mesh.run(10_000);
    return story;
  }

  private static ClaimMessage.Certificate saveUpADebt(Story story, Ring ring, int debtor) {
    story.mesh.filter((_, _, frame) -> MessageType.of(frame) != MessageType.CLAIM);
    story.mesh.node(debtor).post(null, Story.verdicts(Kind.ATTACK, 100));
    story.mesh.run(1_000);
    ring.honest().forEach(node -> node.post(null, Story.verdicts(Kind.CONFIRM_BENIGN, 100)));
    story.mesh.run(3_000);
    ring.capture();
    List<Finding> debts =
        story.mesh.node(0).core().credibility().estimates().int2IntEntrySet().stream()
            .<Finding>map(it -> new Finding.Debt(it.getIntKey(), it.getIntValue()))
            .toList();
    Claim claim = Claim.of(13, ring.turnMillis(), Timing.NEVER, List.of(), debts);
    return ring.complete(
        ring.asIfCounted(new ClaimMessage.Certificate(claim, List.of())),
        Liar.all(claim).mask(),
        0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aQuorumThatAForkHasTakenAwayDoesNotTurnIntoABlockAsItLapses(boolean anOlderOneStays) {
    var story = new Story(7, 1);
    Liar liar = story.capture(6);
    story.mesh.loseAll(MessageType.CLAIM);
    story.say(Kind.ATTACK, TARGET, 0, anOlderOneStays ? 1 : 0);
    story.say(Kind.ATTACK, TARGET, 1, 2);
    liar.show(_ -> true, story.mesh.nowMillis(), Story.verdict(Kind.ATTACK, TARGET));
    story.mesh.run(6_000);

    liar.show(_ -> true, story.mesh.nowMillis(), Story.verdict(Kind.ATTACK, Story.prefix(1)));
    story.mesh.run(1_500);

    story.always(10_000, node -> !Story.blocks(node) && Story.lists(node) == anOlderOneStays);
  }
}
