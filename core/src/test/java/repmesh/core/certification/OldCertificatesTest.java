package repmesh.core.certification;

import static repmesh.core.host.Timing.NEVER;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.evidence.Stance;
import repmesh.core.log.Head;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Sections;
import repmesh.core.testing.TestNode;

/** Until link version 19 a certificate was W - f endorsements: 5 of these 11 seats. */
class OldCertificatesTest {
  private final Story story = new Story(11, 1);

  @Test
  void oneThatOnlyOneDiskHasStillCountsAndSpreads() {
    story.mesh.run(5_000);
    long nowMillis = story.mesh.nowMillis();
    var block = new Finding.Quorum(Stance.ATTACK, Story.TARGET, nowMillis);
    Claim claim = Claim.of(0, nowMillis, NEVER, List.of(), List.of(block));
    List<Heartbeat> votes =
        story.mesh.nodes().subList(6, 11).stream().map(node -> endorsement(node, claim)).toList();
    story.mesh.nodes().forEach(TestNode::kill);
    TestNode keeper = story.mesh.node(0);
    var tip = new ClaimLog.SavedTip(Liar.all(claim), new ClaimMessage.Certificate(claim, votes));
    new ClaimLog(keeper.data(), keeper.data()).saveTips(ClaimLog.encode(List.of(tip), nowMillis));
    story.mesh.node(1).data().wipe();
    story.mesh.run(60_000);

    story.mesh.nodes().subList(0, 7).forEach(TestNode::start);

    story.awaitReady();
    story.always(1_000, node -> node.core().decisions().isCertified(Story.TARGET));
  }

  private Heartbeat endorsement(TestNode by, Claim claim) {
    byte[] vote =
        ByteWriter.encode(out -> {
          out.number(NEVER);
          out.list(List.<ClaimRef>of(), ClaimRef::write);
          out.list(List.of(Liar.all(claim)), ClaimRef::write);
        });
    byte[] term = by.core().sections().get(Sections.Tag.MEMBERSHIP, in -> in.raw(in.remaining()));
    Sections sections =
        Sections.NONE
            .with(Sections.Tag.MEMBERSHIP, Objects.requireNonNull(term))
            .with(Sections.Tag.CERTIFICATION, vote);
    return Heartbeat.sign(
        by.signatures(), by.number(), story.mesh.nowMillis(), Head.NONE, sections);
  }
}
