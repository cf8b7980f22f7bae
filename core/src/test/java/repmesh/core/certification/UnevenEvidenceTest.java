package repmesh.core.certification;

import static repmesh.core.certification.Story.TARGET;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.entry.Kind;
import repmesh.core.roster.Roster;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;

/** Liars give some nodes a vote or a certificate that the rest lack. */
class UnevenEvidenceTest {
  /** Six finders are too few to certify the block, and seven others too few to be fresh. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2, 6})
  void aVoteThatOnlyAnIslandHeardFreezesNoWatermarkWhoeverRestarts(int restarted) {
    var story = new Story(16, 1);
    new Ring(story, 3).capture();
    story.mesh.cut(seat -> seat < 6 || seat >= 13);
    new Liar(story.mesh, 15)
        .show(seat -> seat < 6, story.mesh.nowMillis(), Story.verdict(Kind.ATTACK, TARGET));
    story.say(Kind.ATTACK, TARGET, 0, 3);
    story.mesh.run(90_000);
    for (TestNode node : story.mesh.nodes().subList(0, restarted)) {
      node.cutPower();
      node.start();
    }

    story.mesh.heal();

    story.awaitReady();
    story.always(20_000, node -> Story.isFresh(node) && Story.blocks(node));
  }

  /** Simulator seed 920060 at 32a8cf83. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3_000, 9_000})
  void aCertificateThatNeedsAReplacedKeyMakesNobodyStale(int lateMillis) {
    var story = new Story(16, 1);
    var ring = new Ring(story, 3);
    ring.capture();
    story.losePullsOfClaims();
    ClaimMessage.Certificate certificate =
        ring.complete(ring.halfCertify(ring.unclaimedTruth(), 1, List.of()), 0, 0);
    Roster next = story.mesh.founders().roster().rotate("sensor-3", TestMesh.applicant(16).key());
    story.mesh.node(3).kill();
    story.publish(next);
    story.mesh.add(16, TestMesh.sign(next), null).start();
    story.mesh.run(lateMillis);

    new Liar(story.mesh, 15).send(seat -> seat == 0, certificate);

    story.always(25_000, node -> node.number() == 16 || Story.isFresh(node));
  }
}
