package repmesh.core.certification;

import static org.assertj.core.api.SoftAssertions.assertSoftly;

import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Roster;
import repmesh.core.testing.TestNode;

/** Of 21 seats 4 have sunk. Three of them are retired, and the fourth still has their keys. */
class RetirementAmnestyTest {
  private static final int LAST_LIAR = 20;
  private static final Prefix PARTNER = Story.prefix(300);

  private final Story story = new Story(21, Long.getLong("seed", 1));
  private final Ring ring = new Ring(story, 4);

  @Test
  void debtsOutlastCertificatesThatComeAsTheOutgoingRosterEnds() {
    play(9_600);
  }

  @Test
  void controlTheCertificatesComeEarly() {
    play(1_000);
  }

  private void play(long afterTheChangeMillis) {
    ring.sink(4);
    ring.capture();
    story.losePullsOfClaims();
    story.block(0, 6);
    story.mesh.run(3 * 60_000);
    // It must run out before the change, or it is a block among 18 seats, and is claimed.
    ring.runToSecond(19);
    Finding truth = ring.unclaimedTruth();
    story.mesh.run(9 * 60_000);
    Ring.require(ring.shareAt(story.mesh.node(0)) < 0.01, "the liars have sunk");
    String liars = ring.toString();

    ring.runToSecond(13);
    ClaimMessage.Certificate half =
        ring.halfCertify(truth, 200, Ring.voteOf(story.mesh.node(0)).named());
    // By then the ballots of this minute's claims stay open only while those are tips.
    ring.runToSecond(36);
    Roster founders = story.mesh.founders().roster();
    story.publish(founders.retire("sensor-17").retire("sensor-18").retire("sensor-19"));
    story.await(node -> node.core().rosterInForce().seatCount() == 18);
    story.mesh.run(afterTheChangeMillis);

    for (TestNode node : story.honest()) {
      story.mesh.inject(LAST_LIAR, node.number(), ring.complete(half, node.number(), 0));
    }
    story.mesh.run(240_000);
    // Three of 17 are under 20% of the credibility, and four of 18 seats are a quorum.
    story.mesh.filter((_, _, _) -> true);
    story.mesh.run(20_000);
    story.say(Kind.ATTACK, PARTNER, 0, 3);
    story.say(Kind.ATTACK, PARTNER, LAST_LIAR, LAST_LIAR + 1);
    story.mesh.run(15_000);

    assertSoftly(softly -> {
      softly
          .assertThat(story.honest().stream().map(ring::shareAt))
          .as("the last liar's share, after %s", liars)
          .allMatch(share -> share < 0.005);
      softly
          .assertThat(ring.answers(PARTNER))
          .as("the partner")
          .noneMatch(it -> it.startsWith("BLOCK"));
      softly.assertThat(ring.answers(Story.TARGET)).as("the old block").containsOnly("BLOCK FRESH");
    });
  }
}
