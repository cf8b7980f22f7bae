package repmesh.core.membership;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import repmesh.core.bytes.Hash;
import repmesh.core.host.Every;
import repmesh.core.host.Peers;
import repmesh.core.host.Timing;
import repmesh.core.membership.MembershipMessage.Ask;
import repmesh.core.membership.MembershipMessage.Digest;
import repmesh.core.membership.MembershipMessage.Update;
import repmesh.core.roster.Reporter;
import repmesh.core.wire.MessageType;

/** Anti-entropy for the roster, its proof, the seal and the records. */
final class MembershipExchange {

  /** What it costs to look at one record for a peer. */
  private static final int RECORD_BYTES = 8;

  private final Peers peers;
  private final SavedMembership saved;
  private final Terms terms;
  private final Seals seals;
  private final RandomGenerator random;
  private final DigestFlood<Digest> flood;
  private final Every laterAsks = new Every(Timing.SPREAD_MILLIS);

  /** The records that each seat last said it has. */
  private final Map<Integer, Hash> recordsOf = new TreeMap<>();

  private Ask held;
  private Digest digest;

  MembershipExchange(
      Peers peers, SavedMembership saved, Terms terms, Seals seals, RandomGenerator random) {
    this.seals = seals;
    this.peers = peers;
    this.saved = saved;
    this.terms = terms;
    this.random = random;
    held = summary();
    digest = held.digest();
    flood = new DigestFlood<>(peers, random, offer -> offer.mayAddTo(digest), () -> held);
    flood.announce(digest);
    peers.on(MessageType.MEMBERSHIP_DIGEST, Digest::read, this::offered);
    peers.on(MessageType.ASK_MEMBERSHIP, Ask::read, this::answer);
  }

  void changed() {
    held = summary();
    digest = held.digest();
    flood.announce(digest);
  }

  void linkUp(int peer) {
    flood.linkUp(peer);
  }

  void ask(int peer) {
    flood.sendAtItsCost(peer, held);
  }

  /** Each question takes a handshake, and a large mesh is long without its first proof. */
  void tick(long uptimeMillis, boolean hasAsked) {
    flood.tick(saved.directory(), uptimeMillis);
    if (terms.proof() == null && (!hasAsked || laterAsks.isDue(uptimeMillis))) {
      // Of its own choosing, and not only those who have dialled it.
      List<Reporter> listed = saved.roster().roster().listed();
      peers.send(listed.get(random.nextInt(listed.size())).number(), held);
    }
  }

  /** How many other seats say that they have just this node's records. */
  long seatsWithTheRecords() {
    return recordsOf.values().stream().filter(digest.ids()::equals).count();
  }

  private void offered(int peer, Digest theirs) {
    if (!Reporter.isGuest(peer)) {
      recordsOf.put(peer, theirs.ids());
    }
    flood.offered(peer, theirs);
  }

  private Ask summary() {
    return new Ask(saved.roster().roster().version(), terms.stage(), seals.stage(), saved.ids());
  }

  private void answer(int peer, Ask theirs) {
    if (!peers.mayServe(peer)) {
      return;
    }
    peers.charge(peer, (long) RECORD_BYTES * (held.ids().size() + theirs.ids().size()));
    var has = new BitSet();
    theirs.ids().forEach(has::set);
    boolean lacksSeal =
        held.seal().isAfter(theirs.seal()) && held.seal().term().isAfter(theirs.proof().term());
    var update =
        new Update(
            held.version() > theirs.version() ? saved.roster() : null,
            held.proof().isAfter(theirs.proof()) ? terms.proof() : null,
            saved
                .records()
                .filter(record -> !has.get(record.id()))
                .limit(Update.MAX_RECORDS)
                .toList(),
            lacksSeal ? seals.last() : null,
            lacksSeal ? seals.closing() : null);
    if (!update.isEmpty()) {
      flood.sendAtItsCost(peer, update);
    }
  }
}
