package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.decision.state.State;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Kind;
import repmesh.core.testing.TestNode;

class LateNodeTest {
  private static final long BLOCKED_MILLIS = 15_000;

  /**
   * The benchmark's judge calls the late block false, or missing. It must never be a fresh answer.
   */
  @Test
  void aNodeThatHearsOfABlockOnlyAfterItsLiftSaysStale() {
    int shownAfterTheLift = 0;
    for (long frameMillis : List.of(20L, 30L, 50L, 100L)) {
      var story = new Story(10, frameMillis);
      TestNode late = story.mesh.node(9);
      late.takeForEachFrame(frameMillis);
      story.mesh.run(20_000);
      story.say(Kind.ATTACK, Story.TARGET, 0, 4);
      story.mesh.run(Timing.PROMISE_MILLIS);
      story.always(BLOCKED_MILLIS - Timing.PROMISE_MILLIS, Story::blocksIfFresh);
      story.say(Kind.CLEAR, Story.TARGET, 0, 6);
      story.mesh.run(Timing.PROMISE_MILLIS);
      long dueMillis = story.mesh.nowMillis();
      late.takeForEachFrame(0);

      story.mesh.await(
          600_000,
          () -> {
            assertThat(Story.isFresh(late) && Story.enforces(late)).isFalse();
            return late.backlogMillis() == 0 && late.core().unreadyReason() == null;
          });

      story.always(Timing.PROMISE_MILLIS, node -> !Story.enforces(node));
      shownAfterTheLift +=
          late.changes().stream()
                  .anyMatch(it ->
                      (it.to() == State.BLOCK || it.to() == State.LOCAL)
                          && it.atMillis() > dueMillis)
              ? 1
              : 0;
    }
    assertThat(shownAfterTheLift).isPositive();
  }
}
