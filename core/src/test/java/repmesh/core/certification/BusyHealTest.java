package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.certification.Story.TARGET;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.MeshCore;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;

/** The side that stayed in touch gets the other's backlog in time, the oldest page too. */
class BusyHealTest {
  private static final Entry[] WEAK =
      IntStream.range(0, MeshCore.MAX_REQUEST)
          .mapToObj(i -> new Entry(Kind.ATTACK, Story.prefix(i), Category.SCAN, 1))
          .toArray(Entry[]::new);

  @ParameterizedTest
  @CsvSource({"1, 50", "4, 50", "4, 300"})
  void nobodyIsFreshWithoutABlockThatNeedsTheOldestPageFromBehindTheCut(int away, int delayMillis) {
    var story = new Story(10, 1);
    story.mesh.delay(delayMillis);
    story.mesh.cut(seat -> seat < away);
    story.say(Kind.ATTACK, TARGET, 0, 1);
    story.say(Kind.ATTACK, TARGET, 8, 10);
    for (int second = 0; second < 60; second++) {
      IntStream.range(0, away).forEach(seat -> story.mesh.node(seat).post(null, WEAK));
      story.mesh.run(1_000);
    }
    assertThat(story.honest()).noneMatch(Story::lists);
    assertThat(story.mesh.node(0).core().lastPage(0).number()).isGreaterThan(12);

    story.mesh.heal();
    story.mesh.run(Timing.PROMISE_MILLIS);

    story.always(10_000, node -> Story.blocks(node) && Story.isFresh(node));
  }
}
