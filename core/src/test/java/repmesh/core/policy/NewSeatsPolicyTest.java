package repmesh.core.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.policy.PolicyChange.ALLOW;

import java.util.List;
import java.util.TreeSet;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;
import repmesh.core.status.Condition;
import repmesh.core.testing.Attacks;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/** Three seats grow to nine, whose wide majority of six need include no founder. */
class NewSeatsPolicyTest {
  private static final Prefix NETWORK = Prefix.parse("198.51.100.0/24");

  private final TestMesh mesh = TestMesh.ready(3, 1);
  private final Operators operators = new Operators(mesh);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void newSeatsThatCountBeforeTheyHaveThePolicyAreNotFreshWithoutIt(boolean isOlderThanThey) {
    if (isOlderThanThey) {
      operators.publish(operators.joint(ALLOW, NETWORK));
    }
    mesh.filter((_, to, frame) -> to < 3 || MessageType.of(frame) != MessageType.POLICY_CHANGES);
    addSix(9);
    mesh.run(10_000);
    if (!isOlderThanThey) {
      operators.publish(operators.joint(ALLOW, NETWORK));
    }
    cutOffTheFoundersOnceAllCount();
    assertThat(mesh.nodes().subList(3, 9))
        .allMatch(node -> node.stateOf(NETWORK) == State.NONE && !Attacks.isFresh(node));

    mesh.filter((_, _, _) -> true);
    mesh.heal();
    mesh.awaitAll(20_000, node -> Attacks.isFresh(node) && node.stateOf(NETWORK) == State.ALLOWED);
  }

  @Test
  void thoseThatHaveItNeedNoFounder() {
    operators.publish(operators.joint(ALLOW, NETWORK));
    addSix(9);
    cutOffTheFoundersOnceAllCount();
    assertThat(mesh.nodes().subList(3, 9))
        .allMatch(node -> Attacks.isFresh(node) && node.stateOf(NETWORK) == State.ALLOWED);
  }

  @Test
  void norANewSeatThatNeverStarts() {
    operators.publish(operators.joint(ALLOW, NETWORK));
    addSix(6);
    mesh.run(70_000);
    assertThat(mesh.running())
        .allMatch(node -> Attacks.isFresh(node) && node.core().rosterInForce().seatCount() == 9);
  }

  @Test
  void aNewSeatIsNotFreshWhileALargePolicyArrivesSlowly() {
    startBesideALargePolicy(Integer.MAX_VALUE);
    assertThat(mesh.node(3).core().policy().changes()).hasSize(5_000);
  }

  @Test
  void norIfTheRestOfItNeverComes() {
    startBesideALargePolicy(2);
    assertThat(mesh.node(3).core().condition()).isEqualTo(Condition.STALE);
  }

  @Test
  void aMeshThatFirstStartsAfterItsGrowthNeedsNoNewSeatThatIsDown() {
    mesh.running().forEach(TestNode::kill);
    Roster next = new PolicyKeys(Operators.KEYS, 2, 0).applyTo(mesh.founders().roster());
    for (int seat = 3; seat < 6; seat++) {
      next = next.add(TestMesh.applicant(seat), mesh.nowMillis());
    }
    mesh.run(2_000);
    for (int seat = 0; seat < 5; seat++) {
      mesh.add(seat, TestMesh.sign(next), null).start();
    }
    mesh.run(60_000);
    assertThat(mesh.running()).hasSize(5).allMatch(Attacks::isFresh);
  }

  /** It gets so many answers, one in 3 s. Its enforcers add nothing before it is first fresh. */
  private void startBesideALargePolicy(int answers) {
    List<Prefix> blocked = IntStream.range(0, 20).mapToObj(i -> Attacks.block(mesh, i)).toList();
    Stream.concat(blocked.stream(), IntStream.range(20, 5_000).mapToObj(i -> Prefix.v4(i, 32)))
        .map(prefix -> operators.joint(ALLOW, prefix))
        .toList()
        .stream()
        .gather(Gatherers.windowFixed(Policy.MAX_REQUEST))
        .forEach(part -> operators.publish(part.toArray(SignedChange[]::new)));
    var turns = new TreeSet<Long>();
    mesh.filter((_, to, frame) ->
        to < 3
            || MessageType.of(frame) != MessageType.POLICY_CHANGES
            || (turns.size() < answers && turns.add(mesh.nowMillis() / 3_000)));
    addSix(4);
    TestNode added = mesh.node(3);
    for (int second = 0; second < 120; second++) {
      mesh.run(1_000);
      if (added.core().condition() == Condition.FRESH) {
        assertThat(blocked).noneMatch(prefix -> added.stateOf(prefix) == State.BLOCK);
      }
    }
  }

  private void addSix(int running) {
    Roster next = mesh.node(0).core().roster().roster();
    for (int seat = 3; seat < 9; seat++) {
      next = next.add(TestMesh.applicant(seat), mesh.nowMillis() + 30_000);
    }
    SignedRoster signed = TestMesh.sign(next);
    mesh.node(0).core().enrol(signed, _ -> {});
    mesh.run(1_000);
    for (int seat = 3; seat < running; seat++) {
      mesh.add(seat, signed, null).start();
    }
  }

  private void cutOffTheFoundersOnceAllCount() {
    mesh.awaitAll(60_000, node -> node.core().rosterInForce().seatCount() == 9);
    mesh.run(5_000);
    mesh.cut(node -> node < 3);
    mesh.run(35_000);
  }
}
