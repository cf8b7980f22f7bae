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
    var claims = new ArrayList<>(List.of(newest));
    long bytes = newest.bytes().length;
    Iterator<Claim> older =
        history
            .before(newest.id())
            .takeWhile(claim -> claim.turnMillis() > ask.afterMillis())
            .iterator();
    while (older.hasNext()
        && bytes < Math.min(ANSWER_BYTES, ask.batchBytes())
        && claims.size() < ClaimMessage.Claims.MAX_CLAIMS) {
      claims.add(older.next());
      bytes += claims.getLast().bytes().length;
    }
    peers.charge(peer, bytes);
    peers.send(peer, new ClaimMessage.Claims(claims));
  }

  private void onAskCertificates(int peer, ClaimMessage.AskCertificates ask) {
    for (ClaimRef tip : history.tipsBut(youngMillis.getAsLong()).reversed()) {
      if (!ask.held().contains(tip)
          && peers.mayServe(peer)
          && !sendIfItFits(peer, ballots.certificateOf(tip.id()))) {
        sendInParts(peer, tip, ask.held());
      }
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

  private boolean sendIfItFits(int peer, ClaimMessage.Certificate certificate) {
    int bytes = certificate.toFrame().length;
    if (bytes > MessageType.MAX_FRAME_BYTES) {
      return false;
    }
    peers.charge(peer, bytes);
    peers.send(peer, certificate);
    return true;
  }
}
