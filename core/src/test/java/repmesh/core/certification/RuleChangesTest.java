package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.certification.Story.TARGET;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import repmesh.core.decision.state.State;
import repmesh.core.evidence.Stance;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Kind;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/** A roster sets a new life and hold, and the nodes restart one by one, as docs/policy.md says. */
class RuleChangesTest {
  private static final Rules SHORT = new Rules(0.21, 20_000, 15_000);

  @Test
  void freshNodesAgreeBeforeTheLastHasRestarted() {
    Story story = blockAndChange(Rules.DEFAULT, SHORT, 4);

    assertThat(story.honest().stream().filter(Story::isFresh).map(Story::blocks).distinct())
        .hasSizeLessThan(2);
  }

  @Test
  void shorterRulesEndNoEarlierBlock() {
    Story story = blockAndChange(Rules.DEFAULT, SHORT, 5);

    assertThat(story.honest()).map(node -> node.stateOf(TARGET)).containsOnly(State.BLOCK);
  }

  @Test
  void longerRulesBringNoEndedBlockBack() {
    Story story = blockAndChange(SHORT, Rules.DEFAULT, 5);

    assertThat(story.honest()).map(node -> node.stateOf(TARGET)).doesNotContain(State.BLOCK);
  }

  @Test
  void anEarlierBlockOutlastsTheShorterHistoryARenewalAndAWipe() {
    Story story = blockAndChange(Rules.DEFAULT, SHORT, 5);
    story.say(Kind.ATTACK, TARGET, 2, 4);
    story.mesh.run(17 * 60_000);

    TestNode wiped = story.mesh.node(4);
    wiped.kill();
    wiped.data().wipe();
    wiped.start();
    story.awaitReady();

    assertThat(story.honest()).allMatch(Story::blocks);
  }

  @Test
  void aBlockAfterALiftEndsByTheNewRulesAtNodesThatHaveNotRestartedToo() {
    Story story = blockAndChange(Rules.DEFAULT, SHORT, 2);
    story.say(Kind.CLEAR, TARGET, 0, 5);
    story.await(node -> !Story.blocks(node));
    story.block(0, 2);

    story.always(30_000, Story::blocks);
    story.await(node -> Story.isFresh(node) && !Story.blocks(node));
  }

  @Test
  void aLiarCannotChooseWhenATrueBlockEnds() {
    var story = new Story(7, 1);
    Liar liar = story.capture(6);
    story.block(0, 2);
    story.mesh.run(5_000);
    long renewedMillis = story.mesh.nowMillis() - 100;
    story.mesh.filter((from, _, frame) -> from != 6 && MessageType.of(frame) != MessageType.CLAIM);
    story.say(Kind.ATTACK, TARGET, 0, 2);

    liar.claimInTurn(
        Timing.NEVER,
        List.of(),
        new Finding.Quorum(Stance.ATTACK, TARGET, renewedMillis, 86_400_000));
    story.mesh.run(5_000);

    assertThat(story.honest())
        .map(node -> node.core().decisions().blocks().getFirst().untilMillis() - renewedMillis)
        .allMatch(millis -> Math.abs(millis - Rules.DEFAULT.spanMillis()) < 1_000);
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
