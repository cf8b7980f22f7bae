package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.certification.Story.TARGET;

import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Kind;
import repmesh.core.replication.Outcome;
import repmesh.core.roster.Rules;
import repmesh.core.testing.TestNode;

/** A node hears all the others, and nobody hears its deciding verdict. */
class OneWayCutTest {
  private static final long LIFE_MILLIS = 33_000;

  private final Story story = new Story(7, 1, new Rules(0.21, LIFE_MILLIS, 3_600_000));
  private final TestNode unheard = story.mesh.node(3);

  @Test
  void itsBlockSpreadsIfTheCutEndsWithinALife() {
    blockAloneFor(LIFE_MILLIS - 3_000);

    story.await(node -> Story.isFresh(node) && Story.blocks(node));

    assertThat(story.unlisted()).isEmpty();
  }

  @Test
  void afterALongerCutNoFreshNodeHasABlockThatNobodyAcknowledged() {
    blockAloneFor(LIFE_MILLIS + 13_000);

    story.always(10_000, node -> !Story.isFresh(node) || !Story.lists(node));

    assertThat(story.honest()).allMatch(Story::isFresh);
  }

  private void blockAloneFor(long millis) {
    story.say(Kind.ATTACK, TARGET, 5, 6);
    story.mesh.filter((from, _, _) -> from != unheard.number());
    List<Outcome> answer = unheard.post(null, Story.verdict(Kind.ATTACK, TARGET));
    story.mesh.run(10_000);
    // The silent links are closed by now.
    story.mesh.cut(seat -> seat == unheard.number());
    story.mesh.run(millis - 10_000);
    assertThat(answer).singleElement().isInstanceOf(Outcome.NotDurable.class);
    assertThat(story.honest()).filteredOn(Story::lists).containsExactly(unheard);
    assertThat(Story.isFresh(unheard)).isFalse();
    story.mesh.filter((_, _, _) -> true);
    story.mesh.heal();
  }
}
