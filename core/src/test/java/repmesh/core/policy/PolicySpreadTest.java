package repmesh.core.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static repmesh.core.policy.Operators.ALICE;
import static repmesh.core.policy.Operators.BOB;
import static repmesh.core.policy.Operators.ON_CALL;
import static repmesh.core.policy.PolicyChange.ALLOW;
import static repmesh.core.policy.PolicyChange.DENY;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.MeshCore;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.decision.state.State;
import repmesh.core.gossip.GossipMessage;
import repmesh.core.gossip.Item;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Sections;
import repmesh.core.log.entry.Prefix;
import repmesh.core.testing.Attacks;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/** Eleven seats, of which two may lie and seven are a wide majority. */
class PolicySpreadTest {
  private static final Prefix NETWORK = Prefix.parse("198.51.100.0/24");
  private static final List<Integer> LIARS = List.of(9, 10);

  private final TestMesh mesh = TestMesh.ready(11, 2);
  private final Operators operators = new Operators(mesh);
  private final TestNode away = mesh.node(4);

  @Test
  void aChangeIsEverywhereWithinTwoSecondsOverSlowLinks() {
    mesh.delay(100);
    operators.submit(0, operators.joint(DENY, NETWORK));
    assertThat(mesh.awaitAll(10_000, node -> node.stateOf(NETWORK) == State.DENIED))
        .isLessThan(2_000);
    assertThat(away.core().decisions().decide(Prefix.parse("198.51.100.7/32")).state())
        .isEqualTo(State.DENIED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"down", "wiped", "cut"})
  void aNodeThatWasAwayHoldsItBeforeItIsFresh(String fault) {
    Prefix blocked = Attacks.block(mesh, 1);
    if (fault.equals("cut")) {
      mesh.cut(node -> node == away.number());
      mesh.await(11_000, () -> !Attacks.isFresh(away));
    } else {
      away.kill();
    }
    operators.publish(operators.joint(ALLOW, blocked));

    mesh.filter((_, _, frame) -> MessageType.of(frame) != MessageType.POLICY_CHANGES);
    mesh.heal();
    if (fault.equals("wiped")) {
      forget(away);
    }
    if (!away.isRunning()) {
      away.start();
    }
    for (int i = 0; i < 150; i++) {
      lie(new byte[0]);
      mesh.run(100);
      assertThat(Attacks.isFresh(away)).isFalse();
    }
    mesh.filter((from, _, frame) ->
        !LIARS.contains(from) || MessageType.of(frame) != MessageType.POLICY_CHANGES);
    mesh.await(10_000, () -> Attacks.isFresh(away));
    assertThat(away.stateOf(blocked)).isEqualTo(State.ALLOWED);
  }

  @Test
  void liarsWhoNameAPolicyThatDoesNotExistKeepNobodyStale() {
    away.kill();
    operators.publish(operators.joint(DENY, NETWORK));
    away.data().wipe();
    away.start();
    for (int i = 0; i < 200; i++) {
      var invented = new Hash(i, 1, 2, 3);
      lie(Arrays.copyOf(invented.toBytes(), 33));
      LIARS.forEach(
          liar -> mesh.inject(liar, away.number(), new PolicyMessage.PolicyDigest(invented)));
      mesh.run(100);
      assertThat(Attacks.isFresh(mesh.node(0))).isTrue();
      assertThat(i < 50 || Attacks.isFresh(away)).isTrue();
    }
    assertThat(away.stateOf(NETWORK)).isEqualTo(State.DENIED);
  }

  @Test
  void whatIsAcknowledgedOutlastsAPowerCutOfAll() {
    mesh.nodes().forEach(node -> node.takeForEachSync(700));
    operators.publish(operators.joint(DENY, NETWORK));
    mesh.nodes().forEach(TestNode::cutPower);
    mesh.nodes().forEach(TestNode::start);
    awaitAllFreshWith(1);
  }

  @Test
  void oneDiskRestoresIt() {
    operators.publish(operators.joint(DENY, NETWORK));
    mesh.nodes().forEach(TestNode::kill);
    mesh.nodes().stream().skip(1).forEach(PolicySpreadTest::forget);
    mesh.nodes().forEach(TestNode::start);
    awaitAllFreshWith(1);
  }

  @Test
  void anIslandDoesNotAcknowledgeItButPassesItOnLater() {
    mesh.cut(node -> node < 6);
    SignedChange deny = operators.joint(DENY, NETWORK);
    List<Policy.Copies> answer = operators.submit(0, deny);
    mesh.await(6_000, () -> !answer.isEmpty());
    assertThat(answer).containsExactly(new Policy.Copies(6, 7));

    mesh.heal();
    mesh.awaitAll(2_000, node -> node.stateOf(NETWORK) == State.DENIED);
    operators.publish(deny);
  }

  @Test
  void aFullPolicyTakesOnlyReplacementsAndReachesAWipedNode() {
    IntStream.range(0, PolicySet.MOST_JOINT)
        .mapToObj(i -> operators.joint(DENY, Prefix.v4(i, 32)))
        .gather(Gatherers.windowFixed(Policy.MAX_REQUEST))
        .forEach(some -> operators.submit(1, some.toArray(SignedChange[]::new)));
    assertThatThrownBy(() -> operators.submit(1, operators.joint(DENY, NETWORK)))
        .hasMessageContaining("full");
    mesh.awaitAll(
        9_000, node -> node.core().policy().view().entries().size() == PolicySet.MOST_JOINT);
    operators.publish(operators.joint(ALLOW, Prefix.v4(7, 32)));

    away.kill();
    forget(away);
    away.start();
    awaitAllFreshWith(PolicySet.MOST_JOINT);
  }

  /** A draft holds no secret, so the thief of a key that is about to go can add its signature. */
  @Test
  void aChangeThatSomeHeldWithASpareSignatureOutlastsThatKey() {
    SignedChange deny = operators.joint(DENY, NETWORK);
    operators.submit(away.number(), operators.sign(deny.change(), ALICE, BOB, ON_CALL));
    operators.publish(deny);

    operators.enrol(new PolicyKeys(Operators.KEYS.subList(0, 3), 2, 0));

    mesh.awaitAll(2_000, node -> node.stateOf(NETWORK) == State.DENIED);
    assertThat(mesh.nodes()).allMatch(Attacks::isFresh);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 20})
  void changesThatKeepComingAtManyNodesMakeNobodyStale(int gapMillis) {
    mesh.delay(100);

    for (int i = 0; i < 20_000 / gapMillis; i++) {
      operators.submit(i % 11, operators.joint(DENY, Prefix.v4(i, 32)));
      mesh.run(gapMillis);
      assertThat(mesh.nodes()).allMatch(Attacks::isFresh);
    }
  }

  /** Seven acknowledge it. Two of those lie and one is wiped, and four had missed it. */
  @Test
  void aWipedSeatDoesNotHelpLiarsToHideAChange() {
    mesh.cut(node -> node < 4);
    mesh.run(11_000);
    List<Policy.Copies> answer = operators.submit(5, operators.joint(DENY, NETWORK));
    mesh.await(6_000, () -> !answer.isEmpty());
    assertThat(answer).containsExactly(new Policy.Copies(7, 7));

    away.kill();
    away.data().wipe();
    IntStream.range(5, 9).forEach(node -> mesh.node(node).kill());
    mesh.filter((_, _, frame) -> MessageType.of(frame) != MessageType.POLICY_CHANGES);
    mesh.heal();
    away.start();

    for (int i = 0; i < 150; i++) {
      lie(new byte[0]);
      mesh.run(100);
      assertThat(Attacks.isFresh(mesh.node(0))).as("fresh without the change").isFalse();
      assertThat(!Attacks.isFresh(away) || away.stateOf(NETWORK) == State.DENIED).isTrue();
    }
    assertThat(away.stateOf(NETWORK)).isEqualTo(State.DENIED);
  }

  private static void forget(TestNode node) {
    node.data().wipe();
    node.besideKey().save("policy", new byte[] {0});
  }

  private void awaitAllFreshWith(int entries) {
    mesh.await(
        10_000,
        () -> {
          assertThat(mesh.nodes())
              .filteredOn(Attacks::isFresh)
              .allMatch(node -> node.core().policy().view().entries().size() == entries);
          return mesh.nodes().stream().allMatch(Attacks::isFresh);
        });
  }

  /**
   * Each liar signs a heartbeat with that section, newer than its own. The first section counts.
   */
  private void lie(byte[] section) {
    for (int liar : LIARS) {
      MeshCore core = mesh.node(liar).core();
      var out = new ByteWriter();
      out.number(Sections.Tag.POLICY.number());
      out.bytes(section);
      out.raw(core.sections().bytes());
      var heartbeat =
          Heartbeat.sign(
              mesh.node(liar).signatures(),
              liar,
              mesh.nowMillis() + 200,
              core.lastPage(liar).head(),
              new Sections(out.toBytes()));
      for (int victim : List.of(0, away.number())) {
        mesh.inject(liar, victim, new GossipMessage.Relay(List.of(Item.of(heartbeat))));
      }
    }
  }
}
