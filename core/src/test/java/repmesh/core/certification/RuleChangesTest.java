package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.certification.Story.TARGET;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import repmesh.core.decision.state.State;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;
import repmesh.core.testing.TestNode;
import repmesh.testing.KnownBug;

/** A roster sets a new life and hold, and the nodes restart one by one, as docs/policy.md says. */
class RuleChangesTest {
  private static final Rules SHORT = new Rules(0.21, 20_000, 15_000);

  @Test
  @KnownBug("rule-change")
  void freshNodesAgreeBeforeTheLastHasRestarted() {
    Story story = blockAndChange(Rules.DEFAULT, SHORT, 4);

    assertThat(story.honest().stream().filter(Story::isFresh).map(Story::blocks).distinct())
        .hasSizeLessThan(2);
  }

  @Test
  @KnownBug("rule-change")
  void shorterRulesEndNoEarlierBlock() {
    Story story = blockAndChange(Rules.DEFAULT, SHORT, 5);

    assertThat(story.honest()).map(node -> node.stateOf(TARGET)).containsOnly(State.BLOCK);
  }

  @Test
  @KnownBug("rule-change")
  void longerRulesBringNoEndedBlockBack() {
    Story story = blockAndChange(SHORT, Rules.DEFAULT, 5);

    assertThat(story.honest()).map(node -> node.stateOf(TARGET)).doesNotContain(State.BLOCK);
  }

  private static Story blockAndChange(Rules before, Rules after, int restarts) {
    var story = new Story(5, 1, before);
    story.block(0, 2);
    story.mesh.run(60_000);

    Roster old = story.mesh.founders().roster();
    story.publish(
        old.set(
            Map.of(
                "block_hold_seconds",
                List.of("" + after.holdMillis() / 1_000),
                "verdict_life_seconds",
                List.of("" + after.lifeMillis() / 1_000))));
    story.await(node -> node.core().rosterInForce().version() > old.version());
    story.mesh.startWith(after);
    for (TestNode node : story.mesh.nodes().subList(0, restarts)) {
      node.kill();
      node.start();
      story.mesh.run(20_000);
    }
    return story;
  }
}
