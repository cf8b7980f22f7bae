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

import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.credibility.LateOutcome;
import repmesh.core.decision.state.State;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;
import repmesh.core.testing.Attacks;
import repmesh.core.testing.FakeSigner;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/** Carol's key is replaced, in a mesh of five seats, of which three are a wide majority. */
class KeyReplacementTest {
  private static final Prefix NETWORK = Prefix.parse("198.51.100.0/24");

  private final TestMesh mesh = TestMesh.ready(5, 1);
  private final Operators operators = new Operators(mesh);
  private final TestNode away = mesh.node(4);

  @Test
  void aRenewalsDraftUndoesNothingThatWasConfirmedMeanwhile() {
    Prefix other = Prefix.parse("203.0.113.0/24");
    operators.publish(operators.joint(DENY, NETWORK), operators.joint(DENY, other));
    PolicyKeys next = withoutCarol();
    SignedChange[] draft = renewals();
    operators.publish(operators.joint(REMOVE, NETWORK));

    operators.publish(draft);
    publishIfNothingIsLost(next);

    assertEverywhere(NETWORK, State.NONE);
    assertEverywhere(other, State.DENIED);
  }

  @Test
  void aRemovalThatWasDraftedBeforeARenewalEndsItAndIsRenewedInTurn() {
    operators.publish(operators.joint(DENY, NETWORK));
    SignedChange draft = operators.joint(REMOVE, NETWORK);
    PolicyKeys next = withoutCarol();
    operators.publish(renewals());

    operators.publish(draft);

    assertEverywhere(NETWORK, State.NONE);
    assertThat(operators.held().lostByMistakeUnder(next, operators.rosterVersion()))
        .containsExactly(draft);
    operators.publish(renewals());
    publishIfNothingIsLost(next);
    assertEverywhere(NETWORK, State.NONE);
  }

  @Test
  void renewalsEndNoOnCallAllowKeepDateAndSignersAndDoNotPileUp() {
    SignedChange deny = operators.sign(operators.draft(0, DENY, NETWORK, CAROL), CAROL, BOB);
    operators.publish(deny);
    operators.publish(operators.alone(ON_CALL, ALLOW, NETWORK, DAY_MILLIS));

    for (int i = 0; i < 5; i++) {
      operators.publish(renewals());
      assertEverywhere(NETWORK, State.ALLOWED);
    }

    PolicyView.InForce shown = away.core().policy().view().entries().getFirst();
    assertThat(shown.change().placeMillis()).isEqualTo(deny.change().timeMillis());
    assertThat(shown.signers()).containsExactly("alice", "bob");
    assertThat(shown.firstSigners()).containsExactly("carol", "bob");
    assertThat(away.core().policy().changes()).hasSize(4);
  }

  @Test
  void anOnCallAllowIsMissedOnlyUntilItIsRepeated() {
    SignedChange allow = operators.alone(ON_CALL, ALLOW, NETWORK, DAY_MILLIS);
    operators.publish(allow);
    PolicyKeys next = withoutCarol();
    assertThat(operators.held().lostUnder(next)).containsExactly(allow);

    operators.publish(operators.alone(ON_CALL, ALLOW, NETWORK, DAY_MILLIS));

    publishIfNothingIsLost(next);
    assertEverywhere(NETWORK, State.ALLOWED);
  }

  @Test
  void aFloorAfterTheRenewalIsAMistakeAndDroppingWhatNobodyRenewedIsNot() {
    operators.publish(operators.joint(ALLOW, NETWORK));
    long version = operators.rosterVersion();
    assertThat(operators.held().lostByMistakeUnder(withoutCarol(), version)).isEmpty();
    SignedChange[] renewals = renewals();
    operators.publish(renewals);

    assertThat(operators.held().lostByMistakeUnder(withoutCarol(), version))
        .containsExactly(renewals);
  }

  @Test
  void aSignatureThatWouldNotBeKeptIsRefused() {
    SignedChange allow = operators.joint(ALLOW, NETWORK);
    operators.publish(allow);

    assertThatThrownBy(() -> operators.submit(0, operators.sign(allow.change(), ALICE, BOB, CAROL)))
        .hasMessageContaining("other signatures");
    operators.publish(operators.sign(allow.change(), BOB, ALICE));
  }

  @Test
  void aFullRoomOfOutcomesIsRenewedAfterTheEntries() {
    operators.enrol(new PolicyKeys(Operators.KEYS, 2, 0, true));
    operators.publish(operators.joint(ALLOW, NETWORK));
    IntStream.range(0, PolicySet.MOST_JOINT)
        .mapToObj(this::outcome)
        .gather(Gatherers.windowFixed(Policy.MAX_REQUEST))
        .forEach(part -> operators.submit(0, part.toArray(SignedChange[]::new)));

    SignedChange[] renewals = renewals();
    Stream.of(renewals)
        .gather(Gatherers.windowFixed(Policy.MAX_REQUEST))
        .forEach(part -> operators.submit(0, part.toArray(SignedChange[]::new)));

    assertThat(renewals[0].change().kind()).isEqualTo(ALLOW);
    assertThat(operators.held().view().outcomes())
        .hasSize(PolicySet.MOST_JOINT)
        .allMatch(it -> it.change().isRenewal());
  }

  @Test
  void outcomesCountOnceHoweverOftenTheyAreRenewedAndOutlastTheKey() {
    operators.enrol(new PolicyKeys(Operators.KEYS, 2, 0, true));
    mesh.run(1_000 - mesh.nowMillis() % 1_000);
    operators.publish(outcome(0), outcome(1));
    List<LateOutcome> before = outcomesAt(mesh.node(0));
    PolicyKeys next = withoutCarol();

    for (int i = 0; i < 3; i++) {
      operators.publish(renewals());
      assertThat(outcomesAt(away)).isEqualTo(before);
    }
    publishIfNothingIsLost(next);

    assertThat(outcomesAt(away)).hasSize(2).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEntryHoldsAtANodeThatGetsTheRosterBeforeTheRenewal(boolean restarts) {
    operators.publish(operators.sign(operators.draft(0, DENY, NETWORK, CAROL), CAROL, BOB));
    PolicyKeys next = withoutCarol();
    mesh.filter((_, to, frame) ->
        to != away.number() || MessageType.of(frame) != MessageType.POLICY_CHANGES);
    operators.publish(renewals());
    publishIfNothingIsLost(next);
    if (restarts) {
      away.kill();
      away.start();
      mesh.run(2_000);
    }
    assertEverywhere(NETWORK, State.DENIED);

    mesh.filter((_, _, _) -> true);
    mesh.run(10_000);

    assertThat(away.changes()).extracting(TestNode.Change::to).containsOnly(State.DENIED);
    assertThat(mesh.nodes()).allMatch(Attacks::isFresh);
  }

  @Test
  void whatNobodyRenewedEndsWithinTwoSecondsOfTheRoster() {
    operators.publish(operators.joint(DENY, NETWORK));
    operators.enrol(withoutCarol());
    assertThat(mesh.awaitAll(10_000, node -> node.stateOf(NETWORK) == State.NONE))
        .isLessThan(2_000);
  }

  @Test
  void aSeatThatHasLostItsPolicyMakesNobodyFreshUntilItHasCaughtUp() {
    List<TestNode> missed = mesh.nodes().subList(3, 5);
    missed.forEach(TestNode::kill);
    operators.publish(operators.joint(ALLOW, NETWORK));
    TestNode wiped = mesh.node(2);
    wiped.kill();
    wiped.data().wipe();
    wiped.besideKey().wipe();
    mesh.cut(node -> node < 2);
    missed.forEach(TestNode::start);

    for (int start = 0; start < 2; start++) {
      wiped.start();
      mesh.run(30_000);
      assertThat(missed).noneMatch(Attacks::isFresh);
      wiped.kill();
    }

    wiped.start();
    mesh.heal();
    mesh.awaitAll(30_000, Attacks::isFresh);
    mesh.cut(node -> node < 2);
    mesh.run(15_000);
    assertThat(missed).allMatch(Attacks::isFresh);
    assertEverywhere(NETWORK, State.ALLOWED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesOneThatIsRebuiltWithANewKey(boolean isFromSnapshot) {
    var snapshot = mesh.node(2).data().backup();
    List<TestNode> missed = allowWhileTwoAreDown();
    mesh.node(2).kill();
    mesh.cut(node -> node < 2);
    missed.forEach(TestNode::start);
    SignedRoster next =
        enrolAtAway(roster -> roster.rotate("sensor-2", FakeSigner.numbered(5).key()));
    TestNode rebuilt = mesh.add(5, next, null);
    if (isFromSnapshot) {
      rebuilt.data().restore(snapshot);
    }
    rebuilt.start();

    assertNoneIsFreshWithoutTheAllow();

    mesh.heal();
    mesh.awaitAll(30_000, Attacks::isFresh);
    assertEverywhere(NETWORK, State.ALLOWED);
  }

  @Test
  void norDoesAWipedOneWhoseOtherCopyIsDamaged() {
    Attacks.block(mesh, 0);
    List<TestNode> missed = allowWhileTwoAreDown();
    TestNode wiped = mesh.node(2);
    wiped.kill();
    wiped.data().wipe();
    var rest = wiped.besideKey().backup();
    assertThat(rest.values().remove("policy")).isNotNull();
    wiped.besideKey().restore(rest);
    mesh.cut(node -> node < 2);
    missed.forEach(TestNode::start);
    wiped.start();
    assertNoneIsFreshWithoutTheAllow();

    mesh.heal();
    mesh.awaitAll(30_000, Attacks::isFresh);
    assertEverywhere(NETWORK, State.ALLOWED);
  }

  @Test
  void norDoesTheRetirementOfMostSeatsThatHaveAChange() {
    List<TestNode> missed = allowWhileTwoAreDown();
    mesh.running().forEach(TestNode::kill);
    missed.forEach(TestNode::start);
    enrolAtAway(roster -> roster.retire("sensor-0").retire("sensor-1"));

    assertNoneIsFreshWithoutTheAllow();
    assertThat(away.core().rosterWaitsFor()).contains("sensor-2");

    mesh.node(2).start();
    mesh.awaitAll(30_000, Attacks::isFresh);
    assertEverywhere(NETWORK, State.ALLOWED);
  }

  @Test
  void norOneThatComesJustAfterTheChange() {
    mesh.cut(node -> node < 3);
    operators.publish(operators.joint(ALLOW, NETWORK));
    List<TestNode> holders = List.copyOf(mesh.nodes().subList(0, 3));
    holders.forEach(TestNode::kill);
    Roster next = away.core().roster().roster().retire("sensor-0").retire("sensor-1");
    away.core().enrol(TestMesh.sign(next), _ -> {});
    mesh.run(Timing.PROMISE_MILLIS);

    assertNoneIsFreshWithoutTheAllow();

    mesh.heal();
    holders.getLast().start();
    mesh.awaitAll(30_000, node -> Attacks.isFresh(node) && node.core().rosterWaitsFor() == null);
    assertEverywhere(NETWORK, State.ALLOWED);
  }

  @Test
  void anOldDataFolderBringsBackNothingThatARosterHasVoided() {
    operators.publish(operators.joint(DENY, NETWORK));
    mesh.run(10_000);
    var backup = away.data().backup();
    operators.publish(operators.joint(REMOVE, NETWORK));
    publishIfNothingIsLost(withoutCarol());
    away.kill();
    away.data().restore(backup);
    mesh.cut(node -> node == 4);

    away.start();
    mesh.run(12_000);

    assertEverywhere(NETWORK, State.NONE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50, 150, 400})
  void aNodeThatMissedARemovalAndTheRosterThatVoidedItIsNotFreshWithTheEntry(int delayMillis) {
    operators.publish(operators.joint(DENY, NETWORK));
    mesh.run(2_000);
    away.kill();
    operators.publish(operators.joint(REMOVE, NETWORK));
    publishIfNothingIsLost(withoutCarol());

    mesh.delay(delayMillis);
    away.start();

    mesh.await(20_000, () -> Attacks.isFresh(away));
    assertEverywhere(NETWORK, State.NONE);
  }

  @Test
  void aRenewalThatOnlyACutOffNodeHasUndoesNoRemoval() {
    operators.publish(operators.joint(DENY, NETWORK));
    PolicyKeys next = withoutCarol();
    mesh.cut(node -> node == 4);
    operators.submit(4, renewals());
    mesh.run(1_000);
    SignedChange removal = operators.sign(operators.draft(0, REMOVE, NETWORK, CAROL), CAROL, BOB);
    operators.publish(removal);

    assertThat(operators.held().lostUnder(next)).containsExactly(removal);
    operators.publish(renewals());
    operators.publishRoster(next);
    mesh.run(3_000);
    mesh.heal();
    mesh.run(10_000);

    assertEverywhere(NETWORK, State.NONE);
  }

  @Test
  void norOneWhoseDraftWasDaysOld() {
    assertThat(renewedOfOldRemovals(1_100)).isEqualTo(1_100);
  }

  @Test
  void norOneInAPolicyThatIsOverHalfFull() {
    assertThat(renewedOfOldRemovals(5_100)).isEqualTo(5_100);
  }

  @Test
  void aRemovalFreesItsRoomAtTheSecondFloorAndTheHiddenRenewalIsVoidByThen() {
    operators.publish(operators.joint(DENY, NETWORK));
    SignedChange draft = operators.joint(REMOVE, NETWORK);
    PolicyKeys first = withoutCarol();
    SignedChange[] hidden = renewals();
    operators.publish(draft);
    operators.publish(renewals());
    publishIfNothingIsLost(first);

    PolicyKeys second = withoutCarol();
    assertThat(renewals()).isEmpty();
    publishIfNothingIsLost(second);
    mesh.inject(4, 0, new PolicyMessage.PolicyChanges(List.of(hidden)));
    mesh.run(3_000);

    assertThat(mesh.nodes()).allMatch(node -> node.core().policy().changes().isEmpty());
  }

  @Test
  void anEntryOfTheLeavingKeyThatExpiresMeanwhileHoldsUpNoRoster() {
    PolicyKeys next = withoutCarol();
    mesh.run(1_000);
    long now = mesh.nowMillis();
    var brief =
        new PolicyChange(
            DENY, NETWORK.toString(), CAROL.key(), false, now, now + 8_000, now - 1, "", "");
    operators.publish(operators.sign(brief, CAROL, BOB));
    mesh.run(9_000);

    operators.publish(renewals());

    assertThat(operators.held().lostUnder(next)).isEmpty();
  }

  private int renewedOfOldRemovals(int count) {
    List<SignedChange> removals =
        IntStream.range(0, count)
            .mapToObj(i -> operators.joint(REMOVE, Prefix.v4((45 << 24) + (i << 8), 24)))
            .toList();
    long laterMillis = mesh.nowMillis() + 3 * PolicyChange.DAY_MILLIS;
    return new HeldPolicy(removals, PolicyKeys.of(away.core().roster().roster()), laterMillis)
        .renewals(_ -> true, ALICE.key(), 2)
        .size();
  }

  @Test
  void newKeysForRunningSeatsWaitForNoSeatThatIsDown() {
    TestMesh seven = TestMesh.ready(7, 1);
    var its = new Operators(seven);
    its.publish(its.joint(DENY, NETWORK));
    seven.node(6).kill();
    Roster roster = seven.node(3).core().roster().roster();
    for (int seat = 0; seat < 3; seat++) {
      roster = roster.rotate("sensor-" + seat, FakeSigner.numbered(7 + seat).key());
    }
    SignedRoster next = TestMesh.sign(roster);
    seven.node(3).core().enrol(next, _ -> {});
    seven.run(1_000);
    for (int seat = 0; seat < 3; seat++) {
      seven.node(seat).kill();
      TestNode heir = seven.add(7 + seat, next, null);
      heir.data().restore(seven.node(seat).data().backup());
      heir.besideKey()
          .save("time", Objects.requireNonNull(seven.node(seat).besideKey().load("time")));
      heir.start();
    }
    long startedMillis = seven.nowMillis();

    seven.awaitAll(30_000, node -> node.core().policy().metMillis() > startedMillis);
    assertThat(seven.running()).allMatch(node -> node.stateOf(NETWORK) == State.DENIED);
  }

  @Test
  void aChangeThatARosterVoidsBeforeItIsSavedIsNotConfirmed() {
    SignedChange deny = operators.joint(DENY, NETWORK);
    PolicyKeys next = withoutCarol();
    List<Policy.Copies> answer = operators.submit(0, deny);
    operators.enrol(next);
    mesh.run(6_000);

    assertEverywhere(NETWORK, State.NONE);
    assertThat(answer).singleElement().matches(copies -> !copies.isDurable());
  }

  @Test
  void aPolicyThatIsFullOfChangesStillTakesRenewalsAndRemovals() {
    importTenListsAtOneNode(PolicySet.MOST_COPIES);
    mesh.run(10);
    SignedChange[] first = Arrays.copyOf(renewals(), Policy.MAX_REQUEST);
    operators.submit(0, first);
    mesh.run(10);
    assertThat(Arrays.copyOf(renewals(), Policy.MAX_REQUEST))
        .as("a repeated renewal begins with what is left")
        .noneMatch(next ->
            Stream.of(first)
                .anyMatch(it ->
                    it.change().subject().equals(next.change().subject())
                        && it.change().isCopyOf(next.change())));

    operators.submit(0, operators.joint(REMOVE, Prefix.v4(1, 32)));
    mesh.run(200);
    assertThat(mesh.node(0).stateOf(Prefix.v4(1, 32))).isEqualTo(State.NONE);
  }

  @Test
  void renewalsTakeNoRoomFromNewEntries() {
    importTenListsAtOneNode(PolicySet.MOST_COPIES - 10);
    mesh.run(10);
    operators.submit(0, Arrays.copyOf(renewals(), Policy.MAX_REQUEST));
    operators.submit(0, operators.joint(ALLOW, NETWORK));
    mesh.run(200);
    assertThat(mesh.node(0).stateOf(NETWORK)).isEqualTo(State.ALLOWED);
  }

  @Test
  void aFullPolicyStillTakesTheAllowOfEverything() {
    publishInParts(
        IntStream.range(0, PolicySet.MOST_JOINT)
            .mapToObj(i -> operators.joint(DENY, Prefix.v4(i, 32)))
            .toList()
            .stream());
    assertThatThrownBy(() -> operators.submit(0, operators.joint(ALLOW, NETWORK)))
        .hasMessageContaining("full");

    operators.publish(operators.joint(ALLOW, Prefix.parseAnyLength("0.0.0.0/0")));

    assertThat(mesh.node(0).stateOf(Prefix.v4(1, 32))).isEqualTo(State.ALLOWED);
  }

  @Test
  void soDoesOneThatIsFullOfChangesToFewerNetworks() {
    importTenListsAtOneNode(PolicySet.MOST_COPIES);
    assertThatThrownBy(() -> operators.submit(0, operators.joint(ALLOW, NETWORK)))
        .hasMessageContaining("full of changes");

    operators.submit(0, operators.joint(ALLOW, Prefix.parseAnyLength("0.0.0.0/0")));
    mesh.run(200);

    assertThat(mesh.node(0).stateOf(Prefix.v4(1, 32))).isEqualTo(State.ALLOWED);
  }

  @Test
  void eachRequestOfAFullImportIsSavedInTimeOverSlowLinks() {
    mesh.delay(50);
    publishInParts(
        IntStream.range(0, PolicySet.MOST_JOINT)
            .mapToObj(i -> operators.joint(DENY, Prefix.v4(i, 32)))
            .toList()
            .stream());
    assertThat(away.core().policy().view().entries()).hasSize(PolicySet.MOST_JOINT);
  }

  @Test
  void aNodeThatWasAwayBringsNoVoidedOutcomeBack() {
    operators.enrol(new PolicyKeys(Operators.KEYS, 2, 0, true));
    SignedChange outcome = outcome(0);
    operators.publish(outcome);
    long since = mesh.nowMillis();

    enrolWhileOneIsAway(
        new PolicyKeys(Operators.KEYS, 2, 0, false, since),
        new PolicyKeys(Operators.KEYS, 2, 0, true, since));

    assertThat(mesh.nodes()).allMatch(node -> outcomesAt(node).isEmpty());
    assertThatThrownBy(() -> operators.submit(0, outcome)).hasMessageContaining("turned off");
  }

  @Test
  void aKeyThatWasTakenAwayCannotBeAddedAgain() {
    var without = new PolicyKeys(Operators.KEYS.subList(0, 3), 2, 0);
    Roster later = without.applyTo(without.applyTo(mesh.node(0).core().roster().roster()));

    assertThatThrownBy(() -> new PolicyKeys(Operators.KEYS, 2, 0).applyTo(later))
        .hasMessageContaining("the key of on-call was taken away");

    operators.enrol(without);
    Roster byHand =
        away.core()
            .roster()
            .roster()
            .set(Map.of("policy_on_call_key", List.of("again=" + ON_CALL.key())));
    assertThatThrownBy(() -> away.core().enrol(TestMesh.sign(byHand), _ -> {}))
        .hasMessageContaining("was taken away");
  }

  @Test
  void aRenewalThatIsPublishedAfterItsRosterBringsNothingBack() {
    operators.publish(operators.joint(DENY, NETWORK));
    SignedChange removal = operators.joint(REMOVE, NETWORK);
    PolicyKeys next = withoutCarol();
    SignedChange[] draft = renewals();
    operators.publish(removal);
    assertThat(operators.held().isRevivedBy(draft[0].change(), operators.rosterVersion()))
        .isFalse();
    publishIfNothingIsLost(next);

    assertThat(operators.held().isRevivedBy(draft[0].change(), operators.rosterVersion())).isTrue();
    assertThatThrownBy(() -> operators.publish(draft)).hasMessageContaining("revive");
    mesh.run(3_000);
    assertEverywhere(NETWORK, State.NONE);
  }

  @Test
  void aRenewedOutcomeNamesItsFirstSigners() {
    operators.enrol(new PolicyKeys(Operators.KEYS, 2, 0, true));
    operators.publish(outcome(0));
    operators.publish(operators.renewals(ALICE, CAROL).getFirst());

    assertThat(operators.held().view().outcomes().getFirst().firstSigners())
        .containsExactly("alice", "bob");
  }

  private List<TestNode> allowWhileTwoAreDown() {
    List<TestNode> missed = List.of(mesh.node(3), away);
    missed.forEach(TestNode::kill);
    operators.publish(operators.joint(ALLOW, NETWORK));
    return missed;
  }

  private SignedRoster enrolAtAway(UnaryOperator<Roster> change) {
    mesh.run(12_000);
    SignedRoster next = TestMesh.sign(change.apply(away.core().roster().roster()));
    away.core().enrol(next, _ -> {});
    return next;
  }

  private void assertNoneIsFreshWithoutTheAllow() {
    for (int step = 0; step < 400; step++) {
      mesh.run(100);
      assertThat(mesh.running())
          .filteredOn(Attacks::isFresh)
          .allMatch(node -> node.stateOf(NETWORK) == State.ALLOWED);
    }
  }

  private void enrolWhileOneIsAway(PolicyKeys first, PolicyKeys second) {
    away.kill();
    operators.enrol(first);
    operators.enrol(second);
    away.start();
    mesh.awaitAll(20_000, Attacks::isFresh);
    mesh.run(3_000);
  }

  private SignedChange outcome(int number) {
    long now = mesh.nowMillis();
    Instant to = Instant.ofEpochMilli(now - number);
    return operators.sign(
        new PolicyChange(
            PolicyChange.OUTCOME,
            Prefix.v4(number, 32).toString(),
            ALICE.key(),
            false,
            now,
            now + LateOutcome.LIFE_MILLIS,
            0,
            "",
            PolicyChange.detailOf(true, to.minusSeconds(60), to)),
        ALICE,
        BOB);
  }

  private static List<LateOutcome> outcomesAt(TestNode node) {
    return node.core().policy().view().outcomes().stream()
        .map(it -> it.change().outcome())
        .toList();
  }

  private void importTenListsAtOneNode(int entries) {
    mesh.cut(node -> node == 0);
    long now = mesh.nowMillis();
    IntStream.range(0, entries)
        .mapToObj(i ->
            new PolicyChange(
                DENY,
                Prefix.v4(i / 10, 32).toString(),
                ALICE.key(),
                false,
                now,
                PolicyChange.FOR_GOOD,
                0,
                "list " + i % 10,
                PolicyChange.OF_ITS_LIST))
        .map(change -> operators.sign(change, ALICE, BOB))
        .gather(Gatherers.windowFixed(Policy.MAX_REQUEST))
        .forEach(part -> operators.submit(0, part.toArray(SignedChange[]::new)));
  }

  private void publishInParts(Stream<SignedChange> changes) {
    changes
        .gather(Gatherers.windowFixed(Policy.MAX_REQUEST))
        .forEach(part -> operators.publish(part.toArray(SignedChange[]::new)));
  }

  private PolicyKeys withoutCarol() {
    mesh.run(10);
    return new PolicyKeys(
        Operators.KEYS.stream().filter(it -> !it.name().equals("carol")).toList(),
        2,
        mesh.nowMillis(),
        true);
  }

  private SignedChange[] renewals() {
    return operators.renewals(ALICE, BOB).toArray(SignedChange[]::new);
  }

  private void publishIfNothingIsLost(PolicyKeys next) {
    assertThat(operators.held().lostUnder(next)).isEmpty();
    operators.enrol(next);
    mesh.run(3_000);
  }

  private void assertEverywhere(Prefix prefix, State state) {
    assertThat(mesh.running()).extracting(node -> node.stateOf(prefix)).containsOnly(state);
  }
}
