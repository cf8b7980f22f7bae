package repmesh.core.certification;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import repmesh.core.host.Peers;
import repmesh.core.wire.MessageType;

/** Gives claims and certificates to any peer that asks, and can pay. */
final class ClaimServer {
  private static final int ANSWER_BYTES = 512 << 10;

  private final Peers peers;
  private final CertifiedHistory history;
  private final Ballots ballots;

  private ClaimServer(Peers peers, CertifiedHistory history, Ballots ballots) {
    this.peers = peers;
    this.history = history;
    this.ballots = ballots;
  }

  static void serve(Peers peers, CertifiedHistory history, Ballots ballots) {
    var server = new ClaimServer(peers, history, ballots);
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
        && bytes < ANSWER_BYTES
        && claims.size() < ClaimMessage.Claims.MAX_CLAIMS) {
      claims.add(older.next());
      bytes += claims.getLast().bytes().length;
    }
    peers.charge(peer, bytes);
    peers.send(peer, new ClaimMessage.Claims(claims));
  }

  private void onAskCertificates(int peer, ClaimMessage.AskCertificates ask) {
    for (ClaimRef tip : history.tips().reversed()) {
      if (!ask.held().contains(tip) && peers.mayServe(peer)) {
        ClaimMessage.Certificate certificate = ballots.certificateOf(tip.id());
        int bytes = certificate.toFrame().length;
        peers.charge(peer, bytes);
        // Padded votes under two rosters, or from several certificates, can still be too many.
        if (bytes <= MessageType.MAX_FRAME_BYTES) {
          peers.send(peer, certificate);
        }
      }
    }
  }
}
