package repmesh.core.certification;

import java.util.BitSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import repmesh.core.host.Peers;
import repmesh.core.host.Timing;
import repmesh.core.wire.MessageType;

/**
 * Passes signed claims from seat to seat where the relay's links are missing. Unsigned ones would
 * not do: a maker could then have any number endorsed for one turn.
 */
final class ClaimPulls {
  /** The relay has had its chance by then. */
  private static final long PATIENCE_MILLIS = 2 * Timing.HEARTBEAT_MILLIS;

  /** Each seat is asked once, or a liar could draw all the questions. */
  private static final class Asked {
    final BitSet seats = new BitSet();
    long lastMillis;

    boolean add(int seat, long nowMillis) {
      if (seats.get(seat) || nowMillis - lastMillis < PATIENCE_MILLIS) {
        return false;
      }
      seats.set(seat);
      lastMillis = nowMillis;
      return true;
    }
  }

  private final Peers peers;
  private final CertifiedHistory history;
  private final NavigableMap<ClaimId, ClaimMessage.SignedClaim> taken = new TreeMap<>();
  private final Map<ClaimId, Asked> asked = new TreeMap<>();

  ClaimPulls(Peers peers, CertifiedHistory history) {
    this.peers = peers;
    this.history = history;
    peers.on(MessageType.ASK_SIGNED_CLAIM, ClaimMessage.AskSignedClaim::read, this::onAsk);
  }

  void took(ClaimMessage.SignedClaim signed) {
    taken.put(signed.claim().id(), signed);
  }

  void forgetBefore(long turnMillis) {
    while (!taken.isEmpty() && taken.firstKey().turnMillis() < turnMillis) {
      taken.pollFirstEntry();
    }
    asked.keySet().removeIf(id -> id.turnMillis() < turnMillis);
  }

  /** Asks for the oldest that is missing, so that one claim gets all the way. */
  void heard(SeatVotes.Signed signed, long nowMillis) {
    for (ClaimRef ref : signed.vote().endorsed().reversed()) {
      long ageMillis = nowMillis - ref.id().turnMillis();
      if (ageMillis >= PATIENCE_MILLIS
          && ageMillis < Timing.PROMISE_MILLIS
          && !taken.containsKey(ref.id())
          && peers.isUp(signed.reporter())
          && !history.holds(ref)
          && asked.computeIfAbsent(ref.id(), _ -> new Asked()).add(signed.reporter(), nowMillis)) {
        peers.send(signed.reporter(), new ClaimMessage.AskSignedClaim(ref.id()));
        return;
      }
    }
  }

  /** Whether it endorses a claim that this node has never taken. */
  boolean lacksAnyOf(SeatVotes.Signed signed) {
    for (SharedRef ref : signed.shared().endorsed()) {
      if (!ref.hasBeenIn(taken)) {
        return true;
      }
    }
    return false;
  }

  private void onAsk(int peer, ClaimMessage.AskSignedClaim ask) {
    ClaimMessage.SignedClaim signed = taken.get(ask.id());
    if (signed != null && peers.mayServe(peer)) {
      peers.charge(peer, signed.claim().bytes().length);
      peers.chargeSignatures(peer, 1);
      peers.send(peer, signed);
    }
  }
}
