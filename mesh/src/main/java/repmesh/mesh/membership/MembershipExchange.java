package repmesh.mesh.membership;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import repmesh.core.host.Every;
import repmesh.core.roster.Reporter;
import repmesh.mesh.host.Peers;
import repmesh.mesh.membership.MembershipMessage.Ask;
import repmesh.mesh.membership.MembershipMessage.Digest;
import repmesh.mesh.membership.MembershipMessage.Update;
import repmesh.mesh.wire.Message;
import repmesh.mesh.wire.MessageType;

/**
 * Anti-entropy for membership. Digests are flooded, and the content is pulled from a few peers at a
 * time, since a large roster on each of hundreds of links would crowd out all else.
 */
final class MembershipExchange {
  private static final int ASKS_PER_TICK = 4;

  /** A digest to one peer, in case a frame was lost. */
  private static final long REMINDER_MILLIS = 1_000;

  /** What it costs to look at one record for a peer. */
  private static final int RECORD_BYTES = 8;

  private final Peers peers;
  private final SavedMembership saved;
  private final Terms terms;
  private final RandomGenerator random;
  private final Every reminder = new Every(REMINDER_MILLIS);
  private final Map<Integer, Digest> offers = new TreeMap<>();
  private Ask held;
  private Digest digest;
  private Digest announced;
  private int asksLeft = ASKS_PER_TICK;

  MembershipExchange(Peers peers, SavedMembership saved, Terms terms, RandomGenerator random) {
    this.peers = peers;
    this.saved = saved;
    this.terms = terms;
    this.random = random;
    held = summary();
    digest = held.digest();
    announced = digest;
    peers.on(MessageType.MEMBERSHIP_DIGEST, Digest::read, this::offered);
    peers.on(MessageType.ASK_MEMBERSHIP, Ask::read, this::answer);
  }

  void changed() {
    held = summary();
    digest = held.digest();
  }

  void linkUp(int peer) {
    peers.send(peer, digest);
  }

  void ask(int peer) {
    sendAtItsCost(peer, held);
  }

  void tick(long uptimeMillis) {
    asksLeft = ASKS_PER_TICK;
    askForOffers();
    if (!digest.equals(announced)) {
      announced = digest;
      peers.send(linked(), digest);
    } else if (reminder.isDue(uptimeMillis)) {
      IntList linked = linked();
      if (!linked.isEmpty()) {
        peers.send(linked.getInt(random.nextInt(linked.size())), digest);
      }
    }
    if (terms.proof() == null) {
      // Of its own choosing, and not only those who have dialled it.
      List<Reporter> listed = saved.roster().roster().listed();
      random
          .ints(ASKS_PER_TICK, 0, listed.size())
          .distinct()
          .forEach(i -> peers.send(listed.get(i).number(), held));
    }
  }

  private Ask summary() {
    return new Ask(saved.roster().roster().version(), terms.proven(), saved.ids());
  }

  private IntList linked() {
    return IntArrayList.toList(
        saved.directory().reporters().stream()
            .mapToInt(Reporter::number)
            .filter(peer -> peer != peers.self() && peers.isUp(peer)));
  }

  private void offered(int peer, Digest theirs) {
    offers.put(peer, theirs);
    askForOffers();
  }

  /** By lot, so that liars who always offer something cannot stay first in line. */
  private void askForOffers() {
    if (asksLeft > 0 && !offers.isEmpty()) {
      offers.values().removeIf(offer -> !offer.mayAddTo(digest));
      var waiting = new IntArrayList(offers.keySet());
      for (; asksLeft > 0 && !waiting.isEmpty(); asksLeft--) {
        int peer = waiting.removeInt(random.nextInt(waiting.size()));
        offers.remove(peer);
        ask(peer);
      }
    }
  }

  private void answer(int peer, Ask theirs) {
    if (!peers.mayServe(peer)) {
      return;
    }
    peers.charge(peer, (long) RECORD_BYTES * (held.ids().size() + theirs.ids().size()));
    var has = new BitSet();
    theirs.ids().forEach(has::set);
    var update =
        new Update(
            held.version() > theirs.version() ? saved.roster() : null,
            held.term().isAfter(theirs.term()) ? terms.proof() : null,
            saved
                .records()
                .filter(record -> !has.get(record.id()))
                .limit(Update.MAX_RECORDS)
                .toList());
    if (!update.isEmpty()) {
      sendAtItsCost(peer, update);
    }
  }

  private void sendAtItsCost(int peer, Message message) {
    peers.charge(peer, message.toFrame().length);
    peers.send(peer, message);
  }
}
