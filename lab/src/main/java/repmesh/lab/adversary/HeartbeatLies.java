package repmesh.lab.adversary;

import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.certification.ClaimRef;
import repmesh.core.certification.Vote;
import repmesh.core.gossip.GossipMessage;
import repmesh.core.gossip.Item;
import repmesh.core.host.Signatures;
import repmesh.core.host.Timing;
import repmesh.core.log.Head;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Sections;
import repmesh.core.roster.Key;
import repmesh.core.roster.Roster;
import repmesh.core.sync.Ceiling;
import repmesh.core.sync.CeilingTime;
import repmesh.core.sync.Ceilings;

/** Signs a liar's heartbeats, another for each peer, in place of those of the core inside. */
final class HeartbeatLies {
  private static final long ENDORSED_MILLIS = 2_000;

  private final Accomplice liar;
  private final PageLies pages;
  private @Nullable Heartbeat honest;

  /** Two, so that a witness's cell often tries the wrong one. Tags work under both. */
  private List<Signatures> runKeys = List.of();

  private @Nullable Key agreement;

  HeartbeatLies(Accomplice liar, PageLies pages) {
    this.liar = liar;
    this.pages = pages;
    liar.every(Timing.HEARTBEAT_MILLIS - Timing.TICK_MILLIS, this::beat);
  }

  /** What the core inside would have said. */
  void intercepted(Heartbeat heartbeat) {
    if (honest == null || heartbeat.stampMillis() > honest.stampMillis()) {
      honest = heartbeat;
    }
  }

  private void beat() {
    Heartbeat model = honest;
    if (model == null) {
      return;
    }
    Key ofCore = liar.core().runKeys().agreement();
    if (!ofCore.equals(agreement)) {
      agreement = ofCore;
      runKeys =
          Stream.generate(() -> liar.key().signer().newRunSigner(liar.random()))
              .limit(2)
              .map(signer -> liar.key().withRunKey(signer, ofCore))
              .toList();
    }
    List<ClaimRef> everything =
        liar.adversary().overheard().claims().reversed().stream()
            .filter(claim -> liar.nowMillis() - claim.turnMillis() < ENDORSED_MILLIS)
            .limit(Vote.MAX_REFS)
            .map(Overheard::whole)
            .toList();
    Head head = pages.head();
    if (liar.plays(Move.WATERMARKS) && !liar.phase().boasts()) {
      // Far enough ahead that no page of its own will prove it a fork.
      head = new Head(head.number() + 10_000, head.hash());
    }
    for (int peer : liar.peers()) {
      Sections sections = Sections.NONE;
      for (Sections.Tag tag : List.of(Sections.Tag.MEMBERSHIP, Sections.Tag.FINALITY)) {
        byte[] section = model.sections().get(tag, in -> in.raw(in.remaining()));
        if (tag == Sections.Tag.FINALITY && liar.plays(Move.FALSE_CHECKPOINTS)) {
          section = liar.adversary().checkpoints().sectionFor(peer);
        }
        sections = section == null ? sections : sections.with(tag, section);
      }
      if (liar.plays(Move.WATERMARKS) && liar.phase().boasts()) {
        // It says that all its pages are lost, so that nobody waits for them.
        sections =
            sections.with(
                Sections.Tag.GOSSIP, ByteWriter.encode(out -> out.number(pages.head().number())));
      }
      sections =
          sections.with(
              Sections.Tag.CERTIFICATION, ByteWriter.encode(voteFor(peer, everything)::write));
      sections =
          sections
              .with(Sections.Tag.CEILING_TIMES, ceilingTimesFor(peer))
              .with(Sections.Tag.CEILING, ceilingFor(peer));
      Heartbeat heartbeat =
          Heartbeat.sign(liar.anyOf(runKeys), liar.seat(), liar.nowMillis(), head, sections);
      liar.send(List.of(peer), new GossipMessage.Relay(List.of(Item.of(heartbeat))));
    }
  }

  /** It tells a friend that it has marked nothing beyond that one's own ceilings. */
  private byte[] ceilingTimesFor(int peer) {
    return CeilingTime.section(
        liar.adversary().overheard().ceilingTimesOf(peer).stream()
            .filter(_ -> isFriend(peer))
            .map(time -> new CeilingTime(time.ceiling(), liar.nowMillis()))
            .toList());
  }

  /** In its turn each peer gets a ceiling of its own, with pages that nobody has. */
  private byte[] ceilingFor(int peer) {
    Roster roster = liar.core().rosterInForce();
    long now = liar.nowMillis() / Ceilings.TURN_MILLIS;
    OptionalLong turn =
        LongStream.rangeClosed(now - 2, now)
            .filter(
                it -> liar.plays(Move.WATERMARKS) && Ceilings.makerOf(it, roster) == liar.seat())
            .findFirst();
    var lastPages = new long[roster.rows().size()];
    Arrays.fill(lastPages, 1_000_000L + peer);
    return turn.isEmpty() ? new byte[0] : new Ceiling(lastPages).section(turn.getAsLong(), null);
  }

  private boolean isFriend(int peer) {
    return !liar.plays(Move.FAVOUR) || liar.phase().favoured().contains(peer);
  }

  /**
   * To a friend it endorses everything and echoes what that holds. To the rest it gives nothing.
   */
  private Vote voteFor(int peer, List<ClaimRef> everything) {
    Vote theirs = liar.adversary().overheard().voteOf(peer);
    List<ClaimRef> endorsed = isFriend(peer) ? everything : List.of();
    List<ClaimRef> named = isFriend(peer) ? theirs.named() : List.of();
    if (!liar.plays(Move.WATERMARKS)) {
      return new Vote(theirs.watermarkMillis(), named, endorsed, endorsed);
    }
    return liar.phase().boasts()
        ? new Vote(liar.nowMillis() + 999_000, named, endorsed, endorsed)
        : new Vote(Timing.NEVER, everything, endorsed, endorsed);
  }
}
