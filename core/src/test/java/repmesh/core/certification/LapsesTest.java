package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.certification.Story.TARGET;
import static repmesh.core.host.Timing.NEVER;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.evidence.Stance;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.roster.Rules;

/** A liar gives the deciding vote, and then takes it away before the block is certified. */
class LapsesTest {
  /** The gap is from the vote to the fork, which comes first if it is negative. */
  @ParameterizedTest
  @ValueSource(ints = {-3_900, -1_000, -10, 0, 5, 100, 400, 900})
  void aVoteThatOneNodeSawAndThatIsThenForkedEndsNoBlock(int gapMillis) {
    var story = new Story(16, gapMillis);
    Liar liar = story.capture(15);
    story.say(Kind.ATTACK, TARGET, 0, 3);
    Runnable vote =
        () ->
            liar.show(
                seat -> seat == 7, story.mesh.nowMillis(), Story.verdict(Kind.ATTACK, TARGET));
    Runnable fork =
        () ->
            IntStream.of(1, 2)
                .forEach(other ->
                    liar.show(
                        seat -> seat != 7,
                        story.mesh.nowMillis(),
                        Story.verdict(Kind.ATTACK, Story.prefix(other))));

    (gapMillis < 0 ? fork : vote).run();
    story.mesh.run(Math.abs(gapMillis));
    (gapMillis < 0 ? vote : fork).run();

    assertAllAgreeAndNoBlockEnded(story);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 500, 3_500})
  void norDoVerdictsThatAreRepeatedAfterThatFork(int gapMillis) {
    var story = new Story(16, gapMillis);
    Liar liar = story.capture(15);
    story.say(Kind.ATTACK, TARGET, 0, 3);
    liar.show(seat -> seat == 7, story.mesh.nowMillis(), Story.verdict(Kind.ATTACK, TARGET));
    story.mesh.await(1_000, () -> Story.enforces(story.mesh.node(7)));
    liar.show(
        seat -> seat != 7, story.mesh.nowMillis(), Story.verdict(Kind.ATTACK, Story.prefix(1)));
    story.mesh.run(gapMillis);

    story.say(Kind.ATTACK, TARGET, 0, 2);

    assertAllAgreeAndNoBlockEnded(story);
  }

  @ParameterizedTest
  @ValueSource(ints = {19_000, 21_000, 23_000, 29_000, 31_000, 32_000, 33_000, 60_000})
  void aBackdatedVoteThatOneNodeSawEndsNoBlock(int ageMillis) {
    var story = new Story(16, ageMillis, new Rules(0.21, 20_000, 600_000));
    Liar liar = story.capture(15);
    story.say(Kind.ATTACK, TARGET, 0, 3);
    long stampMillis = story.mesh.nowMillis();
    story.mesh.run(ageMillis);

    liar.show(seat -> seat == 7, stampMillis, Story.verdict(Kind.ATTACK, TARGET));

    assertAllAgreeAndNoBlockEnded(story);
  }

  /**
   * Just W seats run, so the mesh's watermark cannot tell that node that the quorum is too late.
   */
  @Test
  void aBackdatedVoteThatOnlyAStartingNodeCountsMakesNobodyStale() {
    var story = new Story(6, 1, new Rules(0.21, 20_000, 600_000));
    Liar liar = story.capture(5);
    story.mesh.node(4).kill();
    story.say(Kind.ATTACK, TARGET, 0, 1);
    long stampMillis = story.mesh.nowMillis();
    story.mesh.run(43_000);
    liar.show(seat -> seat < 4, stampMillis, Story.verdict(Kind.ATTACK, TARGET));
    story.mesh.run(500);

    story.mesh.node(3).kill();
    story.mesh.node(3).start();

    story.always(10_000, node -> node.number() == 3 || Story.isFresh(node));
    story.always(20_000, node -> Story.isFresh(node) && !Story.enforces(node));
  }

  @Test
  void aVoteThatStayedOnAnIslandForALifeMakesNoBlockAtTheHeal() {
    var story = new Story(6, 1, new Rules(0.21, 20_000, 600_000));
    Liar liar = story.capture(5);
    story.say(Kind.ATTACK, TARGET, 0, 1);
    story.mesh.cut(seat -> seat >= 4);
    story.mesh.run(2_000);
    liar.show(seat -> seat == 4, story.mesh.nowMillis(), Story.verdict(Kind.ATTACK, TARGET));
    story.mesh.run(60_000);
    assertThat(Story.enforces(story.mesh.node(4))).as("set-up").isTrue();

    story.mesh.heal();

    story.await(node -> Story.isFresh(node) && !Story.enforces(node));
    assertThat(story.unblocked()).isEmpty();
  }

  @Test
  void liarsCannotDateAQuorumOfUnderTheThresholdBackByOverALife() {
    var story = new Story(6, 1, new Rules(0.21, 20_000, 60_000));
    Liar liar = story.capture(5);
    long oldMillis = story.mesh.nowMillis() - 25_000;
    var verdict = new Entry(Kind.ATTACK, TARGET, Category.OTHER, 62);
    IntStream.of(0, 1).forEach(seat -> story.mesh.node(seat).post(null, verdict));
    story.mesh.run(500);

    liar.claimInTurn(NEVER, List.of(), new Finding.Quorum(Stance.ATTACK, TARGET, oldMillis));

    story.always(5_000, node -> !Story.enforces(node));
  }

  @Test
  void aBlockThatABareMajorityRenewsIsListedWithoutABreak() {
    var story = new Story(7, 1, new Rules(0.21, 20_000, 20_000));
    IntStream.range(4, 7).forEach(seat -> story.mesh.node(seat).kill());
    story.mesh.run(12_000);
    story.say(Kind.ATTACK, TARGET, 0, 2);
    story.mesh.run(25_000);
    story.say(Kind.ATTACK, TARGET, 0, 2);

    for (int millis = 0; millis < 20_000; millis += 10) {
      story.mesh.run(10);
      assertThat(story.honest())
          .allMatch(node -> Story.lists(node) && !node.core().decisions().localBlocks().isEmpty());
    }
  }

  private static void assertAllAgreeAndNoBlockEnded(Story story) {
    story.always(20_000, Story::isFresh);
    assertThat(story.unblocked()).isEmpty();
    assertThat(story.honest().stream().map(Story::blocks).distinct()).hasSize(1);
    story.awaitReady();
  }
}
