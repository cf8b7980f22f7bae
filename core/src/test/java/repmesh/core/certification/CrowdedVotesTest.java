package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.Hash;
import repmesh.core.decision.state.State;
import repmesh.core.evidence.Stance;
import repmesh.core.host.Timing;
import repmesh.core.log.Sections;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/** A vote has room for only a few claims that are certified in part. */
class CrowdedVotesTest {
  private final Story story = new Story(16, 1);

  @Test
  void tipsThatCrowdOutTheWatermarksAreJoinedWithoutAnyProgress() {
    List<Liar> liars = IntStream.range(13, 16).mapToObj(story::capture).toList();
    long stampMillis = story.mesh.nowMillis();
    // At 20% every seat bears a quorum out, and none claims it.
    accuse(IntStream.range(0, 4 * Claim.MAX_FINDINGS).filter(i -> i % 64 == 0), 81);
    story.mesh.run(1_000);

    story.mesh.filter((from, _, frame) -> from < 13 && MessageType.of(frame) != MessageType.CLAIM);
    for (int claim = 0; claim < 4; claim++) {
      Finding[] findings =
          IntStream.range(claim * Claim.MAX_FINDINGS, (claim + 1) * Claim.MAX_FINDINGS)
              .mapToObj(i ->
                  i % 64 == 0
                      ? new Finding.Quorum(Stance.ATTACK, Story.prefix(i), stampMillis)
                      : new Finding.Unknown())
              .toArray(Finding[]::new);
      liars.get(claim % 3).claimInTurn(Timing.NEVER, List.of(), findings);
    }

    story.await(node -> node.stateOf(Story.prefix(3 * Claim.MAX_FINDINGS)) == State.BLOCK);
    story.mesh.run(1_000);
    // Now no progress is new until there are watermarks again.
    story.restartAll(1_000);
    story.mesh.filter((from, _, _) -> from < 13);

    story.awaitReady();
  }

  @Test
  void aClaimThatRepeatsCertifiedFindingsIsCertifiedWhole() {
    Liar maker = story.capture(15);
    long stampMillis = story.mesh.nowMillis();
    accuse(IntStream.of(1), 100);
    accuse(IntStream.of(0, 2), 81);
    story.await(node -> node.core().decisions().isCertified(Story.prefix(1)));

    Claim claim =
        maker.claimInTurn(
            Timing.NEVER,
            List.of(),
            IntStream.range(0, 3)
                .mapToObj(i -> new Finding.Quorum(Stance.ATTACK, Story.prefix(i), stampMillis))
                .toArray(Finding[]::new));

    story.await(node -> voteOf(node).named().contains(Liar.all(claim)));
  }

  @Test
  void anEndorsementLeavesTheVoteOnceAnotherClaimHasCertifiedItsFindings() {
    Liar maker = story.capture(15);
    story.losePullsOfClaims();
    long stampMillis = story.mesh.nowMillis();
    accuse(IntStream.of(0), 81);
    story.mesh.run(1_000);
    maker.claimInTurn(
        seat -> seat == 0,
        Timing.NEVER,
        List.of(),
        new Finding.Quorum(Stance.ATTACK, Story.prefix(0), stampMillis),
        new Finding.Debt(0, 1));
    story.mesh.filter((from, _, frame) ->
        from != 15 && (from != 0 || MessageType.of(frame) != MessageType.CLAIM));
    story.mesh.await(1_000, () -> !voteOf(story.mesh.node(0)).endorsed().isEmpty());

    accuse(IntStream.of(0), 100);

    story.mesh.await(4_000, () -> voteOf(story.mesh.node(0)).endorsed().isEmpty());
  }

  @Test
  void debtsThatAreNotBorneOutDoNotDelayTheBlocksBehindThem() {
    Liar maker = story.capture(15);
    var block = new Finding.Quorum(Stance.ATTACK, Story.prefix(0), story.mesh.nowMillis());
    accuse(IntStream.of(0), 81);
    story.mesh.run(1_000);

    maker.claimInTurn(
        Timing.NEVER,
        List.of(),
        IntStream.rangeClosed(0, 600)
            .mapToObj(i -> i < 600 ? new Finding.Debt(i, 1) : block)
            .toArray(Finding[]::new));

    assertThat(story.await(node -> node.stateOf(block.prefix()) == State.BLOCK))
        .isLessThan(2 * Timing.HEARTBEAT_MILLIS);
  }

  @Test
  void endorsementsGiveWayToTheWatermark() {
    var ragged = new BitSet();
    IntStream.range(0, Claim.MAX_FINDINGS / 2).forEach(i -> ragged.set(2 * i));
    List<ClaimRef> refs =
        IntStream.range(0, 8)
            .mapToObj(i -> new ClaimRef(new ClaimId(8 - i, Hash.NONE), ragged))
            .toList();

    Vote twoTips =
        Vote.naming(Vote.MAX_BYTES, 7, refs.subList(0, 2), Vote.NOW)
            .with(Vote.MAX_BYTES, refs, List.of());
    Vote manyTips =
        Vote.naming(Vote.MAX_BYTES, 7, refs, Vote.NOW).with(Vote.MAX_BYTES, refs, List.of());

    assertThat(twoTips).isEqualTo(new Vote(7, refs.subList(0, 2), refs.subList(0, 1), List.of()));
    assertThat(manyTips)
        .isEqualTo(
            new Vote(
                Timing.NEVER,
                refs.subList(0, 2),
                refs.subList(0, 1),
                List.of(),
                Timing.NEVER,
                false));
  }

  private void accuse(IntStream prefixes, int confidence) {
    Entry[] entries =
        prefixes
            .mapToObj(i -> new Entry(Kind.ATTACK, Story.prefix(i), Category.SCAN, confidence))
            .toArray(Entry[]::new);
    IntStream.range(0, 4).forEach(seat -> story.mesh.node(seat).post(null, entries));
  }

  private static Vote voteOf(TestNode node) {
    return Objects.requireNonNull(
        node.core().sections().get(Sections.Tag.CERTIFICATION, Vote::read));
  }
}
