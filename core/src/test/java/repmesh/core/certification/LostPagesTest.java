package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.certification.Story.TARGET;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Kind;
import repmesh.core.replication.Outcome;
import repmesh.core.roster.Rules;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/** A quorum is acknowledged, all stop before its certificate, and most lose their data folders. */
class LostPagesTest {
  private static final Set<MessageType> WITH_OLD_PAGES =
      Set.of(MessageType.REFILL, MessageType.PROOF, MessageType.PULLED);

  @Test
  void aRefillThatHoldersLeaveUnansweredMakesNobodyFreshWithoutTheBlock() {
    Story story = stoppedWithAnUncertifiedQuorum(Rules.DEFAULT);
    wipe(story, 6, 16);
    story.mesh.filter(
        (from, _, frame) -> from >= 6 || !WITH_OLD_PAGES.contains(MessageType.of(frame)));
    start(story, 4, 16);

    story.always(100_000, Story::blocksIfFresh);

    story.mesh.filter((_, _, _) -> true);
    story.always(20_000, Story::blocksIfFresh);
    story.await(node -> Story.isFresh(node) && Story.blocks(node));
  }

  @Test
  void nobodyIsFreshWhileTheOnlyCopiesAreAway() {
    Story story = withTheOnlyCopiesAway(Rules.DEFAULT);

    story.always(40_000, node -> !Story.isFresh(node));
    assertThat(story.mesh.node(9).core().unreadyReason())
        .contains("page 2 of", "recover --give-up-pages");

    start(story, 4, 5);
    story.always(20_000, Story::blocksIfFresh);
    story.await(node -> Story.isFresh(node) && Story.blocks(node));
  }

  @Test
  void unlessAnOperatorGivesThemUpAtEverySeatThatIsNeeded() {
    Story story = withTheOnlyCopiesAway(Rules.DEFAULT);
    story.mesh.run(15_000);

    List<TestNode> running = story.honest();
    running.subList(1, 10).forEach(node -> assertThat(node.core().giveUpPages()).isTrue());
    story.always(15_000, node -> !Story.isFresh(node));
    assertThat(running.getLast().core().unreadyReason())
        .contains(running.getFirst().core().status().self().name());

    assertThat(running.getFirst().core().giveUpPages()).isTrue();
    story.await(Story::isFresh);
    assertThat(running.getFirst().core().giveUpPages()).isFalse();
  }

  @Test
  void orTheirBlockWouldHaveEnded() {
    var rules = new Rules(0.21, 30_000, 30_000);
    Story story = withTheOnlyCopiesAway(rules);

    story.always(rules.spanMillis() - Timing.PROMISE_MILLIS, node -> !Story.isFresh(node));

    story.mesh.await(30_000, () -> story.honest().stream().allMatch(Story::isFresh));
  }

  @Test
  void pagesThatEverySeatLacksNeedNoOperator() {
    Story story = stoppedWithAnUncertifiedQuorum(Rules.DEFAULT);
    wipe(story, 0, 16);

    start(story, 0, 16);

    story.mesh.awaitAll(20_000, Story::isFresh);
  }

  /** Just W seats run. */
  private static Story withTheOnlyCopiesAway(Rules rules) {
    Story story = stoppedWithAnUncertifiedQuorum(rules);
    wipe(story, 6, 16);
    start(story, 6, 16);
    return story;
  }

  private static Story stoppedWithAnUncertifiedQuorum(Rules rules) {
    var story = new Story(16, 1, rules);
    story.mesh.filter((_, _, frame) -> MessageType.of(frame) != MessageType.CLAIM);
    List<TestNode> accusers = story.mesh.nodes().subList(0, 4);
    // The second pages take the place of the first in their authors' tails.
    for (var prefix : List.of(TARGET, Story.prefix(1))) {
      List<List<Outcome>> outcomes =
          accusers.stream().map(it -> it.post(null, Story.verdict(Kind.ATTACK, prefix))).toList();
      story.mesh.await(5_000, () -> outcomes.stream().noneMatch(List::isEmpty));
      assertThat(outcomes).allMatch(it -> it.getFirst() instanceof Outcome.Acknowledged);
    }
    story.mesh.nodes().forEach(TestNode::kill);
    story.mesh.filter((_, _, _) -> true);
    return story;
  }

  private static void wipe(Story story, int from, int to) {
    story.mesh.nodes().subList(from, to).forEach(node -> node.data().wipe());
  }

  private static void start(Story story, int from, int to) {
    story.mesh.nodes().subList(from, to).forEach(TestNode::start);
  }
}
