package repmesh.core.certification;

import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.gossip.RelayFrames;
import repmesh.core.host.Signatures;
import repmesh.core.log.Allowance;
import repmesh.core.log.Ancestry;
import repmesh.core.log.Head;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Page;
import repmesh.core.log.PageHeader;
import repmesh.core.log.Sections;
import repmesh.core.log.SignedHead;
import repmesh.core.log.StoredPage;
import repmesh.core.log.entry.Entry;
import repmesh.core.membership.TurnOrder;
import repmesh.core.roster.Roster;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.Message;

/** Signs anything with a captured seat's key. The seat's log must be empty. */
record Liar(TestMesh mesh, int seat) {
  /** Gives those nodes a first page with these entries. A second call forks the log. */
  void show(IntPredicate to, long stampMillis, Entry... entries) {
    send(to, RelayFrames.of(firstPage(stampMillis, entries)));
  }

  Page firstPage(long stampMillis, Entry... entries) {
    return page(1, stampMillis, entries);
  }

  /** Any but the first follows a page that nobody has seen. */
  Page page(long number, long stampMillis, Entry... entries) {
    byte[] content = Page.encode(List.of(entries));
    Allowance.Usage usage =
        Allowance.toWrite(roster(), seat).after(Allowance.Usage.NONE, stampMillis, entries.length);
    var header =
        new PageHeader(
            seat,
            number,
            number == 1 ? 0 : stampMillis - 1,
            stampMillis,
            usage,
            number,
            entries.length,
            Hash.NONE,
            Ancestry.NONE.next(),
            Hash.of(content),
            StoredPage.hashOf(List.of()),
            new byte[0]);
    SignedHead signed =
        SignedHead.sign(signatures(), seat, stampMillis, header.head(), Sections.NONE.hash());
    return new Page(header, content, signed);
  }

  Heartbeat heartbeat(Vote vote) {
    return heartbeat(vote, Head.NONE);
  }

  Heartbeat heartbeat(Vote vote, Head head) {
    byte[] term =
        mesh.node(seat)
            .core()
            .sections()
            .get(Sections.Tag.MEMBERSHIP, in -> in.raw(in.remaining()));
    Sections sections =
        Sections.NONE
            .with(Sections.Tag.MEMBERSHIP, Objects.requireNonNull(term))
            .with(Sections.Tag.CERTIFICATION, ByteWriter.encode(vote::write));
    return Heartbeat.sign(signatures(), seat, mesh.nowMillis(), head, sections);
  }

  void vote(IntPredicate to, Vote vote) {
    send(to, RelayFrames.of(heartbeat(vote)));
  }

  /** Runs the mesh into this seat's next turn, and claims there. */
  Claim claimInTurn(long floorMillis, List<ClaimRef> parents, Finding... findings) {
    return claimInTurn(_ -> true, floorMillis, parents, findings);
  }

  Claim claimInTurn(
      IntPredicate to, long floorMillis, List<ClaimRef> parents, Finding... findings) {
    awaitTurn();
    Claim claim = Claim.of(seat, turnMillis(), floorMillis, parents, List.of(findings));
    send(to, sign(claim));
    return claim;
  }

  void awaitTurn() {
    mesh.await(300_000, () -> TurnOrder.first(1, roster(), turnMillis()).contains(seat));
  }

  ClaimMessage.SignedClaim sign(Claim claim) {
    return ClaimMessage.SignedClaim.sign(claim, signatures());
  }

  void send(IntPredicate to, Message message) {
    mesh.running().stream()
        .map(TestNode::number)
        .filter(peer -> peer != seat && to.test(peer))
        .forEach(peer -> mesh.inject(seat, peer, message));
  }

  static ClaimRef all(Claim claim) {
    var mask = new BitSet();
    mask.set(0, claim.findingCount());
    return new ClaimRef(claim.id(), mask);
  }

  private long turnMillis() {
    return mesh.nowMillis() - mesh.nowMillis() % Turns.TURN_MILLIS;
  }

  private Roster roster() {
    return mesh.founders().roster();
  }

  private Signatures signatures() {
    return mesh.node(seat).signatures();
  }
}
