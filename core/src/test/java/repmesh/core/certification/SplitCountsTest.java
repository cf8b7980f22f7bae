package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.host.Timing.NEVER;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.log.entry.Kind;
import repmesh.core.testing.TestNode;

/**
 * In each of their turns, 4 liars of 21 bring a claim to just under a count. They then tip another
 * finding over it at each node, for as long as they can. W is 13, and only so many honest seats
 * run.
 */
class SplitCountsTest {
  private static final int FINDINGS = Claim.MAX_FINDINGS;
  private static final int MOST_AT_ONCE = 24;

  private final Story story = new Story(21, Long.getLong("seed", 1));
  private final Ring ring = new Ring(story, 4);
  private final List<Claim> claims = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"4, 2000", "5, 2000", "5, 13750", "9, 2000", "9, 13750", "12, 13750"})
  void allStayFreshAndCertifyBlocks(int counters, int delayMillis) {
    ring.capture();
    story.losePullsOfClaims();
    IntStream.range(13, 17).forEach(seat -> story.mesh.node(seat).kill());
    story.mesh.run(12_000);
    var truth = (Finding.Quorum) ring.unclaimedTruth();
    story.mesh.run(Turns.TURN_MILLIS - story.mesh.nowMillis() % Turns.TURN_MILLIS);

    boolean haveDiffered = false;
    for (int turn = 0; turn < 160; turn++) {
      // Each is a little newer than the last, and so worth endorsing.
      bait(new Finding.Quorum(truth.stance(), truth.prefix(), truth.millis() - 1_000 + turn));
      for (TestNode node : story.honest()) {
        tip(node, node.number() < counters, delayMillis, turn);
        haveDiffered |=
            Ring.voteOf(node).named().stream().anyMatch(it -> it.mask().get(FINDINGS - 1));
      }
      if (turn == 125) {
        IntStream.range(0, 5)
            .forEach(
                seat -> story.mesh.node(seat).post(null, Story.verdict(Kind.ATTACK, Story.TARGET)));
      }
      story.mesh.run(Turns.TURN_MILLIS);
      assertThat(story.honest()).as("in turn %d", turn).map(Story::isFresh).containsOnly(true);
    }

    assertThat(story.honest()).allMatch(node -> node.core().decisions().isCertified(Story.TARGET));
    Ring.require(haveDiffered || counters < 9, "the liars' findings have become tips");
  }

  private void bait(Finding truth) {
    if (ring.has(ring.seatInTurn())) {
      var maker = new Liar(story.mesh, ring.seatInTurn());
      claims.add(
          Claim.of(
              maker.seat(),
              ring.turnMillis(),
              NEVER,
              List.of(),
              Collections.nCopies(FINDINGS, truth)));
      new Liar(story.mesh, ring.otherThan(maker.seat()))
          .send(seat -> seat < 5, maker.sign(claims.getLast()));
    }
  }

  /**
   * A counter is shown once that the whole claim is true. From then on all get masks of their own.
   */
  private void tip(TestNode node, boolean isCounter, int delayMillis, int turn) {
    var own = new BitSet();
    own.set(turn * 13 + node.number());
    own.set(FINDINGS - 1);
    var endorsed = new ArrayList<ClaimRef>();
    var refs = new ArrayList<ClaimRef>();
    for (Claim claim : claims.reversed()) {
      long lateMillis = ring.turnMillis() - claim.turnMillis() - delayMillis;
      if (lateMillis == 0 && isCounter) {
        endorsed.add(Liar.all(claim));
      } else if (lateMillis > 0 && refs.size() < MOST_AT_ONCE) {
        refs.add(new ClaimRef(claim.id(), own));
      }
    }
    ring.voteTo(node, endorsed, refs);
  }
}
