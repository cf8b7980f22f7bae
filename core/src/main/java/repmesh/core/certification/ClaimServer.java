package repmesh.core.certification;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongSupplier;
import repmesh.core.host.Peers;
import repmesh.core.wire.MessageType;

/** Gives claims and certificates to any peer that asks, and can pay. */
final class ClaimServer {
  private static final int ANSWER_BYTES = 512 << 10;

  /** The earlier claims that go with a certificate have its size at most, or else this. */
  private static final int LEAST_EARLIER_BYTES = 32 << 10;

  private final Peers peers;
  private final CertifiedHistory history;
  private final Ballots ballots;
  private final LongSupplier youngMillis;

  private ClaimServer(
      Peers peers, CertifiedHistory history, Ballots ballots, LongSupplier youngMillis) {
    this.peers = peers;
    this.history = history;
    this.ballots = ballots;
    this.youngMillis = youngMillis;
  }

  static void serve(
      Peers peers, CertifiedHistory history, Ballots ballots, LongSupplier youngMillis) {
    var server = new ClaimServer(peers, history, ballots, youngMillis);
    peers.on(MessageType.ASK_CLAIMS, ClaimMessage.AskClaims::read, server::onAskClaims);
    peers.on(
        MessageType.ASK_CERTIFICATES,
        ClaimMessage.AskCertificates::read,
        server::onAskCertificates);
  }

  private void onAskClaims(int peer, ClaimMessage.AskClaims ask) {
    Claim newest = ballots.find(ask.newest());
    if (newest == null || !peers.mayServe(peer)) {
      return;
    }
    List<Claim> claims = backFrom(newest, ask.afterMillis(), ask.batchBytes());
    peers.charge(peer, claims.stream().mapToLong(claim -> claim.bytes().length).sum());
    peers.send(peer, new ClaimMessage.Claims(claims));
  }

  /** That claim first. */
  private List<Claim> backFrom(Claim newest, long afterMillis, int batchBytes) {
    var claims = new ArrayList<>(List.of(newest));
    long bytes = newest.bytes().length;
    Iterator<Claim> older =
        history.before(newest.id()).takeWhile(claim -> claim.turnMillis() > afterMillis).iterator();
    while (older.hasNext()
        && bytes < Math.min(ANSWER_BYTES, batchBytes)
        && claims.size() < ClaimMessage.Claims.MAX_CLAIMS) {
      claims.add(older.next());
      bytes += claims.getLast().bytes().length;
    }
    return claims;
  }

  private void onAskCertificates(int peer, ClaimMessage.AskCertificates ask) {
    long afterMillis = ask.afterMillis();
    for (ClaimRef tip : history.tipsBut(youngMillis.getAsLong()).reversed()) {
      if (!ask.held().contains(tip) && peers.mayServe(peer)) {
        ClaimMessage.Certificate whole = ballots.certificateOf(tip.id());
        int proofBytes = whole.heartbeats().stream().mapToInt(Ballot::bytesOf).sum();
        int batchBytes = Math.max(LEAST_EARLIER_BYTES, proofBytes);
        List<Claim> claims = backFrom(whole.claim(), afterMillis, batchBytes);
        List<Claim> earlier = claims.subList(1, claims.size());
        if (!sendIfItFits(peer, new ClaimMessage.CertificateAnswer(whole, earlier))) {
          sendInParts(peer, tip, ask.held());
        }
      }
      afterMillis = Long.MAX_VALUE;
    }
  }

  /** Liars can complete each finding of a claim with other heartbeats, and pad those. */
  private void sendInParts(int peer, ClaimRef tip, List<ClaimRef> held) {
    var wanted = (BitSet) tip.mask().clone();
    held.stream()
        .filter(ref -> ref.id().equals(tip.id()))
        .forEach(ref -> wanted.andNot(ref.mask()));
    for (boolean fits = true; fits && !wanted.isEmpty() && peers.mayServe(peer); ) {
      fits = sendIfItFits(peer, ballots.takePartOf(tip.id(), wanted));
    }
    // For the whole, which was put together in vain.
    peers.charge(peer, MessageType.MAX_FRAME_BYTES);
  }

  private boolean sendIfItFits(int peer, ClaimMessage answer) {
    int bytes = answer.toFrame().length;
    if (bytes > MessageType.MAX_FRAME_BYTES) {
      return false;
    }
    peers.charge(peer, bytes);
    peers.send(peer, answer);
    return true;
  }
}
