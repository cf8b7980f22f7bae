package repmesh.core.explain;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.explain.InquiriesTest.RULES;
import static repmesh.core.explain.InquiriesTest.TARGET;
import static repmesh.core.explain.InquiriesTest.ask;
import static repmesh.core.explain.InquiriesTest.blocked;
import static repmesh.core.explain.InquiriesTest.provenAccusers;
import static repmesh.core.explain.InquiriesTest.ready;
import static repmesh.core.explain.InquiriesTest.say;
import static repmesh.core.explain.InquiriesTest.why;

import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.decision.state.Block;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Kind;
import repmesh.core.roster.Rules;
import repmesh.core.status.Condition;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;

class FormerRulesTest {
  @Test
  void aBlockFromBeforeANewHoldIsStillExplained() {
    TestMesh mesh = blocked(7, 1, 2);
    mesh.run(30_000);
    mesh.startWith(new Rules(0.21, 20_000, 60_000));
    mesh.node(6).kill();
    mesh.node(6).start();
    mesh.run(15_000);

    assertThat(provenAccusers(why(mesh, 6))).containsExactlyInAnyOrder(0, 1);
  }

  @Test
  void soIsOneWhoseAccusersWereFurtherApartThanTheNewLife() {
    TestMesh mesh = ready(7, 1);
    say(mesh, Kind.ATTACK, 90, 0, 1);
    mesh.run(14_000);
    say(mesh, Kind.ATTACK, 90, 1, 2);
    mesh.run(30_000);
    mesh.startWith(new Rules(0.21, 10_000, RULES.holdMillis()));
    mesh.node(6).kill();
    mesh.node(6).start();
    mesh.run(15_000);

    assertThat(provenAccusers(why(mesh, 6))).containsExactlyInAnyOrder(0, 1);
  }

  @Test
  void soIsOneThatHasEndedSinceAtANodeThatWasWiped() {
    TestMesh mesh = ready(7, 1);
    long quorumMillis = mesh.nowMillis();
    say(mesh, Kind.ATTACK, 90, 0, 1);
    mesh.run(14_000);
    say(mesh, Kind.ATTACK, 90, 1, 2);
    var block = new Block(TARGET, mesh.nowMillis(), quorumMillis + RULES.spanMillis() - 100);
    mesh.run(30_000);
    var next = new Rules(0.21, 10_000, 60_000);
    mesh.startWith(next);
    mesh.node(6).kill();
    mesh.node(6).data().wipe();
    mesh.node(6).start();
    mesh.run(15_000);

    Explanation why = ask(mesh, 6, about(block, mesh.nowMillis(), next));

    assertThat(provenAccusers(why)).containsExactlyInAnyOrder(0, 1);
    assertThat(why.rules()).isEqualTo(RULES);
  }

  @Test
  void aLaterBlockIsNotExplainedByAFormerLife() {
    TestMesh mesh = ready(7, 1);
    var next = new Rules(0.21, 10_000, RULES.holdMillis());
    mesh.startWith(next);
    mesh.nodes().forEach(TestNode::kill);
    mesh.nodes().forEach(TestNode::start);
    mesh.run(60_000);
    long firstMillis = mesh.nowMillis();
    say(mesh, Kind.ATTACK, 90, 0, 1);
    mesh.run(14_000);
    say(mesh, Kind.ATTACK, 90, 1, 2);
    var block = new Block(TARGET, mesh.nowMillis(), firstMillis + RULES.spanMillis());
    mesh.run(30_000);

    assertThat(ask(mesh, 6, about(block, mesh.nowMillis(), next)).rules()).isEqualTo(next);
  }

  /** A seat endorses any time up to that of a quorum which it has found. */
  @Test
  void aQuorumIsFoundThoughAMuchEarlierTimeWasCertifiedForIt() {
    TestMesh mesh = blocked(7, 1, 2);
    var block = new Block(TARGET, mesh.nowMillis(), mesh.nowMillis() - 30_000 + RULES.spanMillis());
    mesh.run(30_000);

    assertThat(provenAccusers(ask(mesh, 6, about(block, mesh.nowMillis(), RULES))))
        .containsExactlyInAnyOrder(0, 1);
  }

  private static Question about(Block block, long atMillis, Rules rules) {
    var enforced = List.of(new PastState.Enforced(TARGET, State.BLOCK, block));
    return new Question(
        TARGET, true, true, new PastState(atMillis, Condition.FRESH, rules, enforced, List.of()));
  }
}
