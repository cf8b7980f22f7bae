package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.certification.Story.TARGET;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.evidence.SmallEvidence;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Kind;
import repmesh.core.testing.Bursts;

/**
 * A full evidence drops the verdicts of the busiest seats. It may cost time, but no right answer.
 */
class FloodTest {
  /** The flood takes a third more. */
  private static final int BYTES = 1 << 18;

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

    story.always(5_000, node -> !Story.blocks(node) && Story.isFresh(node));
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

  private void floodFrom(int from, int to) {
    int count = 10_000 / (to - from);
    IntStream.range(from, to)
        .forEach(seat ->
            Bursts.post(story.mesh, Kind.ATTACK, 1, Bursts.prefixes(seat * count, count), seat));
  }
}
