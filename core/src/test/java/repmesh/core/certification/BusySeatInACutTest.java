package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.certification.Story.TARGET;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import repmesh.core.evidence.SmallEvidence;
import repmesh.core.log.EvidenceBudget;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.roster.Roster;
import repmesh.core.testing.Bursts;
import repmesh.core.testing.TestNode;

/** In a cut the horizon stands still, so a seat that keeps to its quota has ever more verdicts. */
class BusySeatInACutTest {
  @Test
  void aQuorumFromTheStartOfTheCutIsEnforcedThroughoutAndCertifiedAtTheHeal() {
    var story = new Story(6, 1);
    Roster roster = story.mesh.founders().roster();
    var least = new EvidenceBudget(roster.set(Map.of(EvidenceBudget.SETTING, List.of("1"))));
    story.honest().forEach(node -> SmallEvidence.shareOut(node.core(), least));
    List<TestNode> side = story.mesh.nodes().subList(0, 3);
    story.mesh.cut(seat -> seat < 3);
    story.say(Kind.ATTACK, TARGET, 0, 2);

    int perPost = least.quotaPerSecond() * 10;
    for (int post = 0; post < 6 * 18; post++) {
      side.getFirst()
          .post(
              null,
              Bursts.prefixes(post * perPost, perPost).stream()
                  .map(prefix -> new Entry(Kind.ATTACK, prefix, Category.SCAN, 1))
                  .toArray(Entry[]::new));
      story.mesh.run(10_000);
      assertThat(side).as("after %d s", 10 * post).allMatch(Story::lists);
    }
    story.mesh.heal();

    story.always(30_000, Story::blocksIfFresh);
    assertThat(story.honest()).allMatch(Story::isFresh);
  }
}
