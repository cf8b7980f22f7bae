package repmesh.core.certification;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.certification.Story.TARGET;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.decision.state.Block;
import repmesh.core.decision.state.State;
import repmesh.core.evidence.Stance;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;
import repmesh.core.testing.Bursts;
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
    story.await(node -> !Story.lists(node));
    story.block(0, 2);

    story.always(30_000, Story::blocks);
    story.await(node -> Story.isFresh(node) && !Story.lists(node));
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
        .map(node -> node.core().decisions().blocks().getFirst().untilMillis())
        .allMatch(millis -> millis < renewedMillis + Rules.DEFAULT.spanMillis());
    story.mesh.filter((from, _, _) -> from != 6);
    story.mesh.run(5_000);

    assertThat(story.honest())
        .map(node -> node.core().decisions().blocks().getFirst().untilMillis() - renewedMillis)
        .allMatch(millis -> Math.abs(millis - Rules.DEFAULT.spanMillis()) < 1_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {90, 600})
  void aVerdictFromTheLastSecondsOfABlockCountsTowardTheNext(int nextLifeSeconds) {
    var story = new Story(5, 1, new Rules(0.21, 90_000, 10_000));
    story.block(0, 2);
    story.mesh.run(95_000);
    story.say(Kind.ATTACK, TARGET, 2, 3);
    story.mesh.run(nextLifeSeconds == 90 ? 8_000 : 102_000);
    change(story, new Rules(0.21, nextLifeSeconds * 1_000L, 3_600_000), 0);
    story.restartAll(0);
    story.awaitReady();

    story.say(Kind.ATTACK, TARGET, 3, 4);

    story.mesh.run(Timing.PROMISE_MILLIS);
    assertThat(story.honest())
        .allMatch(node -> Story.blocks(node) == (node.core().decisions().support(TARGET) > 0.21))
        .allMatch(node -> Story.blocks(node) || nextLifeSeconds > 90);
  }

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "a restart", "more verdicts"})
  void aShorterHoldMovesNoEndOfARenewalThatWaits(String next) {
    var story = new Story(5, 1);
    List<Prefix> prefixes = Bursts.prefixes(0, 4_000);
    Bursts.post(story.mesh, Kind.ATTACK, Entry.CERTAIN, prefixes, 0, 1);
    story.mesh.run(45_000);
    long endMillis = story.mesh.nowMillis() + Rules.DEFAULT.spanMillis();
    Bursts.post(story.mesh, Kind.ATTACK, Entry.CERTAIN, prefixes, 0, 1);
    story.mesh.run(1_000);

    change(story, new Rules(0.21, 600_000, 600_000), 0);
    story.mesh.run(4_000);
    switch (next) {
      case "a restart" -> story.restartAll(0);
      case "more verdicts" -> Bursts.post(story.mesh, Kind.ATTACK, Entry.CERTAIN, prefixes, 2, 3);
      default -> {}
    }

    story.awaitReady();
    story.always(70_000, Story::isFresh);
    for (TestNode node : story.honest()) {
      assertThat(
              node.core().decisions().blocks().stream()
                  .filter(block -> Math.abs(block.untilMillis() - endMillis) < 2_000)
                  .count())
          .isEqualTo(prefixes.size());
    }
  }

  @Test
  void aLongerLifeBringsNoEndedLocalBlockBack() {
    var story = new Story(7, 1, SHORT);
    story.say(Kind.ATTACK, TARGET, 0, 1);
    story.mesh.run(30_000);

    change(story, Rules.DEFAULT, 1);

    assertThat(story.mesh.node(0).stateOf(TARGET)).isEqualTo(State.NONE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "clears far apart", "newer accusers"})
  void aShorterLifeLosesNoLiftThatWaits(String twist) {
    var story = new Story(11, 3);
    story.block(8, 11);
    story.mesh.nodes().subList(7, 11).forEach(TestNode::kill);
    Bursts.post(story.mesh, Kind.CLEAR, Entry.CERTAIN, List.of(TARGET), 0, 1);
    story.mesh.run(twist.equals("clears far apart") ? 100_000 : 1_000);
    Bursts.post(story.mesh, Kind.CLEAR, Entry.CERTAIN, List.of(TARGET), 2);
    story.mesh.run(5_000);
    boolean isAccused = twist.equals("newer accusers");
    if (isAccused) {
      story.say(Kind.ATTACK, TARGET, 3, 5);
    }
    story.mesh.run(300_000);

    change(story, new Rules(0.21, 60_000, 3_600_000), 7);
    assertThat(story.honest()).allMatch(Story::blocks).noneMatch(Story::isSure);
    story.mesh.nodes().subList(7, 10).forEach(TestNode::start);
    story.mesh.run(30_000);

    assertThat(story.honest()).allMatch(Story::isFresh).map(Story::blocks).containsOnly(isAccused);
  }

  @Test
  void norOneThatWasFoundJustBeforeAllStopped() {
    var story = new Story(11, 3);
    story.block(8, 11);
    story.mesh.nodes().subList(7, 11).forEach(TestNode::kill);
    change(story, new Rules(0.21, 60_000, 3_600_000), 0);
    Bursts.post(story.mesh, Kind.CLEAR, Entry.CERTAIN, List.of(TARGET), 0, 1);
    story.mesh.run(100_000);
    story.say(Kind.CLEAR, TARGET, 2, 3);
    story.mesh.run(1_000);

    story.honest().forEach(TestNode::kill);
    story.mesh.nodes().forEach(TestNode::start);

    story.await(node -> Story.isFresh(node) && !Story.lists(node));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHigherThresholdMovesNoEndThatWasShownAndLosesNoRenewalThatMeetsIt(boolean allAtOnce) {
    var story = new Story(5, 1);
    List<Prefix> prefixes = Bursts.prefixes(0, 4_000);
    Bursts.post(story.mesh, Kind.ATTACK, 60, prefixes, 0, 1);
    story.mesh.run(20_000);
    story.publish(story.mesh.founders().roster().set(Map.of("threshold", List.of("0.3"))));
    story.mesh.startWith(new Rules(0.3, 600_000, 3_600_000));
    story.mesh.run(20_000);
    long endMillis = story.mesh.nowMillis() + Rules.DEFAULT.spanMillis();
    Bursts.post(story.mesh, Kind.ATTACK, 60, prefixes, 0, 1);
    Bursts.post(story.mesh, Kind.ATTACK, 60, prefixes.subList(2_000, 4_000), 2);
    Map<Prefix, Long> shown = endsAt(story.mesh.node(0));

    for (TestNode node : story.honest()) {
      node.core().checkpoint();
      node.kill();
      node.start();
      if (!allAtOnce) {
        story.awaitReady();
      }
    }
    story.mesh.run(45_000);

    assertThat(story.honest())
        .allMatch(Story::isFresh)
        .map(RuleChangesTest::endsAt)
        .allSatisfy(ends -> {
          assertThat(prefixes)
              .allMatch(it -> requireNonNull(ends.get(it)) >= requireNonNull(shown.get(it)));
          assertThat(prefixes.subList(2_000, 4_000))
              .allMatch(it -> requireNonNull(ends.get(it)) > endMillis - 2_000);
        });
  }

  private static Story blockAndChange(Rules before, Rules after, int restarts) {
    var story = new Story(5, 1, before);
    story.block(0, 2);
    story.mesh.run(60_000);
    change(story, after, restarts);
    return story;
  }

  @Test
  void aShorterLifeMovesNoEndThatWasShownWhileRenewalsWaited() {
    var story = new Story(3, 1);
    List<Prefix> prefixes = Bursts.prefixes(0, 4_000);
    Bursts.post(story.mesh, Kind.ATTACK, 50, prefixes, 0, 1);
    story.mesh.run(20_000);
    Bursts.post(story.mesh, Kind.ATTACK, 50, prefixes, 0);
    story.mesh.run(200_000);
    Bursts.post(story.mesh, Kind.ATTACK, 50, prefixes, 1);
    Map<Prefix, Long> shown = endsAt(story.mesh.node(0));

    change(story, new Rules(0.21, 60_000, 3_600_000), 0);
    for (TestNode node : story.honest()) {
      node.core().checkpoint();
      node.kill();
      node.start();
      story.awaitReady();
    }

    story.always(45_000, Story::isFresh);
    Map<Prefix, Long> ends = endsAt(story.mesh.node(0));
    assertThat(prefixes)
        .allMatch(it -> requireNonNull(ends.get(it)) >= requireNonNull(shown.get(it)));
  }

  private static Map<Prefix, Long> endsAt(TestNode node) {
    return node.core().decisions().blocks().stream()
        .collect(Collectors.toMap(Block::prefix, Block::untilMillis));
  }

  private static void change(Story story, Rules after, int restarts) {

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
  }
}
