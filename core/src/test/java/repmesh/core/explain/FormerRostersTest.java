package repmesh.core.explain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static repmesh.core.explain.InquiriesTest.RULES;
import static repmesh.core.explain.InquiriesTest.TARGET;
import static repmesh.core.explain.InquiriesTest.ask;
import static repmesh.core.explain.InquiriesTest.provenAccusers;
import static repmesh.core.explain.InquiriesTest.ready;
import static repmesh.core.explain.InquiriesTest.say;
import static repmesh.core.explain.InquiriesTest.why;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import repmesh.core.decision.state.Block;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Kind;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;
import repmesh.core.status.Condition;
import repmesh.core.testing.TestMesh;

/** Three of seven seats block at 30%, and then the roster and the threshold change. */
class FormerRostersTest {
  private final TestMesh mesh = ready(7, 1);

  @Test
  void aHeldBlockIsStatedByTheRosterAndThresholdThatMadeIt() {
    block();
    retireAnAccuser();
    restartWithThreshold(0.45);

    assertMadeAtThirtyPercent(why(mesh, 6));
  }

  @Test
  void soIsItsPastBeforeAndAfterTheChange() {
    Block block = block();
    long beforeMillis = mesh.nowMillis();
    retireAnAccuser();
    Rules next = restartWithThreshold(0.45);

    Explanation before = whyAt(block, beforeMillis, RULES);
    assertMadeAtThirtyPercent(before);
    assertThat(before.subject().decision().support()).isCloseTo(0.3, within(1e-9));
    assertMadeAtThirtyPercent(whyAt(block, mesh.nowMillis(), next));
  }

  @Test
  void aThresholdThatItWouldStillMeetIsNotTakenForItsOwn() {
    block();
    restartWithThreshold(0.25);

    assertMadeAtThirtyPercent(why(mesh, 6));
  }

  @Test
  void aBlockFromAfterTheChangeIsStatedByTheNewRoster() {
    enrol(mesh.founders().roster().retire("sensor-4"), 4);
    block();
    mesh.run(30_000);

    assertThat(why(mesh, 6).support(true)).isCloseTo(0.35, within(1e-9));
  }

  @Test
  void aNodeThatWasDownForBothDoesNotKnowTheRoster() {
    mesh.node(6).kill();
    mesh.run(30_000);
    say(mesh, Kind.ATTACK, 70, 0, 3);
    mesh.run(30_000);
    retireAnAccuser();
    mesh.node(6).start();
    mesh.run(30_000);

    assertThat(why(mesh, 6).subject().state()).isEqualTo(State.BLOCK);
    assertThat(why(mesh, 6).accusationsBasis().known()).isFalse();
    assertMadeAtThirtyPercent(why(mesh, 5));
  }

  private static void assertMadeAtThirtyPercent(Explanation why) {
    assertThat(provenAccusers(why)).containsExactly(0, 1, 2);
    assertThat(why.support(true)).isCloseTo(0.3, within(1e-9));
    assertThat(why.rules().threshold()).isEqualTo(0.21);
    assertThat(why.roster().version()).isEqualTo(1);
  }

  private Block block() {
    say(mesh, Kind.ATTACK, 70, 0, 3);
    mesh.await(10_000, () -> mesh.node(6).core().decisions().isCertified(TARGET));
    mesh.run(5_000);
    return Objects.requireNonNull(mesh.node(6).core().decisions().pooledBlock(TARGET));
  }

  private void retireAnAccuser() {
    enrol(mesh.founders().roster().retire("sensor-0"), 0);
  }

  private void enrol(Roster next, int leaving) {
    mesh.node(5).core().enrol(TestMesh.sign(next), _ -> {});
    mesh.await(20_000, () -> mesh.node(5).core().rosterInForce().version() == 2);
    mesh.node(leaving).kill();
    mesh.run(10_000);
  }

  private Rules restartWithThreshold(double threshold) {
    var next = new Rules(threshold, RULES.lifeMillis(), RULES.holdMillis());
    mesh.startWith(next);
    mesh.node(6).kill();
    mesh.node(6).start();
    mesh.run(30_000);
    return next;
  }

  private Explanation whyAt(Block block, long atMillis, Rules rules) {
    var enforced = List.of(new PastState.Enforced(TARGET, State.BLOCK, block));
    var past = new PastState(atMillis, Condition.FRESH, rules, enforced, List.of());
    return ask(mesh, 6, new Question(TARGET, true, true, past));
  }
}
