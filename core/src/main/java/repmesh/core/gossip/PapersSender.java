package repmesh.core.gossip;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import repmesh.core.host.Self;
import repmesh.core.log.ForkProof;
import repmesh.core.log.SealedHeader;
import repmesh.core.log.WentBack;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.SignedRoster;
import repmesh.core.wire.Message.Papers;
import repmesh.core.wire.Wire;

/**
 * Sends all papers to a peer whose own differ. Liars choose how many there are, and none can be
 * dropped, so what does not fit one frame goes in the next call, in order.
 */
final class PapersSender {
  static final int PIECE_BYTES = Wire.MAX_FRAME_BYTES / 2;

  private final Self self;

  /** For each peer that is part of the way through, the first part that it has not been sent. */
  private final Map<Integer, Integer> nextParts = new TreeMap<>();

  PapersSender(Self self) {
    this.self = self;
  }

  /** Each of the {@code parts} is kept together. */
  void sendNext(int peer, List<Papers> parts) {
    SignedRoster roster = null;
    var invitations = new ArrayList<Invitation>();
    var forks = new ArrayList<ForkProof>();
    var setBacks = new ArrayList<SealedHeader>();
    var wentBack = new ArrayList<WentBack>();
    long bytes = 0;
    int next = nextParts.getOrDefault(peer, 0) % parts.size();
    for (; next < parts.size() && bytes < PIECE_BYTES; next++) {
      Papers part = parts.get(next);
      bytes += Wire.encode(part).length;
      roster = roster == null ? part.roster() : roster;
      invitations.addAll(part.invitations());
      forks.addAll(part.forks());
      setBacks.addAll(part.setBacks());
      wentBack.addAll(part.wentBack());
    }
    if (next < parts.size()) {
      nextParts.put(peer, next);
    } else {
      startOver(peer);
    }
    long items = (long) self.directory().reporters().size() + forks.size();
    self.rations().charge(peer, Math.max(bytes, 200 * items));
    self.send(peer, new Papers(roster, invitations, forks, setBacks, wentBack));
  }

  void startOver(int peer) {
    nextParts.remove(peer);
  }
}
