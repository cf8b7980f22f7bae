package repmesh.lab.scenario;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.certification.Claim;
import repmesh.core.certification.ClaimMessage;
import repmesh.core.certification.ClaimRef;
import repmesh.core.certification.Finding;
import repmesh.core.certification.Turns;
import repmesh.core.certification.Vote;
import repmesh.core.evidence.Stance;
import repmesh.core.gossip.GossipMessage;
import repmesh.core.gossip.Item;
import repmesh.core.host.Timing;
import repmesh.core.log.Head;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Page;
import repmesh.core.log.Sections;
import repmesh.core.log.SignedHead;
import repmesh.core.log.entry.Prefix;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;
import repmesh.lab.sim.world.SimulatedMachine;

/**
 * Captured seats that play one exact lie. Their nodes run, write and give receipts. They serve no
 * claim, certificate or proof, and their heartbeats give each node its own vote back. So they say
 * that it lacks nothing, and certify whatever it believes.
 */
public final class Colluders {
  /** Picks the pages and heartbeats that a node is not to get. */
  public interface Secret {
    boolean isKeptFrom(SimulatedMachine to, int log, long stampMillis);
  }

  private final ScriptedMesh mesh;
  private final List<SimulatedMachine> liars;
  private final Set<MessageType> withheld =
      EnumSet.of(MessageType.CLAIM, MessageType.CLAIMS, MessageType.CERTIFICATE, MessageType.PROOF);
  private final List<Finding> attested = new ArrayList<>();
  private Secret secret = (_, _, _) -> false;
  private long floorMillis = Timing.NEVER;

  private Colluders(ScriptedMesh mesh, List<SimulatedMachine> liars) {
    this.mesh = mesh;
    this.liars = liars;
  }

  public static Colluders of(ScriptedMesh mesh, List<SimulatedMachine> liars) {
    var colluders = new Colluders(mesh, liars);
    liars.forEach(liar -> Tampering.tamper(liar, colluders::change));
    mesh.world().timeline().every(Turns.TURN_MILLIS, colluders::claim);
    return colluders;
  }

  public Colluders hide(Secret hidden) {
    secret = hidden;
    return this;
  }

  public Colluders hideRosters() {
    withheld.addAll(List.of(MessageType.MEMBERSHIP_DIGEST, MessageType.MEMBERSHIP_UPDATE));
    return this;
  }

  /** In every turn each claims that quorum, with a certificate that they all have signed. */
  public Colluders attest(Stance stance, Prefix prefix, long quorumMillis) {
    return attest(
        new Finding.Quorum(stance, prefix, quorumMillis, mesh.world().rules().spanMillis()));
  }

  public Colluders attest(Finding finding) {
    attested.add(finding);
    return this;
  }

  public void desist() {
    attested.clear();
    liars.forEach(Tampering::behave);
  }

  private @Nullable Message change(SimulatedMachine to, Message message) {
    if (message instanceof ClaimMessage.SignedClaim signed) {
      floorMillis = signed.claim().floorMillis();
    }
    return switch (Tampering.without(
        (log, stampMillis) -> secret.isKeptFrom(to, log, stampMillis), message)) {
      case GossipMessage.Relay it -> new GossipMessage.Relay(withTheVoteOf(to, it.items()));
      case GossipMessage.Pulled it ->
          new GossipMessage.Pulled(it.answered(), withTheVoteOf(to, it.items()));
      case Message other -> withheld.contains(other.type()) ? null : other;
    };
  }

  private List<Item> withTheVoteOf(SimulatedMachine to, List<Item> items) {
    return items.stream().map(it -> withTheVoteOf(to, it)).toList();
  }

  private Item withTheVoteOf(SimulatedMachine to, Item item) {
    SignedHead signed = item.signed();
    SimulatedMachine author = mesh.seat(signed.reporter());
    Sections own = item.sections();
    Page page = item.page();
    if (own == null || !liars.contains(author)) {
      return item;
    }
    if (page != null) {
      return Item.of(page, null);
    }
    Sections sections = Sections.NONE;
    for (Sections.Tag tag : Sections.Tag.values()) {
      // Their own ceiling times would give away the pages that they hide.
      boolean isEchoed = tag == Sections.Tag.CERTIFICATION || tag == Sections.Tag.CEILING_TIMES;
      byte[] section =
          (isEchoed ? to.meshCore().sections() : own).get(tag, in -> in.raw(in.remaining()));
      if (section != null) {
        sections = sections.with(tag, section);
      }
    }
    return Item.of(
        Heartbeat.sign(
            author.signatures(), author.number(), signed.stampMillis(), signed.head(), sections));
  }

  private void claim() {
    for (SimulatedMachine liar : liars) {
      if (attested.isEmpty() || !liar.isRunning()) {
        continue;
      }
      long turnMillis = liar.core().status().meshMillis() / Turns.TURN_MILLIS * Turns.TURN_MILLIS;
      Vote vote =
          Objects.requireNonNull(
              liar.meshCore().sections().get(Sections.Tag.CERTIFICATION, Vote::read));
      List<ClaimRef> parents =
          vote.named().stream().filter(it -> it.id().turnMillis() < turnMillis).toList();
      Claim claim = Claim.of(liar.number(), turnMillis, floorMillis, parents, attested);
      List<Message> messages =
          List.of(
              ClaimMessage.SignedClaim.sign(claim, liar.signatures()),
              new ClaimMessage.Certificate(
                  claim, liars.stream().map(it -> endorse(it, claim)).toList()));
      for (SimulatedMachine to : mesh.allBut(liars)) {
        if (to.isRunning() && mesh.world().network().joins(liar, to)) {
          messages.forEach(it -> to.inject(liar, it.toFrame()));
        }
      }
    }
  }

  private Heartbeat endorse(SimulatedMachine liar, Claim claim) {
    var all = new BitSet();
    all.set(0, claim.findingCount());
    var vote = new Vote(Timing.NEVER, List.of(new ClaimRef(claim.id(), all)), List.of(), List.of());
    byte[] roster =
        liar.meshCore().sections().get(Sections.Tag.MEMBERSHIP, in -> in.raw(in.remaining()));
    return Heartbeat.sign(
        liar.signatures(),
        liar.number(),
        claim.turnMillis(),
        Head.NONE,
        Sections.NONE
            .with(Sections.Tag.MEMBERSHIP, Objects.requireNonNull(roster))
            .with(Sections.Tag.CERTIFICATION, ByteWriter.encode(vote::write)));
  }
}
