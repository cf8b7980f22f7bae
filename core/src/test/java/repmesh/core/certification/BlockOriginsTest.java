package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.certification.Story.TARGET;
import static repmesh.core.host.Timing.NEVER;

import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.decision.state.State;
import repmesh.core.evidence.Stance;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.policy.Interventions;
import repmesh.core.policy.Operators;
import repmesh.core.policy.PolicyChange;
import repmesh.core.policy.SignedChange;
import repmesh.core.wire.MessageType;
import repmesh.testing.KnownBug;

/** A liar that claims first, or claims a renewal, cannot move a block across the pause. */
class BlockOriginsTest {
  private final Story story = new Story(7, 1);
  private final Operators operators = new Operators(story.mesh);
  private final Liar liar = story.capture(6);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theFirstClaimCannotDateAnOlderBlockInThePause(boolean statesADate) {
    loseHonestClaims();
    long quorumMillis = accuse();
    story.await(Story::awaitsCertificate);
    pause();
    claim(quorumMillis, statesADate ? new Origin(story.mesh.nowMillis(), NEVER) : Origin.UNSTATED);
    assertStaysThenCertified(State.LOCAL, State.BLOCK);
  }

  @Test
  void theFirstClaimCannotDateANewBlockBeforeThePause() {
    long beforeMillis = story.mesh.nowMillis() - 1;
    pause();
    loseHonestClaims();
    long quorumMillis = accuse();
    story.await(node -> node.stateOf(TARGET) == State.PAUSED);
    claim(quorumMillis, new Origin(beforeMillis, NEVER));
    assertStaysThenCertified(State.PAUSED, State.PAUSED);
  }

  /** Seats whose evidence differs for good would otherwise never certify the block. */
  @Test
  void onceNoHonestClaimHasGotThroughForFiveSecondsALaterDateWillDo() {
    loseHonestClaims();
    long quorumMillis = accuse();
    story.await(Story::awaitsCertificate);
    pause();
    story.mesh.run(5_000);
    claim(quorumMillis, new Origin(story.mesh.nowMillis(), NEVER));
    story.await(node -> node.core().decisions().isCertified(TARGET));
  }

  @Test
  void aRenewalCannotSayThatItsBlockWasLifted() {
    accuse();
    story.await(Story::blocks);
    long liftedMillis = story.mesh.nowMillis();
    pause();
    loseHonestClaims();
    long quorumMillis = accuse();
    story.mesh.run(1_000);
    claim(quorumMillis, new Origin(story.mesh.nowMillis(), liftedMillis));
    assertStaysThenCertified(State.BLOCK, State.BLOCK);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRenewalCannotSayThatItWasCompleteBeforeALift(boolean isCertifiedAlready) {
    long beganMillis = accuse();
    story.await(Story::blocks);
    if (!isCertifiedAlready) {
      loseHonestClaims();
    }
    long quorumMillis = story.mesh.nowMillis();
    accuseFrom(0);
    SignedChange lift = liftSince(quorumMillis);
    story.mesh.run(1_000);
    accuseFrom(1);
    story.mesh.run(3_000);
    claim(quorumMillis, new Origin(beganMillis, NEVER, quorumMillis));
    story.mesh.run(2_000);
    operators.publish(lift);
    assertStaysThenCertified(State.BLOCK, State.BLOCK);
  }

  @Test
  void norCanOneForWhichTheSeatsVouchedBeforeAllLostPower() {
    long beganMillis = accuse();
    story.await(Story::blocks);
    loseHonestClaims();
    long quorumMillis = story.mesh.nowMillis();
    accuseFrom(0);
    SignedChange lift = liftSince(quorumMillis);
    story.mesh.run(1_000);
    accuseFrom(1);
    story.mesh.run(3_000);
    vouchAndLosePower(quorumMillis, new Origin(beganMillis, NEVER, story.mesh.nowMillis()));

    claim(quorumMillis, new Origin(beganMillis, NEVER, quorumMillis));
    story.mesh.run(2_000);
    story.mesh.filter((_, _, _) -> true);
    story.awaitReady();
    operators.publish(lift);

    story.always(4_000, Story::blocks);
  }

  @Test
  void norCanSuchABlockBeDatedInThePause() {
    loseHonestClaims();
    long quorumMillis = accuse();
    story.await(Story::awaitsCertificate);
    long beganMillis = story.mesh.nowMillis();
    story.mesh.run(500);
    pause();
    vouchAndLosePower(quorumMillis, new Origin(beganMillis, NEVER));

    claim(quorumMillis, new Origin(story.mesh.nowMillis(), NEVER));
    story.mesh.run(2_000);
    story.mesh.filter((_, _, _) -> true);
    story.awaitReady();

    story.always(4_000, Story::blocks);
  }

  /** The quorum is too weak for a seat to find by itself, so only the notes tell of it. */
  @Test
  void aRecalledQuorumThatStatesNoOriginBeginsWithItsClaim() {
    // A seat without any history enforces nothing until it is fresh.
    story.say(Kind.ATTACK, Story.prefix(1), 0, 3);
    story.mesh.run(3_000);
    loseHonestClaims();
    long quorumMillis = story.mesh.nowMillis();
    accuseFrom(0);
    pause();
    story.mesh.node(1).post(null, new Entry(Kind.ATTACK, TARGET, Category.SCAN, 65));
    story.mesh.run(700);
    liar.awaitTurn();
    story.mesh.filter((_, _, _) -> false);
    claim(quorumMillis, Origin.UNSTATED);
    story.mesh.run(500);
    story.restartAll(0);
    loseHonestClaims();

    var shown = EnumSet.noneOf(State.class);
    for (int step = 0; step < 240; step++) {
      story.mesh.run(50);
      story.honest().forEach(node -> shown.add(node.stateOf(TARGET)));
    }
    assertThat(shown).contains(State.PAUSED).doesNotContain(State.LOCAL);
  }

  @Test
  void aFirstClaimCannotSayThatItWasCompleteBeforeALift() {
    loseHonestClaims();
    accuseFrom(2);
    long quorumMillis = story.mesh.nowMillis();
    accuseFrom(0);
    SignedChange lift = liftSince(quorumMillis);
    story.mesh.run(500);
    accuseFrom(1);
    story.await(Story::awaitsCertificate);
    claim(quorumMillis, new Origin(quorumMillis, NEVER, quorumMillis));
    story.mesh.run(2_000);
    operators.publish(lift);
    assertStaysThenCertified(State.LOCAL, State.BLOCK);
  }

  @Test
  void aLiftThatOutwaitsTheEvidenceEndsABlockThatWasFirstClaimedAfterItsDate() {
    assertThatALateLiftEndsABlockThatWasLocalFor(3_000);
  }

  @Test
  @KnownBug("drafted-lift-misses-uncertified-blocks")
  void andOneThatWasClaimedPromptly() {
    assertThatALateLiftEndsABlockThatWasLocalFor(1_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 3_000})
  @KnownBug("drafted-lift-misses-uncertified-blocks")
  void alsoIfALaterVerdictHasRenewedItWithinTheSpan(int localMillis) {
    loseHonestClaims();
    long sinceMillis = accuse();
    accuseFrom(0);
    SignedChange lift = liftSince(sinceMillis);
    story.mesh.run(localMillis);
    story.mesh.filter((_, _, _) -> true);
    story.await(Story::blocks);
    story.mesh.run(5_000);
    accuseFrom(2);
    publishLate(lift);
    story.await(node -> node.stateOf(TARGET) == State.NONE);
  }

  @Test
  void butNotOneWhoseQuorumAtTheLiftsDateWasOlderThanTheSpan() {
    loseHonestClaims();
    accuseFrom(2);
    long sinceMillis = story.mesh.nowMillis();
    accuseFrom(0);
    SignedChange lift = liftSince(sinceMillis);
    story.mesh.run(200);
    accuseFrom(1);
    story.mesh.filter((_, _, _) -> true);
    story.await(Story::blocks);
    publishLate(lift);
    story.always(5_000, Story::blocks);
  }

  @Test
  @KnownBug("late-lift-misses-a-quorum")
  void aLateLiftEndsABlockThatWasRenewedInItsSpanAndAgainAfterItsDate() {
    accuse();
    story.await(Story::blocks);
    story.mesh.run(60_000);
    long sinceMillis = accuse();
    story.mesh.run(60_000);
    accuseFrom(0);
    SignedChange lift = liftSince(sinceMillis);
    story.mesh.run(60_000);
    accuseFrom(2);
    publishLate(lift);
    story.await(node -> node.stateOf(TARGET) == State.NONE);
  }

  private void publishLate(SignedChange lift) {
    story.mesh.run(story.mesh.rules().memoryMillis() + 120_000);
    operators.publish(lift);
  }

  private void assertThatALateLiftEndsABlockThatWasLocalFor(long millis) {
    loseHonestClaims();
    SignedChange lift = liftSince(accuse());
    story.mesh.run(millis);
    story.mesh.filter((_, _, _) -> true);
    story.await(Story::blocks);
    publishLate(lift);
    story.await(node -> node.stateOf(TARGET) == State.NONE);
  }

  @Test
  void aLiftEndsABlockOfAnEarlierVersionWhoseRenewalWasClaimedAfterIt() {
    loseHonestClaims();
    certifyWithNoOrigin(accuse());
    long quorumMillis = accuse();
    SignedChange lift = liftSince(quorumMillis);
    story.mesh.run(1_000);
    certifyWithNoOrigin(quorumMillis);
    story.mesh.filter((_, _, _) -> true);
    story.mesh.run(story.mesh.rules().memoryMillis() + 120_000);
    operators.publish(lift);
    story.await(node -> node.stateOf(TARGET) == State.NONE);
  }

  @Test
  void aBlockOfAnEarlierVersionThatReturnedInAPauseStaysPaused() {
    loseHonestClaims();
    certifyWithNoOrigin(accuse());
    SignedChange lift = draft(PolicyChange.LIFT, TARGET.toString());
    story.mesh.run(1_000);
    SignedChange pause = draft(PolicyChange.PAUSE, "*");
    story.mesh.run(1_000);
    certifyWithNoOrigin(accuse());
    story.mesh.filter((_, _, _) -> true);
    operators.publish(pause, lift);
    story.await(node -> node.stateOf(TARGET) == State.PAUSED);
    accuse();
    story.always(10_000, node -> node.stateOf(TARGET) == State.PAUSED);
  }

  @Test
  void aFindingReadsBackWithOrWithoutItsOrigin() {
    for (Origin origin :
        List.of(
            Origin.UNSTATED,
            new Origin(7, NEVER),
            new Origin(1_900_000, 1_800_000),
            new Origin(7, NEVER, 1_000_000))) {
      Finding finding = new Finding.Quorum(Stance.ATTACK, TARGET, 1_000_000, 60_000, origin);
      assertThat(ByteReader.decode(ByteWriter.encode(finding::write), Finding::read))
          .isEqualTo(finding);
    }
  }

  @Test
  void theEarliestClaimDatesABlockInAnyOrder() {
    var early = new QuorumTimes.Attack(1_000, 9_000, 1_250);
    var late = new QuorumTimes.Attack(1_100, 9_100, 1_500);
    var first = new Origin(1_200, NEVER);
    var second = new Origin(1_300, NEVER);
    QuorumTimes times = QuorumTimes.NONE.with(early, first).with(late, second);
    assertThat(QuorumTimes.NONE.with(late, second).with(early, first)).isEqualTo(times);
    assertThat(times.beganMillis()).isEqualTo(1_200);
  }

  private void assertStaysThenCertified(State meanwhile, State certified) {
    story.always(2_000, node -> node.stateOf(TARGET) == meanwhile);
    story.mesh.filter((_, _, _) -> true);
    story.await(node -> node.core().decisions().isCertified(TARGET));
    story.always(2_000, node -> node.stateOf(TARGET) == certified);
  }

  /** Too weakly for a block by a node's own sensor. */
  private long accuse() {
    long quorumMillis = story.mesh.nowMillis();
    for (int seat = 0; seat < 2; seat++) {
      story.mesh.node(seat).post(null, new Entry(Kind.ATTACK, TARGET, Category.SCAN, 79));
    }
    story.mesh.run(200);
    return quorumMillis;
  }

  private void accuseFrom(int seat) {
    story.mesh.node(seat).post(null, new Entry(Kind.ATTACK, TARGET, Category.SCAN, 79));
    story.mesh.run(200);
  }

  /** No seat hears another's vote. Afterwards the liar is the first to get a claim through. */
  private void vouchAndLosePower(long quorumMillis, Origin origin) {
    liar.awaitTurn();
    story.mesh.filter((_, _, _) -> false);
    claim(quorumMillis, origin);
    story.mesh.run(500);
    story.restartAll(0);
    loseHonestClaims();
    story.await(node -> node.core().hasWholeEvidence());
  }

  private void certifyWithNoOrigin(long quorumMillis) {
    claim(quorumMillis, Origin.UNSTATED);
    story.mesh.run(2_000);
    story.await(node -> node.core().decisions().isCertified(TARGET));
  }

  private void claim(long quorumMillis, Origin origin) {
    long spanMillis = story.mesh.rules().spanMillis();
    liar.claimInTurn(
        NEVER,
        List.of(),
        new Finding.Quorum(Stance.ATTACK, TARGET, quorumMillis, spanMillis, origin));
  }

  private void loseHonestClaims() {
    story.losePullsOfClaims();
    story.mesh.filter((_, _, frame) -> MessageType.of(frame) != MessageType.CLAIM);
  }

  private void pause() {
    operators.publish(draft(PolicyChange.PAUSE, "*"));
  }

  private SignedChange liftSince(long millis) {
    return draft(PolicyChange.LIFT, Interventions.SINCE + Instant.ofEpochMilli(millis));
  }

  private SignedChange draft(String kind, String subject) {
    long now = story.mesh.nowMillis();
    var change =
        new PolicyChange(
            kind, subject, Operators.ALICE.key(), false, now, now + 7_200_000, 0, "", "");
    return operators.sign(change, Operators.ALICE, Operators.BOB);
  }
}
