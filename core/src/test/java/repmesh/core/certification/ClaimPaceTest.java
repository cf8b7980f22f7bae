package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import repmesh.core.MeshCore;
import repmesh.core.bytes.ByteReader;
import repmesh.core.decision.state.State;
import repmesh.core.evidence.Stance;
import repmesh.core.log.Sections;
import repmesh.core.log.entry.Kind;
import repmesh.core.membership.TurnOrder;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

class ClaimPaceTest {
  private static final int SEATS = 20;

  private final Story story = new Story(SEATS, 1);
  private final TreeSet<ClaimId> claims = new TreeSet<>();
  private int accused;

  /** Half the seats hear everything in time, so their own lag tells them nothing. */
  @Test
  void anUnevenlyLateMeshKeepsFewClaimsInItsVotes() {
    story.mesh.delayEach((_, to) -> to % 2 == 0 ? 0 : 2_000);
    accuse(80);
    noteClaims();

    int mostRefs = 0;
    for (int i = 0; i < 100; i++) {
      accuse(1);
      mostRefs = Math.max(mostRefs, refsOf(story.mesh.node(i % SEATS)));
    }

    // Two a second, and those of the 2 s before that are still being relayed.
    assertThat(claims).hasSizeBetween(8, 24);
    // A certificate takes up to five such gaps, and a vote has three lists.
    assertThat(mostRefs).isLessThanOrEqualTo(15);
    story.await(node -> node.stateOf(Story.prefix(accused - 1)) == State.BLOCK);
  }

  @Test
  void aMeshThatIsPromptAgainClaimsInEachTurn() {
    story.mesh.delayEach((_, to) -> to % 2 == 0 ? 0 : 2_000);
    accuse(80);
    story.mesh.delayEach((_, _) -> 0);
    accuse(40);
    noteClaims();

    accuse(20);

    assertThat(claims).hasSizeGreaterThan(16);
  }

  @Test
  void clearsThatGoOnAfterTheLiftBringNoFurtherClaimants() {
    story.mesh.delay(100);
    story.block(0, 6);
    noteClaims();

    for (int i = 0; i < 3 * SEATS; i++) {
      story.say(Kind.CLEAR, Story.TARGET, i % SEATS, i % SEATS + 1);
    }

    assertThat(story.honest()).noneMatch(Story::blocks);
    assertThat(claims.stream().map(ClaimId::turnMillis)).doesNotHaveDuplicates();
  }

  @Test
  void aLateMeshUsesTheTurnAfterADeadSeatsButNotThatAfterALiveOnes() {
    story.mesh.delay(700);
    story.mesh.nodes().subList(14, SEATS).forEach(TestNode::kill);
    accuse(120);

    assertThat(claimAfter(seat -> seat >= 14)).isNotNull();
    assertThat(claimAfter(seat -> seat < 14)).isNull();
  }

  /** In the next turn after one of such a seat, which every pace would have used. */
  private @Nullable Claim claimAfter(IntPredicate such) {
    MeshCore core = story.mesh.node(0).core();
    LongToIntFunction first = millis -> TurnOrder.first(1, core.rosterInForce(), millis).getInt(0);
    long turnMillis = story.mesh.nowMillis() / 15_000 * 15_000 + 15_000;
    while (!such.test(first.applyAsInt(turnMillis))) {
      turnMillis += 15_000;
    }
    turnMillis += Turns.TURN_MILLIS;
    return core.claimOf(first.applyAsInt(turnMillis), turnMillis);
  }

  @Test
  void aClaimListsItsBlocksBeforeItsLifts() {
    story.block(0, 6);
    story.mesh.loseAll(MessageType.CLAIM);
    story.losePullsOfClaims();
    story.say(Kind.CLEAR, Story.TARGET, 0, SEATS);
    accuse(3);
    story.mesh.run(2_000);

    long turnMillis = story.mesh.nowMillis() / 15_000 * 15_000 + 15_000;
    int maker = TurnOrder.first(1, story.mesh.node(0).core().rosterInForce(), turnMillis).getInt(0);
    Claim claim = Objects.requireNonNull(story.mesh.node(0).core().claimOf(maker, turnMillis));
    assertThat(claim.findings())
        .filteredOn(Finding.Quorum.class::isInstance)
        .map(it -> ((Finding.Quorum) it).stance())
        .containsExactly(Stance.ATTACK, Stance.ATTACK, Stance.ATTACK, Stance.CLEAR);
  }

  private void accuse(int prefixes) {
    for (int i = 0; i < prefixes; i++) {
      var entry = Story.verdict(Kind.ATTACK, Story.prefix(accused++));
      story.mesh.running().forEach(node -> node.post(null, entry));
      story.mesh.run(100);
    }
  }

  private static int refsOf(TestNode node) {
    Vote vote = node.core().sectionsOf(node.number()).get(Sections.Tag.CERTIFICATION, Vote::read);
    return Objects.requireNonNull(vote).vouchedFor().size();
  }

  private void noteClaims() {
    story.mesh.filter((_, _, frame) -> {
      if (MessageType.of(frame) == MessageType.CLAIM) {
        var body = new ByteReader(Arrays.copyOfRange(frame, 1, frame.length));
        claims.add(ClaimMessage.SignedClaim.read(body).claim().id());
      }
      return true;
    });
  }
}
