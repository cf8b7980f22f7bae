package repmesh.core.certification;

import static repmesh.core.host.Timing.NEVER;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.evidence.Stance;
import repmesh.core.log.entry.Kind;

/** In every turn, each liar claims the newest truth among filler, so that its mask takes 1 KiB. */
class LongVotesTest {
  @ParameterizedTest
  @CsvSource({"7, 1, 2, 0", "7, 1, 2, 1750", "11, 2, 2, 0", "11, 2, 2, 1750", "11, 2, 1024, 0"})
  void allStayFreshAndCertifyEveryBlock(int seats, int liars, int copies, int aheadMillis) {
    var story = new Story(seats, Long.getLong("seed", 1));
    var ring = new Ring(story, liars);
    ring.capture();
    int longestBytes = 0;

    for (int round = 0; round < 120; round++) {
      var truth =
          new Finding.Quorum(Stance.ATTACK, Story.prefix(round), story.mesh.nowMillis() - 100);
      story.say(Kind.ATTACK, truth.prefix(), 0, liars + 1);
      var coming =
          new Finding.Quorum(
              Stance.ATTACK, Story.prefix(round + aheadMillis / 300), truth.millis());
      List<Finding> findings = amongFiller(coming, copies);
      for (int seat : ring.seats().toArray()) {
        var liar = new Liar(story.mesh, seat);
        liar.send(
            _ -> true,
            liar.sign(Claim.of(seat, ring.turnMillis() + aheadMillis, NEVER, List.of(), findings)));
      }
      int due = round - 30;
      story.always(
          100,
          node ->
              Story.isFresh(node)
                  && (due < 0 || node.core().decisions().isCertified(Story.prefix(due))));
      longestBytes =
          Math.max(longestBytes, ClaimRef.bytesOf(Ring.voteOf(story.mesh.node(0)).vouchedFor()));
    }
    Ring.require(longestBytes > 2_000, "the votes were long");
  }

  private static List<Finding> amongFiller(Finding truth, int copies) {
    var findings =
        new ArrayList<Finding>(Collections.nCopies(Claim.MAX_FINDINGS, new Finding.Unknown()));
    for (int copy = 0; copy < copies; copy++) {
      findings.set(copy * (Claim.MAX_FINDINGS - 1) / (copies - 1), truth);
    }
    return findings;
  }
}
