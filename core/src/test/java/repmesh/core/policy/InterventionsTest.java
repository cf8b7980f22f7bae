package repmesh.core.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static repmesh.core.policy.Operators.ALICE;
import static repmesh.core.policy.Operators.BOB;
import static repmesh.core.policy.Operators.CAROL;
import static repmesh.core.policy.Operators.KEYS;
import static repmesh.core.policy.Operators.ON_CALL;
import static repmesh.core.policy.PolicyChange.LIFT;
import static repmesh.core.policy.PolicyChange.PAUSE;
import static repmesh.core.policy.PolicyChange.PROMOTE;
import static repmesh.core.policy.PolicyChange.REMOVE;

import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.decision.state.Block;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Signer;
import repmesh.core.testing.Attacks;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;

class InterventionsTest {
  private static final long MINUTE = 60_000;
  private static final Prefix OLD = Prefix.parse("198.51.100.0/24");
  private static final Prefix NEW = Prefix.parse("203.0.113.0/24");
  private static final Prefix OWN = Prefix.parse("192.0.2.0/24");

  private final TestMesh mesh = TestMesh.ready(11, 5);
  private final Operators operators = new Operators(mesh);
  private final TestNode away = mesh.node(4);

  @Test
  void aPauseStopsWhatBeginsAndKeepsWhatIsRenewed() {
    accuseAll(OLD);
    say(OWN, 100, 0);
    operators.publish(alone(ON_CALL, PAUSE, "*", MINUTE));
    mesh.nodes().forEach(node -> node.changes().clear());
    accuseAll(NEW);
    accuseAll(OLD);
    say(OWN, 100, 0, 1);
    mesh.run(35_000);

    assertAll(OLD, State.BLOCK);
    assertAll(NEW, State.PAUSED);
    assertThat(List.of(mesh.node(0).stateOf(OWN), mesh.node(1).stateOf(OWN)))
        .containsExactly(State.LOCAL, State.PAUSED);
    assertThat(mesh.nodes().stream().flatMap(node -> node.changes().stream()))
        .noneMatch(it -> it.to() == State.LOCAL || it.to() == State.BLOCK);
    assertThat(away.core().decisions().blocks()).map(Block::prefix).containsExactly(OLD);

    mesh.awaitAll(15_000, node -> node.stateOf(NEW) == State.BLOCK);
    assertThat(mesh.node(1).stateOf(OWN)).isEqualTo(State.LOCAL);
    assertThat(away.changes().getLast().from()).isEqualTo(State.PAUSED);
  }

  @Test
  void anAccusationThatGetsItsWatchInAPauseIsPaused() {
    say(OWN, 80, 0);
    operators.publish(joint(PAUSE, "*", MINUTE));
    say(OWN, 20, seatsOfSites(3));
    assertThat(mesh.node(0).stateOf(OWN)).isEqualTo(State.PAUSED);
  }

  @Test
  void aPauseThatIsExtendedLetsNothingThroughUntilItIsEnded() {
    operators.publish(alone(ON_CALL, PAUSE, "*", 20_000));
    accuseAll(NEW);
    operators.publish(joint(PAUSE, "*", 60 * MINUTE));
    mesh.run(30_000);
    restart(away);
    assertAll(NEW, State.PAUSED);

    operators.publish(alone(ON_CALL, REMOVE, PAUSE, MINUTE));
    mesh.run(1_000);
    assertAll(NEW, State.PAUSED);
    operators.publish(joint(REMOVE, PAUSE, MINUTE));
    mesh.awaitAll(1_000, node -> node.stateOf(NEW) == State.BLOCK);
  }

  @Test
  void oneKeyPausesForHalfAnHourADayEvenIfItPostsAtTwoNodes() {
    SignedChange first = alone(ON_CALL, PAUSE, "*", 20 * MINUTE);
    mesh.run(10);
    operators.submit(0, first);
    operators.submit(1, alone(ON_CALL, PAUSE, "*", 30 * MINUTE));
    mesh.run(3_000);

    assertThat(mesh.nodes()).allMatch(node -> inForce(node).equals(List.of(first.change())));
    assertThatThrownBy(() -> operators.submit(2, alone(ON_CALL, PAUSE, "*", 1_000)))
        .hasMessageContaining("30 minutes a day");
    operators.publish(alone(CAROL, PAUSE, "*", 30 * MINUTE));
  }

  @Test
  void oneKeyCannotDateItsPauseBeforeABlockThatIsInForce() {
    SignedChange backdated = alone(ON_CALL, PAUSE, "*", 30 * MINUTE);
    accuseAll(OLD);
    mesh.run(30_000);
    assertThatThrownBy(() -> operators.submit(0, backdated)).hasMessageContaining("within 30 s");
    assertAll(OLD, State.BLOCK);
  }

  @Test
  void aPauseThatIsHeldCanBePostedAgainAtAnyAge() {
    SignedChange pause = alone(ON_CALL, PAUSE, "*", 30 * MINUTE);
    operators.publish(pause);
    mesh.run(40_000);
    operators.publish(pause);
  }

  @Test
  void aPauseThatIsDatedBeforeMidnightUsesUpTheNextDaysMinutes() {
    long midnight = 20_000 * PolicyChange.DAY_MILLIS;
    SignedChange first = aloneFrom(midnight - 1, 29 * MINUTE + 1);
    for (long minutes : List.of(1L, 2L)) {
      SignedChange second = aloneFrom(midnight + 29 * MINUTE, minutes * MINUTE);
      PolicySet set = PolicySet.of(List.of(second, first));
      assertThat(set.isInForce(first.change(), midnight)).isTrue();
      assertThat(set.isInForce(second.change(), midnight + 29 * MINUTE)).isEqualTo(minutes == 1);
    }
  }

  @Test
  void aBlockThatReturnedAfterALiftIsNotPausedByItsRenewal() {
    accuseAll(OLD);
    operators.publish(joint(LIFT, OLD.toString(), 120 * MINUTE));
    accuseAll(OLD);
    operators.publish(joint(PAUSE, "*", 10 * MINUTE));
    mesh.run(1_000);
    accuseAll(OLD);
    assertAll(OLD, State.BLOCK);
  }

  @Test
  void aLiftEndsABlockAndTheSensorsOwnUntilANewerQuorum() {
    accuseAll(OLD);
    accuseAll(NEW);
    double support = away.core().decisions().support(NEW);
    operators.publish(joint(LIFT, NEW.toString(), 120 * MINUTE));
    mesh.awaitAll(1_000, node -> node.stateOf(NEW) == State.WATCH);
    assertAll(OLD, State.BLOCK);
    assertThat(away.core().decisions().support(NEW)).isEqualTo(support);
    assertThat(away.core().decisions().pooledBlock(NEW)).isNull();

    say(NEW, 100, 9, 10);
    assertThat(away.stateOf(NEW)).as("two liars").isEqualTo(State.WATCH);
    say(NEW, 100, 8);
    assertAll(NEW, State.BLOCK);
  }

  @Test
  void aNewerQuorumBlocksAtOnceWhileARenewalFromBeforeTheLiftWaits() {
    leaveARenewalWaiting(OLD);
    operators.publish(joint(LIFT, OLD.toString(), 120 * MINUTE));
    mesh.awaitAll(1_000, node -> node.stateOf(OLD) == State.WATCH);

    say(OLD, 100, 9, 10);
    assertThat(away.stateOf(OLD)).as("two liars").isEqualTo(State.WATCH);
    say(OLD, 100, 8);
    assertAll(OLD, State.BLOCK);
  }

  @Test
  void aLiftThatIsPublishedAfterANewerQuorumEndsNothing() {
    leaveARenewalWaiting(OLD);
    SignedChange lift = joint(LIFT, OLD.toString(), 120 * MINUTE);
    mesh.run(1_000);
    accuseAll(OLD);
    mesh.nodes().forEach(node -> node.changes().clear());
    operators.publish(lift);
    mesh.awaitAll(3_000, node -> node.core().decisions().isCertified(OLD));
    mesh.run(1_000);

    assertAll(OLD, State.BLOCK);
    assertThat(mesh.nodes())
        .map(node ->
            node.changes().stream().filter(it -> it.from() != it.to()).map(it -> it.to()).toList())
        .isSubsetOf(List.of(List.of(), List.of(State.LOCAL, State.BLOCK)));
  }

  @Test
  void laterAccusationsRenewABlockThatALiftHasSpared() {
    say(OLD, 90, 0, 1);
    long sinceMillis = mesh.nowMillis();
    say(OLD, 90, 2);
    say(OLD, 90, 3);
    operators.publish(liftSince(sinceMillis));
    long untilMillis = untilMillis(OLD);
    mesh.nodes().forEach(node -> node.changes().clear());
    say(OLD, 90, 5);
    assertThat(untilMillis(OLD)).isGreaterThan(untilMillis);
    assertThat(statesShown()).isEmpty();
    restart(away);
    assertAll(OLD, State.BLOCK);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLiftThatIsPublishedLateGoesByTheVerdictsUpToItsDate(boolean wasRenewedInItsSpan) {
    say(OLD, 79, 0, 1, 2);
    long sinceMillis = mesh.nowMillis();
    say(OLD, 79, wasRenewedInItsSpan ? new int[] {0, 1, 2} : new int[] {0, 1});
    SignedChange lift = liftSince(sinceMillis);
    mesh.run(1_000);
    say(OLD, 79, 3);
    operators.publish(lift);
    mesh.run(3_000);
    assertThat(mesh.nodes())
        .allMatch(
            node -> (node.core().decisions().pooledBlock(OLD) == null) == wasRenewedInItsSpan);

    mesh.run(mesh.rules().memoryMillis());
    restart(away);
    assertAll(OLD, wasRenewedInItsSpan ? State.NONE : State.BLOCK);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLiftThatOutwaitsTheEvidenceGoesByTheVerdictsUpToItsDate(boolean wasRenewedInItsSpan) {
    say(OLD, 79, 0, 1, 2);
    long sinceMillis = mesh.nowMillis();
    say(OLD, 79, 0, 1);
    mesh.node(wasRenewedInItsSpan ? 2 : 1)
        .post(null, new Entry(Kind.ATTACK, OLD, Category.SCAN, 79));
    mesh.run(1);
    SignedChange lift = liftSince(sinceMillis);
    if (!wasRenewedInItsSpan) {
      mesh.run(1_000);
      say(OLD, 79, 3);
    }
    mesh.run(mesh.rules().memoryMillis() + 2 * MINUTE);
    operators.publish(lift);
    mesh.run(3_000);
    restart(away);
    assertAll(OLD, wasRenewedInItsSpan ? State.NONE : State.BLOCK);
  }

  @Test
  void anOlderBlockThatIsLiftedInAPauseDoesNotReturnInIt() {
    accuseAll(OLD);
    long sinceMillis = mesh.nowMillis();
    accuseAll(OLD);
    operators.publish(joint(PAUSE, "*", 10 * MINUTE), liftSince(sinceMillis));
    mesh.awaitAll(1_000, node -> node.stateOf(OLD) == State.WATCH);
    mesh.nodes().forEach(node -> node.changes().clear());
    accuseAll(OLD);
    assertThat(statesShown()).containsOnly(State.PAUSED);
    restart(away);
    assertAll(OLD, State.PAUSED);
  }

  @Test
  void theFirstQuorumAfterALiftIsLocalUntilItHasItsOwnCertificate() {
    accuseAll(OLD);
    operators.publish(joint(LIFT, OLD.toString(), 120 * MINUTE));
    mesh.cut(node -> node < 3);
    say(OLD, 79, 0, 1, 2);
    assertThat(mesh.node(0).stateOf(OLD)).isEqualTo(State.LOCAL);
    assertThat(mesh.node(0).core().decisions().isCertified(OLD)).isFalse();
    mesh.heal();
    mesh.awaitAll(10_000, node -> node.stateOf(OLD) == State.BLOCK);
  }

  @Test
  void blocksThatReturnAfterALiftAreCertifiedAsSoonAsNewOnes() {
    long sinceMillis = mesh.nowMillis();
    Entry[] surge = verdicts(5_000, 79);
    mesh.nodes().subList(0, 3).forEach(node -> node.post(null, surge));
    mesh.run(5_000);
    operators.publish(liftSince(sinceMillis));
    mesh.run(1_000);
    mesh.nodes().subList(0, 3).forEach(node -> node.post(null, surge));
    mesh.run(5_000);
    away.kill();
    away.data().wipe();
    away.start();
    mesh.await(20_000, () -> Attacks.isFresh(away));
    assertThat(away.core().decisions().blocks()).hasSize(surge.length);
    assertThat(surge)
        .allMatch(it ->
            Objects.requireNonNull(away.core().decisions().pooledBlock(it.prefix())).sinceMillis()
                > sinceMillis + 5_000);
  }

  @Test
  void aQuorumFromBeforeThePauseIsEnforcedThoughItIsCertifiedInIt() {
    mesh.cut(node -> node < 3);
    say(OLD, 79, 0, 1, 2);
    mesh.run(10_000);
    operators.submit(5, joint(PAUSE, "*", 10 * MINUTE));
    say(OLD, 79, 0, 1, 2);
    say(NEW, 79, 0, 1, 2);
    mesh.heal();
    mesh.awaitAll(15_000, node -> node.stateOf(OLD) == State.BLOCK);
    mesh.run(3_000);
    assertAll(OLD, State.BLOCK);
    assertAll(NEW, State.PAUSED);
    assertThat(mesh.node(0).changes())
        .noneMatch(it -> it.prefix().equals(OLD) && it.to() == State.PAUSED);
  }

  @Test
  void aLiftedLocalBlockDoesNotReturnAtARestart() {
    say(OWN, 100, away.number());
    long sinceMillis = mesh.nowMillis();
    mesh.run(1_000);
    say(OWN, 100, away.number());
    operators.publish(liftSince(sinceMillis));
    mesh.await(1_000, () -> away.stateOf(OWN) == State.NONE);
    restart(away);
    assertThat(away.stateOf(OWN)).isEqualTo(State.NONE);
    say(OWN, 100, away.number());
    assertThat(away.stateOf(OWN)).isEqualTo(State.LOCAL);
  }

  @Test
  void aLiftedAccusationDoesNotBlockOnceItsPrefixIsWatched() {
    say(OWN, 80, 0);
    operators.publish(joint(LIFT, OWN.toString(), 120 * MINUTE), joint(PROMOTE, "9 sites", MINUTE));
    say(OWN, 19, seatsOfSites(3));
    assertThat(mesh.node(0).stateOf(OWN)).isEqualTo(State.WATCH);
  }

  @Test
  void aPauseThatWasDraftedEarlierHoldsBackAnAccusationThatGotItsWatchSince() {
    say(OWN, 80, 0);
    SignedChange pause = joint(PAUSE, "*", MINUTE);
    mesh.run(1_000);
    say(OWN, 20, seatsOfSites(3));
    operators.publish(pause);
    mesh.run(1_000);
    assertThat(mesh.node(0).stateOf(OWN)).isEqualTo(State.PAUSED);
  }

  @Test
  void aRenewedPauseStillContinuesOneThatHasEnded() {
    operators.publish(joint(PAUSE, "*", 10_000));
    accuseAll(NEW);
    operators.publish(joint(PAUSE, "*", 60 * MINUTE));
    mesh.run(10_000);
    var next =
        new PolicyKeys(
            KEYS.stream().filter(it -> !it.name().equals("bob")).toList(), 2, mesh.nowMillis());
    operators.publish(operators.renewals(ALICE, CAROL).toArray(SignedChange[]::new));
    assertThat(operators.held().lostUnder(next)).isEmpty();
    operators.enrol(next);
    mesh.run(15_000);
    assertAll(NEW, State.PAUSED);
  }

  @Test
  void aRosterThatWouldVoidTheStartOfAPauseIsFoundOut() {
    SignedChange first = joint(PAUSE, "*", 10_000);
    operators.publish(first);
    mesh.run(5_000);
    var next = new PolicyKeys(KEYS, 2, mesh.nowMillis() - 1_000);
    operators.publish(alone(ON_CALL, PAUSE, "*", 20 * MINUTE));
    mesh.run(10_000);
    assertThat(operators.held().lostUnder(next)).containsExactly(first);
  }

  @Test
  void aLiftSinceATimeGoesByTheNewestQuorumWhileAnOlderRenewalWaits() {
    leaveARenewalWaiting(OLD);
    long sinceMillis = mesh.nowMillis();
    mesh.run(1_000);
    accuseAll(OLD);
    operators.publish(liftSince(sinceMillis));
    mesh.run(1_000);
    assertAll(OLD, State.WATCH);
  }

  @Test
  void aNodeThatRestartsInAPauseKeepsABlockFromBeforeIt() {
    say(OWN, 100, away.number());
    operators.publish(joint(PAUSE, "*", 60 * MINUTE));
    for (int half = 0; half < 2; half++) {
      mesh.run(mesh.rules().lifeMillis() / 2);
      say(OWN, 100, away.number());
    }
    State before = away.stateOf(OWN);
    restart(away);
    assertThat(List.of(before, away.stateOf(OWN))).containsOnly(State.LOCAL);
  }

  @Test
  void whatIsLiftedInAPauseDoesNotReturnInIt() {
    accuseAll(OLD);
    long sinceMillis = mesh.nowMillis();
    accuseAll(NEW);
    operators.publish(joint(PAUSE, "*", 10 * MINUTE), liftSince(sinceMillis));
    accuseAll(NEW);
    assertAll(NEW, State.PAUSED);
    restart(away);
    assertAll(NEW, State.PAUSED);
    assertAll(OLD, State.BLOCK);
  }

  @ParameterizedTest
  @ValueSource(strings = {"down", "wiped", "cut"})
  void aNodeThatWasAwayHasAppliedAllBeforeItIsFresh(String fault) {
    accuseAll(OLD);
    long sinceMillis = mesh.nowMillis();
    Entry[] wrong = verdicts(5_000, 100);
    mesh.nodes().subList(2, 5).forEach(node -> node.post(null, wrong));
    mesh.await(20_000, () -> away.core().decisions().blocks().size() == wrong.length + 1);
    if (fault.equals("cut")) {
      mesh.cut(node -> node == away.number());
      mesh.await(11_000, () -> !Attacks.isFresh(away));
    } else {
      away.kill();
    }
    operators.publish(liftSince(sinceMillis), joint(PAUSE, "*", 10 * MINUTE));
    say(NEW, 100, 0, 1, 2, 3);
    mesh.heal();
    if (fault.equals("wiped")) {
      away.data().wipe();
    }
    if (!away.isRunning()) {
      away.start();
    }
    mesh.await(20_000, () -> Attacks.isFresh(away));

    assertThat(away.core().decisions().blocks()).map(Block::prefix).containsExactly(OLD);
    assertThat(away.stateOf(NEW)).isEqualTo(State.PAUSED);
    mesh.run(10_000);
    assertThat(away.core().decisions().localBlocks()).isEmpty();
  }

  @Test
  void aPromotionBlocksWhatEnoughSitesAccuseUntilItEnds() {
    TestMesh wide = TestMesh.ready(40, 5);
    var keys = new Operators(wide);
    List<Reporter> seats = wide.founders().roster().seats();
    List<String> sites = seats.stream().map(Reporter::site).distinct().limit(3).toList();
    Entry[] botnet = verdicts(3_000, 50);
    List<TestNode> accusers =
        seats.stream()
            .filter(it -> sites.contains(it.site()))
            .map(it -> wide.node(it.number()))
            .toList();
    accusers.forEach(node -> node.post(null, botnet));
    accusers.forEach(node -> node.post(null, new Entry(Kind.ATTACK, OLD, Category.SCAN, 40)));
    TestNode other =
        wide.nodes().stream().filter(it -> !accusers.contains(it)).findAny().orElseThrow();
    wide.run(4_000);
    assertThat(other.stateOf(botnet[0].prefix())).isEqualTo(State.WATCH);

    long now = wide.nowMillis();
    keys.publish(
        keys.sign(
            new PolicyChange(
                PROMOTE, "3 sites", ALICE.key(), false, now, now + 30_000, now - 1, "", ""),
            ALICE,
            BOB));
    wide.run(1_000);
    assertThat(other.core().decisions().earlyBlocks()).hasSize(botnet.length);
    assertThat(other.stateOf(OLD)).as("short of the sites' share").isEqualTo(State.WATCH);
    accusers.forEach(node -> node.post(null, new Entry(Kind.ATTACK, OLD, Category.SCAN, 50)));
    wide.awaitAll(3_000, node -> node.stateOf(OLD) == State.EARLY);

    other.kill();
    other.data().wipe();
    other.start();
    wide.await(20_000, () -> other.core().hasCaughtUp());
    assertThat(other.core().decisions().earlyBlocks()).hasSize(botnet.length + 1);
    assertThat(other.core().decisions().blocksAllowedOrNot()).isEmpty();

    now = wide.nowMillis();
    keys.publish(
        keys.sign(
            new PolicyChange(
                LIFT, OLD.toString(), ALICE.key(), false, now, now + MINUTE, 0, "", ""),
            ALICE,
            BOB));
    wide.awaitAll(1_000, node -> node.stateOf(OLD) == State.WATCH);
    wide.await(30_000, () -> other.stateOf(botnet[0].prefix()) == State.WATCH);
    wide.run(500);
    assertThat(other.core().decisions().earlyBlocks()).isEmpty();
  }

  @Test
  void renewalsCarryThemOverAChangeOfKeysAndReviveNothing() {
    accuseAll(OLD);
    operators.publish(joint(LIFT, OLD.toString(), 120 * MINUTE), joint(PAUSE, "*", 10 * MINUTE));
    operators.publish(joint(PROMOTE, "4 sites", 10 * MINUTE));
    accuseAll(NEW);
    var next =
        new PolicyKeys(
            KEYS.stream().filter(it -> !it.name().equals("bob")).toList(), 2, mesh.nowMillis());
    assertThat(operators.held().lostUnder(next)).hasSize(3);
    operators.publish(operators.renewals(ALICE, CAROL).toArray(SignedChange[]::new));
    mesh.run(100);
    operators.publish(joint(REMOVE, PROMOTE, 10 * MINUTE));
    mesh.run(100);
    operators.publish(operators.renewals(ALICE, CAROL).toArray(SignedChange[]::new));
    assertThat(operators.held().lostUnder(next)).isEmpty();
    operators.enrol(next);
    mesh.run(5_000);

    assertThat(inForce(away)).map(PolicyChange::kind).containsExactlyInAnyOrder(LIFT, PAUSE);
    assertAll(OLD, State.WATCH);
    assertAll(NEW, State.PAUSED);
  }

  @Test
  void noKeysCanSignWhatGoesBeyondTheLimits() {
    assertThatThrownBy(() -> alone(ON_CALL, LIFT, OLD.toString(), MINUTE))
        .hasMessageContaining("one key alone");
    assertThatThrownBy(() -> alone(ON_CALL, PROMOTE, "3 sites", MINUTE))
        .hasMessageContaining("one key alone");
    assertThatThrownBy(() -> alone(ON_CALL, PAUSE, "*", 31 * MINUTE))
        .hasMessageContaining("30 minutes");
    assertThatThrownBy(() -> joint(PROMOTE, "3 sites", 121 * MINUTE))
        .hasMessageContaining("two hours");
    assertThatThrownBy(() -> joint(PROMOTE, "2 sites", MINUTE)).hasMessageContaining("3 sites");
    assertThatThrownBy(() -> joint(LIFT, "0.0.0.0/0", MINUTE)).hasMessageContaining("/16");
    assertThatThrownBy(() -> liftSince(mesh.nowMillis() + 1)).hasMessageContaining("past");
    long ahead = mesh.nowMillis() + 2_000;
    var early =
        new PolicyChange(
            LIFT, OLD.toString(), ALICE.key(), false, ahead, ahead + MINUTE, 0, "", "");
    assertThatThrownBy(() -> operators.submit(0, operators.sign(early, ALICE, BOB)))
        .hasMessageContaining("ahead");
    assertThatThrownBy(() ->
            operators.submit(0, operators.sign(joint(PAUSE, "*", MINUTE).change(), ALICE, ON_CALL)))
        .hasMessageContaining("short of signatures");
  }

  private static List<PolicyChange> inForce(TestNode node) {
    return node.core().policy().view().interventions().entries().stream()
        .map(PolicyView.InForce::change)
        .toList();
  }

  private static Entry[] verdicts(int count, int confidence) {
    return IntStream.range(0, count)
        .mapToObj(i ->
            new Entry(Kind.ATTACK, Prefix.v4((45 << 24) + (i << 8), 24), Category.SCAN, confidence))
        .toArray(Entry[]::new);
  }

  private SignedChange liftSince(long millis) {
    return joint(LIFT, Interventions.SINCE + Instant.ofEpochMilli(millis), 120 * MINUTE);
  }

  private SignedChange joint(String kind, String subject, long forMillis) {
    return operators.sign(change(ALICE, false, kind, subject, forMillis), ALICE, BOB);
  }

  private SignedChange alone(Signer key, String kind, String subject, long forMillis) {
    return operators.sign(change(key, true, kind, subject, forMillis), key);
  }

  private SignedChange aloneFrom(long millis, long forMillis) {
    return operators.sign(
        new PolicyChange(PAUSE, "*", ON_CALL.key(), true, millis, millis + forMillis, 0, "", ""),
        ON_CALL);
  }

  private PolicyChange change(
      Signer author, boolean onCall, String kind, String subject, long forMillis) {
    long now = mesh.nowMillis();
    long upTo = kind.equals(REMOVE) || (kind.equals(PROMOTE) && !onCall) ? now - 1 : 0;
    return new PolicyChange(
        kind, subject, author.key(), onCall, now, now + forMillis, upTo, "", "");
  }

  private int[] seatsOfSites(int count) {
    List<Reporter> seats = mesh.founders().roster().seats();
    List<String> sites = seats.stream().map(Reporter::site).distinct().limit(count).toList();
    return seats.stream()
        .filter(it -> sites.contains(it.site()))
        .mapToInt(Reporter::number)
        .toArray();
  }

  /** Each claim takes only a few, so it waits behind the others. */
  private void leaveARenewalWaiting(Prefix prefix) {
    Entry[] others = verdicts(5_000, 100);
    for (int round = 0; round < 2; round++) {
      mesh.nodes().subList(2, 5).forEach(node -> node.post(null, others));
      mesh.run(4_000);
      accuseAll(prefix);
    }
  }

  private void accuseAll(Prefix prefix) {
    say(prefix, 100, IntStream.range(0, 11).toArray());
  }

  private void say(Prefix prefix, int confidence, int... seats) {
    Arrays.stream(seats)
        .forEach(seat ->
            mesh.node(seat).post(null, new Entry(Kind.ATTACK, prefix, Category.SCAN, confidence)));
    mesh.run(4_000);
  }

  private List<State> statesShown() {
    return mesh.nodes().stream()
        .flatMap(node -> node.changes().stream())
        .map(it -> it.to())
        .toList();
  }

  private long untilMillis(Prefix prefix) {
    return Objects.requireNonNull(away.core().decisions().pooledBlock(prefix)).untilMillis();
  }

  private void restart(TestNode node) {
    node.kill();
    node.start();
    mesh.await(20_000, () -> node.core().hasCaughtUp());
  }

  private void assertAll(Prefix prefix, State state) {
    assertThat(mesh.nodes()).map(node -> node.stateOf(prefix)).containsOnly(state);
  }
}
