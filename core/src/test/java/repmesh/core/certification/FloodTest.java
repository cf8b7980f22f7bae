package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.certification.Story.TARGET;

import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.evidence.EvidenceStore;
import repmesh.core.evidence.SmallEvidence;
import repmesh.core.evidence.Weights;
import repmesh.core.host.Timing;
import repmesh.core.log.EvidenceBudget;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.replication.Outcome;
import repmesh.core.roster.Roster;
import repmesh.core.testing.Bursts;
import repmesh.core.testing.MemoryFolder;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/**
 * Evidence with less room than the roster states drops its oldest verdicts. It may cost time, but
 * no right answer.
 */
class FloodTest {
  /** The flood takes a third more. */
  private static final int BYTES = 180_000;

  private final Story story = new Story(10, 1);

  FloodTest() {
    story.honest().forEach(node -> SmallEvidence.limit(node.core(), BYTES));
  }

  @Test
  void aFloodThatFitsCostsNeitherABlockNorFreshness() {
    story.honest().forEach(node -> SmallEvidence.limit(node.core(), 2 * BYTES));
    story.say(Kind.ATTACK, TARGET, 0, 1);
    floodFrom(0, 2);
    story.say(Kind.ATTACK, TARGET, 1, 3);
    story.mesh.run(Timing.PROMISE_MILLIS);

    story.always(
        20_000, node -> Story.blocks(node) && Story.isFresh(node) && !node.core().isPartial());
  }

  @Test
  void aPrefixThatIsNewDuringAFloodIsBlockedAndLifted() {
    story.honest().forEach(node -> SmallEvidence.limit(node.core(), 2 * BYTES));
    floodFrom(0, 2);

    story.block(0, 3);
    story.say(Kind.CLEAR, TARGET, 7, 10);
    story.mesh.run(Timing.PROMISE_MILLIS);

    story.always(5_000, node -> !Story.lists(node) && Story.isFresh(node));
  }

  @Test
  void nobodyIsFreshWithoutABlockWhoseFirstVerdictsWereDropped() {
    story.say(Kind.ATTACK, TARGET, 0, 2);
    floodFrom(0, 2);

    story.say(Kind.ATTACK, TARGET, 2, 3);
    story.mesh.run(Timing.PROMISE_MILLIS);

    story.always(
        20_000, node -> Story.blocks(node) || (!Story.isFresh(node) && node.core().isPartial()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "restart", "disk"})
  void aBlockWhoseFirstVerdictsWereDroppedComesBeforeAnyNodeIsFreshAgain(String faultOfAll) {
    story.say(Kind.ATTACK, TARGET, 0, 2);
    floodFrom(0, 2);
    story.say(Kind.ATTACK, TARGET, 2, 3);
    story.mesh.run(Timing.PROMISE_MILLIS);
    assertThat(story.honest()).noneMatch(Story::lists);
    if (faultOfAll.equals("restart")) {
      story.restartAll(1_000);
      story.honest().forEach(node -> SmallEvidence.limit(node.core(), BYTES));
    } else if (faultOfAll.equals("disk")) {
      for (TestNode node : story.honest()) {
        MemoryFolder.Content content = node.data().backup();
        content.spooled().clear();
        node.data().restore(content);
      }
    }

    story.always(story.mesh.rules().lifeMillis() + 90_000, Story::blocksIfFresh);

    assertThat(story.honest()).allMatch(Story::isFresh);
  }

  /** By the heal the verdicts that were dropped are past their life, and still make a block. */
  @Test
  void soDoesOneThatALongCutHadSplit() {
    story.mesh.cut(seat -> seat < 5);
    story.say(Kind.ATTACK, TARGET, 4, 7);
    for (int seat : List.of(4, 5)) {
      story.mesh.node(seat).post(null, Story.verdicts(Kind.ATTACK, 5_000));
      story.mesh.node(seat).post(null, Story.verdicts(Kind.CLEAR, 5_000));
    }
    story.mesh.run(story.mesh.rules().lifeMillis() + 90_000);

    story.mesh.heal();

    story.always(40_000, Story::blocksIfFresh);
    assertThat(story.honest()).allMatch(Story::isFresh);
  }

  @Test
  void aBlockWhoseFirstClearsWereDroppedIsNotCalledSureOnceTheNodesAreFreshAgain() {
    story.block(5, 8);
    story.say(Kind.CLEAR, TARGET, 0, 2);
    floodFrom(0, 2);
    story.say(Kind.CLEAR, TARGET, 2, 3);
    story.mesh.run(Timing.PROMISE_MILLIS);

    story.always(
        story.mesh.rules().lifeMillis() + 90_000,
        node -> !Story.blocks(node) || !Story.isSure(node));

    assertThat(story.honest()).allMatch(Story::isFresh);
  }

  @Test
  void droppedAccusationsStillHoldUpALift() {
    story.block(0, 3);
    story.say(Kind.CLEAR, TARGET, 7, 9);
    floodFrom(0, 3);
    story.say(Kind.ATTACK, TARGET, 0, 3);

    story.say(Kind.CLEAR, TARGET, 9, 10);

    story.always(20_000, Story::blocks);
  }

  @Test
  void otherBlocksAreCertifiedMeanwhileAndAllAreReadyAfterALife() {
    floodFrom(0, 2);
    story.mesh.run(Timing.PROMISE_MILLIS);
    assertThat(story.mesh.node(5).core().unreadyReason()).contains("the evidence is full");

    story.block(5, 8);

    story.mesh.run(story.mesh.rules().lifeMillis() + 60_000);
    story.awaitReady();
  }

  @Test
  void aSingleFullNodeSaysPartial() {
    story.honest().stream().skip(1).forEach(node -> SmallEvidence.limit(node.core(), 8 * BYTES));

    floodFrom(0, 2);

    story.always(
        20_000, node -> Story.isFresh(node) && node.core().isPartial() == (node.number() == 0));
  }

  @Test
  void aSeatBeyondItsShareLosesItsOwnVoteAtEveryNodeAndNobodyIsPartialOrStale() {
    story.honest().forEach(node -> SmallEvidence.limit(node.core(), Long.MAX_VALUE));
    story.losePullsOfClaims();
    story.mesh.filter((_, _, frame) -> MessageType.of(frame) != MessageType.CLAIM);
    Bursts.post(story.mesh, Kind.ATTACK, 80, List.of(TARGET), 0, 1, 2);
    Bursts.post(story.mesh, Kind.ATTACK, 1, Bursts.prefixes(0, 50_000), 0);
    story.await(Story::awaitsCertificate);

    var least = new EvidenceBudget(withTheLeastMemory());
    story.honest().forEach(node -> SmallEvidence.shareOut(node.core(), least));
    story.await(node -> !Story.lists(node));
    story.mesh.filter((_, _, _) -> true);

    story.awaitReady();
    story.always(20_000, node -> Story.isFresh(node) && !node.core().isPartial());
    story.block(3, 4);
  }

  @Test
  void aSeatThatFloodsItsOwnVerdictsOutOfTheEvidenceLosesItsWeightAndARestartDoesNotMendThat() {
    story.honest().forEach(node -> SmallEvidence.limit(node.core(), Long.MAX_VALUE));
    var least = new EvidenceBudget(withTheLeastMemory());
    story.honest().forEach(node -> SmallEvidence.shareOut(node.core(), least));
    story.say(Kind.ATTACK, TARGET, 0, 1);

    Bursts.post(story.mesh, Kind.ATTACK, 1, Bursts.prefixes(0, 50_000), 0);
    Bursts.post(story.mesh, Kind.ATTACK, 1, Bursts.prefixes(0, (int) least.shareOf(1)), 1);

    Predicate<TestNode> onlyItHasSunk =
        node ->
            SmallEvidence.weightsOf(node.core()).of(0) < Weights.FULL / 100
                && SmallEvidence.weightsOf(node.core()).of(1) == Weights.FULL;
    story.await(onlyItHasSunk);
    story.mesh.run(story.mesh.rules().memoryMillis() + 120_000);
    story.restartAll(1_000);
    story.awaitReady();
    story.always(30_000, onlyItHasSunk);
  }

  @Test
  void anAuthorKeepsToTheQuotaThatTheRostersMemoryGives() {
    story.honest().forEach(node -> SmallEvidence.limit(node.core(), Long.MAX_VALUE));
    stateTheLeastMemory();
    story.mesh.run(Timing.SPREAD_MILLIS);

    Bursts.post(story.mesh, Kind.ATTACK, 1, Bursts.prefixes(0, 7_000), 0);

    assertThat(story.mesh.node(0).post(null, Story.verdicts(Kind.ATTACK, 1_000)))
        .singleElement()
        .isInstanceOf(Outcome.OverAllowance.class);
  }

  @Test
  void anAuthorRefusesWhatTheStatedMemoryCouldNotKeep() {
    story.honest().forEach(node -> SmallEvidence.limit(node.core(), Long.MAX_VALUE));
    stateTheLeastMemory();
    story.mesh.run(Timing.SPREAD_MILLIS);
    EvidenceStore evidence = SmallEvidence.storeOf(story.mesh.node(0).core());
    for (int page = 0; page < 240; page++) {
      List<Entry> entries =
          Bursts.prefixes(page * 5_000, 5_000).stream()
              .map(prefix -> new Entry(Kind.ATTACK, prefix, Category.SCAN, 1))
              .toList();
      evidence.file(page % 10, story.mesh.nowMillis(), entries);
    }
    story.mesh.run(Timing.SPREAD_MILLIS);

    assertThat(story.mesh.node(0).post(null, Story.verdicts(Kind.ATTACK, 100)))
        .singleElement()
        .isInstanceOf(Outcome.Overloaded.class);
  }

  private void stateTheLeastMemory() {
    story.publish(withTheLeastMemory());
  }

  private Roster withTheLeastMemory() {
    return story.mesh.founders().roster().set(Map.of(EvidenceBudget.SETTING, List.of("1")));
  }

  private void floodFrom(int from, int to) {
    int count = 10_000 / (to - from);
    IntStream.range(from, to)
        .forEach(seat ->
            Bursts.post(story.mesh, Kind.ATTACK, 1, Bursts.prefixes(seat * count, count), seat));
  }
}
