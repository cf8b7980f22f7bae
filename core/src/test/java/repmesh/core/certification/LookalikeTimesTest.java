package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.certification.Story.TARGET;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import repmesh.core.decision.state.State;
import repmesh.core.testing.TestNode;

/**
 * Each test plays two histories. In one a block is seconds old, and in the other it has long ended.
 * The machines have the same disks, clocks and uptimes in both, so no rule is right in both.
 */
class LookalikeTimesTest {
  private static final long HOURS = 2 * 3_600_000;

  private record View(long clockMillis, long meshMillis, State state, boolean isSure) {}

  @Test
  void clocksThatAreAllAheadAtABootOfAllLookLikeALongOutage() {
    List<View> ahead = afterAnOutage(story -> step(story, HOURS));
    List<View> longDown = afterAnOutage(story -> story.mesh.run(HOURS));

    assertAlike(ahead, longDown);
    assertThat(longDown).allMatch(it -> it.state == State.NONE);
  }

  @Test
  void aSuspensionOfTheOnlyRunningNodeLooksLikeAStepOfAllClocks() {
    List<View> stepped = withOneRunning(story -> step(story, HOURS));
    List<View> slept =
        withOneRunning(story -> {
          story.mesh.nodes().forEach(node -> node.suspend(HOURS, false));
          story.mesh.run(HOURS);
        });

    assertAlike(stepped, slept);
    assertThat(stepped).allMatch(it -> it.state == State.BLOCK && !it.isSure);
  }

  private static List<View> afterAnOutage(Consumer<Story> meanwhile) {
    return play(0, meanwhile);
  }

  private static List<View> withOneRunning(Consumer<Story> meanwhile) {
    return play(1, meanwhile);
  }

  private static List<View> play(int running, Consumer<Story> meanwhile) {
    var story = new Story(3, 1);
    story.block(0, 2);
    story.mesh.run(3_000);
    List<TestNode> down = story.mesh.nodes().subList(running, 3);
    down.forEach(TestNode::cutPower);
    meanwhile.accept(story);
    story.mesh.run(1_000);
    down.forEach(TestNode::start);
    story.mesh.run(30_000);
    return story.honest().stream()
        .map(it ->
            new View(it.wallMillis(), it.core().meshMillis(), it.stateOf(TARGET), Story.isSure(it)))
        .toList();
  }

  private static void step(Story story, long millis) {
    story.mesh.nodes().forEach(node -> node.stepClock(millis));
  }

  private static void assertAlike(List<View> one, List<View> other) {
    assertThat(one).hasSize(3).isEqualTo(other);
  }
}
