package repmesh.core.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static repmesh.core.policy.Operators.ALICE;
import static repmesh.core.policy.Operators.BOB;
import static repmesh.core.policy.Operators.CAROL;
import static repmesh.core.policy.Operators.ON_CALL;
import static repmesh.core.policy.PolicyChange.ALLOW;
import static repmesh.core.policy.PolicyChange.DAY_MILLIS;
import static repmesh.core.policy.PolicyChange.DENY;
import static repmesh.core.policy.PolicyChange.REMOVE;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.bytes.Hash;
import repmesh.core.decision.Decisions;
import repmesh.core.decision.state.Block;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.Roster;
import repmesh.core.testing.Attacks;
import repmesh.core.testing.FakeSigner;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/** What keys may change, and what then holds. */
class PolicyTest {
  private static final Prefix NETWORK = Prefix.parse("198.51.100.0/24");

  private final TestMesh mesh = TestMesh.ready(7, 1);
  private final Operators operators = new Operators(mesh);

  @Test
  void itOverridesABlockAndMovesNoTally() {
    Prefix blocked = Attacks.block(mesh, 1);
    mesh.run(2_000);
    double support = mesh.node(3).core().decisions().support(blocked);

    operators.publish(
        operators.alone(ON_CALL, ALLOW, blocked, 5_000), operators.joint(DENY, NETWORK));

    assertEverywhere(blocked, State.ALLOWED);
    assertEverywhere(NETWORK, State.DENIED);
    Decisions decisions = mesh.node(3).core().decisions();
    assertThat(decisions.support(blocked)).isEqualTo(support);
    assertThat(decisions.support(NETWORK)).isZero();
    assertThat(decisions.blocksAllowedOrNot()).extracting(Block::prefix).containsExactly(blocked);
    mesh.run(5_000);
    assertEverywhere(blocked, State.BLOCK);
    assertThat(mesh.node(3).changes())
        .filteredOn(it -> it.prefix().equals(blocked))
        .extracting(TestNode.Change::to)
        .endsWith(State.BLOCK, State.ALLOWED, State.BLOCK);
  }

  @Test
  void anEntryKeepsItsLengthThroughAnOutageThatTheClocksDispute() {
    Prefix blocked = Attacks.block(mesh, 1);
    operators.publish(operators.alone(ON_CALL, ALLOW, blocked, 120_000));
    mesh.nodes().forEach(TestNode::kill);
    mesh.nodes().forEach(node -> node.stepClock(node.number() < 2 ? 900_000 : -3_600_000));

    mesh.nodes().forEach(TestNode::start);

    mesh.run(115_000);
    assertEverywhere(blocked, State.ALLOWED);
    assertThat(mesh.nodes()).allMatch(node -> node.core().decisions().isInDoubt(blocked));
    mesh.run(20_000);
    assertEverywhere(blocked, State.BLOCK);
    assertThat(mesh.nodes()).noneMatch(node -> node.core().decisions().isInDoubt(blocked));
  }

  @Test
  void changesThatAreMadeAtOnceAllStand() {
    operators.publish(operators.joint(DENY, NETWORK));
    SignedChange allow = operators.sign(operators.draft(1, ALLOW, NETWORK, CAROL), CAROL, BOB);
    mesh.run(20);
    SignedChange deny = operators.joint(DENY, NETWORK);
    operators.submit(1, allow);
    operators.submit(5, deny);
    mesh.run(2_000);

    assertThat(mesh.nodes())
        .allSatisfy(node ->
            assertThat(node.core().policy().view().entries())
                .extracting(PolicyView.InForce::change)
                .containsExactly(allow.change(), deny.change()));
    assertEverywhere(NETWORK, State.ALLOWED);
    operators.publish(operators.joint(DENY, NETWORK));
    assertEverywhere(NETWORK, State.DENIED);
  }

  @Test
  void whatWasRemovedCannotBeReplayed() {
    SignedChange deny = operators.joint(DENY, NETWORK);
    SignedChange allow = operators.alone(ON_CALL, ALLOW, NETWORK, DAY_MILLIS);
    operators.publish(deny, allow);
    operators.publish(operators.joint(REMOVE, NETWORK));

    assertRefused(deny, "has replaced it");
    assertRefused(allow, "has replaced it");
  }

  @Test
  void norCanItOnceTheKeyThatRemovedItIsGone() {
    SignedChange deny = operators.joint(DENY, NETWORK);
    operators.publish(deny);
    operators.publish(operators.sign(operators.draft(0, REMOVE, NETWORK, CAROL), CAROL, BOB));

    operators.enrol(new PolicyKeys(Operators.KEYS.subList(0, 2), 2, mesh.nowMillis()));

    assertThat(mesh.node(2).core().policy().changes()).isEmpty();
    assertRefused(deny, "dated before");
  }

  @Test
  void oneKeyTakesBackOnlyWhatItAllowedAlone() {
    operators.publish(
        operators.joint(DENY, NETWORK),
        operators.alone(ON_CALL, ALLOW, NETWORK, DAY_MILLIS),
        operators.alone(ALICE, ALLOW, NETWORK, DAY_MILLIS));

    operators.publish(operators.alone(ALICE, REMOVE, NETWORK, DAY_MILLIS));
    assertEverywhere(NETWORK, State.ALLOWED);
    operators.publish(operators.alone(ON_CALL, REMOVE, NETWORK, DAY_MILLIS));
    assertEverywhere(NETWORK, State.DENIED);
  }

  @Test
  void oneKeyOnlyAllowsALittleForADay() {
    assertThatThrownBy(() -> operators.alone(ON_CALL, DENY, NETWORK, 1))
        .hasMessageContaining("only allow");
    assertThatThrownBy(() -> operators.alone(ON_CALL, "outcome", NETWORK, 1))
        .hasMessageContaining("only allow");
    assertThatThrownBy(() -> operators.alone(ON_CALL, ALLOW, NETWORK, DAY_MILLIS + 1))
        .hasMessageContaining("a day");
    assertThatThrownBy(() -> operators.alone(ON_CALL, ALLOW, NETWORK.widenedTo(15), 1))
        .hasMessageContaining("wider");
    long later = mesh.nowMillis() + DAY_MILLIS;
    var postdated =
        new PolicyChange(
            ALLOW, NETWORK.toString(), ON_CALL.key(), true, later, later + DAY_MILLIS, 0, "", "");
    assertRefused(operators.sign(postdated, ON_CALL), "ahead");
  }

  @Test
  void whatIsNotProperlySignedChangesNothing() {
    PolicyChange deny = operators.draft(0, DENY, NETWORK, ALICE);
    assertRefused(operators.sign(deny), "has not signed");
    assertRefused(operators.sign(deny, ALICE), "short of signatures");
    assertRefused(operators.sign(deny, ALICE, ON_CALL), "short of signatures");
    assertRefused(operators.sign(deny, BOB, CAROL), "has not signed");
    assertRefused(operators.sign(deny, ALICE, FakeSigner.numbered(1)), "not one of");
    assertRefused(
        new SignedChange(deny, operators.joint(ALLOW, NETWORK).approvals()), "does not match");
    assertRefused(operators.sign(deny, ALICE).signedBy(BOB, Hash.NONE), "does not match");
  }

  @Test
  void aNodeRefusesAKeyThatIsAtItsCap() {
    for (int i = 0; i < PolicySet.ON_CALL_PER_DAY; i++) {
      operators.submit(0, operators.alone(ON_CALL, ALLOW, Prefix.v4(i, 32), DAY_MILLIS));
    }
    assertThatThrownBy(
            () -> operators.submit(0, operators.alone(ON_CALL, ALLOW, NETWORK, DAY_MILLIS)))
        .hasMessageContaining("at most 32");
    operators.publish(operators.alone(ALICE, ALLOW, NETWORK, DAY_MILLIS));
    assertThat(mesh.node(6).core().policy().view().entries()).hasSize(33);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 150, 400})
  void aThiefWithASeatVoidsTheKeyAndMakesNobodyStale(int gapMillis) {
    operators.publish(operators.alone(ALICE, ALLOW, NETWORK, DAY_MILLIS));
    for (int i = 0; i < 150; i++) {
      SignedChange stolen = operators.alone(ON_CALL, ALLOW, Prefix.v4(i << 16, 16), DAY_MILLIS);
      mesh.inject(6, i % 6, new PolicyMessage.PolicyChanges(List.of(stolen)));
      mesh.run(gapMillis);
      assertThat(mesh.nodes())
          .allMatch(Attacks::isFresh)
          .allMatch(node -> node.core().policy().changes().size() <= 66);
    }
    Attacks.staysFresh(mesh, 12_000);
    for (TestNode node : mesh.nodes()) {
      assertThat(node.core().policy().view().allowed()).containsExactly(NETWORK);
      assertThat(node.warnings()).singleElement().asString().contains("on-call", "stolen");
    }
  }

  @Test
  void aRosterWithoutTheKeyEndsWhatItAllowed() {
    SignedChange allow = operators.alone(ON_CALL, ALLOW, NETWORK, DAY_MILLIS);
    operators.publish(allow);
    operators.enrol(new PolicyKeys(Operators.KEYS.subList(0, 3), 2, 0));
    assertRefused(allow, "not one of");
  }

  @Test
  void anUnknownKindIsKeptAndPassedOn() {
    SignedChange unknown = operators.joint("later_kind", NETWORK);
    operators.publish(unknown, operators.joint(DENY, NETWORK));
    operators.publish(operators.joint(REMOVE, NETWORK));

    assertEverywhere(NETWORK, State.NONE);
    assertThat(mesh.node(6).core().policy().changes())
        .extracting(SignedChange::change)
        .contains(unknown.change());
  }

  @Test
  void aNoteCannotBreakOrReverseTheLineThatASignerReads() {
    for (int mark : new int[] {'\n', 0x2028, 0x2029, 0x202e, 0x2067}) {
      String note = "a" + Character.toString(mark);
      assertThatThrownBy(() ->
              new PolicyChange(DENY, NETWORK.toString(), ON_CALL.key(), false, 1, 2, 0, note, ""))
          .hasMessageContaining("one line");
    }
  }

  @Test
  void aWatchedPrefixInsideADenyIsDenied() {
    operators.publish(operators.joint(DENY, NETWORK.widenedTo(16)));
    mesh.nodes()
        .forEach(node -> node.post(null, new Entry(Kind.ATTACK, NETWORK, Category.SCAN, 10)));
    mesh.awaitAll(10_000, node -> node.core().decisions().stateOf(NETWORK) == State.WATCH);

    assertThat(mesh.node(0).core().decisions().decide(NETWORK).state()).isEqualTo(State.DENIED);
  }

  @Test
  void aNodeTakesNoDenyOfASeatsAddressFromAClient() {
    Roster next = mesh.node(0).core().roster().roster().move("sensor-3", "198.51.100.7:7300");
    mesh.node(0).core().enrol(TestMesh.sign(next), _ -> {});
    mesh.run(2_000);

    assertThatThrownBy(() -> operators.submit(0, operators.joint(DENY, NETWORK)))
        .hasMessageContaining("would cut off the seat sensor-3");
  }

  @Test
  void aThiefsBurstOverSlowLinksMakesNobodyStale() {
    mesh.delay(400);
    Attacks.staysFresh(mesh, 20_000);
    for (int i = 0; i < 150; i++) {
      SignedChange stolen = operators.alone(ON_CALL, ALLOW, Prefix.v4(i << 16, 16), DAY_MILLIS);
      mesh.inject(6, i % 6, new PolicyMessage.PolicyChanges(List.of(stolen)));
      mesh.run(200);
      assertThat(mesh.nodes()).as("after %d changes", i).allMatch(Attacks::isFresh);
    }
  }

  @Test
  void norDoesOneThatGoesOnAfterItHasVoidedADay() {
    mesh.delay(400);
    Attacks.staysFresh(mesh, 20_000);
    for (int i = 0; i < 140; i++) {
      long dated = mesh.nowMillis() - (i < 72 ? DAY_MILLIS : 0);
      var change =
          new PolicyChange(
              ALLOW,
              Prefix.v4(i << 16, 16).toString(),
              ON_CALL.key(),
              true,
              dated,
              dated + DAY_MILLIS,
              0,
              "",
              "");
      mesh.inject(
          6, i % 6, new PolicyMessage.PolicyChanges(List.of(operators.sign(change, ON_CALL))));
      mesh.run(i < 72 ? 100 : 200);
      assertThat(mesh.nodes()).as("after %d changes", i).allMatch(Attacks::isFresh);
    }
  }

  @Test
  void aNodeThatGetsAllOfABurstButNotAnEarlierAllowTurnsStale() {
    Attacks.staysFresh(mesh, 20_000);
    mesh.filter(
        (from, to, frame) -> to != 5 || MessageType.of(frame) != MessageType.POLICY_CHANGES);
    operators.publish(operators.joint(ALLOW, NETWORK));

    for (int i = 1; i <= 60; i++) {
      SignedChange stolen =
          operators.alone(
              i % 2 == 0 ? ON_CALL : Operators.BOB, ALLOW, Prefix.v4(i << 16, 16), DAY_MILLIS);
      operators.submit(5, stolen);
      mesh.run(500);
      if (i >= 20) {
        assertThat(Attacks.isFresh(mesh.node(5))).as("after %d changes", i).isFalse();
      }
    }
    assertThat(mesh.node(5).stateOf(NETWORK)).isEqualTo(State.NONE);
  }

  /** From a client, and from a peer. */
  private void assertRefused(SignedChange change, String reason) {
    assertThatThrownBy(() -> operators.submit(0, change))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining(reason);
    mesh.inject(6, 1, new PolicyMessage.PolicyChanges(List.of(change)));
    mesh.run(5_000);
    assertEverywhere(NETWORK, State.NONE);
  }

  private void assertEverywhere(Prefix prefix, State state) {
    assertThat(mesh.running()).extracting(node -> node.stateOf(prefix)).containsOnly(state);
  }
}
